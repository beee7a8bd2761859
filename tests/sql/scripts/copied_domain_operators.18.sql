-- A definition that is copied or run again keeps its operator beside one on a domain.
CREATE DOMAIN code AS text
CREATE DOMAIN short_code AS varchar(5)
CREATE TABLE codes (id int, a code, b code, c short_code, d short_code)
INSERT INTO codes VALUES (1, 'a', 'A', 'a', 'A'), (1, 'A', 'A', 'A', 'A')
CREATE TABLE parent (id int, a code, b code, CHECK (a = b)) PARTITION BY LIST (id)
CREATE TABLE checked (a code, b code, is_same bool GENERATED ALWAYS AS (a::text = b::text) STORED, CHECK (a::text IS NOT DISTINCT FROM b::text))
CREATE UNIQUE INDEX ON codes (id) WHERE a::text = b::text
CREATE MATERIALIZED VIEW matches AS SELECT a = b AS plain, a::text = b::text AS casts, c = d AS short, c::varchar = d::varchar AS short_casts, NULLIF(a::text, b::text), CASE a::text WHEN b::text THEN 1 END AS simple_case, a::text IN (b::text, 'z') AS list, a::text IN ('y', 'z') AS constants, a::text = ANY (ARRAY[b]::text[]) AS elements, a = ANY (ARRAY[b]) AS domain_elements, a::text IN (SELECT b::text FROM codes) AS subquery, (id, a::text) = (id, b::text) AS row_values, (id, a::text) IN ((id, b::text), (2, 'z')) AS row_list, a::text BETWEEN b::text AND b::text AS within FROM codes
CREATE FUNCTION is_identical(a code, b code) RETURNS bool RETURN a::text = b::text
SELECT is_identical('a', 'A')
CREATE FUNCTION is_equal(code, code) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT lower($1) = lower($2)'
CREATE FUNCTION is_short_equal(short_code, short_code) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT lower($1) = lower($2)'
CREATE OPERATOR = (LEFTARG = code, RIGHTARG = code, FUNCTION = is_equal)
CREATE OPERATOR <= (LEFTARG = code, RIGHTARG = code, FUNCTION = is_equal)
CREATE OPERATOR = (LEFTARG = short_code, RIGHTARG = short_code, FUNCTION = is_short_equal)
SELECT is_identical('a', 'A')
CREATE TABLE child PARTITION OF parent DEFAULT
INSERT INTO parent VALUES (1, 'a', 'A')
CREATE TABLE heir () INHERITS (checked)
INSERT INTO heir VALUES ('a', 'A')
CREATE TABLE clone (LIKE checked INCLUDING ALL)
INSERT INTO clone VALUES ('a', 'A')
ALTER TABLE clone DROP CONSTRAINT checked_check
INSERT INTO clone VALUES ('a', 'A') RETURNING is_same
ALTER TABLE parent ALTER a TYPE code
INSERT INTO parent VALUES (1, 'a', 'A')
CREATE TABLE indexed (LIKE codes INCLUDING ALL)
INSERT INTO indexed TABLE codes
REFRESH MATERIALIZED VIEW matches
SELECT * FROM matches ORDER BY 1
-- The operator on the domain also stays.
CREATE TABLE letters (a code CHECK (a = 'a'))
CREATE TABLE other_letters (LIKE letters INCLUDING ALL)
INSERT INTO other_letters VALUES ('A')
CREATE MATERIALIZED VIEW first_letters AS SELECT count(*) FROM codes WHERE a = 'a' AND 'a' = c AND a = b AND a IN ('a', 'b')
REFRESH MATERIALIZED VIEW first_letters
TABLE first_letters
CREATE FUNCTION is_first(a code) RETURNS bool RETURN a = 'a'
SELECT is_first('A')
CREATE TABLE short_letters (c short_code CHECK (c = 'a')) PARTITION BY LIST (c)
CREATE TABLE all_short_letters PARTITION OF short_letters DEFAULT
INSERT INTO short_letters VALUES ('A')
