-- A row that a routine has changed fails the statement, unlike one that a WITH query has changed.
CREATE TABLE seats (id int PRIMARY KEY, price int, view_count int)
INSERT INTO seats VALUES (1, 10, 0), (2, 20, 0), (3, 30, 0)
CREATE FUNCTION count_view(int) RETURNS int LANGUAGE sql AS 'UPDATE seats SET view_count = view_count + 1 WHERE id = $1 RETURNING id'
WITH raised AS (UPDATE seats SET price = 21 WHERE id = 2 RETURNING count_view(1) AS viewed) UPDATE seats SET price = 11 FROM raised WHERE id = viewed
WITH raised AS (UPDATE seats SET price = 21 WHERE id = 2 RETURNING count_view(1) AS viewed) DELETE FROM seats USING raised WHERE id = viewed
WITH raised AS (UPDATE seats SET price = 21 WHERE id = 2 RETURNING count_view(1) AS viewed) MERGE INTO seats USING raised ON id = viewed WHEN MATCHED THEN DELETE
WITH raised AS (UPDATE seats SET price = 21 WHERE id = 2 RETURNING count_view(1) AS viewed), sold AS (DELETE FROM seats USING raised WHERE id = viewed RETURNING id) TABLE sold
WITH raised AS (UPDATE seats SET price = 22 WHERE id = 2 RETURNING id AS raised_id, count_view(3)) UPDATE seats SET price = 0 FROM raised WHERE id IN (1, raised_id)
WITH sold AS (DELETE FROM seats WHERE id = 2 RETURNING id AS sold_id, count_view(3)) DELETE FROM seats USING sold WHERE id = sold_id
SELECT * FROM seats ORDER BY id
-- The routine is a trigger of the other table, or of a view.
CREATE TABLE visits (seat int)
CREATE FUNCTION count_visit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM count_view(NEW.seat); RETURN NEW; END'
CREATE TRIGGER count_visit BEFORE INSERT ON visits FOR EACH ROW EXECUTE FUNCTION count_visit()
WITH visit AS (INSERT INTO visits VALUES (1) RETURNING seat) UPDATE seats SET price = 12 FROM visit WHERE id = seat
WITH visit AS (INSERT INTO visits VALUES (1) RETURNING seat) UPDATE seats SET price = 32 FROM visit WHERE id = 3
CREATE VIEW recent_visits AS SELECT DISTINCT seat FROM visits
CREATE TRIGGER count_visit INSTEAD OF INSERT ON recent_visits FOR EACH ROW EXECUTE FUNCTION count_visit()
WITH visit AS (INSERT INTO recent_visits VALUES (1) RETURNING seat) DELETE FROM seats USING visit WHERE id = seat
SELECT * FROM seats ORDER BY id
-- One operator writes the row through the parent, and the other through the partition.
CREATE TABLE fares (id int PRIMARY KEY, price int) PARTITION BY RANGE (id)
CREATE TABLE low_fares PARTITION OF fares FOR VALUES FROM (0) TO (10)
INSERT INTO fares VALUES (1, 1), (2, 2)
WITH raised AS (UPDATE low_fares SET price = 5 WHERE id = 1 RETURNING count_view(1)) UPDATE fares SET price = 7 FROM raised
SELECT * FROM fares ORDER BY id
