-- A routine's rows keep their values by column when its own DDL changes their type.
CREATE TABLE tickets (code int, seat int, price int)
INSERT INTO tickets VALUES (0, 14, 900)
CREATE TABLE results (step int, result text)
DO $$ DECLARE ticket tickets; BEGIN SELECT * INTO ticket FROM tickets; ALTER TABLE tickets DROP code; INSERT INTO tickets SELECT (ticket).*; INSERT INTO results VALUES (1, ticket.price); END $$
SELECT * FROM tickets
DO $$ DECLARE ticket tickets%ROWTYPE; BEGIN ALTER TABLE tickets ADD note text DEFAULT 'new'; SELECT * INTO ticket FROM tickets; INSERT INTO results VALUES (2, ticket), (3, ticket.note); END $$
DO $$ DECLARE list tickets[]; BEGIN list := ARRAY(SELECT t FROM tickets t); ALTER TABLE tickets DROP seat; INSERT INTO results SELECT 4, sum(price) FROM unnest(list); END $$
DO $$ DECLARE ticket tickets; BEGIN SELECT * INTO ticket FROM tickets; ALTER TABLE tickets ADD seat int, DROP price; EXECUTE 'INSERT INTO results VALUES (5, ($1).note), (6, ($1).seat)' USING ticket; END $$
-- After COMMIT, and in a loop that has read its rows before.
CREATE TABLE offers (code int, seat int, price int)
INSERT INTO offers VALUES (0, 1, 100), (0, 2, 200)
DO $$ DECLARE offer offers; BEGIN COMMIT; ALTER TABLE offers DROP code; COMMIT; FOR offer IN SELECT * FROM offers LOOP INSERT INTO results VALUES (7, offer.price); COMMIT; END LOOP; END $$
DO $$ DECLARE offer offers%ROWTYPE; total offers.price%TYPE := 3; BEGIN ALTER TABLE offers RENAME TO old_offers; COMMIT; INSERT INTO results VALUES (8, total); END $$
DO $$ DECLARE offer old_offers; BEGIN DROP TABLE old_offers; COMMIT; INSERT INTO results VALUES (9, 'continued'); END $$
SELECT * FROM results ORDER BY step, result
-- A variable keeps its fields through DDL that is rolled back, and their values through a change of type.
CREATE TABLE fares (id int, zone text, amount numeric(6, 3))
DO $$ DECLARE fare fares := (1, 'north', 2.125); BEGIN BEGIN ALTER TABLE fares DROP zone, ALTER amount TYPE int; PERFORM FROM fares; fare.id := 2; RAISE 'undo'; EXCEPTION WHEN raise_exception THEN NULL; END; INSERT INTO fares SELECT (fare).*; END $$
DO $$ DECLARE fare fares := (3, 'south', 2.125); list fares[] := ARRAY[fare]; BEGIN ALTER TABLE fares DROP zone; PERFORM FROM fares; ROLLBACK; INSERT INTO fares VALUES (4, fare.zone, fare.amount); INSERT INTO fares SELECT * FROM unnest(list); END $$
SELECT * FROM fares ORDER BY id
DO $$ DECLARE fare fares := (5, 'west', 2.125); BEGIN ALTER TABLE fares ALTER amount TYPE numeric(6, 1), ALTER zone TYPE int USING length(zone); INSERT INTO results VALUES (10, fare.amount); END $$
-- A loop converts only the rows that it reaches, and fills a field that was added.
CREATE TABLE labels (label varchar(2))
DO $$ DECLARE item labels; BEGIN FOR item IN VALUES ('a'), ('b'), ('long') LOOP ALTER TABLE labels ADD extra int; ALTER TABLE labels DROP extra; INSERT INTO results VALUES (11, item.label); COMMIT; EXIT WHEN item.label = 'b'; END LOOP; END $$
DO $$ DECLARE item labels; BEGIN FOR item IN VALUES ('c', 1), ('d', 2) LOOP IF item.label = 'c' THEN ALTER TABLE labels ADD rank int; END IF; INSERT INTO labels SELECT (item).*; END LOOP; END $$
SELECT * FROM labels ORDER BY label
SELECT * FROM results WHERE step >= 10 ORDER BY step, result
