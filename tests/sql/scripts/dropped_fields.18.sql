-- A stored definition keeps its meaning when a row type loses and gains fields.
CREATE TABLE fares (id int, zone int, price int, note text)
INSERT INTO fares VALUES (1, 2, 100, 'a')
CREATE FUNCTION list_fares() RETURNS SETOF fares LANGUAGE sql AS 'TABLE public.fares'
CREATE VIEW of_function AS SELECT price FROM list_fares()
CREATE VIEW of_json AS SELECT price FROM json_populate_record(NULL::fares, '{"price": 100}')
CREATE VIEW of_calls AS SELECT cost, n, ordinality FROM ROWS FROM (list_fares(), generate_series(7, 7)) WITH ORDINALITY AS f (a, discount, cost, d, n)
CREATE VIEW of_row AS SELECT (ROW(1, 2, 100, 'a')::fares).price, ROW(1, NULL, 100, 'a')::fares::text AS text, ROW(NULL, 2, NULL, NULL)::fares IS NULL AS is_null
CREATE VIEW of_literal AS SELECT ('(1,2,100,"a ""b\\,")'::fares).note, '{"(1,2,100,\"\")",NULL}'::fares[]::text AS text
CREATE MATERIALIZED VIEW stored AS SELECT price FROM list_fares()
CREATE FUNCTION get_price() RETURNS int BEGIN ATOMIC SELECT price + (ROW(1, 2, 100, 'a')::fares).price FROM list_fares(); END
CREATE TABLE limits (amount int DEFAULT (ROW(1, 2, 50, 'a')::fares).price CHECK (amount < ('(1,2,100,a)'::fares).price))
CREATE FUNCTION read_views() RETURNS text LANGUAGE plpgsql AS $$ DECLARE name text; query text; line text; result text := ''; BEGIN FOREACH name IN ARRAY '{of_function,of_json,of_row,of_literal,stored}'::text[] LOOP FOREACH query IN ARRAY ARRAY['TABLE ' || name, rtrim(pg_get_viewdef(name), ';')] LOOP EXECUTE format('SELECT v::text FROM (%s) v', query) INTO line; result := result || line; END LOOP; END LOOP; RETURN result || get_price(); END $$
SELECT read_views(), * FROM of_calls
ALTER TABLE fares DROP zone
REFRESH MATERIALIZED VIEW stored
SELECT read_views(), * FROM of_calls
ALTER TABLE fares ADD discount int
REFRESH MATERIALIZED VIEW stored
SELECT read_views(), * FROM of_calls
INSERT INTO limits DEFAULT VALUES RETURNING amount
INSERT INTO limits VALUES (100)
CREATE VIEW after_drop AS SELECT ROW(1, 100, 'a', 3)::fares::text, '(1,100,a,3)'::fares::text AS text
ALTER TABLE fares DROP id, ADD zone int
TABLE after_drop
SELECT read_views(), * FROM of_calls
