-- A foreign key action evaluates every expression of the referencing table as that table's owner.
CREATE ROLE route_planner
CREATE TABLE routes (id int PRIMARY KEY)
INSERT INTO routes SELECT generate_series(0, 9)
GRANT ALL ON routes TO route_planner
CREATE FUNCTION copy_id(id int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN id; END'
REVOKE ALL ON FUNCTION copy_id FROM PUBLIC
CREATE DOMAIN route_id AS int CHECK (copy_id(VALUE) < 100)
CREATE TABLE with_domain (route route_id REFERENCES routes ON UPDATE CASCADE)
CREATE TABLE with_index (route int REFERENCES routes ON UPDATE CASCADE ON DELETE CASCADE)
CREATE INDEX ON with_index (copy_id(route))
CREATE TABLE with_predicate (route int REFERENCES routes ON UPDATE CASCADE ON DELETE SET NULL)
CREATE INDEX ON with_predicate (route) WHERE copy_id(route) > 0
CREATE TABLE with_generation (route int REFERENCES routes ON UPDATE CASCADE, copied_id int GENERATED ALWAYS AS (copy_id(route)) STORED)
CREATE TABLE with_partition_check (route int REFERENCES routes ON UPDATE CASCADE) PARTITION BY LIST (route)
CREATE TABLE checked_partition PARTITION OF with_partition_check (CHECK (copy_id(route) < 100)) DEFAULT
CREATE TABLE with_partition_index (route int REFERENCES routes ON UPDATE CASCADE ON DELETE CASCADE) PARTITION BY LIST (route)
CREATE TABLE indexed_partition PARTITION OF with_partition_index DEFAULT
CREATE INDEX ON indexed_partition (copy_id(route))
CREATE TABLE with_key (route int REFERENCES routes ON UPDATE CASCADE) PARTITION BY RANGE (copy_id(route))
CREATE TABLE low_keys PARTITION OF with_key FOR VALUES FROM (0) TO (10)
CREATE TABLE high_keys PARTITION OF with_key DEFAULT
CREATE TABLE with_parent_key (route int) PARTITION BY RANGE (copy_id(route))
CREATE TABLE referencing_partition PARTITION OF with_parent_key (FOREIGN KEY (route) REFERENCES routes ON UPDATE CASCADE) FOR VALUES FROM (0) TO (100)
INSERT INTO with_domain VALUES (1)
INSERT INTO with_index VALUES (2)
INSERT INTO with_predicate VALUES (3)
INSERT INTO with_generation VALUES (4)
INSERT INTO with_partition_check VALUES (5)
INSERT INTO with_partition_index VALUES (6)
INSERT INTO with_key VALUES (7)
INSERT INTO with_parent_key VALUES (8)
SET ROLE route_planner
UPDATE routes SET id = 11 WHERE id = 1
UPDATE routes SET id = 12 WHERE id = 2
UPDATE routes SET id = 13 WHERE id = 3
UPDATE routes SET id = 14 WHERE id = 4
UPDATE routes SET id = 15 WHERE id = 5
UPDATE routes SET id = 16 WHERE id = 6
UPDATE routes SET id = 17 WHERE id = 7
UPDATE routes SET id = 18 WHERE id = 8
UPDATE routes SET id = 111 WHERE id = 11
UPDATE routes SET id = 115 WHERE id = 15
DELETE FROM routes WHERE id IN (12, 13, 16)
-- The statement's own expressions keep its role.
UPDATE routes SET id = copy_id(21) WHERE id = 11
UPDATE routes SET id = 21 WHERE id = 11 RETURNING copy_id(id)
RESET ROLE
TABLE with_domain
TABLE with_index
TABLE with_predicate
TABLE with_generation
TABLE checked_partition
TABLE indexed_partition
TABLE high_keys
TABLE referencing_partition
