-- A cast that one type change adds to a CHECK or an index ends when its column gets that type.
CREATE TABLE fares (route int, amount smallint CHECK (coalesce(amount, 0) >= 0))
CREATE UNIQUE INDEX ON fares (route, coalesce(amount, 0))
ALTER TABLE fares ALTER amount TYPE int
ALTER TABLE fares ALTER amount TYPE bigint
INSERT INTO fares VALUES (1, 5000000000) ON CONFLICT (route, coalesce(amount, 0)) DO NOTHING
ALTER TABLE fares ALTER amount TYPE numeric(12, 2)
INSERT INTO fares VALUES (1, -0.40)
INSERT INTO fares VALUES (2, 1.20), (2, 1.40) ON CONFLICT DO NOTHING RETURNING *
-- A cast to the type and modifier of its operand has no effect after a change.
CREATE TABLE trips (day date, other date, seats int, CHECK (day::date = other), CHECK (ARRAY[seats]::int[] <> '{1}'))
CREATE UNIQUE INDEX ON trips ((seats::int))
ALTER TABLE trips ALTER day TYPE timestamp
INSERT INTO trips VALUES ('2020-01-01 12:00', '2020-01-01', 2)
ALTER TABLE trips ALTER seats TYPE bigint
CREATE TABLE weights (grams int, exact numeric(4, 1) CHECK (exact::numeric(4, 1) <> 1.2), rounded numeric CHECK (rounded::numeric(4, 1) <> 1.2))
CREATE UNIQUE INDEX ON weights ((grams::int))
ALTER TABLE weights ALTER grams TYPE numeric, ALTER exact TYPE numeric(5, 2), ALTER rounded TYPE numeric(5, 2)
INSERT INTO weights VALUES (1.2, 1.21, 0), (1.4, 0, 0), (1.40, 0, 0) ON CONFLICT (grams) DO NOTHING RETURNING *
INSERT INTO weights VALUES (2, 0, 1.21)
SELECT * FROM weights WHERE grams = 1.4
CREATE TABLE labels (label varchar(2), code char(4) CHECK (code = ANY ('{a,ab}')))
CREATE UNIQUE INDEX ON labels ((label::varchar(2)))
ALTER TABLE labels ALTER label TYPE varchar(4), ALTER code TYPE text
ALTER TABLE labels ALTER code TYPE varchar(4)
INSERT INTO labels VALUES ('abc', 'a'), ('abd', 'a') ON CONFLICT DO NOTHING RETURNING *
INSERT INTO labels VALUES ('x', 'a ')
-- The operand of AT TIME ZONE keeps no cast.
CREATE TABLE arrivals (day date CHECK (day AT TIME ZONE 'Asia/Tokyo' > '2020-01-01 05:00'))
ALTER TABLE arrivals ALTER day TYPE timestamp
INSERT INTO arrivals VALUES ('2020-01-01')
