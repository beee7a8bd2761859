-- A unique index says nothing about the rows that it does not cover.
CREATE TABLE trains (id int PRIMARY KEY);
INSERT INTO trains VALUES (1), (2);
CREATE TABLE delays (train_id int PRIMARY KEY, minutes int);
CREATE TABLE old_delays () INHERITS (delays);
INSERT INTO delays VALUES (1, 5);
INSERT INTO old_delays VALUES (1, 6), (1, 7);
SELECT count(*) FROM trains LEFT JOIN delays ON train_id = id;
SELECT count(*) FROM trains LEFT JOIN ONLY delays ON train_id = id;
CREATE TABLE runs (train_id int NOT NULL, minutes int) PARTITION BY HASH (train_id);
CREATE TABLE all_runs PARTITION OF runs FOR VALUES WITH (MODULUS 1, REMAINDER 0);
INSERT INTO runs VALUES (1, 5), (1, 6);
CREATE UNIQUE INDEX ON ONLY runs (train_id);
SELECT count(*) FROM trains LEFT JOIN runs ON train_id = id;
-- A condition that tells equal values apart applies to whole groups.
CREATE EXTENSION citext;
CREATE TABLE visits (station citext, fare numeric);
INSERT INTO visits VALUES ('York', 2.5), ('york', 2.50), ('YORK', 2.5);
SELECT visit_count FROM unnest(ARRAY['York', 'york', 'YORK']) name, LATERAL (SELECT count(*) AS visit_count FROM visits GROUP BY station HAVING station = name) counts;
SELECT total FROM (SELECT station, count(*) AS total FROM visits GROUP BY station) totals WHERE station = 'YORK';
-- Estimates and early filters raise no error, and call no routine on a row that the query excludes.
CREATE DOMAIN positive AS int NOT NULL CHECK (VALUE > 0);
CREATE FUNCTION require_positive(number int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN IF number <= 0 THEN RAISE 'not positive' USING ERRCODE = '40001'; END IF; RETURN number; END $$;
CREATE TABLE counts AS SELECT nullif(number % 7 - 2, 0) AS number FROM generate_series(1, 4000) number;
SELECT number::positive, count(*) FROM counts WHERE number > 0 GROUP BY 1 ORDER BY 1;
SELECT count(DISTINCT number::positive) FROM counts WHERE number > 0;
SELECT require_positive(number), count(*) FROM counts WHERE number > 0 GROUP BY 1 ORDER BY 1;
SELECT * FROM (TABLE counts EXCEPT SELECT * FROM counts WHERE (number > 0) IS NOT TRUE) kept WHERE number::positive > 1 AND require_positive(number) < 4 ORDER BY 1;
-- A version 7 UUID has 48 bits for its time.
SELECT uuidv7(interval '-200 years');
SELECT uuidv7(interval '9000 years');
SELECT uuid_extract_timestamp(uuidv7(interval '-20 years')) < now();
