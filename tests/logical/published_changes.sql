INSERT INTO trains VALUES (1, 'Aurora', 'first', ('Nord', 4), '{a,NULL,"b c"}', 12.5, '2027-01-09 14:03+02', '{"b": [1, 2]}', '\x5a0000000549'), (2, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL)
INSERT INTO seats VALUES (1, 1.0, 'ann'), (1, 2, NULL), (2, 1, 'bob')
UPDATE seats SET holder = 'cat' WHERE number = 2
UPDATE seats SET number = 1.00 WHERE holder = 'ann'
UPDATE trains SET id = 3 WHERE id = 2
DELETE FROM trains WHERE id = 3
INSERT INTO trains (id, name) VALUES (1, 'Again'), (4, 'New') ON CONFLICT (id) DO UPDATE SET name = excluded.name
INSERT INTO trains (id) VALUES (4), (5) ON CONFLICT DO NOTHING
INSERT INTO trains (id) VALUES (6), (1)
INSERT INTO events VALUES ('sale', 0.5), ('refund', -1), (NULL, 2)
UPDATE events SET amount = 3 WHERE kind = 'sale'
UPDATE events SET amount = 4 WHERE kind = 'sale'
UPDATE events SET amount = NULL WHERE kind IS NULL
DELETE FROM events WHERE kind = 'refund'
INSERT INTO tickets (code, note, secret) VALUES ('a', 'x', 's'), ('c', 'y', 't')
UPDATE tickets SET note = 'z' WHERE code = 'c'
UPDATE tickets SET id = 9 WHERE code = 'c'
UPDATE tickets SET code = 'd' WHERE code = 'a'
UPDATE tickets SET code = 'b' WHERE code = 'c'
DELETE FROM tickets WHERE code = 'd'
INSERT INTO notes VALUES ('no identity')
UPDATE notes SET note = ''
DELETE FROM notes WHERE false
INSERT INTO sales.days VALUES (1, 10), (2, 20), (11, 30)
UPDATE sales.days SET day = 13 WHERE day = 1
UPDATE late_days SET total = 0 WHERE day = 11
TRUNCATE early_days
TRUNCATE sales.days
INSERT INTO vehicles VALUES (1); INSERT INTO wagons VALUES (2, 4)
UPDATE vehicles SET id = id + 10
BEGIN; INSERT INTO notes VALUES ('kept'); SAVEPOINT s; INSERT INTO notes VALUES ('undone'); TRUNCATE events; ROLLBACK TO s; INSERT INTO notes VALUES ('later'); COMMIT
BEGIN; INSERT INTO notes VALUES ('rolled back'); ROLLBACK
INSERT INTO vehicles SELECT log_event(n) + 100 FROM generate_series(0, 2) n
BEGIN; INSERT INTO notes VALUES ('prepared'); PREPARE TRANSACTION 'a'
BEGIN; INSERT INTO notes VALUES ('prepared in vain'); PREPARE TRANSACTION 'b'
INSERT INTO notes VALUES ('before the decision')
COMMIT PREPARED 'a'
ROLLBACK PREPARED 'b'
ALTER TABLE trains ADD length int DEFAULT 7; UPDATE trains SET price = 1 WHERE id = 1; ALTER TABLE trains DROP tags; UPDATE trains SET price = 2 WHERE id = 1
ALTER TABLE trains ALTER length TYPE text
ALTER TABLE trains DROP origin; DROP TYPE stop
ALTER TABLE trains RENAME TO services; UPDATE services SET length = 'long' WHERE id = 1
ALTER TABLE notes ADD PRIMARY KEY (note); DELETE FROM notes WHERE note = 'kept'
CREATE TABLE copies AS SELECT 1 AS id
DROP TABLE copies
CREATE MATERIALIZED VIEW totals AS SELECT 1
CREATE TEMPORARY TABLE drafts (id int); INSERT INTO drafts VALUES (1)
UPDATE drafts SET id = 2; TRUNCATE drafts
ALTER PUBLICATION inserts ADD TABLE drafts
ALTER PUBLICATION filtered SET TABLE events WHERE (amount = 7); INSERT INTO events VALUES ('a', 7), ('b', 8)
ALTER PUBLICATION inserts DROP TABLE notes; INSERT INTO notes VALUES ('dropped')
TRUNCATE services, tickets RESTART IDENTITY CASCADE
INSERT INTO finish DEFAULT VALUES
