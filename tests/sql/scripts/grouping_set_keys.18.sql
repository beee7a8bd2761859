-- A set replaces only its own keys with NULL, however similar other expressions are.
CREATE TABLE fares (zone int, name varchar, is_return bool, price int);
INSERT INTO fares VALUES (1, 'day', true, 5), (1, 'day', false, 7), (2, 'week', true, 20), (NULL, NULL, NULL, 1);
SELECT zone, zone::bigint, grouping(zone, zone::bigint), sum(price) FROM fares GROUP BY CUBE (zone, zone::bigint) ORDER BY 3, 1, 2;
SELECT name, name::text, sum(price) FROM fares GROUP BY GROUPING SETS (name, name::text) ORDER BY grouping(name), 3;
SELECT name || '!', sum(price) FROM fares WHERE name::text > 'a' GROUP BY ROLLUP (name::text) ORDER BY 1;
SELECT name COLLATE "C", name, sum(price) FROM fares GROUP BY GROUPING SETS (1, 2) ORDER BY grouping(name), 3;
SELECT zone FROM fares GROUP BY ROLLUP (zone::bigint);
SELECT zone IS NULL, zone IS NOT NULL, sum(price) FROM fares GROUP BY ROLLUP (zone, zone IS NULL) ORDER BY 1, 2, 3;
SELECT zone = 2, nullif(zone, 2), zone IS DISTINCT FROM 2, (zone, 1) = (2, 1), CASE zone WHEN 2 THEN 'far' END, sum(price) FROM fares GROUP BY ROLLUP (zone, zone = 2) ORDER BY 1, 2, 3, 4, 5, 6;
SELECT zone = 1, sum(price) FILTER (WHERE zone = 1) FROM fares GROUP BY ROLLUP (zone = 1) HAVING (zone = 1) IS NOT FALSE ORDER BY zone = 1, 2;
SELECT zone = 2, sum(price) FROM fares GROUP BY ROLLUP (zone, zone = 1) ORDER BY 1, 2;
SELECT zone = 1, sum(price) FROM fares GROUP BY ROLLUP (zone, zone = 1) ORDER BY 1, 2;
SELECT NOT is_return, is_return, rank() OVER (ORDER BY NOT is_return), sum(price) FROM fares GROUP BY GROUPING SETS (is_return, NOT is_return) ORDER BY 1, 2, 4;
-- Constant keys.
SELECT 1 AS one, count(*) + 1, sum(count(*)) OVER (ORDER BY grouping(1) ROWS 1 PRECEDING) FROM fares GROUP BY ROLLUP (one) ORDER BY 1 LIMIT 2;
SELECT 1 AS one, sum(price + 1) FROM fares GROUP BY ROLLUP (one) ORDER BY 1 LIMIT 1;
CREATE MATERIALIZED VIEW totals AS SELECT 'rail' AS mode, 7 AS week, zone, sum(price) FROM fares GROUP BY ROLLUP (mode, week, zone);
REFRESH MATERIALIZED VIEW totals;
SELECT * FROM totals ORDER BY 1, 2, 3, 4;
PREPARE total (text) AS SELECT $1, upper($1), sum(price) FROM fares GROUP BY ROLLUP ($1) ORDER BY 1;
EXECUTE total ('rail');
