-- IN, CASE and NULLIF call an operator on a domain.
CREATE DOMAIN code AS text
CREATE DOMAIN label AS varchar(8)
CREATE FUNCTION is_equal(code, code) RETURNS bool IMMUTABLE RETURN lower($1) = lower($2)
CREATE FUNCTION is_unequal(code, code) RETURNS bool IMMUTABLE RETURN lower($1) <> lower($2)
CREATE FUNCTION has_prefix(label, text) RETURNS bool IMMUTABLE RETURN starts_with($1, $2)
CREATE OPERATOR = (LEFTARG = code, RIGHTARG = code, FUNCTION = is_equal)
CREATE OPERATOR <> (LEFTARG = code, RIGHTARG = code, FUNCTION = is_unequal)
CREATE OPERATOR = (LEFTARG = label, RIGHTARG = text, FUNCTION = has_prefix)
CREATE TABLE codes (id int, a code, b code, plain text, name label)
INSERT INTO codes VALUES (1, 'a', 'A', 'A', 'ab'), (2, 'A', 'b', 'A', 'b'), (3, NULL, 'a', NULL, NULL), (4, 'c', NULL, 'C', 'c')
SELECT a IN ('a'), a IN (b), a IN (b, plain), a IN ('x', 'a'), a IN ('x'::code, 'a'::code) FROM codes ORDER BY id
SELECT a IN ('x'::code, 'a'), a IN ('x', 'a', b), a IN ('x'::code, NULL::code, b), plain IN ('x'::code, 'a'::code) FROM codes ORDER BY id
SELECT a NOT IN ('a'), a NOT IN (b, plain), a NOT IN ('x'::code, 'a'::code), a NOT IN ('x', 'a'), 'a' IN (a, b) FROM codes ORDER BY id
SELECT name IN ('a'::text, 'x'::text), name IN ('a', 'x'), name IN ('a'::text) FROM codes ORDER BY id
SELECT CASE a WHEN 'a' THEN 1 WHEN plain THEN 2 WHEN b THEN 3 ELSE 4 END, CASE a WHEN 'a'::text THEN 1 END FROM codes ORDER BY id
SELECT CASE a WHEN b THEN CASE b WHEN 'a' THEN 1 END END, CASE id WHEN 2 THEN CASE a WHEN 'a' THEN 1 END END FROM codes ORDER BY id
SELECT NULLIF(a, 'a'), NULLIF(a, b), NULLIF(a, plain), NULLIF(a, b) = 'a', pg_typeof(NULLIF(a, b))::text FROM codes ORDER BY id
SELECT CASE a WHEN 'a' THEN 1 END, count(*) FROM codes GROUP BY CASE a WHEN 'a' THEN 1 END ORDER BY 1
CREATE MATERIALIZED VIEW results AS SELECT id, CASE a WHEN 'a' THEN 1 WHEN plain THEN 2 END AS branch, NULLIF(a, b), a IN ('x', 'a', b) AS is_listed, a IN ('x'::code, 'a', b) AS is_mixed FROM codes
SELECT * FROM results ORDER BY id
REFRESH MATERIALIZED VIEW results
SELECT * FROM results ORDER BY id
CREATE TABLE checked (a code CHECK (a IN ('a'::code, 'b'::code)))
CREATE TABLE copied (LIKE checked INCLUDING CONSTRAINTS)
INSERT INTO copied VALUES ('B')
INSERT INTO copied VALUES ('C')
CREATE FUNCTION get_branch(value code, other code) RETURNS int LANGUAGE plpgsql AS $$BEGIN CASE value WHEN 'a' THEN RETURN 1; WHEN 'b', 'x' THEN RETURN 2; WHEN other, other THEN RETURN 3; ELSE RETURN 4; END CASE; END$$
SELECT get_branch('A', 'z'), get_branch('B', 'z'), get_branch('b', 'z'), get_branch('Z', 'z'), get_branch(NULL, 'z')
CREATE FUNCTION is_first(value anyelement) RETURNS bool LANGUAGE plpgsql AS $$BEGIN CASE value WHEN 'a' THEN RETURN true; ELSE RETURN false; END CASE; END$$
SELECT is_first('A'::code), is_first('A'::text)
CREATE FUNCTION is_first_text(value code) RETURNS bool LANGUAGE plpgsql AS $$BEGIN CASE value::text WHEN 'a' THEN RETURN true; ELSE RETURN false; END CASE; END$$
SELECT is_first_text('A')
-- So do ANY and ALL of an array constructor.
SELECT a = ANY (ARRAY[b, 'x'::code]), a = ALL (ARRAY[b, a]), a <> ALL (ARRAY[b, NULL::code]), 'A' = ANY (ARRAY[a]) FROM codes ORDER BY id
SELECT a = ANY (ARRAY[b, plain]), a = ANY (ARRAY['a']), a = ANY (ARRAY[b]::text[]), name = ANY (ARRAY['a', plain]), name = ALL (ARRAY[a, plain]) FROM codes ORDER BY id
CREATE MATERIALIZED VIEW quantified AS SELECT id, a = ANY (ARRAY[b, 'c'::code]) AS is_listed, a = ANY (ARRAY[b, plain]) AS is_mixed FROM codes
REFRESH MATERIALIZED VIEW quantified
SELECT * FROM quantified ORDER BY id
