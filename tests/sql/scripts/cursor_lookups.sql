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
