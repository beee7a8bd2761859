-- A polymorphic type stands for the domain of its arguments, and so does a field of a record variable.
CREATE DOMAIN amount AS numeric(6, 2) CHECK (VALUE > 0)
CREATE DOMAIN seat AS int NOT NULL
CREATE DOMAIN code AS varchar(3)
CREATE DOMAIN day_count AS interval day
CREATE TABLE fares (id int, price amount, plain numeric(6, 1), seat seat)
INSERT INTO fares VALUES (1, 10, 10, 1), (2, 0.05, 1, 2)
CREATE FUNCTION negate(anyelement) RETURNS anyelement LANGUAGE sql AS 'SELECT -$1'
CREATE FUNCTION third(anyelement) RETURNS anyelement LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN $1 / 3; END'
CREATE FUNCTION echo(anyelement) RETURNS anyelement LANGUAGE plpgsql AS 'BEGIN RETURN $1; END'
CREATE FUNCTION pick(anyelement, anyelement) RETURNS anyelement LANGUAGE sql AS 'SELECT $2'
CREATE FUNCTION mean(anycompatible, anycompatible) RETURNS anycompatible LANGUAGE sql AS 'SELECT ($1 + $2) / 3'
SELECT negate(1::amount)
SELECT negate(price) FROM fares
SELECT negate(plain), negate(price::numeric) FROM fares ORDER BY id
SELECT third(price), third(third(price)), pg_typeof(third(price))::text FROM fares ORDER BY id
SELECT third(0.01::amount)
SELECT third(x) FROM third(10::amount) x
SELECT third(coalesce(price, price)), third((SELECT price)) FROM fares ORDER BY id
SELECT pick(1::amount, '2.345'), pick('a'::code, 'abc'), pick('1'::day_count, '5')
SELECT pick(1::amount, '-2')
SELECT pick('a'::code, 'abcd')
SELECT pick(1::seat, NULL)
SELECT mean(price, price), mean(price, plain), mean(price, '1.234') FROM fares ORDER BY id
SELECT echo(fares.seat) FROM (SELECT) one LEFT JOIN fares ON false
CREATE FUNCTION split(whole anyelement, OUT part anyelement, OUT rest anyelement) LANGUAGE plpgsql AS 'BEGIN part := whole / 3; rest := whole - part; END'
SELECT * FROM split(10::amount)
SELECT third(part), pg_typeof(rest)::text FROM split(10::amount)
CREATE FUNCTION list_parts(anyelement) RETURNS SETOF anyelement LANGUAGE sql AS 'SELECT $1 / n FROM generate_series(1, 3) n'
SELECT list_parts(10::amount)
SELECT * FROM list_parts(0.01::amount)
CREATE FUNCTION describe(value anyelement) RETURNS text LANGUAGE plpgsql AS $$ DECLARE copy value%TYPE := value / 7; BEGIN value := value / 3; RETURN concat_ws(' ', pg_typeof(value), value, copy, third(value)); END $$
SELECT describe(10::amount), describe(10::numeric(6, 2))
CREATE FUNCTION seventh(anyelement) RETURNS anyelement LANGUAGE plpgsql AS 'DECLARE result ALIAS FOR $0; BEGIN result := $1 / 7; RETURN result * 7; END'
SELECT seventh(10::amount)
CREATE PROCEDURE shrink(INOUT value anyelement) LANGUAGE plpgsql AS 'BEGIN COMMIT; value := value / 3; END'
CALL shrink(10::amount)
CREATE FUNCTION ninth(value amount) RETURNS numeric RETURN third(third(value))
SELECT ninth(10)
CREATE FUNCTION count_days(day_count) RETURNS text LANGUAGE sql AS 'SELECT $1::text'
SELECT count_days('5')
CREATE FUNCTION count_default_days(days day_count DEFAULT '5') RETURNS text LANGUAGE sql AS 'SELECT $1::text'
SELECT count_default_days()

-- Aggregates.
CREATE FUNCTION add_third(anyelement, anyelement) RETURNS anyelement LANGUAGE sql STRICT AS 'SELECT $1 + $2 / 3'
CREATE AGGREGATE sum_thirds(anyelement) (sfunc = add_third, stype = anyelement, initcond = '1.005', finalfunc = third)
SELECT sum_thirds(price), sum_thirds(DISTINCT price), sum_thirds(plain) FROM fares
SELECT sum_thirds(price) OVER (ORDER BY id) FROM fares
CREATE AGGREGATE sum_from_zero(anyelement) (sfunc = add_third, stype = anyelement, initcond = '0')
SELECT sum_from_zero(price) FROM fares
CREATE DOMAIN rate AS numeric(6, 2)
CREATE FUNCTION add_rate(rate, numeric) RETURNS rate LANGUAGE sql AS 'SELECT $1 + $2'
CREATE AGGREGATE sum_rates(numeric) (sfunc = add_rate, stype = rate, initcond = '0.005')
SELECT sum_rates(1.234), sum_rates(1) FILTER (WHERE false)

