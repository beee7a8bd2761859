-- Only a statement that still writes a table keeps a routine from changing its partitions and trees.
CREATE FUNCTION run_statement(text) RETURNS int LANGUAGE plpgsql AS 'BEGIN EXECUTE $1; RETURN 1; END'
CREATE TABLE tenants (id int PRIMARY KEY)
CREATE TABLE sales (tenant_id int PRIMARY KEY REFERENCES tenants ON DELETE CASCADE) PARTITION BY LIST (tenant_id)
CREATE TABLE other_sales PARTITION OF sales DEFAULT
CREATE TABLE sales_1 (tenant_id int NOT NULL)
INSERT INTO tenants VALUES (1), (2), (3)
INSERT INTO sales_1 VALUES (1)
INSERT INTO sales VALUES (3)
SELECT run_statement('ALTER TABLE sales ATTACH PARTITION sales_1 FOR VALUES IN (1)'), tenant_id FROM sales_1
SELECT run_statement('CREATE TABLE sales_2 PARTITION OF sales FOR VALUES IN (2)'), tenant_id FROM other_sales
BEGIN
DECLARE archived CURSOR FOR TABLE other_sales
ALTER TABLE sales DETACH PARTITION other_sales
FETCH ALL archived
COMMIT
CREATE FUNCTION drop_partition() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('DROP TABLE sales_%s', OLD.id); RETURN NULL; END $$
CREATE TRIGGER drop_partition AFTER DELETE ON tenants FOR EACH ROW EXECUTE FUNCTION drop_partition()
DELETE FROM tenants WHERE id < 3
SELECT count(*) FROM pg_inherits WHERE inhparent = 'sales'::regclass
-- The checks of a large INSERT follow a routine's changes of the referenced table.
CREATE TABLE hubs (id int PRIMARY KEY)
CREATE TABLE stations (hub_id int REFERENCES hubs)
INSERT INTO hubs VALUES (1), (2)
INSERT INTO stations SELECT CASE WHEN n < 2000 THEN 1 WHEN n > 2000 THEN 2 ELSE run_statement('ALTER TABLE hubs ADD rank float DEFAULT random(); DELETE FROM hubs WHERE id = 2') END FROM generate_series(1, 2010) n
INSERT INTO stations SELECT CASE WHEN n < 2000 THEN 1 WHEN n > 2000 THEN 2 ELSE run_statement('DELETE FROM hubs WHERE id = 2') END FROM generate_series(1, 2010) n
INSERT INTO stations SELECT CASE WHEN n < 2000 THEN 1 WHEN n > 2000 THEN 3 ELSE run_statement('ALTER TABLE hubs ADD rank float DEFAULT random(); INSERT INTO hubs VALUES (3)') END FROM generate_series(1, 2010) n
-- A view's column keeps its domain.
CREATE DOMAIN positive AS int CHECK (VALUE > 0)
CREATE VIEW prices AS SELECT 1::positive AS price
CREATE OR REPLACE VIEW prices AS SELECT -1 AS price
CREATE OR REPLACE VIEW prices AS SELECT 2::positive AS price
