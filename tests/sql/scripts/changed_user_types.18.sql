-- A value that was read before RENAME VALUE has the new label afterwards.
CREATE TYPE class AS ENUM ('first', 'second')
CREATE TABLE fares (class class PRIMARY KEY, upgrades class[])
INSERT INTO fares VALUES ('first')
DO $$ DECLARE old_class class := 'first'; BEGIN ALTER TYPE class RENAME VALUE 'first' TO 'firstclass'; INSERT INTO fares VALUES (old_class) ON CONFLICT DO NOTHING; END $$
DO $$ DECLARE classes class[] := '{firstclass,NULL,second}'; BEGIN ALTER TYPE class RENAME VALUE 'firstclass' TO 'business'; UPDATE fares SET upgrades = classes WHERE class = ANY (classes); END $$
TABLE fares
DO $$ DECLARE fare fares; BEGIN DELETE FROM fares RETURNING * INTO fare; ALTER TYPE class RENAME VALUE 'business' TO 'a'; INSERT INTO fares VALUES (fare.*); ASSERT fare.class = 'a'; END $$
TABLE fares
-- An index stores records with the fields of their time.
CREATE TYPE place AS (coach int, seat int)
CREATE TABLE seats (coach int, seat int)
CREATE UNIQUE INDEX seat_places ON seats ((ROW(coach, seat)::place))
INSERT INTO seats VALUES (1, 1)
ALTER TYPE place ALTER ATTRIBUTE seat TYPE bigint
DO $$ BEGIN ALTER TYPE place ADD ATTRIBUTE deck int; EXCEPTION WHEN feature_not_supported THEN NULL; END $$
INSERT INTO seats VALUES (1, 1)
ALTER TYPE place RENAME ATTRIBUTE seat TO number
DELETE FROM seats
DROP INDEX seat_places
ALTER TYPE place ALTER ATTRIBUTE number TYPE bigint
-- A partition key expression depends on its columns.
CREATE DOMAIN zone AS int
CREATE TABLE prices (zone zone, price int) PARTITION BY LIST ((zone % 2))
CREATE TABLE odd_prices PARTITION OF prices FOR VALUES IN (1)
DROP DOMAIN zone CASCADE
SELECT to_regclass('prices') IS NULL, to_regclass('odd_prices') IS NULL
