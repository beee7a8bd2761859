-- The scale and the length of a domain apply to parameters and results.
CREATE DOMAIN amount AS numeric(8, 2) CHECK (VALUE <= 100)
CREATE DOMAIN small_amount AS amount
CREATE DOMAIN code AS varchar(3)
CREATE FUNCTION third_of(total amount) RETURNS small_amount LANGUAGE plpgsql AS 'BEGIN RETURN total / 3; END'
CREATE FUNCTION seventh_of(total amount DEFAULT 1.239) RETURNS amount RETURN total / 7
CREATE FUNCTION show_amount(total amount) RETURNS text LANGUAGE sql AS 'SELECT total::text'
SELECT third_of(100), third_of(100.004), seventh_of(), show_amount(1.005), show_amount('2')
SELECT third_of(100.005)
CREATE FUNCTION split(INOUT total amount, OUT part amount) LANGUAGE plpgsql AS 'BEGIN part := total / 3; total := total / 7; END'
CREATE FUNCTION list_parts() RETURNS TABLE (part amount, label code) LANGUAGE sql AS $$ SELECT 1 / 3.0, 'abc  ' $$
CREATE FUNCTION list_amounts() RETURNS SETOF amount LANGUAGE plpgsql AS 'BEGIN RETURN NEXT 2 / 3.0; END'
SELECT total::text, part::text FROM split(10)
SELECT part::text, label::text FROM list_parts()
SELECT amount::text FROM list_amounts() amount
CREATE FUNCTION get_length(label code) RETURNS int LANGUAGE sql AS 'SELECT length(label)'
CREATE FUNCTION get_code() RETURNS code LANGUAGE plpgsql AS $$ BEGIN RETURN 'long'; END $$
SELECT get_length('long')
SELECT get_code()
-- A table that is created from such a result rounds too.
CREATE TABLE parts AS SELECT third_of(1) AS third, part FROM split(1)
INSERT INTO parts VALUES (1.239, 1.239)
SELECT third::text, part::text FROM parts ORDER BY 1
CREATE DOMAIN rate AS numeric(4, 1)
PREPARE show_values (rate, code, numeric(4, 1)) AS SELECT $1::text, $2::text, $3::text
EXECUTE show_values(1.25, 'abc ', 1.25)
EXECUTE show_values(1, 'long', 1)
