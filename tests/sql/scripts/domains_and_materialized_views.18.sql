CREATE DOMAIN code AS varchar(4) DEFAULT 'none' NOT NULL CHECK (VALUE = lower(VALUE)); CREATE DOMAIN long_code AS code CONSTRAINT long CHECK (length(VALUE) > 2)
CREATE DOMAIN code AS int
CREATE TYPE stop AS (name text, platform int)
CREATE TABLE trains (id int PRIMARY KEY, origin code, goal long_code DEFAULT 'bern', first stop)
INSERT INTO trains (id, first) VALUES (1, ('Thun', 2)) RETURNING *, (first).platform
INSERT INTO trains VALUES (2, NULL)
INSERT INTO trains VALUES (2, 'basel')
UPDATE trains SET goal = 'BIEL'
UPDATE trains SET goal = 'ab'
SELECT 'abcde'::code, origin::long_code FROM trains
SELECT upper(origin)::code FROM trains
ALTER DOMAIN code ADD CHECK (VALUE <> 'bern')
ALTER DOMAIN code DROP NOT NULL; ALTER DOMAIN code SET DEFAULT 'zug'; ALTER DOMAIN code RENAME TO short_code; ALTER TABLE trains ADD via short_code; TABLE trains
SELECT attname, format_type(atttypid, atttypmod), typtype, typbasetype::regtype, typtypmod, typnotnull FROM pg_attribute JOIN pg_type ON oid = atttypid WHERE attrelid = 'trains'::regclass AND attnum > 0 ORDER BY attnum
SELECT conname, contypid::regtype FROM pg_constraint WHERE contypid = 'long_code'::regtype
DROP DOMAIN short_code
DROP DOMAIN stop
SELECT * FROM stop
DROP TYPE stop CASCADE; DROP DOMAIN long_code CASCADE; TABLE trains
CREATE TYPE stop AS (name text); ALTER TYPE stop ADD ATTRIBUTE platform int; ALTER TYPE stop RENAME ATTRIBUTE name TO label; ALTER TYPE stop ALTER ATTRIBUTE platform TYPE text; SELECT to_json('(a,1)'::stop)
CREATE MATERIALIZED VIEW totals (name) AS SELECT origin::text, count(*) FROM trains GROUP BY 1 WITH NO DATA; CREATE VIEW names AS SELECT name FROM totals
TABLE names
REFRESH MATERIALIZED VIEW totals; INSERT INTO trains VALUES (2); TABLE totals
REFRESH MATERIALIZED VIEW CONCURRENTLY totals
CREATE UNIQUE INDEX ON totals (name); REFRESH MATERIALIZED VIEW CONCURRENTLY totals; TABLE totals ORDER BY 1
DELETE FROM totals
TRUNCATE totals
DROP TABLE totals
ALTER TABLE trains DROP origin
SELECT matviewname, ispopulated, hasindexes, relkind FROM pg_matviews JOIN pg_class ON relname = matviewname
REINDEX TABLE totals
DROP MATERIALIZED VIEW totals CASCADE
