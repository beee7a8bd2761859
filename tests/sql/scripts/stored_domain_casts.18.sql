-- A stored query keeps a cast from a domain to its base type.
CREATE DOMAIN code AS text
CREATE DOMAIN amount AS numeric(6, 2) CHECK (VALUE >= 0)
CREATE TYPE pair AS (x int, y int)
CREATE DOMAIN position_pair AS pair
CREATE FUNCTION is_equal(code, code) RETURNS bool IMMUTABLE RETURN lower($1) = lower($2)
CREATE OPERATOR = (LEFTARG = code, RIGHTARG = code, FUNCTION = is_equal)
CREATE FUNCTION negate(value anyelement) RETURNS anyelement LANGUAGE plpgsql AS 'BEGIN RETURN -value; END'
CREATE TABLE codes (a code, fare amount, location position_pair)
INSERT INTO codes VALUES ('a', 1, (1, 2)), ('A', 2, (3, 4))
CREATE MATERIALIZED VIEW matches AS SELECT count(*) FROM (SELECT a::text FROM codes) x JOIN (SELECT a::text FROM codes) y USING (a)
REFRESH MATERIALIZED VIEW matches
TABLE matches
CREATE FUNCTION count_matches() RETURNS bigint BEGIN ATOMIC SELECT count(*) FROM (SELECT a::text FROM codes) x NATURAL JOIN (SELECT a::text FROM codes) y; END
SELECT count_matches()
CREATE MATERIALIZED VIEW types AS SELECT pg_typeof(a::text)::text AS plain, pg_typeof((a COLLATE "C")::text)::text AS collated, pg_typeof('a'::code::text)::text AS twice, pg_typeof(fare::numeric(6, 2))::text AS scaled, pg_typeof(ARRAY[a]::text[])::text AS elements, negate(fare::numeric(6, 2)), (location::pair).y FROM codes
REFRESH MATERIALIZED VIEW types
SELECT * FROM types ORDER BY y
CREATE FUNCTION get_type(value code) RETURNS text RETURN pg_typeof(value::text)
SELECT get_type('a')
CREATE VIEW texts AS SELECT a::text, fare::numeric(6, 2) FROM codes
SELECT pg_get_viewdef('texts'), pg_get_viewdef('texts', true)
SELECT pg_typeof(a)::text, * FROM texts ORDER BY fare
CREATE OR REPLACE VIEW texts AS SELECT a::text, fare::numeric(6, 2) FROM codes WHERE fare > 1
TABLE texts
CREATE MATERIALIZED VIEW totals AS SELECT a::text, upper(a::text), sum(fare) FROM codes GROUP BY ROLLUP (a::text)
REFRESH MATERIALIZED VIEW totals
SELECT * FROM totals ORDER BY sum
CREATE MATERIALIZED VIEW distinct_texts AS SELECT DISTINCT a::text FROM codes ORDER BY a
REFRESH MATERIALIZED VIEW distinct_texts
SELECT count(*) FROM distinct_texts
