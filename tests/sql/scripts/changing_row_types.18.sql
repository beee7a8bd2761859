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
