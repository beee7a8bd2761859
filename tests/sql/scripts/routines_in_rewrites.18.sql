-- A function that a rewrite evaluates reads the old rows.
CREATE TABLE fares (id int, price int)
INSERT INTO fares VALUES (1, 10), (2, 20)
CREATE FUNCTION get_last_id() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT max(id) FROM fares); END $$
ALTER TABLE fares ADD batch int DEFAULT get_last_id()
SELECT * FROM fares ORDER BY id
CREATE FUNCTION sum_prices() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT sum(price) FROM fares); END $$
ALTER TABLE fares ALTER price TYPE int USING price + sum_prices()
SELECT * FROM fares ORDER BY id
-- TRUNCATE keeps what its trigger has changed.
CREATE FUNCTION set_comment() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN COMMENT ON TABLE fares IS 'truncated'; RETURN NULL; END $$
CREATE TRIGGER set_comment BEFORE TRUNCATE ON fares EXECUTE FUNCTION set_comment()
TRUNCATE fares
SELECT obj_description('fares'::regclass, 'pg_class'), count(*) FROM fares
-- DROP SCHEMA drops a table before the domain of its column.
CREATE SCHEMA archive
CREATE DOMAIN archive.amount AS int
CREATE TABLE archive.fares (price archive.amount)
CREATE TABLE archive.tickets (fare archive.fares)
DROP SCHEMA archive CASCADE
