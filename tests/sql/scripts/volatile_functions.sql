-- A function in FROM runs once unless its arguments read a column.
CREATE SEQUENCE calls
CREATE TABLE numbers (n int PRIMARY KEY)
INSERT INTO numbers SELECT generate_series(1, 8)
SELECT n, (SELECT n * 100 + v FROM nextval('calls') v) FROM numbers ORDER BY n
SELECT n, (SELECT count(*) + n FROM generate_series(1, nextval('calls'))) FROM numbers ORDER BY n
SELECT n FROM numbers WHERE EXISTS (SELECT FROM nextval('calls') v WHERE v = n) ORDER BY n
SELECT n FROM numbers WHERE n IN (SELECT v + n - n FROM nextval('calls') v) ORDER BY n
SELECT n, v FROM numbers, nextval('calls') v ORDER BY n
SELECT n, total FROM numbers, LATERAL (SELECT sum(v + n) total FROM nextval('calls') v) s ORDER BY n
SELECT n, ARRAY(SELECT a + b FROM unnest(ARRAY[n], ARRAY[nextval('calls')]) u (a, b)) FROM numbers ORDER BY n
SELECT n, (SELECT n + v + o FROM nextval('calls') WITH ORDINALITY f (v, o)) FROM numbers ORDER BY n
SELECT n, (SELECT n + v FROM coalesce(nullif(nextval('calls'), 0), 0) v) FROM numbers ORDER BY n
WITH RECURSIVE steps (n, v) AS (SELECT 1, 0::bigint UNION ALL SELECT n + 1, w FROM steps, nextval('calls') w WHERE n < 4) SELECT * FROM steps ORDER BY n
UPDATE numbers SET n = (SELECT n + 100 * v FROM nextval('calls') v)
SELECT n FROM numbers ORDER BY n
SELECT (SELECT n + v FROM nextval('calls') v) FROM numbers WHERE n < 0
SELECT currval('calls')
-- These run for each row, or for each execution.
SELECT n, (SELECT v FROM abs(n + nextval('calls')) v) FROM numbers ORDER BY n
SELECT n, (SELECT count(*) FROM generate_series(n % 100, nextval('calls'))) FROM numbers ORDER BY n
SELECT n, (SELECT n + v FROM (SELECT nextval('calls') v) s) FROM numbers ORDER BY n
PREPARE read_call AS SELECT max((SELECT n + v FROM nextval('calls') v)) FROM numbers
EXECUTE read_call
EXECUTE read_call
