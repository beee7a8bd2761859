-- An IN list keeps the type of its array, and each other comparison its own conversions.
CREATE TABLE rates (rate numeric CHECK (rate NOT IN (0.1, 1)))
ALTER TABLE rates ALTER rate TYPE real
INSERT INTO rates VALUES (0.1)
INSERT INTO rates VALUES (1)
CREATE TABLE codes (code varchar(4), padded char(4), plain text, CHECK (code IN (padded, plain)))
ALTER TABLE codes ALTER code TYPE text
INSERT INTO codes VALUES ('a ', 'b', 'a')
INSERT INTO codes VALUES ('a ', 'b', 'a ')
INSERT INTO codes VALUES ('a ', 'a', 'b')
CREATE TABLE ranges (code varchar(4), lowest char(4), highest text, CHECK (code BETWEEN lowest AND highest))
ALTER TABLE ranges ALTER code TYPE text
INSERT INTO ranges VALUES ('b ', 'a', 'b')
-- The comparisons of a CASE are resolved again.
CREATE TABLE pairs (first int, second numeric, CHECK (CASE first WHEN second THEN false ELSE true END))
ALTER TABLE pairs ALTER first TYPE real
INSERT INTO pairs VALUES (0.1, 0.1)
-- A cast that had no effect on an array or its element does not start to round.
CREATE TABLE prices (amount numeric(6,1))
CREATE UNIQUE INDEX ON prices ((ARRAY[amount]::numeric(6,1)[]))
CREATE UNIQUE INDEX ON prices (((ARRAY[amount, amount])[1]::numeric(6,1)))
ALTER TABLE prices ALTER amount TYPE numeric(8,3)
INSERT INTO prices VALUES (1.01), (1.02)
CREATE TABLE rounded_prices (amount numeric(6,2))
CREATE UNIQUE INDEX ON rounded_prices ((ARRAY[amount]::numeric(6,1)[]))
ALTER TABLE rounded_prices ALTER amount TYPE numeric(8,3)
INSERT INTO rounded_prices VALUES (1.01), (1.02) ON CONFLICT ((ARRAY[amount]::numeric(6,1)[])) DO NOTHING
CREATE TABLE mixed_prices (amount numeric(6,1), fee int)
CREATE UNIQUE INDEX ON mixed_prices ((ARRAY[amount, fee]::numeric(6,1)[]))
ALTER TABLE mixed_prices ALTER fee TYPE numeric
INSERT INTO mixed_prices VALUES (1, 1.01), (1, 1.02) ON CONFLICT ((ARRAY[amount, fee]::numeric(6,1)[])) DO NOTHING
SELECT ARRAY['abc', NULL]::varchar(2)[], ARRAY['a']::char(3)[], ARRAY[]::numeric(3,1)[], ARRAY[1.26, '2']::numeric(3,1)[]
CREATE TABLE fares (id int, amount real)
CREATE UNIQUE INDEX ON fares (id) WHERE id <> ALL (ARRAY[amount]::numeric(6,1)[])
ALTER TABLE fares ALTER amount TYPE numeric(6,1)
INSERT INTO fares VALUES (1, 2), (1, 2) ON CONFLICT (id) WHERE id <> ALL (ARRAY[amount]::numeric(6,1)[]) DO NOTHING
-- No operator adds a smallint to a date, so the day count has a cast to keep.
CREATE TABLE stays (days smallint CHECK (date '2020-01-01' + days > '2020-01-03'))
ALTER TABLE stays ALTER days TYPE bigint
INSERT INTO stays VALUES (1)
INSERT INTO stays VALUES (3)
