-- A cursor locks no row ahead of its fetch, whatever its plan, so it omits rows that are written first.
CREATE TABLE seats (id int PRIMARY KEY, is_taken bool); INSERT INTO seats SELECT generate_series(1, 9), false
-- Recursion.
BEGIN; DECLARE c CURSOR FOR WITH RECURSIVE chain (id, is_taken) AS (SELECT 0, false UNION ALL SELECT seat.* FROM chain, LATERAL (SELECT * FROM seats WHERE id > chain.id ORDER BY id LIMIT 1 FOR UPDATE) seat) TABLE chain; FETCH 2 c
UPDATE seats SET is_taken = true WHERE id = 4; FETCH c
FETCH ALL c
ROLLBACK
BEGIN; DECLARE c CURSOR FOR WITH RECURSIVE free AS (SELECT * FROM seats ORDER BY id FOR UPDATE), numbers (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < 5 + random() / 2) SELECT (SELECT is_taken FROM free WHERE id = n LIMIT 1) FROM numbers LIMIT 5; FETCH 2 c
UPDATE seats SET is_taken = true WHERE id = 4; FETCH c
FETCH ALL c
ROLLBACK
BEGIN; DECLARE c CURSOR FOR WITH RECURSIVE free AS (SELECT * FROM seats ORDER BY id FOR UPDATE), drawn (n) AS (SELECT 0 UNION SELECT n + 1 FROM drawn WHERE random() < 2) SELECT (SELECT id FROM free OFFSET n LIMIT 1) FROM drawn LIMIT 9; FETCH 2 c
UPDATE seats SET is_taken = true WHERE id = 4; FETCH c
FETCH ALL c
ROLLBACK
BEGIN; DECLARE c CURSOR FOR WITH RECURSIVE free AS (SELECT * FROM seats ORDER BY -id FOR UPDATE), drawn (n) AS (SELECT 0 UNION SELECT n + 1 FROM drawn WHERE random() < 2) SELECT (SELECT id FROM free OFFSET n LIMIT 1) FROM drawn LIMIT 9; FETCH 2 c
UPDATE seats SET is_taken = true WHERE id = 4; FETCH c
FETCH ALL c
ROLLBACK
-- A window with keys.
BEGIN; DECLARE c CURSOR FOR SELECT id, bool_or((SELECT is_taken FROM seats WHERE id = s.id FOR UPDATE)) OVER (PARTITION BY (id + 1) / 2) FROM seats s LIMIT 6; FETCH 2 c
UPDATE seats SET is_taken = true WHERE id = 4; FETCH c
FETCH ALL c
ROLLBACK
BEGIN; DECLARE c CURSOR FOR SELECT id, rank() OVER (ORDER BY id), (SELECT is_taken FROM seats WHERE id = s.id FOR UPDATE) FROM (SELECT * FROM seats ORDER BY id FOR UPDATE) s LIMIT 6; FETCH 2 c
UPDATE seats SET is_taken = true WHERE id = 4; FETCH c
FETCH ALL c
ROLLBACK
-- Right and full joins.
BEGIN; DECLARE c CURSOR FOR SELECT * FROM (VALUES (1), (2), (4), (6)) requests (id) LEFT JOIN (SELECT * FROM seats ORDER BY id FOR UPDATE) s ON s.id + 0 = requests.id LIMIT 20; FETCH 2 c
UPDATE seats SET is_taken = true WHERE id = 4; FETCH c
FETCH ALL c
ROLLBACK
BEGIN; DECLARE c CURSOR FOR SELECT * FROM (VALUES (1), (2), (4), (6)) requests (id) FULL JOIN (SELECT * FROM seats ORDER BY id FOR UPDATE) s ON s.id + 0 = requests.id LIMIT 20; FETCH 2 c
UPDATE seats SET is_taken = true WHERE id = 4; FETCH c
FETCH ALL c
ROLLBACK
-- Set-returning functions.
BEGIN; DECLARE c CURSOR FOR SELECT n, (SELECT is_taken FROM seats WHERE id = n FOR UPDATE) FROM generate_series(1, 500000) n LIMIT 6; FETCH 2 c
UPDATE seats SET is_taken = true WHERE id = 4; FETCH c
FETCH ALL c
ROLLBACK
BEGIN; DECLARE c CURSOR FOR SELECT id, generate_series(1, 2 - id % 2) FROM (SELECT * FROM seats ORDER BY id FOR UPDATE) s LIMIT 9; FETCH 2 c
UPDATE seats SET is_taken = true WHERE id = 4; FETCH c
FETCH ALL c
ROLLBACK
-- Duplicate removal locks all of its input at the first fetch.
BEGIN; DECLARE c CURSOR FOR SELECT count(*) OVER (ROWS 0 PRECEDING), is_taken FROM (SELECT DISTINCT * FROM (SELECT * FROM seats ORDER BY id FOR UPDATE) s) unique_rows LIMIT 20; FETCH 2 c
UPDATE seats SET is_taken = true WHERE id = 4; FETCH c
FETCH ALL c
ROLLBACK
BEGIN; DECLARE c CURSOR FOR SELECT count(*) OVER (ROWS 0 PRECEDING), is_taken FROM (SELECT * FROM (SELECT * FROM seats ORDER BY id FOR UPDATE) s EXCEPT SELECT 0, true) unique_rows LIMIT 20; FETCH 2 c
UPDATE seats SET is_taken = true WHERE id = 4; FETCH c
FETCH ALL c
ROLLBACK
-- A series keeps the time zone of its first row.
BEGIN; SET LOCAL TimeZone = 'Europe/Berlin'; DECLARE c CURSOR FOR SELECT * FROM generate_series(timestamptz '2024-03-29', '2024-04-02', '1 day'); FETCH c
SET LOCAL TimeZone = 'UTC'; FETCH ALL c
ROLLBACK
-- A sort keeps the settings of the first fetch, and a join takes those of each fetch.
BEGIN; DECLARE c CURSOR FOR SELECT to_timestamp(id)::text FROM seats ORDER BY -id LIMIT 3; FETCH c
SET LOCAL TimeZone = 'Asia/Tokyo'; FETCH 2 c
ROLLBACK
BEGIN; DECLARE c CURSOR FOR SELECT to_timestamp(id)::text FROM seats, generate_series(id, id); FETCH c
SET LOCAL TimeZone = 'Asia/Tokyo'; FETCH 2 c
ROLLBACK
BEGIN; DECLARE c CURSOR FOR SELECT 6 / (4 - id) FROM seats ORDER BY -id; FETCH c
ROLLBACK
BEGIN; DECLARE c CURSOR FOR SELECT 6 / (4 - id) FROM seats, generate_series(id, id); FETCH c
ROLLBACK
-- A fetch uses the present definition of a sequence.
CREATE SEQUENCE calls
BEGIN; DECLARE c CURSOR FOR SELECT nextval('calls') FROM seats; FETCH 2 c
ALTER SEQUENCE calls MAXVALUE 1000; FETCH 2 c
COMMIT; SELECT nextval('calls')
BEGIN; DECLARE c CURSOR FOR SELECT nextval('calls') FROM seats; FETCH 2 c
ALTER SEQUENCE calls RESTART 50 INCREMENT 2; FETCH 2 c
COMMIT; SELECT nextval('calls')
