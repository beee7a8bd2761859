-- Definitions identify objects by number, so they follow every rename.
CREATE TYPE fare AS ENUM ('first', 'second')
CREATE SEQUENCE ticket_numbers
CREATE TABLE trains (id int PRIMARY KEY, name text, unused int)
CREATE TABLE seats (id int, number int CHECK (number > 0), class fare DEFAULT 'second', ticket bigint DEFAULT nextval('ticket_numbers'), doubled int GENERATED ALWAYS AS (number * 2) STORED)
CREATE UNIQUE INDEX first_seats ON seats ((number + id)) WHERE class = 'first'
INSERT INTO trains VALUES (1, 'night', 0), (2, 'day', 0)
INSERT INTO seats (id, number) VALUES (1, 1), (3, 2)
CREATE VIEW joined AS SELECT * FROM trains JOIN seats USING (id) WHERE class <> 'first'
CREATE VIEW merged AS SELECT id, name, number FROM trains NATURAL FULL JOIN seats ORDER BY id
CREATE VIEW grouped AS SELECT t.id, name, (SELECT count(*) FROM seats WHERE seats.id = t.id) AS seat_count FROM trains t GROUP BY t.id
CREATE VIEW nested AS WITH seats AS (SELECT name FROM joined) SELECT * FROM seats
CREATE VIEW whole_rows AS SELECT to_jsonb(t) AS document, (t).name, 'trains'::regclass AS relation, 'fare'::regtype AS type FROM trains t
CREATE VIEW positions AS SELECT last_value FROM ticket_numbers
ALTER TABLE trains RENAME TO services
ALTER TABLE seats RENAME TO trains
ALTER VIEW joined RENAME TO seats
ALTER SEQUENCE ticket_numbers RENAME TO serials
ALTER TYPE fare RENAME TO tariff
ALTER TABLE services RENAME name TO title
ALTER TABLE trains RENAME number TO name
ALTER TABLE trains RENAME id TO service_id
ALTER TABLE services ADD number int, ADD class text
ALTER TABLE trains ADD id text, ADD title text
INSERT INTO trains (service_id, name) VALUES (2, 0)
INSERT INTO trains (service_id, name) VALUES (2, 5) RETURNING *
SELECT * FROM seats ORDER BY id
SELECT * FROM merged
SELECT * FROM grouped ORDER BY id
SELECT * FROM nested ORDER BY name
SELECT * FROM whole_rows ORDER BY name
SELECT * FROM positions
SELECT pg_get_viewdef('grouped'), pg_get_viewdef('nested'), pg_get_viewdef('positions')
SELECT pg_get_indexdef('first_seats'::regclass), pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'seats_number_check'
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'trains'::regclass ORDER BY adnum
-- The dependencies follow too.
DROP SEQUENCE serials
DROP TYPE tariff
DROP VIEW seats
ALTER TABLE services DROP title
ALTER TABLE services ALTER title TYPE varchar
ALTER TABLE services DROP CONSTRAINT trains_pkey
-- A column alias does not make a view depend on its column.
DROP VIEW nested, seats
CREATE VIEW aliased AS SELECT a, d FROM services s (a, b, c, d)
ALTER TABLE services DROP unused
SELECT * FROM aliased ORDER BY a
SELECT pg_get_viewdef('aliased')
SELECT * FROM whole_rows ORDER BY name
