-- The fields of an interval type give a bare number its unit, wherever text is read.
CREATE TYPE validity AS (days interval day, transfer interval minute to second, steps interval hour[]);
SELECT '(5,1:2,"{3,NULL}")'::validity;
SELECT * FROM jsonb_to_record('{"days": "5", "steps": "{3}"}') AS fields (days interval day, steps interval hour[]);
-- Times and intervals ignore the quotes around them.
SELECT to_json(date '2031-05-06')::text::date, to_json(timestamptz '2031-05-06 07:08+02')::text::timestamptz, '"infinity"'::timestamp;
SELECT quote_literal(time '07:08')::time, quote_literal(interval '2 days 3 hours')::interval;
SELECT '""'::date;
-- An unnamed CHECK of a domain is named after the domain alone.
CREATE DOMAIN coach AS int CHECK (VALUE > 0) CHECK (VALUE < 20);
ALTER DOMAIN coach DROP CONSTRAINT coach_check1;
SELECT 30::coach;
-- An upsert tests no domain of a value that it keeps.
CREATE DOMAIN seat_count AS int DEFAULT 4;
CREATE TABLE coaches (id int PRIMARY KEY, seats seat_count DEFAULT 9, revision int);
INSERT INTO coaches VALUES (1, 0, 1);
ALTER DOMAIN seat_count ADD CHECK (VALUE > 0) NOT VALID;
INSERT INTO coaches VALUES (1, 1, 1) ON CONFLICT (id) DO UPDATE SET revision = 2;
INSERT INTO coaches VALUES (1, 1, 1) ON CONFLICT (id) DO UPDATE SET seats = coaches.seats - 1;
-- A view's column has the default of its domain.
CREATE VIEW listed_coaches AS SELECT id, seats FROM coaches;
INSERT INTO listed_coaches (id) VALUES (2);
SELECT * FROM coaches ORDER BY id;
