-- A subquery that looks up a locking WITH query by equality locks its rows as they are fetched.
CREATE TABLE seats AS SELECT id, false AS is_taken FROM generate_series(1, 9) id
CREATE SEQUENCE tickets
BEGIN ISOLATION LEVEL READ COMMITTED
DECLARE c CURSOR FOR WITH free AS (SELECT * FROM seats ORDER BY id FOR UPDATE) SELECT n, (SELECT is_taken FROM free WHERE id = n LIMIT 1), nextval('tickets') FROM generate_series(1, 3) n
FETCH c
SELECT currval('tickets')
UPDATE seats SET is_taken = true WHERE id = 2
FETCH ALL c
ROLLBACK
-- The hash table, which the fifth lookup starts, reads no row ahead.
BEGIN ISOLATION LEVEL READ COMMITTED; DECLARE c CURSOR FOR WITH free AS (SELECT * FROM seats ORDER BY id FOR UPDATE) SELECT n, (SELECT is_taken FROM free WHERE id = n LIMIT 1) FROM unnest('{1,2,3,4,5,6,2,7,8,6,9}'::int[]) n
FETCH 7 c
UPDATE seats SET is_taken = true WHERE id = 7; FETCH 2 c
FETCH ALL c
ROLLBACK
-- A lateral lookup pauses between its matches.
BEGIN ISOLATION LEVEL READ COMMITTED; DECLARE c CURSOR FOR WITH free AS (SELECT * FROM seats ORDER BY id FOR UPDATE) SELECT n, id, is_taken FROM generate_series(0, 7) n, LATERAL (SELECT * FROM free WHERE id / 2 = n / 2 LIMIT 2) found WHERE n > 1
FETCH c
UPDATE seats SET is_taken = true WHERE id = 3; FETCH 2 c
FETCH ALL c
ROLLBACK
-- A join without keys reads both sides lazily.
BEGIN ISOLATION LEVEL READ COMMITTED; DECLARE c CURSOR FOR WITH free AS (SELECT * FROM seats ORDER BY id FOR UPDATE) SELECT * FROM free first, free second
FETCH c
UPDATE seats SET is_taken = true WHERE id = 2; FETCH 2 c
FETCH ALL c
ROLLBACK
-- The WITH query locks through another one.
BEGIN ISOLATION LEVEL READ COMMITTED; DECLARE c CURSOR FOR WITH free AS (SELECT * FROM seats ORDER BY id FOR UPDATE), copied AS MATERIALIZED (TABLE free) SELECT n, (SELECT is_taken FROM copied WHERE id = n LIMIT 1), (SELECT id FROM free LIMIT 1) FROM generate_series(1, 9) n
FETCH c
UPDATE seats SET is_taken = true WHERE id = 2; FETCH 2 c
FETCH ALL c
ROLLBACK
-- The WITH query locks in a subquery.
BEGIN ISOLATION LEVEL READ COMMITTED; DECLARE c CURSOR FOR WITH free AS MATERIALIZED (SELECT id, (SELECT is_taken FROM seats WHERE id = numbers.id FOR UPDATE) FROM generate_series(1, 9) numbers (id)) SELECT n, (SELECT is_taken FROM free WHERE id = n LIMIT 1) FROM generate_series(1, 9) n
FETCH c
UPDATE seats SET is_taken = true WHERE id = 2; FETCH 2 c
FETCH ALL c
ROLLBACK
-- The WITH query is volatile.
BEGIN ISOLATION LEVEL READ COMMITTED; DECLARE c CURSOR FOR WITH drawn AS (SELECT id, nextval('tickets') > 0 AS is_taken FROM generate_series(1, 9) id) SELECT n, (SELECT is_taken FROM drawn WHERE id = n LIMIT 1), currval('tickets') FROM generate_series(1, 9) n
FETCH 6 c; SELECT nextval('tickets')
UPDATE seats SET is_taken = true WHERE id = 2; FETCH 2 c
FETCH ALL c
ROLLBACK
-- The WITH query has buffered over 64 KiB.
BEGIN ISOLATION LEVEL READ COMMITTED; DECLARE c CURSOR FOR WITH free AS (SELECT *, repeat(id::text, 30000) AS note FROM seats ORDER BY id FOR UPDATE) SELECT n, (SELECT is_taken || md5(note) FROM free WHERE id = n LIMIT 1) FROM unnest('{4,1,5,2,8,4,9,1}'::int[]) n
FETCH c
UPDATE seats SET is_taken = true WHERE id = 5; FETCH 2 c
FETCH c; FETCH c; FETCH ALL c
ROLLBACK
-- So has a window.
BEGIN ISOLATION LEVEL READ COMMITTED; DECLARE c CURSOR FOR SELECT id, is_taken, md5(lag(note, 4) OVER ()), md5(string_agg(note, '') OVER (ROWS UNBOUNDED PRECEDING)) FROM (SELECT *, repeat(id::text, 30000) AS note FROM seats ORDER BY id FOR UPDATE) free
FETCH 4 c
UPDATE seats SET is_taken = true WHERE id = 6; FETCH 2 c
FETCH ALL c
ROLLBACK
-- So has a volatile subquery.
BEGIN ISOLATION LEVEL READ COMMITTED; DECLARE c CURSOR FOR WITH free AS (SELECT * FROM seats ORDER BY id FOR UPDATE) SELECT *, currval('tickets') FROM free WHERE id IN (SELECT n % 10 + 10 * (n / 5) + 0 * nextval('tickets') FROM generate_series(1, 20000) n) OR id > 6
FETCH c
UPDATE seats SET is_taken = true WHERE id = 2; FETCH 2 c
FETCH ALL c
ROLLBACK
-- A hash table has rows that a later fetch could not compute again.
BEGIN ISOLATION LEVEL READ COMMITTED; DECLARE c CURSOR FOR WITH free AS (SELECT * FROM seats ORDER BY id FOR UPDATE) SELECT id, is_taken, ticket FROM free LEFT JOIN (SELECT n, nextval('tickets') AS ticket FROM generate_series(1, 8) n) drawn ON n = id
FETCH c
UPDATE seats SET is_taken = true WHERE id = 2; FETCH 2 c
FETCH ALL c
ROLLBACK
-- A subquery reuses such a table in each fetch, also its rows with a NULL key.
BEGIN ISOLATION LEVEL READ COMMITTED; DECLARE c CURSOR FOR WITH free AS (SELECT * FROM seats ORDER BY id FOR UPDATE) SELECT *, (SELECT sum(ticket) FROM generate_series(1, id) k FULL JOIN (SELECT nullif(n % 4, 0) AS n, nextval('tickets') AS ticket FROM generate_series(1, 8) n) drawn ON n = k) FROM free
FETCH c
UPDATE seats SET is_taken = true WHERE id = 2; FETCH 2 c
FETCH ALL c
ROLLBACK
-- So does a lateral subquery, which pauses within the join.
BEGIN ISOLATION LEVEL READ COMMITTED; DECLARE c CURSOR FOR WITH free AS (SELECT * FROM seats ORDER BY id FOR UPDATE) SELECT k, id, ticket FROM generate_series(6, 8) k, LATERAL (SELECT * FROM free LEFT JOIN (SELECT n, nextval('tickets') AS ticket FROM generate_series(1, 9) n) drawn ON n = id WHERE id > k OFFSET 0) found
FETCH c; FETCH 3 c; FETCH ALL c
ROLLBACK
-- A lookup of NULL reads the whole WITH query.
BEGIN ISOLATION LEVEL READ COMMITTED; DECLARE c CURSOR FOR WITH free AS (SELECT * FROM seats ORDER BY id FOR UPDATE) SELECT n, (SELECT is_taken FROM free WHERE id = n LIMIT 1) FROM unnest('{1,NULL,2}'::int[]) n
FETCH 2 c
UPDATE seats SET is_taken = true WHERE id = 2; FETCH c
ROLLBACK
