-- A locking query that is fetched in parts evaluates each expression as often as in one run.
CREATE TABLE task (id int PRIMARY KEY, urgency int, note text); CREATE SEQUENCE calls
INSERT INTO task SELECT id, -id, repeat('x', 1000) FROM generate_series(1, 400) id
SET app.zone = '1'
BEGIN ISOLATION LEVEL SERIALIZABLE; DECLARE c CURSOR FOR SELECT id FROM task WHERE id < 4 AND nextval('calls') > 0 AND current_setting('app.zone') = '1' ORDER BY urgency FOR UPDATE SKIP LOCKED; FETCH c
SET LOCAL app.zone = '2'; FETCH ALL c
SELECT currval('calls')
COMMIT
BEGIN; DECLARE c CURSOR FOR SELECT id, (SELECT last_value FROM calls), current_setting('app.zone') FROM task ORDER BY urgency FOR UPDATE; FETCH c
SET LOCAL app.zone = '2'; SELECT nextval('calls'); FETCH c
COMMIT
BEGIN; DECLARE c CURSOR FOR WITH start AS MATERIALIZED (SELECT statement_timestamp() AS time) SELECT (SELECT time = now() FROM start WHERE id > 0) FROM task FOR UPDATE; FETCH c
FETCH c
COMMIT
BEGIN; DECLARE c CURSOR FOR WITH start AS MATERIALIZED (SELECT to_timestamp(0)::text AS time) SELECT (SELECT time FROM start WHERE id > 0) FROM task FOR UPDATE; FETCH c
SET LOCAL TimeZone = 'Asia/Tokyo'; FETCH c
COMMIT
-- It reads no row past its LIMIT.
BEGIN; DECLARE c CURSOR FOR SELECT id FROM task WHERE nextval('calls') > (SELECT 0) LIMIT 3 FOR UPDATE; FETCH c
SELECT currval('calls')
COMMIT
BEGIN; DECLARE c CURSOR FOR WITH RECURSIVE numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 + 0 / (5 - n) FROM numbers) SELECT n FROM numbers, LATERAL (SELECT FROM task WHERE id = n FOR UPDATE) locked LIMIT 3; FETCH c
FETCH ALL c
COMMIT
-- A volatile output is evaluated for the fetched rows and for those that OFFSET skips.
BEGIN; DECLARE c NO SCROLL CURSOR WITH HOLD FOR SELECT id, nextval('calls') FROM task WHERE id < 9 ORDER BY urgency OFFSET 2; FETCH 2 c
SELECT currval('calls')
COMMIT
SELECT currval('calls')
FETCH ALL c
-- It returns the rows that its own WITH query writes, also past the first chunk of its reply.
WITH touched AS (UPDATE task SET urgency = 0) SELECT id, note FROM task ORDER BY id LIMIT 399 FOR UPDATE
WITH taken AS (SELECT * FROM task ORDER BY id FOR UPDATE), erased AS (DELETE FROM task) TABLE taken
