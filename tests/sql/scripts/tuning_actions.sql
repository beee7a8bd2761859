-- These actions have no effect, but their names and values are checked.
CREATE TABLE seats (id int PRIMARY KEY, note text, code int UNIQUE)
CREATE TABLE trains (id int PRIMARY KEY)
CREATE INDEX seats_note ON seats (id, lower(note)) INCLUDE (code)
CREATE UNIQUE INDEX seats_partial ON seats (id) WHERE id > 0
CREATE UNIQUE INDEX seats_negated ON seats ((-id))
CREATE INDEX seats_hash ON seats USING hash (id)
CREATE VIEW seat_ids AS SELECT id FROM seats
CREATE SEQUENCE tickets
ALTER TABLE seats ALTER note SET STATISTICS 100, ALTER id SET STATISTICS -1
ALTER TABLE seats ALTER added SET STATISTICS 10, ADD added int
ALTER TABLE seats ALTER added SET STATISTICS 10, DROP added
ALTER TABLE seats ALTER missing SET STATISTICS 100
ALTER TABLE seats ALTER note SET STATISTICS -2
ALTER TABLE seats ALTER 1 SET STATISTICS 100
ALTER TABLE IF EXISTS missing ALTER missing SET STATISTICS 100
ALTER TABLE seat_ids ALTER id SET STATISTICS 100
ALTER INDEX seats_note ALTER 1 SET STATISTICS 100
ALTER INDEX seats_note ALTER 2 SET STATISTICS 100
ALTER INDEX seats_note ALTER 3 SET STATISTICS 100
ALTER INDEX seats_note ALTER 4 SET STATISTICS 100
ALTER TABLE seats ALTER note SET (n_distinct = -0.5), ALTER id RESET (n_distinct)
ALTER TABLE seats ALTER note SET (n_distinct = -2)
ALTER TABLE seats ALTER note SET (fillfactor = 50)
ALTER TABLE seats ALTER missing SET (n_distinct = 5)
ALTER TABLE seats ALTER missing RESET (n_distinct)
ALTER TABLE seats ALTER note SET STORAGE EXTERNAL, ALTER id SET STORAGE PLAIN
ALTER TABLE seats ALTER note SET STORAGE missing
ALTER TABLE seats ALTER missing SET STORAGE PLAIN
ALTER TABLE seats ALTER id SET STORAGE MAIN
ALTER TABLE seats ALTER note SET COMPRESSION pglz, ALTER id SET COMPRESSION DEFAULT
ALTER TABLE seats ALTER note SET COMPRESSION missing
ALTER TABLE seats ALTER missing SET COMPRESSION pglz
ALTER TABLE seats ALTER id SET COMPRESSION pglz
ALTER TABLE seats CLUSTER ON seats_note, SET WITHOUT CLUSTER, SET WITHOUT OIDS
ALTER TABLE seats CLUSTER ON missing
ALTER TABLE seats CLUSTER ON trains_pkey
ALTER TABLE seats CLUSTER ON seats_partial
ALTER TABLE seats CLUSTER ON seats_hash
ALTER TABLE seats REPLICA IDENTITY USING INDEX seats_pkey, REPLICA IDENTITY FULL
ALTER TABLE seats REPLICA IDENTITY USING INDEX missing
ALTER TABLE seats REPLICA IDENTITY USING INDEX trains_pkey
ALTER TABLE seats REPLICA IDENTITY USING INDEX seats_note
ALTER TABLE seats REPLICA IDENTITY USING INDEX seats_partial
ALTER TABLE seats REPLICA IDENTITY USING INDEX seats_negated
ALTER TABLE seats REPLICA IDENTITY USING INDEX seats_code_key
ALTER TABLE tickets REPLICA IDENTITY FULL
ALTER SEQUENCE tickets SET LOGGED
ALTER VIEW seat_ids SET LOGGED
ALTER TABLE seats SET (fillfactor = '70', autovacuum_enabled, toast.autovacuum_enabled = off, vacuum_index_cleanup = auto, autovacuum_vacuum_scale_factor = 0.01)
ALTER TABLE seats SET (fillfactor = 5)
ALTER TABLE seats SET (fillfactor = high)
ALTER TABLE seats SET (autovacuum_missing = 1)
ALTER TABLE seats SET (autovacuum_enabled = 7)
ALTER TABLE seats SET (missing.autovacuum_enabled = on)
ALTER TABLE seats SET (n_distinct = 5)
CREATE TABLE coaches (id int) WITH (fillfactor = 101)
CREATE INDEX ON seats (id) WITH (fillfactor = 0)
