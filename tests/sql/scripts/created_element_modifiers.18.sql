-- A column of CREATE TABLE AS applies the modifier of its elements' domain. The casts hide its type.
CREATE DOMAIN amount AS numeric(6, 2)
CREATE DOMAIN price AS amount
CREATE DOMAIN code AS varchar(3)
CREATE DOMAIN padded_code AS char(3)
CREATE DOMAIN seat AS int
CREATE TABLE fares AS SELECT ARRAY[1::amount] AS amounts, array_agg(2::price) AS prices, ARRAY['a'::code] AS codes, ARRAY['a'::padded_code] AS padded_codes, ARRAY[1::seat] AS seats
INSERT INTO fares VALUES ('{1.234}', ARRAY[2.345], '{abc}', '{b}', '{2}')
INSERT INTO fares (amounts) VALUES ('{12345}')
INSERT INTO fares (codes) VALUES ('{abcd}')
UPDATE fares SET amounts[2] = 3.456
SELECT amounts::text, prices::text, codes::text, padded_codes::text, seats::text FROM fares ORDER BY 1
-- Elements that only partly have the domain keep their values.
CREATE TABLE mixed_fares AS SELECT ARRAY[1::amount, 1.234] AS a, ARRAY[1::amount]::numeric[] || 1.234 AS b, ARRAY[1::amount] || 1.234 AS c, array_append(ARRAY[1::amount], 1.234) AS d, array_replace(ARRAY[1::amount], 1, 1.234) AS e
SELECT a::text, b::text, c::text, d::text, e::text FROM mixed_fares
CREATE TABLE united_fares AS SELECT ARRAY[1.234] AS amounts UNION ALL SELECT ARRAY[1::amount]
INSERT INTO united_fares VALUES ('{2.345}')
SELECT amounts::text FROM united_fares ORDER BY 1
SELECT ARRAY(SELECT 1::amount) AS amounts INTO copied_fares
INSERT INTO copied_fares VALUES ('{2.345}')
SELECT amounts::text FROM copied_fares ORDER BY 1
