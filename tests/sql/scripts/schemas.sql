CREATE SCHEMA north
CREATE SCHEMA "South" AUTHORIZATION CURRENT_USER
CREATE SCHEMA north
CREATE SCHEMA IF NOT EXISTS public
CREATE SCHEMA pg_north
CREATE TABLE absent.trains ()
CREATE TABLE trains (id serial PRIMARY KEY, name text DEFAULT 'public')
CREATE TABLE north.trains (id serial PRIMARY KEY, name text DEFAULT 'north')
SET search_path = absent, "South", north
CREATE TYPE gauge AS ENUM ('south')
CREATE TABLE trains (id serial PRIMARY KEY, name gauge DEFAULT 'south', north_id int CONSTRAINT link REFERENCES north.trains DEFERRABLE)
CREATE INDEX by_name ON trains (name)
CREATE INDEX by_name ON north.trains (name)
CREATE VIEW public.train_names AS SELECT name, 'trains'::regclass AS source, 'south'::gauge FROM trains
SELECT current_schema(), current_schemas(true), 'public.trains'::regclass, 'trains'::regclass, pg_get_serial_sequence('trains', 'id')
SELECT relnamespace::regnamespace::text, relname, pg_table_is_visible(oid) FROM pg_class WHERE relname LIKE 'trains%' ORDER BY 1, 2
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conname = 'link'
SELECT schemaname, indexdef FROM pg_indexes WHERE indexname = 'by_name' ORDER BY 1

-- A cached plan and a prepared statement follow the path. A view and an open cursor do not.
INSERT INTO trains DEFAULT VALUES RETURNING name::text
PREPARE read_names AS SELECT name::text FROM trains
EXECUTE read_names
SET search_path = north
INSERT INTO trains DEFAULT VALUES RETURNING name::text
EXECUTE read_names
SELECT * FROM public.train_names
SELECT NULL::gauge
RESET search_path
INSERT INTO trains DEFAULT VALUES RETURNING name::text
CREATE VIEW north.public_names AS SELECT name, nextval('trains_id_seq') FROM trains
BEGIN; SET LOCAL search_path = north; DECLARE names CURSOR FOR SELECT name FROM trains
SELECT * FROM public_names
SET LOCAL search_path = public
FETCH names
COMMIT
SET search_path = ''
EXECUTE read_names
CREATE TABLE wagons ()
SET search_path = east, public
EXECUTE read_names
BEGIN; CREATE SCHEMA east; CREATE TABLE trains AS SELECT 'east of ' || name AS name FROM trains
EXECUTE read_names
ROLLBACK
EXECUTE read_names
SELECT set_config('search_path', 'a b', false)
RESET search_path
CREATE TABLE north.pg_am AS SELECT 'shadow' AS amname
SET search_path = north, pg_catalog
SELECT amname FROM pg_am
RESET search_path
SELECT north.trains.name, public.trains.name FROM trains JOIN north.trains USING (id)
SELECT trains.name FROM trains, north.trains
SELECT 1 FROM trains, public.trains
SELECT 'absent.trains'::regclass
BEGIN; SET CONSTRAINTS link DEFERRED
ROLLBACK
BEGIN; SET CONSTRAINTS "South".link DEFERRED; UPDATE "South".trains SET north_id = 9
COMMIT

-- Moving and dropping.
CREATE SEQUENCE north.numbers OWNED BY trains.id
ALTER TABLE north.trains SET SCHEMA public
ALTER SEQUENCE north.trains_id_seq SET SCHEMA public
CREATE SCHEMA west
ALTER TABLE north.trains SET SCHEMA west
ALTER TYPE "South".gauge SET SCHEMA west
ALTER TABLE west.trains RENAME TO trams
ALTER INDEX west.by_name RENAME TO by_label
INSERT INTO west.trams DEFAULT VALUES RETURNING *
SELECT oid::regclass::text FROM pg_class WHERE relnamespace = 'west'::regnamespace ORDER BY 1
COMMENT ON SCHEMA west IS 'Trams'
SELECT obj_description('west'::regnamespace, 'pg_namespace')
DROP TABLE absent.trains
DROP TABLE IF EXISTS absent.trains
DROP SCHEMA absent
DROP SCHEMA west
DROP SCHEMA IF EXISTS absent, west CASCADE
SELECT * FROM train_names
UPDATE "South".trains SET north_id = 9 RETURNING *
DROP SCHEMA north, "South" CASCADE
SELECT oid::regclass::text FROM pg_class WHERE relname LIKE 'trains%' ORDER BY 1
