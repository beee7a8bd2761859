-- A foreign key action is one statement on the referencing table, as its owner and one trigger level down.
CREATE TABLE log (id serial, entry text)
CREATE TABLE trains (id int PRIMARY KEY)
CREATE TABLE tickets (id int, train_id int DEFAULT 0 REFERENCES trains ON DELETE CASCADE ON UPDATE CASCADE, price int) PARTITION BY LIST (train_id)
CREATE TABLE first_tickets (price int, train_id int REFERENCES trains ON DELETE CASCADE ON UPDATE CASCADE, id int)
ALTER TABLE tickets ATTACH PARTITION first_tickets FOR VALUES IN (1)
CREATE TABLE other_tickets PARTITION OF tickets DEFAULT PARTITION BY RANGE (id)
CREATE TABLE old_tickets PARTITION OF other_tickets FOR VALUES FROM (0) TO (10)
CREATE TABLE new_tickets PARTITION OF other_tickets DEFAULT
CREATE FUNCTION log_call() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log (entry) VALUES (concat_ws(' ', tg_when, tg_op, tg_level, tg_table_name, pg_trigger_depth(), current_user = session_user)); RETURN coalesce(NEW, OLD); END $$
CREATE FUNCTION log_rows() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO log (entry) SELECT string_agg(changed::text, ' ' ORDER BY id) FROM changed; RETURN NULL; END $$
CREATE TRIGGER before_statement BEFORE DELETE OR UPDATE ON tickets EXECUTE FUNCTION log_call()
CREATE TRIGGER before_row BEFORE INSERT OR DELETE OR UPDATE ON tickets FOR EACH ROW EXECUTE FUNCTION log_call()
CREATE TRIGGER after_row AFTER DELETE ON tickets FOR EACH ROW EXECUTE FUNCTION log_call()
CREATE TRIGGER partition_statement AFTER DELETE OR UPDATE ON old_tickets EXECUTE FUNCTION log_call()
CREATE TRIGGER deleted_rows AFTER DELETE ON tickets REFERENCING OLD TABLE changed EXECUTE FUNCTION log_rows()
CREATE TRIGGER updated_rows AFTER UPDATE ON tickets REFERENCING NEW TABLE changed EXECUTE FUNCTION log_rows()
CREATE TRIGGER train_statement AFTER DELETE ON trains EXECUTE FUNCTION log_call()
INSERT INTO trains VALUES (0), (1), (2), (3)
INSERT INTO tickets VALUES (1, 1, 10), (2, 2, 20), (12, 2, 30), (3, 3, 40), (13, 3, 50)
TRUNCATE log
DELETE FROM trains WHERE id = 2
SELECT entry FROM log ORDER BY entry
TRUNCATE log
UPDATE trains SET id = 4 WHERE id = 1
SELECT entry FROM log ORDER BY id
SELECT tableoid::regclass::text, * FROM tickets ORDER BY id
CREATE ROLE action_agent
GRANT SELECT, DELETE ON trains TO action_agent
DROP TRIGGER train_statement ON trains
TRUNCATE log
SET ROLE action_agent
DELETE FROM trains WHERE id = 3
SELECT count(*) FROM log
RESET ROLE
SELECT entry FROM log ORDER BY entry
CREATE FUNCTION change_role() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN SET ROLE action_agent; RETURN OLD; END $$
CREATE TRIGGER change_role BEFORE DELETE ON tickets FOR EACH ROW EXECUTE FUNCTION change_role()
DELETE FROM trains WHERE id = 4
DROP TABLE tickets
CREATE TABLE seats (train_id int DEFAULT 0 REFERENCES trains ON DELETE SET DEFAULT) PARTITION BY LIST (train_id)
CREATE TABLE spare_seats PARTITION OF seats FOR VALUES IN (0)
CREATE TABLE used_seats PARTITION OF seats DEFAULT
INSERT INTO seats VALUES (4)
DELETE FROM trains WHERE id = 4
SELECT tableoid::regclass::text, * FROM seats
DELETE FROM trains
ALTER TABLE seats DETACH PARTITION used_seats
INSERT INTO trains VALUES (5)
INSERT INTO used_seats VALUES (5)
DELETE FROM trains WHERE id = 5
TABLE used_seats
