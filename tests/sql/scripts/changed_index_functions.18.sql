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
