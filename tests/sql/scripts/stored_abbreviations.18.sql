-- A generated column and a constraint read an abbreviation as the writer's session does.
SET TIME ZONE 'Asia/Shanghai'
CREATE TABLE trips (id int PRIMARY KEY, departure timestamptz, zone text, local_time timestamp GENERATED ALWAYS AS (departure AT TIME ZONE 'CST') STORED, zone_time timestamp GENERATED ALWAYS AS (departure AT TIME ZONE zone) STORED)
INSERT INTO trips VALUES (1, '2027-01-06', 'CST') RETURNING local_time, zone_time
ALTER TABLE trips ADD day timestamptz GENERATED ALWAYS AS (date_trunc('day', departure, 'CST')) STORED
SET TIME ZONE 'UTC'
INSERT INTO trips VALUES (2, '2027-01-06', 'CST')
SELECT * FROM trips ORDER BY id
SET TIME ZONE 'Asia/Shanghai'
UPDATE trips SET departure = '2027-02-01' WHERE id = 2 RETURNING *
CREATE TABLE runs (id int PRIMARY KEY, departure timestamptz)
CREATE UNIQUE INDEX ON runs (date_trunc('day', departure, 'CST'))
INSERT INTO runs VALUES (1, '2027-01-06 01:00')
INSERT INTO runs VALUES (2, '2027-01-06 23:00')
INSERT INTO runs VALUES (3, '2027-01-05 23:00')
INSERT INTO runs VALUES (4, '2027-01-06 23:00') ON CONFLICT (date_trunc('day', departure, 'CST')) DO UPDATE SET id = 5 RETURNING *
SET TIME ZONE 'UTC'
INSERT INTO runs VALUES (7, '2027-01-05 17:00Z') ON CONFLICT DO NOTHING
DELETE FROM runs
SET TIME ZONE 'Asia/Shanghai'
INSERT INTO runs VALUES (6, '2027-01-06 01:00')
CREATE TABLE night_runs (train int, departure timestamptz)
CREATE UNIQUE INDEX ON night_runs (train, ((departure AT TIME ZONE 'CST')::date)) WHERE extract(hour FROM departure AT TIME ZONE 'CST') < 6
INSERT INTO night_runs VALUES (1, '2027-01-06 01:00'), (1, '2027-01-06 15:00'), (1, '2027-01-06 16:00')
INSERT INTO night_runs VALUES (1, '2027-01-06 02:00')
SET TIME ZONE 'UTC'
DELETE FROM night_runs
SET TIME ZONE 'Asia/Shanghai'
INSERT INTO night_runs VALUES (1, '2027-01-06 02:00')
-- So does a float's text in a generated column.
SET extra_float_digits = -10
CREATE TABLE speeds (speed float8, label text GENERATED ALWAYS AS (speed::text) STORED)
INSERT INTO speeds VALUES (1 / 3.0) RETURNING label
