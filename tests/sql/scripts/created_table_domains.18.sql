-- CREATE TABLE AS and a materialized view do not check a value that already has its domain.
CREATE DOMAIN price AS int NOT NULL
CREATE TABLE offers (id int, fare price)
INSERT INTO offers VALUES (1, 10), (2, -5)
CREATE TABLE fares AS SELECT 1 AS id, (ARRAY[1::price])[2] AS fare
SELECT id, fare, pg_typeof(fare) FROM fares
WITH joined AS MATERIALIZED (SELECT n, fare FROM generate_series(2, 3) n LEFT JOIN offers ON id = n) SELECT * INTO joined_fares FROM joined ORDER BY n
SELECT * FROM joined_fares ORDER BY n
CREATE MATERIALIZED VIEW second_fares AS SELECT id, (array_agg(fare))[2] AS fare FROM offers GROUP BY id
CREATE UNIQUE INDEX ON second_fares (id)
REFRESH MATERIALIZED VIEW second_fares
REFRESH MATERIALIZED VIEW CONCURRENTLY second_fares
SELECT * FROM second_fares ORDER BY id
ALTER DOMAIN price ADD CHECK (VALUE > 0) NOT VALID
CREATE TABLE copied_offers AS TABLE offers
SELECT * FROM copied_offers ORDER BY id
-- A cast in the query and later writes are checked.
CREATE TABLE cast_fares AS SELECT nullif(id, 1)::price FROM offers
CREATE TABLE cast_fares AS SELECT (-id)::price FROM offers
INSERT INTO fares VALUES (2, NULL)
INSERT INTO fares VALUES (2, -1)
-- A rewrite checks only the columns that it converts.
ALTER TABLE fares ADD PRIMARY KEY (id)
ALTER TABLE fares ALTER id TYPE bigint
ALTER TABLE copied_offers ADD draw float8 DEFAULT random()
ALTER TABLE fares ALTER id TYPE price USING -id
ALTER TABLE fares ALTER fare TYPE price USING fare + 1
ALTER TABLE fares ADD doubled price GENERATED ALWAYS AS (-id) STORED
TABLE fares
