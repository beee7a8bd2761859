-- ANY and ALL look for an operator on a domain only in the schema that OPERATOR() names.
CREATE DOMAIN code AS text
CREATE SCHEMA "other.schema"
CREATE FUNCTION is_equal(code, code) RETURNS bool IMMUTABLE RETURN lower($1) = lower($2)
CREATE FUNCTION is_unequal(code, code) RETURNS bool IMMUTABLE RETURN lower($1) <> lower($2)
CREATE OPERATOR = (LEFTARG = code, RIGHTARG = code, FUNCTION = is_equal)
CREATE OPERATOR "other.schema".<> (LEFTARG = code, RIGHTARG = code, FUNCTION = is_unequal)
CREATE TABLE codes (id int, a code, b code)
INSERT INTO codes VALUES (1, 'a', 'A'), (2, 'b', 'b'), (3, NULL, 'c'), (4, 'd', 'e')
SELECT a OPERATOR(pg_catalog.=) ANY (ARRAY[b]), a OPERATOR(pg_catalog.=) ALL (ARRAY[a, b]), a OPERATOR(public.=) ANY (ARRAY[b, b]) FROM codes ORDER BY id
SELECT a OPERATOR(pg_catalog.=) ANY ('{A,b}'), a OPERATOR(pg_catalog.=) ANY (ARRAY(SELECT b FROM codes)) FROM codes ORDER BY id
SELECT a OPERATOR("other.schema".<>) ALL (ARRAY[b, 'x'::code]), a <> ALL (ARRAY[b, 'x'::code]) FROM codes ORDER BY id
SELECT a OPERATOR(pg_catalog.=) ANY (SELECT b FROM codes), (id, a) OPERATOR(pg_catalog.=) ANY (SELECT id, b FROM codes), 'a' OPERATOR(pg_catalog.=) ANY (SELECT b FROM codes) FROM codes ORDER BY id
SELECT id OPERATOR(pg_catalog.<) ALL (ARRAY[3, 4]), id OPERATOR(pg_catalog.>) ANY (SELECT 2), a OPERATOR(pg_catalog.~) ANY ('{^a}') FROM codes ORDER BY id
CREATE MATERIALIZED VIEW results AS SELECT id, a OPERATOR(pg_catalog.=) ANY (ARRAY[b]) AS is_listed, a OPERATOR(pg_catalog.=) ANY (SELECT b FROM codes) AS is_selected, a OPERATOR("other.schema".<>) ALL (ARRAY[b, b]) AS is_absent FROM codes
SELECT * FROM results ORDER BY id
REFRESH MATERIALIZED VIEW results
SELECT * FROM results ORDER BY id
CREATE TABLE checked (a code CHECK (a OPERATOR(pg_catalog.=) ANY (ARRAY['a'::code])))
CREATE TABLE copied (LIKE checked INCLUDING CONSTRAINTS)
INSERT INTO copied VALUES ('a')
INSERT INTO copied VALUES ('A')
