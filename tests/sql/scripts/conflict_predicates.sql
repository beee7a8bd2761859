-- The value of a literal in a conflict target depends on the settings, also with a cached plan.
CREATE TABLE sales (id int, sold_at timestamptz, day date)
CREATE UNIQUE INDEX ON sales (id) WHERE sold_at >= '2020-01-01'
INSERT INTO sales VALUES (1, '2021-01-01') ON CONFLICT (id) WHERE sold_at >= '2020-01-01' DO NOTHING
INSERT INTO sales VALUES (1, '2021-01-01') ON CONFLICT (id) WHERE sold_at >= '2020-01-01' DO NOTHING
PREPARE sell AS INSERT INTO sales VALUES (1, '2021-01-01') ON CONFLICT (id) WHERE sold_at >= '2020-01-01' DO NOTHING
SET TimeZone = 'Asia/Tokyo'
INSERT INTO sales VALUES (1, '2021-01-01') ON CONFLICT (id) WHERE sold_at >= '2020-01-01' DO NOTHING
EXECUTE sell
SET TimeZone = 'America/Lima'
INSERT INTO sales VALUES (1, '2021-01-01') ON CONFLICT (id) WHERE sold_at >= '2020-01-01' DO NOTHING
CREATE UNIQUE INDEX ON sales (day) WHERE day > '2020-02-01'
SET DateStyle = 'ISO, MDY'
INSERT INTO sales VALUES (2) ON CONFLICT (day) WHERE day > '02/01/2020' DO NOTHING
SET DateStyle = 'ISO, DMY'
INSERT INTO sales VALUES (2) ON CONFLICT (day) WHERE day > '02/01/2020' DO NOTHING
-- The literals of an index keep their types when a column changes.
CREATE TABLE trips (id int, day timestamp, state int)
CREATE UNIQUE INDEX ON trips (id) WHERE day > '2020-01-01 12:00'
CREATE UNIQUE INDEX ON trips (day) WHERE state NOT IN (1, 2)
ALTER TABLE trips ALTER day TYPE date, ALTER state TYPE bigint
INSERT INTO trips VALUES (1) ON CONFLICT (id) WHERE day > '2020-01-02' DO NOTHING
INSERT INTO trips VALUES (1) ON CONFLICT (id) WHERE day IN ('2020-01-02', 'infinity') DO NOTHING
INSERT INTO trips VALUES (1) ON CONFLICT (id) WHERE day >= '2020-01-01' DO NOTHING
INSERT INTO trips VALUES (1) ON CONFLICT (id) WHERE day > '-infinity' DO NOTHING
INSERT INTO trips VALUES (1) ON CONFLICT (day) WHERE state NOT IN (1, 2) DO NOTHING
INSERT INTO trips VALUES (1) ON CONFLICT (day) WHERE state NOT IN (3, 2, 1) DO NOTHING
INSERT INTO trips VALUES (1) ON CONFLICT (day) WHERE state IN (3, 4) DO NOTHING
INSERT INTO trips VALUES (1) ON CONFLICT (day) WHERE state NOT IN (1, 3) DO NOTHING
INSERT INTO trips VALUES (1) ON CONFLICT (day) WHERE state IN (2, 3) DO NOTHING
INSERT INTO trips VALUES (1) ON CONFLICT (day) WHERE state <> ALL ('{}') DO NOTHING
-- A former timestamp at midnight equals the date of the conflict target.
CREATE TABLE departures (id int, day timestamp)
CREATE UNIQUE INDEX ON departures (id) WHERE day > '2020-01-01'
ALTER TABLE departures ALTER day TYPE date
INSERT INTO departures VALUES (1) ON CONFLICT (id) WHERE day > '2020-01-01' DO NOTHING
-- The type of a NULL operand does not matter, nor does that of a constant under NOT.
CREATE TABLE fares (first int, second int, third int, fourth int, fifth int, low int, high int)
CREATE UNIQUE INDEX ON fares (first) WHERE low BETWEEN NULL AND high
CREATE UNIQUE INDEX ON fares (second) WHERE low NOT BETWEEN NULL AND high
CREATE UNIQUE INDEX ON fares (third) WHERE low NOT BETWEEN high AND '3'
CREATE UNIQUE INDEX ON fares (fourth) WHERE NOT low IN (1, 2)
CREATE UNIQUE INDEX ON fares (fifth) WHERE CASE low WHEN NULL THEN true ELSE high > 0 END OR low = NULL
ALTER TABLE fares ALTER low TYPE bigint
INSERT INTO fares VALUES (1) ON CONFLICT (first) WHERE low BETWEEN NULL AND high DO NOTHING
INSERT INTO fares VALUES (1) ON CONFLICT (first) WHERE low <= high DO NOTHING
INSERT INTO fares VALUES (1) ON CONFLICT (second) WHERE low NOT BETWEEN NULL AND high DO NOTHING
INSERT INTO fares VALUES (1) ON CONFLICT (second) WHERE low > high DO NOTHING
INSERT INTO fares VALUES (1) ON CONFLICT (second) WHERE low >= high DO NOTHING
INSERT INTO fares VALUES (1) ON CONFLICT (third) WHERE low NOT BETWEEN high AND '3' DO NOTHING
INSERT INTO fares VALUES (1) ON CONFLICT (third) WHERE low NOT BETWEEN high AND '2' DO NOTHING
INSERT INTO fares VALUES (1) ON CONFLICT (fourth) WHERE NOT low IN (1, 2) DO NOTHING
INSERT INTO fares VALUES (1) ON CONFLICT (fourth) WHERE NOT low IN (1, 3) DO NOTHING
INSERT INTO fares VALUES (1) ON CONFLICT (fifth) WHERE CASE low WHEN NULL THEN true ELSE high > 0 END OR low = NULL DO NOTHING
