-- A subquery in the select list matches the same subquery in GROUP BY or ORDER BY, and no other.
CREATE TABLE seat (id int PRIMARY KEY, tags int[]); INSERT INTO seat VALUES (1, '{4,5}'), (2, '{}'), (3, '{6}')
CREATE TABLE sale (seat_id int); INSERT INTO sale VALUES (1), (3)
CREATE VIEW ranked AS SELECT seat_id, rank() OVER (ORDER BY seat_id) FROM sale UNION ALL SELECT 2, 2
SELECT id IN (TABLE sale), count(*) FROM seat GROUP BY id IN (TABLE sale) ORDER BY 1
SELECT DISTINCT id > ALL (TABLE sale) FROM seat ORDER BY id > ALL (TABLE sale)
SELECT id > ALL (TABLE sale) FROM seat GROUP BY id >= ALL (TABLE sale)
SELECT id > ALL (TABLE sale) FROM seat GROUP BY id > ANY (TABLE sale)
SELECT id + 1 IN (TABLE sale) FROM seat GROUP BY id + 2 IN (TABLE sale)
SELECT DISTINCT (SELECT count(*) FROM unnest(tags)) FROM seat ORDER BY (SELECT count(*) FROM unnest(tags))
SELECT (SELECT rank FROM ranked WHERE seat_id = id), count(*) FROM seat GROUP BY (SELECT rank FROM ranked WHERE seat_id = id) ORDER BY 1
SELECT DISTINCT ARRAY(SELECT unnest(tags)) FROM seat ORDER BY ARRAY(SELECT unnest(tags))
SELECT DISTINCT ARRAY(SELECT rank() OVER () FROM sale) FROM seat ORDER BY ARRAY(SELECT row_number() OVER () FROM sale)
SELECT DISTINCT ARRAY(TABLE sale UNION SELECT id) FROM seat ORDER BY ARRAY(TABLE sale EXCEPT SELECT id)
WITH sold AS (TABLE sale) SELECT id IN (TABLE sold), count(*) FROM seat GROUP BY id IN (TABLE sold) ORDER BY 1
WITH sold AS (TABLE sale), other AS (SELECT 2) SELECT id IN (TABLE sold) FROM seat GROUP BY id IN (TABLE other)
