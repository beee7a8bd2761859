CREATE TABLE sales (line text, day date, price int);
INSERT INTO sales VALUES ('a', '2024-01-31', 1), ('a', '2024-02-29', 2), ('b', '2024-02-29', 2), ('b', '2024-03-31', 5), (NULL, NULL, NULL);
SELECT line, day, sum(price), count(*), grouping(line, day) FROM sales GROUP BY CUBE (line, day) ORDER BY 5, 1, 2;
SELECT line, count(*), sum(price) FILTER (WHERE price > 1) FROM sales WHERE price > 9 GROUP BY GROUPING SETS ((), line, ());
SELECT 'x' AS label, line, count(*) FROM sales GROUP BY DISTINCT ROLLUP (1, 2), ROLLUP (1) HAVING line IS NULL ORDER BY 1, 3;
SELECT grouping(line) FROM sales GROUP BY line;
SELECT grouping(price) FROM sales GROUP BY ROLLUP (line);
SELECT 1 FROM sales GROUP BY ();
CREATE VIEW totals AS SELECT line, sum(price), grouping(line) FROM sales GROUP BY GROUPING SETS (line, ());
SELECT * FROM totals WHERE line IS NULL ORDER BY 3;
-- Frames.
SELECT price, sum(price) OVER (ORDER BY price RANGE 1 PRECEDING), count(*) OVER (ORDER BY price DESC RANGE BETWEEN 3 PRECEDING AND 1 PRECEDING), sum(price) OVER (ORDER BY price GROUPS BETWEEN 1 PRECEDING AND 1 FOLLOWING EXCLUDE TIES) FROM sales ORDER BY 1;
SELECT day, count(*) OVER (ORDER BY day RANGE BETWEEN '1 month' PRECEDING AND '1 day' FOLLOWING EXCLUDE CURRENT ROW) FROM sales ORDER BY 1;
SELECT price, first_value(price) OVER others, last_value(price) OVER others, nth_value(price, 2) OVER others FROM sales WINDOW others AS (ORDER BY price ROWS BETWEEN UNBOUNDED PRECEDING AND 2 FOLLOWING EXCLUDE GROUP) ORDER BY 1, 3;
SELECT x, count(*) OVER (ORDER BY x RANGE 2 PRECEDING) FROM unnest('{-inf,1,inf,NaN}'::float8[]) x;
SELECT count(*) OVER (ORDER BY price RANGE -1 PRECEDING) FROM sales;
SELECT count(*) OVER (ORDER BY line RANGE 1 PRECEDING) FROM sales;
SELECT count(*) OVER (RANGE 1 PRECEDING) FROM sales;
-- Other forms of FROM items and calls.
SELECT * FROM ROWS FROM (generate_series(1, 3), json_to_recordset('[{"a": 1}]') AS (a int), upper('x')) WITH ORDINALITY;
SELECT shared.* FROM sales JOIN totals USING (line) AS shared WHERE shared.line = 'a';
SELECT concat_ws('-', VARIADIC ARRAY[1, NULL, 2]), format('%s%s', VARIADIC '{a,b}'::text[]), jsonb_build_array(VARIADIC NULL::int[]), jsonb_build_object(VARIADIC '{}'::text[]), num_nulls(VARIADIC '{}'::int[]), jsonb_extract_path('{"a": [1]}', VARIADIC '{a,0}');

-- Two outputs with one expression.
SELECT t::text FROM (SELECT g AS a, g AS b FROM generate_series(1, 2) g GROUP BY b, ROLLUP (a)) t ORDER BY 1
SELECT t::text FROM (SELECT g AS a, g AS b FROM generate_series(1, 2) g GROUP BY a, ROLLUP (b)) t ORDER BY 1
SELECT t::text FROM (SELECT g + 1 AS a, g + 1 AS b, g + 1 AS c, count(*) FROM generate_series(1, 2) g GROUP BY CUBE (1, 2, 3)) t ORDER BY 1
SELECT t::text FROM (SELECT g AS a, g AS b, g + 1 AS c, grouping(g) FROM generate_series(1, 2) g GROUP BY CUBE (a, b) HAVING g IS DISTINCT FROM 2) t ORDER BY 1
SELECT t::text FROM (SELECT 7 AS a, 7 AS b GROUP BY CUBE (a, b)) t ORDER BY 1

-- Infinite offsets.
SELECT x, count(*) OVER (w RANGE BETWEEN 'inf' PRECEDING AND 'inf' FOLLOWING), count(*) OVER (w RANGE BETWEEN 'inf' PRECEDING AND 'inf' PRECEDING), count(*) OVER (w RANGE BETWEEN 'inf' FOLLOWING AND 'inf' FOLLOWING), max(x) OVER (w RANGE BETWEEN UNBOUNDED PRECEDING AND 'inf' PRECEDING), first_value(x) OVER (w RANGE BETWEEN 'inf' FOLLOWING AND UNBOUNDED FOLLOWING) FROM unnest('{-inf, 0, 1, inf, NaN, NULL}'::float8[]) x WINDOW w AS (ORDER BY x ASC) ORDER BY x
SELECT x, count(*) OVER (w RANGE BETWEEN 'inf' PRECEDING AND 'inf' FOLLOWING), count(*) OVER (w RANGE BETWEEN 'inf' PRECEDING AND 'inf' PRECEDING), count(*) OVER (w RANGE BETWEEN 'inf' FOLLOWING AND 'inf' FOLLOWING), max(x) OVER (w RANGE BETWEEN UNBOUNDED PRECEDING AND 'inf' PRECEDING), first_value(x) OVER (w RANGE BETWEEN 'inf' FOLLOWING AND UNBOUNDED FOLLOWING) FROM unnest('{-inf, 0, 1, inf, NaN, NULL}'::float8[]) x WINDOW w AS (ORDER BY x DESC) ORDER BY x
SELECT x, count(*) OVER (w RANGE BETWEEN 'inf' PRECEDING AND 'inf' FOLLOWING), count(*) OVER (w RANGE BETWEEN 'inf' PRECEDING AND 'inf' PRECEDING), count(*) OVER (w RANGE BETWEEN 'inf' FOLLOWING AND 'inf' FOLLOWING), max(x) OVER (w RANGE BETWEEN UNBOUNDED PRECEDING AND 'inf' PRECEDING), first_value(x) OVER (w RANGE BETWEEN 'inf' FOLLOWING AND UNBOUNDED FOLLOWING) FROM unnest('{-inf, 0, 1, inf, NaN, NULL}'::numeric[]) x WINDOW w AS (ORDER BY x ASC) ORDER BY x
SELECT x, count(*) OVER (w RANGE BETWEEN 'inf' PRECEDING AND 'inf' FOLLOWING), count(*) OVER (w RANGE BETWEEN 'inf' PRECEDING AND 'inf' PRECEDING), count(*) OVER (w RANGE BETWEEN 'inf' FOLLOWING AND 'inf' FOLLOWING), max(x) OVER (w RANGE BETWEEN UNBOUNDED PRECEDING AND 'inf' PRECEDING), first_value(x) OVER (w RANGE BETWEEN 'inf' FOLLOWING AND UNBOUNDED FOLLOWING) FROM unnest('{-inf, 0, 1, inf, NaN, NULL}'::numeric[]) x WINDOW w AS (ORDER BY x DESC) ORDER BY x
