-- After an ALTER SEQUENCE, the position is rolled back with it.
CREATE SEQUENCE numbers
SELECT nextval('numbers') FROM generate_series(1, 5)
BEGIN; ALTER SEQUENCE numbers AS bigint; SELECT setval('numbers', 1); ROLLBACK
SELECT nextval('numbers')
BEGIN; SAVEPOINT first; ALTER SEQUENCE numbers INCREMENT -2; SELECT nextval('numbers'), nextval('numbers'); ROLLBACK TO first; COMMIT
SELECT nextval('numbers')
SELECT setval('numbers', 20, false)
ALTER SEQUENCE numbers INCREMENT 10
SELECT nextval('numbers'), nextval('numbers')
ALTER SEQUENCE numbers CYCLE
SELECT last_value, is_called, currval('numbers') FROM numbers
-- A change of its owner leaves the position outside the transaction.
BEGIN; ALTER SEQUENCE numbers OWNED BY NONE; SELECT nextval('numbers'); ROLLBACK
SELECT nextval('numbers')
CREATE TABLE tickets (id int GENERATED ALWAYS AS IDENTITY (START 100))
INSERT INTO tickets SELECT FROM generate_series(1, 3)
BEGIN; ALTER TABLE tickets ALTER id SET INCREMENT -1; INSERT INTO tickets SELECT FROM generate_series(1, 2); ROLLBACK
INSERT INTO tickets DEFAULT VALUES RETURNING id
