-- A new table does not hide the sources of its own definition.
CREATE TABLE fares (id int PRIMARY KEY, price int DEFAULT 30 CHECK (price > 0))
CREATE TEMPORARY TABLE fares (LIKE fares INCLUDING ALL, parent_id int REFERENCES fares)
INSERT INTO fares (id, parent_id) VALUES (1, 1) RETURNING *
INSERT INTO fares VALUES (2, -1)
DROP TABLE fares
CREATE TABLE missing (LIKE missing)
CREATE TABLE sales (id int) PARTITION BY LIST (id)
CREATE TYPE class AS ENUM ('first')
CREATE DOMAIN amount AS int CHECK (VALUE > 0)
CREATE SCHEMA archive
SET search_path = archive, public
CREATE TABLE fares () INHERITS (fares)
CREATE TABLE sales PARTITION OF sales DEFAULT
CREATE TABLE class (class class)
CREATE DOMAIN amount AS amount
INSERT INTO fares VALUES (5)
INSERT INTO public.sales VALUES (1)
INSERT INTO class VALUES ('first')
SELECT (SELECT count(*) FROM public.fares), (SELECT count(*) FROM sales)
SELECT (-1)::amount
-- The search path decides between a declared and a built-in operator.
RESET search_path
CREATE FUNCTION get_constant(int, int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 42'
CREATE OPERATOR + (LEFTARG = int, RIGHTARG = int, FUNCTION = get_constant)
SELECT 1 + 1, 1 + '1', 1 OPERATOR(public.+) 1
SET search_path = public, pg_catalog
SELECT 1 + 1
