-- A write removes the stored entries of a row, even if an index's function now gives another result.
CREATE FUNCTION get_day(timestamptz) RETURNS date LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN RETURN $1::date; END $$
CREATE TABLE runs (id int PRIMARY KEY, departure timestamptz)
CREATE UNIQUE INDEX ON runs (get_day(departure))
CREATE INDEX ON runs USING gin ((ARRAY[get_day(departure)]))
CREATE UNIQUE INDEX ON runs (departure) WHERE get_day(departure) < '2020-01-02'
SET timezone = 'UTC'
INSERT INTO runs VALUES (1, '2020-01-01 23:30+00'), (2, '2020-01-02 10:00+00'), (3, '2020-01-05 23:30+00')
SET timezone = 'Europe/Berlin'
DELETE FROM runs WHERE id = 1
UPDATE runs SET departure = '2020-02-01 12:00+00' WHERE id = 3
SET timezone = 'UTC'
SELECT count(*) FROM runs WHERE get_day(departure) IN ('2020-01-01', '2020-01-05')
INSERT INTO runs VALUES (4, '2020-01-02 11:00+00')
INSERT INTO runs VALUES (5, '2020-01-01 23:30+00'), (6, '2020-01-05 10:00+00')
SELECT id FROM runs ORDER BY id
-- The predicate has become false.
CREATE TABLE trips (id int PRIMARY KEY, departure timestamptz, seat int, stops int[])
CREATE UNIQUE INDEX ON trips ((12 / seat)) WHERE get_day(departure) < '2020-01-02'
CREATE INDEX ON trips USING gin (stops) WHERE get_day(departure) < '2020-01-02'
INSERT INTO trips VALUES (1, '2020-01-01 23:30+00', 1, '{1}'), (2, '2020-01-01 23:30+00', 2, '{2}'), (3, '2020-03-01', 0, '{3}')
SET timezone = 'Europe/Berlin'
DELETE FROM trips WHERE id <> 2
UPDATE trips SET seat = 3, stops = '{4}', departure = '2020-03-01'
SET timezone = 'UTC'
INSERT INTO trips VALUES (4, '2020-01-01', 1, '{1}'), (5, '2020-01-01', 2, '{2}')
-- So has a key.
CREATE SCHEMA orphaned
CREATE TABLE orphaned.runs (id int PRIMARY KEY, departure timestamptz)
CREATE UNIQUE INDEX ON orphaned.runs (get_day(departure)) WHERE extract(day FROM get_day(departure))::int % 2 = 1
INSERT INTO orphaned.runs SELECT n, timestamptz '2020-01-01 23:30+00' + 2 * n * interval '1 day' FROM generate_series(0, 4) n
SET timezone = 'Europe/Berlin'
DELETE FROM orphaned.runs WHERE id < 4
SET timezone = 'UTC'
SELECT count(*) FROM orphaned.runs WHERE get_day(departure) < '2020-02-01' AND extract(day FROM get_day(departure))::int % 2 = 1
SELECT id FROM orphaned.runs WHERE extract(day FROM get_day(departure))::int % 2 = 1 ORDER BY get_day(departure) OFFSET 1
INSERT INTO orphaned.runs VALUES (10, '2020-01-01'), (1, '2020-01-03')
INSERT INTO orphaned.runs VALUES (12, '2020-01-05') ON CONFLICT DO NOTHING
UPDATE orphaned.runs SET departure = '2020-01-07' WHERE id = 10
INSERT INTO orphaned.runs VALUES (13, '2020-01-09')
INSERT INTO orphaned.runs VALUES (4, '2020-01-09') ON CONFLICT DO NOTHING
SELECT id FROM orphaned.runs WHERE extract(day FROM get_day(departure))::int % 2 = 1 ORDER BY get_day(departure)
-- A command conflicts with its own entries.
CREATE TABLE moved_runs (id int PRIMARY KEY, departure timestamptz)
CREATE UNIQUE INDEX ON moved_runs (get_day(departure)) WHERE get_day(departure) > '2000-01-01'
INSERT INTO moved_runs VALUES (3, '2020-01-03'), (4, '2020-01-04')
UPDATE moved_runs SET id = id - 1, departure = '2020-01-03'
WITH moved AS (UPDATE moved_runs SET id = 40 WHERE id = 4 RETURNING *) INSERT INTO moved_runs SELECT 4, departure FROM moved
-- A function yields fewer tokens than it did.
CREATE FUNCTION list_days(timestamptz) RETURNS date[] LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN RETURN ARRAY[$1::date, ($1 + '1 hour')::date]; END $$
CREATE TABLE orphaned.trips (id int PRIMARY KEY, departure timestamptz)
CREATE INDEX ON orphaned.trips USING gin (list_days(departure))
INSERT INTO orphaned.trips VALUES (1, '2020-01-01 23:30+00'), (2, '2020-01-01 23:30+00')
SET timezone = 'Europe/Berlin'
DELETE FROM orphaned.trips
SET timezone = 'UTC'
INSERT INTO orphaned.trips VALUES (1, '2020-06-01')
SELECT count(*) FROM orphaned.trips WHERE list_days(departure) @> '{2020-01-01}'
-- The predicate is false only while its function has another body.
CREATE FUNCTION is_open(int) RETURNS bool LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN true; END'
CREATE TABLE open_seats (id int)
CREATE UNIQUE INDEX ON open_seats ((id + 1)) WHERE is_open(id)
INSERT INTO open_seats VALUES (1)
CREATE OR REPLACE FUNCTION is_open(int) RETURNS bool LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN false; END'
DELETE FROM open_seats
CREATE OR REPLACE FUNCTION is_open(int) RETURNS bool LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN true; END'
INSERT INTO open_seats VALUES (1) ON CONFLICT DO NOTHING
-- A later row has the primary key of a deleted one.
CREATE TABLE orphaned.rides (id int PRIMARY KEY, departure timestamptz, fare int)
CREATE UNIQUE INDEX ON orphaned.rides (get_day(departure)) WHERE get_day(departure) <> '2020-01-02'
CREATE TABLE orphaned.stops (id int PRIMARY KEY, departure timestamptz)
CREATE INDEX ON orphaned.stops (get_day(departure)) WHERE get_day(departure) <> '2020-01-02'
INSERT INTO orphaned.rides SELECT n, timestamptz '2020-01-01 23:30+00' + 2 * n * interval '1 day' FROM generate_series(0, 300) n
INSERT INTO orphaned.stops SELECT id, departure FROM orphaned.rides
SET timezone = 'Europe/Berlin'
DELETE FROM orphaned.rides WHERE id = 0
DELETE FROM orphaned.stops WHERE id = 0
SET timezone = 'UTC'
INSERT INTO orphaned.rides VALUES (0, '2020-01-04')
INSERT INTO orphaned.stops VALUES (0, '2020-01-04')
SELECT id FROM orphaned.rides WHERE get_day(departure) = '2020-01-01' AND get_day(departure) <> '2020-01-02'
SELECT id FROM orphaned.rides WHERE get_day(departure) IN ('2020-01-01', '2020-01-04') AND get_day(departure) <> '2020-01-02'
SELECT count(*) FROM orphaned.rides WHERE get_day(departure) < '2020-01-06' AND get_day(departure) <> '2020-01-02'
SELECT id FROM orphaned.rides WHERE get_day(departure) <> '2020-01-02' ORDER BY get_day(departure) LIMIT 3
DELETE FROM orphaned.rides WHERE get_day(departure) = '2020-01-01' AND get_day(departure) <> '2020-01-02'
DELETE FROM orphaned.stops WHERE get_day(departure) = '2020-01-01' AND get_day(departure) <> '2020-01-02'
INSERT INTO orphaned.rides VALUES (-1, '2020-01-01') ON CONFLICT (get_day(departure)) WHERE get_day(departure) <> '2020-01-02' DO UPDATE SET fare = 1 RETURNING id, fare
INSERT INTO orphaned.rides VALUES (-2, '2020-01-01')
INSERT INTO orphaned.rides VALUES (-2, '2020-01-04')
SELECT id FROM orphaned.rides WHERE get_day(departure) = '2020-01-04' AND get_day(departure) <> '2020-01-02'
-- That later row fails the predicate.
CREATE TABLE reused_runs (id int PRIMARY KEY, departure timestamptz, fare int)
CREATE UNIQUE INDEX ON reused_runs (get_day(departure)) WHERE get_day(departure) = '2020-01-01'
CREATE TABLE tracks (id int PRIMARY KEY, departure timestamptz, EXCLUDE USING gist (daterange(get_day(departure), get_day(departure), '[]') WITH &&) WHERE (get_day(departure) < '2020-01-02'))
INSERT INTO reused_runs VALUES (1, '2020-01-01 23:30+00')
INSERT INTO tracks VALUES (1, '2020-01-01 23:30+00'), (2, '2019-12-30 23:30+00') ON CONFLICT DO NOTHING
SET timezone = 'Europe/Berlin'
DELETE FROM reused_runs
UPDATE tracks SET id = 3, departure = '2020-03-01' WHERE id = 1
SET timezone = 'UTC'
INSERT INTO reused_runs VALUES (1, '2020-01-05')
INSERT INTO reused_runs VALUES (2, '2020-01-01') ON CONFLICT (get_day(departure)) WHERE get_day(departure) = '2020-01-01' DO UPDATE SET fare = 1 RETURNING id, fare
INSERT INTO reused_runs VALUES (3, '2020-01-01') ON CONFLICT (get_day(departure)) WHERE get_day(departure) = '2020-01-01' DO UPDATE SET id = 4 RETURNING id, fare
INSERT INTO tracks VALUES (4, '2020-01-01')
INSERT INTO tracks VALUES (5, '2020-01-01')
REINDEX TABLE tracks
SELECT id FROM tracks WHERE daterange(get_day(departure), get_day(departure), '[]') @> 'empty'::daterange AND get_day(departure) < '2020-01-02' ORDER BY id
SELECT id FROM tracks WHERE daterange(get_day(departure), get_day(departure), '[]') && '[2020-01-01,)' AND get_day(departure) < '2020-01-02'
ALTER TABLE tracks ALTER id TYPE bigint
DELETE FROM tracks WHERE id = 4
INSERT INTO tracks VALUES (5, '2020-01-01')
