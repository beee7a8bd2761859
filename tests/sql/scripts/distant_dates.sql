-- A comparison of two date or time types accepts a value beyond the range of the other type.
SELECT date '2202020-10-05' > timestamp '2020-10-05', date '2202020-10-05' < timestamp 'infinity', timestamptz '2020-10-05' >= date '2202020-10-05'
SELECT date '2202020-10-05'::timestamp > timestamp '2020-10-05'
SELECT date '2202020-10-05' + interval '1 day'
SELECT greatest(date '2202020-10-05', timestamp '2020-10-05')
CREATE TABLE limits (day date PRIMARY KEY, local_time timestamp UNIQUE, utc_time timestamptz UNIQUE)
INSERT INTO limits VALUES ('-infinity', '-infinity', '-infinity'), ('4714-11-24 BC', '4714-11-24 BC', '4714-11-24 00:00+00 BC'), ('2020-10-05', '2020-10-05', '2020-10-05 00:00+00'), ('294276-12-31', '294276-12-31 23:59:59.999999', '294276-12-31 23:59:59.999999+00'), ('294277-01-01', NULL, NULL), ('5874897-12-31', NULL, NULL), ('infinity', 'infinity', 'infinity')
PREPARE compare_all AS SELECT first.day, second.day, first.day < second.local_time, first.day = second.utc_time, first.local_time > second.utc_time, second.utc_time <= first.day, first.day IS DISTINCT FROM second.local_time, NULLIF(first.day, second.utc_time), CASE first.day WHEN second.local_time THEN 1 END, (first.day, 1) > (second.utc_time, 1), first.day BETWEEN second.local_time AND second.utc_time FROM limits first, limits second ORDER BY 1, 2
PREPARE search_all AS SELECT day, (SELECT count(*) FROM limits WHERE local_time < bound.day), (SELECT count(*) FROM limits WHERE utc_time >= bound.day), (SELECT count(*) FROM limits WHERE day > bound.local_time), (SELECT count(*) FROM limits WHERE day <= bound.utc_time), (SELECT count(*) FROM limits WHERE local_time >= bound.utc_time), day IN (SELECT local_time FROM limits), utc_time < ALL (SELECT day FROM limits WHERE day > '294276-12-31'), local_time = ANY (ARRAY(SELECT day FROM limits)), day > ANY (ARRAY[utc_time, now()]) FROM limits bound ORDER BY 1
EXECUTE compare_all
EXECUTE search_all
SELECT first.day, second.day FROM limits first JOIN limits second ON first.day = second.local_time ORDER BY 1
SELECT day FROM limits WHERE local_time < date '2202020-10-05' AND local_time <> date '2202020-10-06' ORDER BY 1
SET TimeZone = 'Asia/Tokyo'
EXECUTE compare_all
EXECUTE search_all
SET TimeZone = 'America/Lima'
EXECUTE compare_all
EXECUTE search_all
-- A literal in several comparisons need not be valid for a type that none of them has.
SELECT day, '294276-12-31 24:00 Asia/Tokyo' IN (day, utc_time) FROM limits ORDER BY 1
CREATE VIEW last_days AS SELECT day, '294276-12-31 24:00 Asia/Tokyo' IN (day, utc_time) AS first, '294277-01-01 Asia/Tokyo' BETWEEN utc_time AND day AS second, '294277-01-01 08:59:59.999999 Asia/Tokyo' IN (utc_time, day) AS third, '12/31/294276 23:59:59.999999' IN (local_time, day) AS fourth, '11/24/4714 BC' IN (day, local_time, utc_time) AS fifth, '01/01/294277' IN (day, day) AS sixth FROM limits
SET TimeZone = 'UTC'
SELECT * FROM last_days ORDER BY 1
