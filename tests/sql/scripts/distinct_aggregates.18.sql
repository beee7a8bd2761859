-- DISTINCT passes the arguments to an aggregate in ascending order, which decides how floats round.
CREATE TABLE readings AS SELECT id % 3 AS sensor, (id * 7919 % 1009)::float8 ^ 3 / 7 AS value, (id * 31 % 97 / 3.0)::float4 AS weight FROM generate_series(1, 2000) id;
SELECT sum(DISTINCT value)::text, avg(DISTINCT value)::text FROM readings;
SELECT sensor, sum(DISTINCT value)::text, sum(DISTINCT weight)::text, avg(DISTINCT weight)::text FROM readings GROUP BY 1 ORDER BY 1;
SELECT var_samp(DISTINCT value)::text, stddev_pop(DISTINCT weight)::text FROM readings;
SELECT corr(DISTINCT weight, value)::text, regr_slope(DISTINCT weight, value)::text, covar_pop(DISTINCT weight, value)::text FROM readings;
SELECT sum(DISTINCT value ORDER BY value DESC)::text FROM readings;
SELECT sum(DISTINCT span)::text FROM (VALUES (interval '2000000000 days'), ('1000000000 days'), ('-2000000000 days')) spans (span);
-- The remaining arguments break ties.
SELECT string_agg(DISTINCT word, separator), json_object_agg(DISTINCT word, separator)::text FROM (VALUES ('b', '3'), ('b', '1'), ('a', '2'), ('b', '2')) words (word, separator);
SELECT string_agg(DISTINCT word, separator ORDER BY separator DESC) FROM (VALUES ('c', '1'), ('b', '1'), ('a', '1'), ('b', '2')) words (word, separator);
