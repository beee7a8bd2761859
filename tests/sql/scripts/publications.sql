CREATE TABLE seats (id int PRIMARY KEY, note text, code int NOT NULL UNIQUE)
CREATE TABLE notes (note text)
CREATE SCHEMA sales
CREATE TABLE sales.days (day int PRIMARY KEY, total int) PARTITION BY RANGE (day)
CREATE TABLE early_days PARTITION OF sales.days FOR VALUES FROM (0) TO (10)
CREATE VIEW seat_ids AS SELECT id FROM seats
CREATE FUNCTION is_odd(n int) RETURNS bool LANGUAGE sql IMMUTABLE AS 'SELECT n % 2 = 1'
SET client_min_messages = error
CREATE PUBLICATION feed FOR TABLE seats (id, note) WHERE (id > 5), notes, notes
CREATE PUBLICATION feed
CREATE PUBLICATION other FOR TABLE seat_ids
CREATE PUBLICATION other FOR TABLE missing
CREATE PUBLICATION other FOR TABLE seats (missing)
CREATE PUBLICATION other FOR TABLE seats (id, id)
CREATE PUBLICATION other FOR TABLE seats (id), seats
CREATE PUBLICATION other FOR TABLE seats WHERE (is_odd(id))
CREATE PUBLICATION other FOR TABLE seats WHERE (random() > 0.5)
CREATE PUBLICATION other FOR TABLE sales.days WHERE (day > 1)
CREATE PUBLICATION other WITH (publish = 'select')
CREATE PUBLICATION other WITH (color = 'red')
CREATE PUBLICATION other WITH (publish_via_partition_root = 'perhaps')
CREATE PUBLICATION other FOR TABLES IN SCHEMA missing
CREATE PUBLICATION days FOR TABLES IN SCHEMA sales WITH (publish = 'insert, Update')
CREATE PUBLICATION everything FOR ALL TABLES WITH (publish = 'insert', publish_via_partition_root)
SELECT pubname, puballtables, pubinsert, pubupdate, pubdelete, pubtruncate, pubviaroot FROM pg_publication ORDER BY 1
SELECT * FROM pg_publication_tables ORDER BY 1, 2, 3
SELECT prrelid::regclass::text, pg_get_expr(prqual, prrelid), prattrs::text FROM pg_publication_rel ORDER BY 1
SELECT pnnspid::regnamespace::text FROM pg_publication_namespace
UPDATE notes SET note = ''
ALTER TABLE notes REPLICA IDENTITY FULL
UPDATE notes SET note = ''
ALTER TABLE seats REPLICA IDENTITY USING INDEX seats_code_key
SELECT relname, relreplident, pg_get_replica_identity_index(oid)::text FROM pg_class WHERE relname IN ('seats', 'notes', 'early_days') ORDER BY 1
SELECT indexrelid::regclass::text FROM pg_index WHERE indisreplident
ALTER TABLE seats ALTER code DROP NOT NULL
DELETE FROM seats
ALTER TABLE seats DROP note
ALTER TABLE seats DROP note CASCADE
ALTER PUBLICATION feed ADD TABLE notes
ALTER PUBLICATION feed DROP TABLE seats
ALTER PUBLICATION feed SET TABLE seats WHERE (id > 0)
UPDATE seats SET code = 1
ALTER TABLE seats ALTER id TYPE bigint
ALTER PUBLICATION everything ADD TABLE notes
ALTER PUBLICATION days ADD TABLES IN SCHEMA sales
ALTER PUBLICATION days DROP TABLES IN SCHEMA public
ALTER PUBLICATION days ADD TABLE seats (id)
ALTER PUBLICATION days SET (publish_via_partition_root = true)
ALTER PUBLICATION days RENAME TO feed
ALTER PUBLICATION days RENAME TO weeks
COMMENT ON PUBLICATION weeks IS 'for the warehouse'
SELECT pubname, obj_description(oid, 'pg_publication') FROM pg_publication ORDER BY 1
DROP TABLE seats CASCADE
SELECT * FROM pg_publication_tables ORDER BY 1, 2, 3
DROP SCHEMA sales CASCADE
SELECT count(*) FROM pg_publication_namespace
DROP PUBLICATION missing
DROP PUBLICATION IF EXISTS missing, feed, weeks, everything
SELECT count(*) FROM pg_publication
