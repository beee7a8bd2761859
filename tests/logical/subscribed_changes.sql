INSERT INTO trains (name, manual) VALUES ('Aurora', repeat('long text ', 100000))
INSERT INTO seats VALUES (1, '1A', 'first', 1), (2, '1A', NULL, 2), (3, '2B', 'second', 3)
UPDATE trains SET name = 'Borealis' WHERE id = 3
UPDATE trains SET serial_number = DEFAULT WHERE id = 3
UPDATE trains SET id = DEFAULT, name = 'Moved' WHERE id = 3
UPDATE seats SET rank = rank + 1, code = '9'
DELETE FROM trains WHERE id = 2
INSERT INTO events SELECT 'sale', 0.1, '{"a": 1}', '{1,NULL}', '1 day' FROM generate_series(1, 3)
INSERT INTO events VALUES (NULL, 'NaN', NULL, NULL, '1 day'), (NULL, 'NaN', NULL, NULL, '24 hours')
UPDATE events SET kind = 'refund' WHERE ctid = (SELECT min(ctid) FROM events)
DELETE FROM events WHERE ctid = (SELECT min(ctid) FROM events)
DELETE FROM events WHERE duration::text = '24:00:00'
INSERT INTO "Odd ""name" VALUES ('a', '\x00ff'), ('b''; --', NULL)
UPDATE "Odd ""name" SET "select" = 'c' WHERE "select" = 'a'
UPDATE "Odd ""name" SET "it's" = ''
INSERT INTO days VALUES (1, 10), (2, 20); TRUNCATE days; INSERT INTO days VALUES (3, 30), (4, 40)
UPDATE days SET day = 13 WHERE day = 3
INSERT INTO vehicles VALUES (1), (2); INSERT INTO wagons VALUES (1), (2)
DELETE FROM ONLY vehicles WHERE id = 1
UPDATE vehicles SET id = id
TRUNCATE ONLY vehicles
INSERT INTO marks SELECT FROM generate_series(1, 2)
INSERT INTO vehicles SELECT generate_series(10, 10000)
