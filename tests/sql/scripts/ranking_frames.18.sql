-- A ranking function ignores its frame, also if it is the only function that a query reads.
CREATE TABLE laps (lap int PRIMARY KEY, seconds int);
INSERT INTO laps SELECT lap, lap * 7 % 5 FROM generate_series(1, 40) lap;
SELECT row_number() OVER (ORDER BY lap RANGE BETWEEN 2 PRECEDING AND 3 FOLLOWING) FROM laps ORDER BY 1;
SELECT row_number() OVER (ORDER BY lap DESC GROUPS BETWEEN 1 FOLLOWING AND 2 FOLLOWING) FROM laps ORDER BY 1;
SELECT row_number() OVER (PARTITION BY seconds ORDER BY lap GROUPS 1 PRECEDING EXCLUDE TIES) FROM laps ORDER BY 1;
SELECT rank() OVER w, dense_rank() OVER w, percent_rank() OVER w FROM laps WINDOW w AS (ORDER BY seconds RANGE 1 PRECEDING) ORDER BY 1;
SELECT lag(lap) OVER w, ntile(3) OVER w FROM laps WINDOW w AS (ORDER BY lap GROUPS 2 PRECEDING) ORDER BY lap;
CREATE VIEW moving_sums AS SELECT row_number() OVER w AS position, sum(seconds) OVER w AS total FROM laps WINDOW w AS (ORDER BY lap RANGE 2 PRECEDING);
SELECT position FROM moving_sums ORDER BY 1;
SELECT * FROM moving_sums ORDER BY 1;
-- A time ignores the days and months of an offset.
CREATE TABLE stops (arrival time);
INSERT INTO stops VALUES ('00:10'), ('01:00'), ('01:20'), ('13:00'), ('23:50');
SELECT count(*) OVER (ORDER BY arrival RANGE '1 month 2 days 30 minutes' PRECEDING) FROM stops ORDER BY arrival;
SELECT count(*) OVER (ORDER BY arrival DESC RANGE BETWEEN '1 day' PRECEDING AND '25 hours' FOLLOWING) FROM stops ORDER BY arrival;
SELECT count(*) OVER (ORDER BY arrival RANGE '-1 day 1 hour' PRECEDING) FROM stops ORDER BY arrival;
SELECT count(*) OVER (ORDER BY arrival RANGE '1 day -1 hour' PRECEDING) FROM stops ORDER BY arrival;
