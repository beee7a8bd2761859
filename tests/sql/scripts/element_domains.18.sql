-- The elements of an array keep their domain.
CREATE DOMAIN amount AS numeric(6, 2) CHECK (VALUE >= 0)
CREATE TABLE fares (id int PRIMARY KEY, price amount)
INSERT INTO fares VALUES (1, 10), (2, 20)
CREATE FUNCTION third(anyarray) RETURNS anyelement LANGUAGE sql AS 'SELECT $1[1] / 3'
CREATE FUNCTION negate_first(anyarray) RETURNS anyelement LANGUAGE plpgsql AS 'BEGIN RETURN -$1[1]; END'
CREATE FUNCTION divide(anyelement) RETURNS anyelement LANGUAGE plpgsql AS 'BEGIN RETURN $1 / 3; END'
SELECT third(ARRAY[10::amount]), third(ARRAY[10::amount, 1]), third(ARRAY[10::amount]::numeric[])
SELECT negate_first(ARRAY[10::amount])
SELECT third(array_agg(price ORDER BY id)), third(ARRAY(SELECT price FROM fares ORDER BY id)) FROM fares
SELECT divide(prices[1]), third(prices[2:]), third(coalesce(prices, prices)), third(prices || prices), third(prices || 1::amount), third(prices || 1.0) FROM (SELECT array_agg(price ORDER BY id) AS prices FROM fares) totals
SELECT divide(price) FROM unnest(ARRAY[10::amount]) price
SELECT divide(unnest(ARRAY[10::amount])), divide((ROW(ARRAY[10::amount])).f1[1])
SELECT third(prices) FROM (VALUES (ARRAY[10::amount]) UNION ALL SELECT ARRAY[20::amount]) totals(prices)
SELECT third(array_agg(price) OVER (ORDER BY id)) FROM fares
SELECT divide(mode() WITHIN GROUP (ORDER BY price)) FROM fares
SELECT pg_typeof(ARRAY[price])::text, pg_typeof((ARRAY[price])[1])::text, pg_typeof(ARRAY[price, 1])::text FROM fares
SELECT array_append(ARRAY[1::amount], '1.234')::text
SELECT array_append(ARRAY[1::amount], '-1')::text
SELECT array_replace(ARRAY[1::amount], '1', '1.234')::text, array_fill(1::amount, '{2}')::text
CREATE FUNCTION third_of_first(VARIADIC anyarray) RETURNS anyelement LANGUAGE sql AS 'SELECT $1[1] / 3'
SELECT third_of_first(10::amount, 20::amount), third_of_first(VARIADIC ARRAY[10::amount]), third_of_first('10.004', 1::amount)
SELECT third_of_first(1::amount, '-1')
CREATE FUNCTION append_number(prices anyarray, number numeric) RETURNS anyarray LANGUAGE plpgsql AS 'BEGIN prices[2] := number; prices := prices || number; RETURN prices; END'
SELECT append_number(ARRAY[1::amount], 1.234)::text, third(append_number(ARRAY[1::amount], 1))
SELECT append_number(ARRAY[1::amount], -1)::text
CREATE FUNCTION wrap_number(anyelement, numeric) RETURNS anyarray LANGUAGE plpgsql AS 'BEGIN RETURN ARRAY[$2]; END'
SELECT wrap_number(1::amount, 1.234)::text
SELECT wrap_number(1::amount, -1)::text
CREATE FUNCTION split_prices(anyarray, OUT head anyelement, OUT tail anyarray) LANGUAGE plpgsql AS 'BEGIN head := $1[1] / 3; tail := ARRAY[1.234]; END'
SELECT head, tail::text, third(tail) FROM split_prices(ARRAY[10::amount])
CREATE FUNCTION add_third(anyarray, anyelement) RETURNS anyarray LANGUAGE plpgsql AS 'BEGIN $1[cardinality($1) + 1] := $2 / 3; RETURN $1; END'
CREATE AGGREGATE thirds(anyelement) (SFUNC = add_third, STYPE = anyarray, INITCOND = '{}')
SELECT thirds(price ORDER BY id)::text FROM fares
CREATE VIEW thirds AS SELECT third(ARRAY[price]) FROM fares
SELECT * FROM thirds ORDER BY 1
-- The fields of a returned record keep their domains and modifiers.
CREATE FUNCTION make_columns() RETURNS record LANGUAGE sql AS 'SELECT 1::amount AS price'
CREATE FUNCTION make_row() RETURNS record LANGUAGE sql AS 'SELECT ROW(1::amount)'
CREATE FUNCTION return_row() RETURNS record LANGUAGE plpgsql AS 'BEGIN RETURN ROW(1::numeric(6, 2)); END'
CREATE FUNCTION return_variable() RETURNS record LANGUAGE plpgsql AS 'DECLARE fare record; BEGIN SELECT price INTO fare FROM fares WHERE id = 1; RETURN fare; END'
CREATE FUNCTION return_table_row() RETURNS record LANGUAGE plpgsql AS 'DECLARE fare fares := (1, 1); BEGIN RETURN fare; END'
CREATE FUNCTION set_price(source text, number numeric) RETURNS text LANGUAGE plpgsql AS $$ DECLARE fare record; holder record; BEGIN EXECUTE 'SELECT ' || source || '() AS fare' INTO holder; fare := holder.fare; IF source LIKE '%_row' AND source <> 'return_table_row' THEN fare.f1 := number; ELSE fare.price := number; END IF; RETURN fare; END $$
SELECT set_price('make_columns', 1.234), set_price('return_variable', 1.234), set_price('make_row', 1.234)
SELECT set_price('make_columns', -1)
SELECT set_price('return_variable', -1)
SELECT set_price('make_row', -1)
CREATE FUNCTION change_results() RETURNS text LANGUAGE plpgsql AS 'DECLARE first record := return_row(); second record := return_table_row(); BEGIN first.f1 := 1.234; second.price := 1.234; RETURN first::text || second::text; END'
SELECT change_results()
SELECT to_json(make_columns())::text, make_columns() = ROW(1::amount)
