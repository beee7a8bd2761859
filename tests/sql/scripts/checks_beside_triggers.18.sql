-- The reference of an updated row is checked in turn with its AFTER triggers, by their names.
CREATE TABLE trains (id int PRIMARY KEY)
CREATE TABLE trips (id int PRIMARY KEY, train int REFERENCES trains)
INSERT INTO trains VALUES (1); INSERT INTO trips VALUES (1, 1), (2, 1)
CREATE FUNCTION add_train() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO trains VALUES (NEW.train + TG_ARGV[0]::int) ON CONFLICT DO NOTHING; RETURN NULL; END'
CREATE TRIGGER later AFTER UPDATE ON trips FOR EACH ROW EXECUTE FUNCTION add_train(1)
UPDATE trips SET train = id
UPDATE trips SET train = 9
CREATE TRIGGER "Earlier" AFTER UPDATE ON trips FOR EACH ROW EXECUTE FUNCTION add_train(0)
UPDATE trips SET train = 20
SELECT * FROM trains ORDER BY id
-- So is that of a table from which a cascade starts, and that of a row which a cascade writes.
CREATE TABLE stops (trip int REFERENCES trips ON UPDATE CASCADE)
UPDATE trips SET train = 30
DROP TRIGGER "Earlier" ON trips
UPDATE trips SET train = train + id - 1
UPDATE trips SET train = 30 + id
SELECT * FROM trips ORDER BY id
CREATE TABLE crews (train int REFERENCES trips ON UPDATE CASCADE REFERENCES trains)
INSERT INTO crews VALUES (1)
CREATE TRIGGER "Earlier" AFTER UPDATE ON crews FOR EACH ROW EXECUTE FUNCTION add_train(0)
UPDATE trips SET id = 50 WHERE id = 1
TABLE crews
-- A row that a cascade updates again is checked after that.
CREATE TABLE cars (id int PRIMARY KEY, previous int REFERENCES cars ON UPDATE CASCADE, train int)
CREATE TRIGGER later AFTER UPDATE ON cars FOR EACH ROW EXECUTE FUNCTION add_train(0)
INSERT INTO cars VALUES (1, NULL, 1), (2, 1, 1), (3, 2, 1)
UPDATE cars SET id = id + 10, previous = CASE id WHEN 3 THEN 1 ELSE previous END
SELECT * FROM cars ORDER BY id
-- A deferrable unique key is checked in turn too.
CREATE TABLE seats (id int PRIMARY KEY, number int UNIQUE DEFERRABLE)
CREATE FUNCTION remove_later_seats() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN DELETE FROM seats WHERE number = NEW.number AND id > NEW.id; RETURN NULL; END'
CREATE TRIGGER later AFTER INSERT OR UPDATE ON seats FOR EACH ROW EXECUTE FUNCTION remove_later_seats()
INSERT INTO seats VALUES (1, 1), (2, 1), (3, 2), (4, 3), (5, 4)
INSERT INTO seats VALUES (6, 1)
UPDATE seats SET number = number / 2
SELECT * FROM seats ORDER BY id
CREATE TRIGGER "Earlier" AFTER INSERT ON seats FOR EACH ROW EXECUTE FUNCTION remove_later_seats()
INSERT INTO seats VALUES (0, 2)
INSERT INTO seats VALUES (9, 2)
SELECT * FROM seats ORDER BY id
-- The references of a row that a cascade updates again are checked in the turn of that update.
CREATE TABLE wagons (id int PRIMARY KEY, previous int REFERENCES wagons ON UPDATE SET NULL, train int REFERENCES trains)
CREATE TRIGGER "Earlier" AFTER UPDATE ON wagons FOR EACH ROW WHEN (NEW.previous IS NULL) EXECUTE FUNCTION add_train(0)
INSERT INTO wagons VALUES (1, 1)
UPDATE wagons SET id = 2, train = 90
TABLE wagons
-- A row whose key sorts before that of its parent is checked after the parent's cascade.
CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'
CREATE TABLE categories (name text PRIMARY KEY, parent text REFERENCES categories ON UPDATE CASCADE)
CREATE TRIGGER keep BEFORE UPDATE ON categories FOR EACH ROW EXECUTE FUNCTION keep_row()
INSERT INTO categories VALUES ('fruit', NULL), ('apple', 'fruit'); UPDATE categories SET name = upper(name)
SELECT * FROM categories ORDER BY name
UPDATE categories SET name = lower(name), parent = 'missing'
CREATE TABLE groups (name text PRIMARY KEY, parent text REFERENCES groups ON UPDATE SET NULL) PARTITION BY LIST (name)
CREATE TABLE all_groups PARTITION OF groups DEFAULT
CREATE TRIGGER keep AFTER UPDATE ON all_groups FOR EACH ROW EXECUTE FUNCTION keep_row()
INSERT INTO groups VALUES ('vegetable', NULL), ('fruit', NULL), ('apple', 'fruit')
UPDATE groups SET name = upper(name), parent = CASE name WHEN 'apple' THEN 'vegetable' END
SELECT * FROM groups ORDER BY name
-- The checks of the rows that an action writes follow the triggers of the statement's last row.
CREATE TABLE depots (id int PRIMARY KEY)
CREATE TABLE engines (id int PRIMARY KEY, depot int DEFAULT 0 REFERENCES depots ON DELETE SET DEFAULT)
CREATE FUNCTION add_default_depot() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO depots VALUES (0) ON CONFLICT DO NOTHING; RETURN NULL; END'
CREATE TRIGGER later AFTER DELETE ON depots FOR EACH ROW EXECUTE FUNCTION add_default_depot()
INSERT INTO depots VALUES (1), (2), (3); INSERT INTO engines VALUES (1, 1), (2, 2), (3, 3)
DELETE FROM depots WHERE id = 1
SELECT * FROM engines ORDER BY id
ALTER TABLE engines ADD UNIQUE (depot) DEFERRABLE
DELETE FROM depots WHERE id = 2
CREATE FUNCTION remove_duplicates() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN DELETE FROM engines WHERE depot = 0 AND id > 1; RETURN NULL; END'
CREATE TRIGGER last AFTER DELETE ON depots FOR EACH ROW EXECUTE FUNCTION remove_duplicates()
DELETE FROM depots WHERE id = 2
SELECT * FROM engines ORDER BY id
-- So do they follow its statement triggers, which cannot hide a violation by changing a row's key.
DROP TRIGGER last ON depots
CREATE TRIGGER last AFTER DELETE ON depots EXECUTE FUNCTION remove_duplicates()
DELETE FROM depots WHERE id = 3
SELECT * FROM engines ORDER BY id
DROP TRIGGER later ON depots; DROP TRIGGER last ON depots; INSERT INTO depots VALUES (4); UPDATE engines SET depot = 4; DELETE FROM depots WHERE id = 0
CREATE FUNCTION renumber_engines() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN UPDATE engines SET id = id + 10; RETURN NULL; END'
CREATE TRIGGER later AFTER DELETE ON depots FOR EACH ROW EXECUTE FUNCTION renumber_engines()
DELETE FROM depots WHERE id = 4
INSERT INTO depots VALUES (0); INSERT INTO engines VALUES (2, 0)
DELETE FROM depots WHERE id = 4
SELECT * FROM engines ORDER BY id
-- A trigger cannot remove a table or a foreign key while a check of an action's row is pending.
CREATE TABLE yards (id int PRIMARY KEY)
CREATE TABLE shunters (id int PRIMARY KEY, yard int DEFAULT 0 REFERENCES yards ON UPDATE CASCADE ON DELETE SET DEFAULT)
CREATE FUNCTION run_command() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN EXECUTE current_setting('app.command'); RETURN NULL; END $$
CREATE TRIGGER later AFTER UPDATE OR DELETE ON yards FOR EACH ROW EXECUTE FUNCTION run_command()
INSERT INTO yards VALUES (1), (2); INSERT INTO shunters VALUES (1, 1)
SET app.command = 'TRUNCATE shunters'
DELETE FROM yards WHERE id = 1
UPDATE yards SET id = 3 WHERE id = 1
SET app.command = 'DROP TABLE shunters'
DELETE FROM yards WHERE id = 1
SET app.command = 'ALTER TABLE shunters DROP CONSTRAINT shunters_yard_fkey'
DELETE FROM yards WHERE id = 1
SELECT * FROM shunters
-- An action without rows queues no check.
SET app.command = 'TRUNCATE shunters'
DELETE FROM yards WHERE id = 2
SELECT * FROM shunters
