-- An untyped NULL or empty array takes the element domain of the other branches.
CREATE DOMAIN amount AS numeric(6, 2) CHECK (VALUE >= 0)
CREATE DOMAIN code AS text
CREATE TABLE fares (id int, price amount, a code)
INSERT INTO fares VALUES (1, 10, 'a'), (2, 20, 'b')
CREATE FUNCTION third(anyarray) RETURNS anyelement LANGUAGE sql AS 'SELECT $1[1] / 3'
SELECT third(coalesce(array_agg(price ORDER BY id), '{}')), third(coalesce(NULL, array_agg(price ORDER BY id))) FROM fares
SELECT third(CASE WHEN id = 1 THEN ARRAY[price] END), third(CASE WHEN id = 1 THEN '{}' ELSE ARRAY[price] END) FROM fares ORDER BY id
SELECT third(coalesce(ARRAY[1.0], '{}', ARRAY[price])), pg_typeof(coalesce(NULL::int[], '{}'))::text FROM fares
SELECT third(prices) FROM (SELECT ARRAY[10::amount] UNION ALL SELECT '{}') totals(prices) ORDER BY 1
SELECT third(prices) FROM (VALUES (NULL), (ARRAY[10::amount])) totals(prices) ORDER BY 1
SELECT pg_typeof(coalesce(array_agg(a), '{}'))::text, coalesce(array_agg(a ORDER BY a), '{}')::text, 'a' = ANY (coalesce(array_agg(a), '{}')) FROM fares
WITH RECURSIVE paths(path) AS (SELECT coalesce(ARRAY['a'::code], '{}') UNION ALL SELECT path || 'b'::code FROM paths WHERE cardinality(path) < 3) SELECT path::text FROM paths
CREATE MATERIALIZED VIEW lists AS SELECT coalesce(array_agg(a ORDER BY a), '{}') AS codes FROM fares
REFRESH MATERIALIZED VIEW lists
SELECT codes::text FROM lists
CREATE VIEW price_lists AS SELECT coalesce(array_agg(price ORDER BY id), '{}') AS prices FROM fares
SELECT prices::text FROM price_lists
CREATE TABLE copied_lists AS SELECT coalesce(array_agg(price ORDER BY id), '{}') AS prices FROM fares
SELECT prices::text FROM copied_lists
SELECT coalesce(NULL::int2vector, '')::text, coalesce('1 2'::oidvector, '3')::text, coalesce(ARRAY['pg_class'::regclass], '{pg_type}')::text, coalesce(ARRAY[now()], '{now}') IS NULL