-- Stored calls.
CREATE VIEW thirds AS SELECT id, third(price), pick(price, '1.239') FROM fares
SELECT * FROM thirds ORDER BY id
CREATE VIEW total AS SELECT sum_thirds(price) FROM fares
TABLE total
CREATE TABLE parts (price amount, part numeric GENERATED ALWAYS AS (third(price)) STORED)
CREATE UNIQUE INDEX ON parts (third(price))
INSERT INTO parts VALUES (10) RETURNING part
INSERT INTO parts VALUES (9.99) ON CONFLICT (third(price)) DO NOTHING
CREATE TABLE copied AS SELECT third(price) FROM fares
INSERT INTO copied VALUES (-1)

-- Record variables.
CREATE FUNCTION run(body text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('CREATE OR REPLACE FUNCTION tested() RETURNS text LANGUAGE plpgsql AS %L', 'DECLARE item record; other record; fare fares; price amount := 10; width numeric(6, 1) := 1; rows refcursor; BEGIN ' || body || '; RETURN item; END'); RETURN tested(); END $$
SELECT run('SELECT 1::amount AS a INTO item; item.a := 0')
SELECT run('SELECT 1::amount AS a INTO item; item.a := 1.234')
SELECT run('SELECT third(1::amount) AS a INTO item; item.a := 1.234')
SELECT run('SELECT price AS a, width AS b INTO item; item.a := 1.234; item.b := 1.234')
SELECT run('SELECT f.price INTO item FROM fares f WHERE false; item.price := -1')
SELECT run('SELECT 1::amount AS a INTO item; SELECT -1 INTO item.a')
SELECT run('SELECT 1::amount AS a INTO item; SELECT -1::numeric AS a INTO item; item.a := -2.345')
SELECT run('SELECT 10::amount AS a INTO other; SELECT third(other.a), pg_typeof(other.a) INTO item')
SELECT run('SELECT 1::amount AS a INTO other; item := other; item.a := 0')
SELECT run('item := ROW(1::amount, 2); item.f1 := 0')
SELECT run('item := ROW(price, width); item.f1 := 1.234; item.f2 := 1.234')
SELECT run('item := CASE WHEN price < 0 THEN ROW(price) ELSE ROW(1.5) END; item.f1 := -1.234')
SELECT run('item := (SELECT f FROM fares f WHERE id = 1); item.price := 1.234; item.plain := 1.234')
SELECT run('SELECT * INTO fare FROM fares WHERE id = 1; item := fare; item.seat := NULL')
SELECT run('item := split(price); item.part := 0')
SELECT run('FOR item IN TABLE fares LOOP item.price := 0; END LOOP')
SELECT run('FOR item IN EXECUTE ''TABLE fares ORDER BY id'' LOOP item.price := 1.234; END LOOP')
SELECT run('FOREACH item IN ARRAY ARRAY(SELECT f FROM fares f) LOOP item.price := 0; END LOOP')
SELECT run('OPEN rows FOR TABLE fares; FETCH rows INTO item; CLOSE rows; item.price := 0')
SELECT run('OPEN rows FOR TABLE fares ORDER BY id; FETCH rows INTO item; CLOSE rows; item.plain := 1.234')
SELECT run('UPDATE fares f SET id = id WHERE id = 1 RETURNING f.price INTO item; item.price := 0')
SELECT run('SELECT 1::amount AS a UNION SELECT 2::amount ORDER BY 1 INTO item; item.a := 0')
SELECT run('SELECT 1::amount AS a UNION SELECT 2.5 ORDER BY 1 INTO item; item.a := 0')
SELECT run('EXECUTE ''SELECT $1 AS a'' INTO item USING price; item.a := 0')
SELECT run('EXECUTE ''SELECT $1 AS a'' INTO item USING price::numeric; item.a := 0')
DO 'DECLARE item record; BEGIN SELECT 1::amount AS a INTO item; COMMIT; item.a := 0; END'
-- A value that has the domain is not checked again.
SELECT run('SELECT f.seat INTO item FROM (SELECT) one LEFT JOIN fares f ON false; item.seat := item.seat')
SELECT run('SELECT f.* INTO fare FROM (SELECT) one LEFT JOIN fares f ON false; item := fare')

-- Column definition lists.
SELECT a, third(a) FROM json_to_record('{"a": 1.234}') AS t(a amount)
SELECT * FROM jsonb_to_recordset('[{"a": -1}]') AS t(a amount)
CREATE FUNCTION wrap(numeric) RETURNS record LANGUAGE sql AS 'SELECT $1, 2'
SELECT * FROM wrap(1.234) AS t(a numeric(6, 2), b int)
SELECT a, third(a) FROM ROWS FROM (generate_series(1, 1), wrap(1.234) AS (a amount, b int)) t
SELECT * FROM wrap(-1) AS t(a amount, b int)
CREATE DOMAIN quantity AS int
CREATE VIEW quantities AS SELECT a::int FROM json_to_record('{"a": -1}') AS t(a quantity)
SELECT pg_get_viewdef('quantities') LIKE '%t(a quantity)%'
DROP DOMAIN quantity
ALTER DOMAIN quantity ADD CHECK (VALUE > 0)
TABLE quantities
DROP TABLE parts

-- An index is rebuilt when its column loses the domain.
CREATE TABLE indexed (price amount)
CREATE UNIQUE INDEX ON indexed (third(price))
INSERT INTO indexed VALUES (2)
ALTER TABLE indexed ALTER price TYPE numeric
INSERT INTO indexed VALUES (2.00)
