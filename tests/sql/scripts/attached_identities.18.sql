-- An attached partition draws from the identity of its parent, and a copy of it from its own.
CREATE TABLE sales (day int, id bigint GENERATED ALWAYS AS IDENTITY (START 10)) PARTITION BY LIST (day)
CREATE TABLE early_sales (id bigint NOT NULL, day int)
CREATE TABLE late_sales (day int, id bigint NOT NULL DEFAULT 7) PARTITION BY LIST (day)
CREATE TABLE last_sales PARTITION OF late_sales DEFAULT
ALTER TABLE sales ATTACH PARTITION early_sales FOR VALUES IN (1)
ALTER TABLE sales ATTACH PARTITION late_sales DEFAULT
INSERT INTO early_sales (day) VALUES (1) RETURNING id
INSERT INTO late_sales (day) VALUES (2) RETURNING id
INSERT INTO early_sales VALUES (5, 1)
UPDATE early_sales SET id = DEFAULT RETURNING id
CREATE VIEW early_view AS TABLE early_sales
INSERT INTO early_view (day) VALUES (1) RETURNING id
CREATE TABLE numbered_copy (LIKE early_sales INCLUDING ALL)
INSERT INTO numbered_copy (day) VALUES (1) RETURNING id
CREATE TABLE third_sales PARTITION OF sales FOR VALUES IN (3)
CREATE TABLE plain_copy (LIKE third_sales INCLUDING DEFAULTS)
INSERT INTO plain_copy (day) VALUES (1)
ALTER TABLE sales DETACH PARTITION early_sales
INSERT INTO early_sales (day) VALUES (1)
DROP TABLE sales
