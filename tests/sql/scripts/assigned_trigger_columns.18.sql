-- tsvector_update_trigger keeps the stored vector unless an UPDATE assigns a text column.
CREATE TABLE stations (id int PRIMARY KEY, name text, city text, words tsvector)
CREATE TRIGGER words BEFORE INSERT OR UPDATE ON stations FOR EACH ROW EXECUTE FUNCTION tsvector_update_trigger(words, 'pg_catalog.simple', name, city)
INSERT INTO stations VALUES (1, 'central', 'bern', 'ignored') RETURNING words
UPDATE stations SET words = 'custom' RETURNING words
UPDATE stations SET id = 2 RETURNING words
INSERT INTO stations VALUES (2) ON CONFLICT (id) DO UPDATE SET id = 3 RETURNING words
UPDATE stations SET city = city RETURNING words
-- A BEFORE trigger can change the input of a generated column.
CREATE TABLE tickets (class text, net int, gross int GENERATED ALWAYS AS (net * 2) STORED)
CREATE TABLE totals (gross int)
CREATE FUNCTION raise_fare() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.net := NEW.net + 30; RETURN NEW; END $$
CREATE FUNCTION record_gross() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO totals VALUES (NEW.gross); RETURN NULL; END $$
CREATE TRIGGER record_gross AFTER UPDATE OF gross ON tickets FOR EACH ROW EXECUTE FUNCTION record_gross()
INSERT INTO tickets VALUES ('second', 10)
UPDATE tickets SET class = 'first'
CREATE TRIGGER raise_fare BEFORE UPDATE ON tickets FOR EACH ROW EXECUTE FUNCTION raise_fare()
UPDATE tickets SET class = 'sleeper'
TABLE totals
