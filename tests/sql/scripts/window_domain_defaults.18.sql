-- An untyped default of lag and lead gets the domain of the value.
CREATE DOMAIN amount AS numeric(6, 2) CHECK (VALUE >= 0)
CREATE DOMAIN day_count AS interval day
CREATE DOMAIN price AS int NOT NULL
CREATE TABLE fares (id int, fare amount, days day_count, fee price)
INSERT INTO fares VALUES (1, 1, '1', 1), (2, 2, '2', 2)
SELECT lag(fare, 1, '1.239') OVER (ORDER BY id), lead(days, 1, '5') OVER (ORDER BY id) FROM fares
SELECT pg_typeof(lag(fare, 1, '1') OVER ()), pg_typeof(lag(fare, 1, 1.0) OVER ()), pg_typeof(lag(fare) OVER ()) FROM fares
SELECT lag(fare, 1, '-1') OVER (ORDER BY id) FROM fares
SELECT lag(fare, 0, '-1') OVER (ORDER BY id) FROM fares
SELECT lag(fare, 1, -1.239) OVER (ORDER BY id), lag(fare, 1, NULL) OVER (ORDER BY id) FROM fares
SELECT lag(fee, 1, NULL) OVER (ORDER BY id) FROM fares
SELECT lag(fee) OVER (ORDER BY id) FROM fares
PREPARE previous_fares AS SELECT lag(fare, 1, $1) OVER (ORDER BY id) FROM fares
EXECUTE previous_fares('1.239')
CREATE VIEW previous_fares AS SELECT id, lag(fare, 1, '1.239') OVER (ORDER BY id) FROM fares
SELECT * FROM previous_fares ORDER BY id
-- So does an untyped value beside a default that has a domain.
SELECT lag('1.239', 1, fare) OVER (ORDER BY id), pg_typeof(lead('1', 1, fare) OVER ())::text FROM fares
SELECT lag('-1', 1, fare) OVER (ORDER BY id) FROM fares
SELECT lag(NULL, 1, fee) OVER (ORDER BY id) FROM fares
