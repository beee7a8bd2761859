CREATE TABLE seats AS SELECT generate_series(1, 3) AS id
BEGIN; DECLARE sold CURSOR FOR WITH deleted AS (DELETE FROM seats RETURNING id) TABLE deleted
ROLLBACK
BEGIN
DECLARE held BINARY NO SCROLL CURSOR WITH HOLD FOR TABLE seats
DECLARE locking CURSOR FOR TABLE seats FOR UPDATE
SELECT name, statement, is_holdable, is_binary, is_scrollable FROM pg_catalog.pg_cursors ORDER BY name
COMMIT
SELECT name FROM pg_cursors
CLOSE held
SELECT name FROM pg_cursors
