-- A routine may delete a row after the statement has read it. The statement then fails.
CREATE TABLE berths (id int PRIMARY KEY, code int UNIQUE, state int);
CREATE TABLE sleepers (deck int) INHERITS (berths);
CREATE FUNCTION remove_berth(berth_id int, new_state int) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN IF new_state = 9 THEN DELETE FROM berths WHERE id = berth_id; END IF; RETURN true; END $$;
CREATE FUNCTION change_berth(berth_id int, new_state int) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN IF new_state = 8 THEN UPDATE berths SET code = code + 100, state = 0 WHERE id = berth_id; END IF; RETURN true; END $$;
CREATE FUNCTION hide_removal(berth_id int, new_state int) RETURNS bool LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN RETURN public.remove_berth(berth_id, new_state); END $$;
INSERT INTO berths VALUES (1, 1, 0);
INSERT INTO sleepers VALUES (2, 2, 0, 1);
-- In a CHECK.
ALTER TABLE berths ADD CONSTRAINT removes CHECK (remove_berth(id, state) AND change_berth(id, state));
UPDATE berths SET state = 9 WHERE id = 1;
UPDATE berths SET state = 9 WHERE id = 2;
UPDATE ONLY berths SET state = 8;
MERGE INTO berths USING (VALUES (1)) source (id) ON berths.id = source.id WHEN MATCHED THEN UPDATE SET state = 9;
ALTER TABLE berths DROP CONSTRAINT removes;
-- Behind a function that is not declared volatile.
UPDATE berths SET code = code + hide_removal(id, state + 9)::int WHERE id = 1;
ALTER TABLE berths ADD CONSTRAINT hides CHECK (hide_removal(id, state));
UPDATE ONLY berths SET state = 9;
ALTER TABLE berths DROP CONSTRAINT hides;
ALTER TABLE berths ADD is_kept bool GENERATED ALWAYS AS (hide_removal(id, state)) STORED;
UPDATE ONLY berths SET state = 9;
ALTER TABLE berths DROP is_kept;
-- In a policy.
CREATE ROLE attendant;
GRANT ALL ON berths TO attendant;
ALTER TABLE berths ENABLE ROW LEVEL SECURITY;
CREATE POLICY removes ON berths USING (true) WITH CHECK (remove_berth(id, state) AND change_berth(id, state));
SET ROLE attendant;
UPDATE berths SET state = 9 WHERE id = 1;
UPDATE berths SET state = 9 WHERE id = 2;
UPDATE berths SET state = 8 WHERE id = 2;
UPDATE berths SET state = 1;
RESET ROLE;
INSERT INTO berths VALUES (3, 1, 0);
SELECT * FROM berths ORDER BY id;
-- MERGE inserts into the parent itself, and fires its triggers once.
CREATE TABLE insertions (id int);
CREATE FUNCTION log_insertion() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO insertions VALUES (NEW.id); RETURN NULL; END $$;
CREATE TRIGGER logs AFTER INSERT OR UPDATE ON berths FOR EACH ROW EXECUTE FUNCTION log_insertion();
CREATE TRIGGER logs AFTER INSERT OR UPDATE ON sleepers FOR EACH ROW EXECUTE FUNCTION log_insertion();
MERGE INTO berths USING (VALUES (1), (2), (5), (6)) source (id) ON berths.id = source.id WHEN MATCHED THEN UPDATE SET state = 2 WHEN NOT MATCHED THEN INSERT VALUES (source.id, source.id, 0);
SELECT * FROM insertions ORDER BY id;
SELECT tableoid::regclass, * FROM berths ORDER BY id;
