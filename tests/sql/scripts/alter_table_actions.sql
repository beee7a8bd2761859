-- One ALTER TABLE with several actions. Each USING reads the row as it was before the statement.
CREATE TABLE legs (id int PRIMARY KEY, origin text, destination text, fare int, fee int, CHECK (fare >= fee))
CREATE UNIQUE INDEX ON legs ((fare + fee))
INSERT INTO legs VALUES (1, 'Basel', 'Bern', 1000, 300), (2, 'Chur', 'Olten', 4550, 0)
ALTER TABLE legs ALTER origin TYPE text USING destination, ALTER destination TYPE text USING origin
ALTER TABLE legs ALTER fare TYPE numeric(8, 2) USING fare / 100.0, ALTER fee TYPE numeric(8, 2) USING (fare - fee) / 100.0
SELECT * FROM legs ORDER BY id
ALTER TABLE legs DROP destination, DROP CONSTRAINT legs_pkey, ALTER origin TYPE text USING origin || '-' || destination, ADD PRIMARY KEY (origin)
ALTER TABLE legs ADD total numeric GENERATED ALWAYS AS (fare + fee) STORED, ALTER fare TYPE int USING fare * 100
SELECT * FROM legs ORDER BY id
ALTER TABLE legs ALTER fee TYPE int, DROP total
ALTER TABLE legs ALTER fee TYPE bigint, ALTER fee TYPE numeric
ALTER TABLE legs ALTER fee TYPE bigint, DROP fee
ALTER TABLE legs ADD tax int, ALTER tax TYPE bigint
ALTER TABLE legs ADD tax int DEFAULT 1, ALTER fee TYPE bigint USING tax
ALTER TABLE legs ALTER fare TYPE bigint USING 0, ALTER fee TYPE bigint
SELECT * FROM legs ORDER BY id
-- Removals come first.
ALTER TABLE legs ADD CONSTRAINT positive_fare CHECK (fare > 0), DROP CONSTRAINT IF EXISTS positive_fare
ALTER TABLE legs ADD CONSTRAINT positive_fare CHECK (fare > 10), DROP CONSTRAINT positive_fare
INSERT INTO legs VALUES (3, 'Thun', 5, 0)
ALTER TABLE legs ALTER fee SET DEFAULT 7, ALTER fee DROP DEFAULT, ALTER id SET NOT NULL, ALTER id DROP NOT NULL
INSERT INTO legs (origin, fare) VALUES ('Thun', 50)
INSERT INTO legs (id, origin, fare) VALUES (3, 'Thun', 50)
ALTER TABLE legs ADD note text DEFAULT 'first', DROP IF EXISTS note
ALTER TABLE legs ADD note int DEFAULT 2, DROP note
ALTER TABLE legs ALTER id TYPE bigint USING nullif(id, 1), ALTER id DROP NOT NULL
SELECT * FROM legs ORDER BY origin
-- Constraints follow all new columns, and foreign keys follow keys.
ALTER TABLE legs ADD CHECK (low < high), ADD low int DEFAULT 1 CHECK (low < high), ALTER high SET NOT NULL, ADD high int DEFAULT 2
ALTER TABLE legs VALIDATE CONSTRAINT next_leg, ADD CONSTRAINT next_leg FOREIGN KEY (next_id) REFERENCES legs (id) NOT VALID, ADD next_id bigint REFERENCES legs (id), ADD UNIQUE (id)
ALTER TABLE legs ALTER number SET INCREMENT 5, ALTER number ADD GENERATED ALWAYS AS IDENTITY, ALTER number SET NOT NULL, ADD number int
ALTER TABLE legs ALTER high SET INCREMENT 5, ALTER high ADD GENERATED ALWAYS AS IDENTITY, ALTER high DROP DEFAULT
SELECT conname, contype, convalidated FROM pg_constraint WHERE conrelid = 'legs'::regclass ORDER BY 1
UPDATE legs SET next_id = 2
-- Both sides of a foreign key change together.
ALTER TABLE legs ALTER id TYPE text USING 'leg ' || id, ALTER next_id TYPE text USING 'leg ' || next_id
SELECT * FROM legs ORDER BY origin
