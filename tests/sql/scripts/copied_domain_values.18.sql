-- A write does not test a value that it copies from a column of the same domain.
CREATE DOMAIN seat AS int
CREATE DOMAIN berth AS int
CREATE DOMAIN window_seat AS seat
CREATE TABLE tickets (id int, number seat, previous seat, bed berth, plain int, outer_number window_seat)
INSERT INTO tickets VALUES (1, 500, 1, 500, 500, 500)
CREATE TABLE archive (id int PRIMARY KEY, number seat) PARTITION BY RANGE (id)
CREATE TABLE early (extra int, number seat, id int NOT NULL)
ALTER TABLE early DROP COLUMN extra
ALTER TABLE archive ATTACH PARTITION early FOR VALUES FROM (0) TO (100)
CREATE TABLE late PARTITION OF archive DEFAULT
CREATE VIEW swapped AS SELECT previous AS number, number AS previous, id FROM tickets
ALTER DOMAIN seat ADD CHECK (VALUE < 100) NOT VALID
UPDATE tickets SET number = number
UPDATE tickets SET number = 500
UPDATE tickets SET number = number::int
UPDATE tickets SET number = number + 0
UPDATE tickets SET number = plain
UPDATE tickets SET number = bed
UPDATE tickets SET outer_number = number
UPDATE tickets SET number = number, previous = 200
UPDATE tickets SET (number, previous) = (previous, number)
UPDATE swapped SET number = number, previous = 200
UPDATE swapped SET number = 200, previous = previous
UPDATE tickets t SET number = u.previous FROM tickets u
INSERT INTO tickets (id, number, previous) SELECT 2, number, 300 FROM tickets
INSERT INTO tickets (id, previous, number) SELECT 2, 1, number FROM tickets
INSERT INTO swapped (id, number, previous) SELECT 3, number, 300 FROM tickets
INSERT INTO archive SELECT id, number FROM tickets
INSERT INTO archive SELECT id + 10, number::int FROM tickets
INSERT INTO archive SELECT id + 10, plain FROM tickets
INSERT INTO archive SELECT 10, b FROM (SELECT number AS a, plain AS b FROM tickets WHERE id = 1) x
INSERT INTO archive SELECT 10, a FROM (SELECT plain AS b, number AS a FROM tickets WHERE id = 1) x
INSERT INTO archive SELECT 11, number FROM tickets UNION SELECT 12, 600
INSERT INTO archive SELECT id, number FROM tickets ON CONFLICT DO NOTHING
INSERT INTO archive SELECT id, previous FROM tickets WHERE id = 2 ON CONFLICT (id) DO UPDATE SET number = 700
UPDATE archive SET number = number
UPDATE archive SET id = id + 100, number = number
UPDATE archive SET number = 700
WITH moved AS (DELETE FROM tickets WHERE id = 2 RETURNING id, number) INSERT INTO archive SELECT * FROM moved
INSERT INTO archive WITH a AS (SELECT number FROM tickets), b AS (SELECT * FROM a) SELECT 20, number FROM b
WITH written AS (INSERT INTO archive SELECT 21, number FROM tickets RETURNING *) TABLE written
INSERT INTO archive WITH RECURSIVE a AS (SELECT number FROM tickets WHERE false UNION SELECT number FROM a) SELECT 22, number FROM a
SELECT * FROM tickets ORDER BY id
SELECT * FROM archive ORDER BY id
