-- The stable outputs of a sorted cursor keep the settings of its first fetch.
CREATE TABLE trip (id int PRIMARY KEY, priority int, departure timestamptz); CREATE SEQUENCE calls
INSERT INTO trip SELECT id, -id, '2020-01-01 20:00+00' FROM generate_series(1, 4) id
SET TimeZone = 'UTC'; SET app.batch = 'first'
BEGIN; DECLARE c CURSOR FOR SELECT id, departure::date, current_setting('app.batch'), random() < 2 FROM trip ORDER BY priority; FETCH c
SET LOCAL TimeZone = 'Asia/Tokyo'; SET LOCAL app.batch = 'second'; FETCH ALL c
COMMIT
BEGIN; DECLARE c CURSOR FOR SELECT id, departure::date, current_setting('app.batch'), nextval('calls') FROM trip ORDER BY priority; FETCH c
SET LOCAL TimeZone = 'Asia/Tokyo'; SET LOCAL app.batch = 'second'; FETCH ALL c
COMMIT
BEGIN; DECLARE c CURSOR FOR SELECT id, departure::date FROM (TABLE trip FOR UPDATE) locked ORDER BY priority; FETCH c
SET LOCAL TimeZone = 'Asia/Tokyo'; FETCH ALL c
COMMIT
-- Stable outputs of generated rows, groups and windows.
SELECT id, to_timestamp(generate_series(1, 2))::text, departure::date, nextval('calls') > 0 FROM trip ORDER BY priority
SELECT id % 2, max(departure)::date, to_timestamp(sum(count(*)) OVER ())::text, nextval('calls') > 0 FROM trip GROUP BY 1 ORDER BY 1 DESC
SELECT DISTINCT ON (id % 2) id, departure::date, nextval('calls') > 0 FROM trip ORDER BY id % 2, priority LIMIT 1
-- A side effect in a subquery or a WITH query waits for the fetch of its row.
BEGIN; SELECT setval('calls', 1); DECLARE c CURSOR FOR SELECT id, (SELECT nextval('calls') + id) FROM generate_series(1, 9) id; FETCH c
SELECT currval('calls')
COMMIT
BEGIN; DECLARE c CURSOR FOR WITH numbered AS (SELECT nextval('calls') FROM generate_series(1, 9)) TABLE numbered; FETCH c
SELECT currval('calls')
COMMIT
