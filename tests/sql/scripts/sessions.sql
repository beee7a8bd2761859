-- Identity columns and sequences.
CREATE TABLE orders (id bigint GENERATED ALWAYS AS IDENTITY (START 10 INCREMENT 5) PRIMARY KEY, number serial, code text UNIQUE, placed timestamptz DEFAULT 'now');
INSERT INTO orders (code) VALUES ('a'), ('b') RETURNING id, number;
INSERT INTO orders (code) VALUES ('a');
INSERT INTO orders (id, code) VALUES (1, 'c');
INSERT INTO orders (id, code) OVERRIDING SYSTEM VALUE VALUES (1, 'c') RETURNING id, number;
INSERT INTO orders (code) VALUES ('a') ON CONFLICT (code) DO UPDATE SET code = 'd' RETURNING id, number;
INSERT INTO orders DEFAULT VALUES RETURNING id, number;
UPDATE orders SET id = 2;
SELECT count(DISTINCT placed), lastval() FROM orders;
SELECT setval(pg_get_serial_sequence('orders', 'number'), 2147483647);
INSERT INTO orders (code) VALUES ('e');
CREATE SEQUENCE counter MAXVALUE 2 CYCLE;
SELECT currval('counter');
SELECT nextval('counter') FROM generate_series(1, 3);
-- Prepared statements.
PREPARE find (bigint, text) AS SELECT id, code FROM orders WHERE id > $1 AND code LIKE $2 ORDER BY id LIMIT $3;
EXECUTE find (0, '%', 2);
EXECUTE find (1.5, 'd%', NULL);
EXECUTE find (0);
PREPARE find AS SELECT 1;
DEALLOCATE find;
EXECUTE find (0, '%', 2);
-- Settings follow transactions and savepoints.
BEGIN;
SET LOCAL lock_timeout = 1500;
SAVEPOINT s;
SET TIME ZONE 'Asia/Kolkata';
SELECT current_setting('lock_timeout'), '2024-01-01 00:00Z'::timestamptz;
ROLLBACK TO s;
SHOW TimeZone;
COMMIT;
SHOW lock_timeout;
SET idle_in_transaction_session_timeout = '1 fortnight';
BEGIN READ ONLY;
DELETE FROM orders;
SELECT 1;
COMMIT;
BEGIN; SET LOCAL statement_timeout = 20;
SELECT pg_sleep(5);
ROLLBACK;
-- Locks.
LOCK TABLE orders;
SELECT pg_try_advisory_lock(1), pg_try_advisory_lock(1), pg_advisory_unlock(1), pg_advisory_unlock(1), pg_advisory_unlock(1);
SELECT pg_advisory_xact_lock(1, 2);
SELECT count(*) FROM orders FOR UPDATE;
SELECT id FROM orders WHERE id = 1 OR code = 'b' OR code = 'c' ORDER BY id FOR UPDATE;
-- Cursors.
DECLARE c CURSOR FOR SELECT 1;
BEGIN; DECLARE c NO SCROLL CURSOR WITH HOLD FOR SELECT id FROM orders ORDER BY id;
FETCH 1 c;
DELETE FROM orders;
COMMIT;
MOVE 1 c;
FETCH ALL c;
CLOSE c;
FETCH c;
