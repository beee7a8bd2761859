-- A CHECK and an index keep the conversions of their operands when a column changes its type.
CREATE TABLE refunds (refunded int, fare numeric, CHECK (refunded / fare <= 0.5))
CREATE UNIQUE INDEX ON refunds (((refunded + 0) / fare))
ALTER TABLE refunds ALTER fare TYPE bigint
INSERT INTO refunds VALUES (90, 100)
INSERT INTO refunds VALUES (10, 100), (20, 100), (1, 10) ON CONFLICT DO NOTHING RETURNING *
CREATE TABLE fees (cents int CHECK (round(cents / 100.0) >= 1))
INSERT INTO fees VALUES (50)
ALTER TABLE fees ALTER cents TYPE float8
CREATE TABLE stays (arrival date, departure timestamp, CHECK (departure - arrival < '36 hours'))
ALTER TABLE stays ALTER departure TYPE timestamptz
ALTER TABLE stays ALTER arrival TYPE timestamp
INSERT INTO stays VALUES ('2020-01-01 12:00', '2020-01-02 18:00')
-- Operators between two integer types, or two time types, convert neither.
CREATE TABLE limits (used int2, total bigint, day date, deadline timestamp, CHECK (used < total AND day < deadline))
ALTER TABLE limits ALTER used TYPE numeric, ALTER day TYPE timestamptz
INSERT INTO limits VALUES (1.6, 2, '2020-01-01', '2020-01-02')
-- A char(n) ignores trailing spaces beside a varchar, but not beside a text.
CREATE TABLE codes (padded char(4) CHECK (padded IN ('a', 'b')), plain varchar(4), CHECK (padded = plain))
ALTER TABLE codes ALTER plain TYPE text
INSERT INTO codes VALUES ('a', 'a ')
ALTER TABLE codes ALTER padded TYPE varchar(4)
INSERT INTO codes VALUES ('b ', 'b')
ALTER TABLE codes ADD other char(4) CHECK (other IN ('a', 'b'))
ALTER TABLE codes ALTER other TYPE text
INSERT INTO codes VALUES ('a', 'a', 'a ')
