-- Whoever may write a row may generate its identity, but not call nextval.
CREATE ROLE agent;
CREATE TABLE sales (id int GENERATED ALWAYS AS IDENTITY, zone int) PARTITION BY LIST (zone);
CREATE TABLE city_sales PARTITION OF sales FOR VALUES IN (1);
CREATE VIEW sold_zones AS SELECT zone FROM sales;
GRANT INSERT ON city_sales, sold_zones TO agent;
GRANT SELECT, INSERT (zone), UPDATE (id) ON sales TO agent;
SET ROLE agent;
INSERT INTO sold_zones VALUES (1);
INSERT INTO city_sales (zone) VALUES (1);
INSERT INTO sales (zone) VALUES (1);
UPDATE sales SET id = DEFAULT WHERE id = 1;
SELECT nextval('sales_id_seq');
CREATE TEMP TABLE own_sales (id int DEFAULT nextval('sales_id_seq'));
INSERT INTO own_sales DEFAULT VALUES;
RESET ROLE;
SELECT * FROM sales ORDER BY id;
