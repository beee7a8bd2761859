\set FETCH_COUNT 3
SELECT seat, passenger FROM seats WHERE seat <= 7 ORDER BY seat;
SELECT seat % 4 AS remainder, count(*) FROM seats GROUP BY 1 ORDER BY 1;
VALUES (1), (2), (3);
\unset FETCH_COUNT

\set ON_ERROR_ROLLBACK on
BEGIN;
INSERT INTO bookings (seat) VALUES (1);
INSERT INTO bookings (seat) VALUES (999);
INSERT INTO seats VALUES (1);
INSERT INTO seats VALUES (0);
SAVEPOINT before_second;
INSERT INTO bookings (seat) VALUES (2);
ROLLBACK TO before_second;
INSERT INTO bookings (seat) VALUES (3) RETURNING seat, fare;
COMMIT;
\unset ON_ERROR_ROLLBACK

BEGIN;
SELECT absent_column FROM seats;
\echo :SQLSTATE
DELETE FROM bookings;
COMMIT;

ALTER TABLE seats DROP IF EXISTS absent_column, ADD passenger text;

\set AUTOCOMMIT off
DELETE FROM bookings;
\echo :ROW_COUNT
ROLLBACK;
\set AUTOCOMMIT on
SELECT seat FROM bookings ORDER BY 1 \; SELECT 'second result' AS name;
SELECT * FROM bookings \gdesc
SELECT format('UPDATE bookings SET note = %L WHERE seat = %s', 'it''s', min(seat)) FROM bookings \gexec
