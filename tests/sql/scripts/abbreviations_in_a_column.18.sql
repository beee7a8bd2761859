-- A unique index reads an abbreviation in a column by the zone of the writer's session.
CREATE TABLE runs (id int PRIMARY KEY, train text, departure timestamptz, zone varchar(40), note text)
CREATE UNIQUE INDEX runs_by_day ON runs (train, date_trunc('day', departure, zone))
SET TIME ZONE 'Asia/Shanghai'
INSERT INTO runs VALUES (1, 'a', '2027-01-06 01:00', 'CST'), (2, 'b', '2027-01-06 01:00', 'Europe/Paris')
INSERT INTO runs VALUES (3, 'a', '2027-01-05 23:00', 'CST')
INSERT INTO runs VALUES (4, 'a', '2027-01-06 23:00', 'CST')
INSERT INTO runs VALUES (4, 'b', '2027-01-05 23:00', 'Europe/Paris')
INSERT INTO runs VALUES (4, 'a', '2027-01-06 23:00', 'CST') ON CONFLICT (train, date_trunc('day', departure, zone)) DO UPDATE SET note = 'twice' RETURNING id
SELECT id FROM runs WHERE train = 'a' AND date_trunc('day', departure, zone) = '2027-01-06 00:00'
-- A session in another zone keeps, replaces and removes those entries.
SET TIME ZONE 'UTC'
UPDATE runs SET note = 'late'
INSERT INTO runs VALUES (4, 'b', '2027-01-05 15:00', 'Europe/Paris') ON CONFLICT (train, date_trunc('day', departure, zone)) DO UPDATE SET note = 'twice' RETURNING id
SELECT id FROM runs WHERE train = 'b' AND date_trunc('day', departure, zone) = '2027-01-04 23:00'
UPDATE runs SET zone = 'Asia/Tokyo', train = 'c' WHERE id = 3
DELETE FROM runs WHERE id = 1
SET TIME ZONE 'Asia/Shanghai'
INSERT INTO runs VALUES (5, 'a', '2027-01-06 01:00', 'CST'), (6, 'a', '2027-01-05 23:00', 'CST')
SELECT id, note FROM runs ORDER BY id
-- So do a predicate, an exclusion constraint and a build over existing rows.
CREATE TABLE stops (arrival timestamptz, zone text)
INSERT INTO stops VALUES ('2027-01-06 09:00', 'CST'), ('2027-01-06 20:00', 'CST'), ('2027-01-06 20:00', 'CST'), (NULL, NULL)
CREATE UNIQUE INDEX ON stops (((arrival AT TIME ZONE zone)::date)) WHERE extract(hour FROM arrival AT TIME ZONE zone) < 12
INSERT INTO stops VALUES ('2027-01-06 10:00', 'CST')
INSERT INTO stops VALUES ('2027-01-06 10:00', 'CST') ON CONFLICT (((arrival AT TIME ZONE zone)::date)) WHERE extract(hour FROM arrival AT TIME ZONE zone) < 12 DO NOTHING
CREATE TABLE closures (start_time timestamp, zone text, EXCLUDE USING gist (tstzrange(start_time AT TIME ZONE zone, (start_time + interval '1 hour') AT TIME ZONE zone) WITH &&))
INSERT INTO closures VALUES ('2027-01-06 08:00', 'CST')
INSERT INTO closures VALUES ('2027-01-06 00:30', 'UTC')
SET TIME ZONE 'UTC'
DELETE FROM stops
DELETE FROM closures
SET TIME ZONE 'Asia/Shanghai'
INSERT INTO stops VALUES ('2027-01-06 10:00', 'CST')
INSERT INTO closures VALUES ('2027-01-06 00:30', 'UTC')
