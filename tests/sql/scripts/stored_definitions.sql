-- A literal keeps its type and value when a column's type changes.
CREATE TABLE trips (id int PRIMARY KEY, departure timestamptz CHECK (departure >= '2024-01-01'), sold date, seat int, share numeric CHECK (share / 2 <> 1), weight real CHECK (weight <> '0.1'), code varchar(9) CHECK (code > '5'))
CREATE UNIQUE INDEX ON trips (seat) WHERE sold >= '2024-06-01 12:00'
INSERT INTO trips (id, sold, seat) VALUES (1, '2024-06-01', 7)
ALTER TABLE trips ALTER departure TYPE date, ALTER sold TYPE timestamp, ALTER share TYPE int, ALTER weight TYPE float8, ALTER code TYPE int USING code::int
INSERT INTO trips (id, departure) VALUES (2, '2023-12-31')
INSERT INTO trips (id, sold, seat) VALUES (3, '2024-06-02', 7)
INSERT INTO trips (id, share) VALUES (4, 3)
INSERT INTO trips (id, weight) VALUES (5, 0.1)
INSERT INTO trips (id, weight) VALUES (6, 0.1::real)
INSERT INTO trips (id, code) VALUES (7, 10)
CREATE TYPE state AS ENUM ('held', 'sold')
CREATE TABLE holds (narrow varchar(9) CHECK (narrow IN ('held', 'sold')), wide text CHECK (wide <> 'held'), amount numeric CHECK (amount > -1))
ALTER TABLE holds ALTER narrow TYPE state USING narrow::state, ALTER amount TYPE int
ALTER TABLE holds ALTER wide TYPE state USING wide::state
INSERT INTO holds VALUES ('sold', 'sold', 0)
CREATE TABLE passes (holder varchar(40), seat int, day date CHECK (extract(dow FROM day) < 6), code varchar(9), CHECK (btrim(code, 'x') <> '' AND strpos(code, '7') <> 2 AND left(code, 1) SIMILAR TO '[1-5]' AND code LIKE '_%' ESCAPE '!' AND code = ANY ('{12,17}')))
CREATE UNIQUE INDEX ON passes (seat) WHERE holder IS NOT NULL
ALTER TABLE passes ALTER holder TYPE uuid USING holder::uuid, ALTER day TYPE timestamp, ALTER code TYPE int USING code::int
INSERT INTO passes VALUES (NULL, 1, '2024-05-01', 12) ON CONFLICT (seat) WHERE holder IS NOT NULL DO NOTHING
INSERT INTO passes (day) VALUES ('2024-05-04')
INSERT INTO passes (code) VALUES (17)
-- A relation in a literal is resolved once, and cannot be dropped.
CREATE SCHEMA north
CREATE SEQUENCE north.counter
CREATE SEQUENCE counter
SET search_path = north
CREATE TABLE public.resets (id int, value bigint DEFAULT setval('counter', 500), source regclass CHECK (coalesce(source, 'public.holds') IS NOT NULL))
SET search_path = public
ALTER TABLE holds RENAME TO old_holds
INSERT INTO resets (id) VALUES (1)
SELECT nextval('north.counter'), nextval('counter')
DROP SEQUENCE north.counter
DROP TABLE old_holds
DROP TABLE old_holds CASCADE
SELECT count(*) FROM pg_constraint WHERE conrelid = 'resets'::regclass
-- A view keeps the names that its tables' columns had.
CREATE TABLE bookings (booking_id int PRIMARY KEY, state text)
CREATE TABLE payments (booking_id int, status text, amount int)
INSERT INTO bookings VALUES (1, 'confirmed'), (2, 'confirmed')
INSERT INTO payments VALUES (1, 'captured', 30), (2, 'captured', 45)
CREATE VIEW revenue AS SELECT count(*), sum(amount) FROM bookings NATURAL JOIN payments
CREATE VIEW statuses AS SELECT status, row_to_json(bookings)::text FROM bookings JOIN payments USING (booking_id)
ALTER TABLE bookings RENAME state TO phase
ALTER TABLE bookings RENAME phase TO status
ALTER TABLE bookings ADD state int
SELECT * FROM revenue
SELECT * FROM statuses ORDER BY 2
CREATE OR REPLACE VIEW revenue AS SELECT count(*), sum(amount) FROM bookings NATURAL JOIN payments
SELECT * FROM revenue
-- A view depends on the schemas and the indexes in its literals.
CREATE VIEW north_tables AS SELECT relname FROM pg_class WHERE relnamespace = 'north'::regnamespace
CREATE VIEW index_size AS SELECT pg_relation_size('trips_pkey') > 0
DROP TABLE trips
DROP SCHEMA north CASCADE
SELECT viewname FROM pg_views WHERE schemaname = 'public' ORDER BY 1
-- A cycle of views cannot be read, but can be described and dropped.
CREATE VIEW first_trips AS SELECT id FROM trips
CREATE VIEW second_trips AS SELECT id FROM first_trips
CREATE OR REPLACE VIEW first_trips AS SELECT id FROM second_trips
SELECT * FROM first_trips
SELECT count(*) > 0, pg_get_viewdef('first_trips'::regclass) LIKE '%second_trips%' FROM pg_depend
DROP TABLE trips CASCADE
DROP VIEW second_trips CASCADE
SELECT viewname FROM pg_views WHERE schemaname = 'public' ORDER BY 1
