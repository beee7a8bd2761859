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
