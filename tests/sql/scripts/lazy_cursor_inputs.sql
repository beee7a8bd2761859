-- A window without keys and a WITH query compute a row only when a fetch needs it.
CREATE TABLE berth AS SELECT generate_series(1, 8) AS id; CREATE SEQUENCE calls
BEGIN; SELECT setval('calls', 1); DECLARE c CURSOR FOR SELECT id, row_number() OVER (), rank() OVER () FROM (SELECT id, nextval('calls') AS number FROM berth) numbered; FETCH c
SELECT currval('calls')
FETCH 2 c
SELECT currval('calls')
FETCH ALL c
COMMIT
BEGIN; SELECT setval('calls', 1); DECLARE c CURSOR FOR SELECT lag(number) OVER (), lead(id, 2, 0) OVER (), nth_value(id, 2) OVER () FROM (SELECT id, nextval('calls') AS number FROM berth) numbered LIMIT 7; FETCH c
SELECT currval('calls')
FETCH 2 c
SELECT currval('calls')
FETCH ALL c
COMMIT
BEGIN; SELECT setval('calls', 1); DECLARE c CURSOR FOR SELECT count(*) OVER (), ntile(3) OVER (), cume_dist() OVER (), last_value(number) OVER () FROM (SELECT id, nextval('calls') AS number FROM berth) numbered; FETCH c
SELECT currval('calls')
FETCH 2 c
SELECT currval('calls')
FETCH ALL c
COMMIT
BEGIN; SELECT setval('calls', 1); DECLARE c CURSOR FOR SELECT sum(number) OVER pair, lead(id) OVER pair FROM (SELECT id, nextval('calls') AS number FROM berth) numbered WINDOW pair AS (ROWS 1 PRECEDING); FETCH c
SELECT currval('calls')
FETCH 2 c
SELECT currval('calls')
FETCH ALL c
COMMIT
BEGIN; SELECT setval('calls', 1); DECLARE c CURSOR FOR WITH numbered AS (SELECT id, nextval('calls') AS number FROM berth) TABLE numbered UNION ALL TABLE numbered; FETCH c
SELECT currval('calls')
FETCH 2 c
SELECT currval('calls')
FETCH ALL c
COMMIT
BEGIN; SELECT setval('calls', 1); DECLARE c CURSOR FOR WITH numbered AS (SELECT id, nextval('calls') AS number FROM berth) SELECT (SELECT number FROM numbered OFFSET skipped LIMIT 1) FROM generate_series(0, 9) skipped; FETCH c
SELECT currval('calls')
FETCH 2 c
SELECT currval('calls')
FETCH ALL c
COMMIT
BEGIN; SELECT setval('calls', 1); DECLARE c CURSOR FOR WITH numbered AS (SELECT id, nextval('calls') AS number FROM berth), later AS MATERIALIZED (SELECT number + 1 FROM numbered) TABLE later UNION ALL TABLE later UNION ALL SELECT id FROM numbered; FETCH c
SELECT currval('calls')
FETCH 2 c
SELECT currval('calls')
FETCH ALL c
COMMIT
BEGIN; SELECT setval('calls', 1); DECLARE c CURSOR FOR WITH numbered AS (SELECT id, nextval('calls') AS number FROM berth) (SELECT id FROM numbered LIMIT 2) UNION ALL (SELECT number FROM numbered ORDER BY id DESC); FETCH c
SELECT currval('calls')
FETCH 2 c
SELECT currval('calls')
FETCH ALL c
COMMIT
BEGIN; SELECT setval('calls', 1); DECLARE c CURSOR FOR SELECT unnest(ARRAY[nextval('calls'), id]) FROM berth LIMIT 9; FETCH c
SELECT currval('calls')
FETCH 2 c
SELECT currval('calls')
FETCH ALL c
COMMIT
-- So does an input that a join or UNION ALL starts later, even if it then computes all its rows.
BEGIN; SELECT setval('calls', 1); DECLARE c CURSOR FOR SELECT id, total FROM berth, LATERAL (SELECT sum(nextval('calls')) AS total FROM generate_series(1, id)) numbered; FETCH c
SELECT currval('calls')
FETCH 2 c
SELECT currval('calls')
FETCH ALL c
COMMIT
BEGIN; SELECT setval('calls', 1); DECLARE c CURSOR FOR SELECT id FROM berth UNION ALL SELECT sum(nextval('calls')) FROM berth; FETCH c
SELECT currval('calls')
FETCH 2 c
SELECT currval('calls')
FETCH ALL c
COMMIT
