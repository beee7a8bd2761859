CREATE TABLE fares (id int PRIMARY KEY, gross numeric(6,1) GENERATED ALWAYS AS (net * 1.19) STORED CHECK (gross < 1000), net int, code text, upper_code text NOT NULL GENERATED ALWAYS AS (upper(code)) STORED UNIQUE)
INSERT INTO fares (id, net, code) VALUES (1, 10, 'a'), (2, NULL, 'b') RETURNING *
INSERT INTO fares VALUES (3, DEFAULT, 30, 'c', DEFAULT), (4, DEFAULT, 40, 'd', DEFAULT) RETURNING *
INSERT INTO fares VALUES (5, 1, 1, 'e')
INSERT INTO fares OVERRIDING SYSTEM VALUE SELECT * FROM fares
INSERT INTO fares (id, code) VALUES (5, 'A')
INSERT INTO fares (id) VALUES (5)
INSERT INTO fares (id, net, code) VALUES (5, 900, 'e')
INSERT INTO fares (id, net, code) VALUES (5, 900000, 'e')
INSERT INTO fares (id, net, code) VALUES (5, 100, 'A') ON CONFLICT (upper_code) DO UPDATE SET net = excluded.gross RETURNING *
INSERT INTO fares (id, code) VALUES (1, 'x') ON CONFLICT (id) DO UPDATE SET gross = excluded.gross
UPDATE fares SET gross = 1
UPDATE fares SET (net, gross) = (SELECT 1, 2)
UPDATE fares SET gross = DEFAULT, net = gross WHERE id = 3 RETURNING *
UPDATE fares SET code = code || 'z' WHERE upper_code > 'B'
SELECT * FROM fares WHERE upper_code >= 'A' ORDER BY upper_code
COPY fares (gross) TO STDOUT
COPY fares (gross) FROM STDIN
SELECT attname, attgenerated, atthasdef FROM pg_attribute WHERE attrelid = 'fares'::regclass AND attnum > 0 ORDER BY attnum

-- ALTER TABLE.
ALTER TABLE fares ADD doubled int GENERATED ALWAYS AS (fares.net * 2) STORED UNIQUE
ALTER TABLE fares ADD tripled int NOT NULL GENERATED ALWAYS AS (net * 3) STORED
ALTER TABLE fares ADD tripled int GENERATED ALWAYS AS (doubled + net) STORED
ALTER TABLE fares RENAME net TO amount
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'fares'::regclass AND adnum = 6
ALTER TABLE fares ALTER amount TYPE bigint
ALTER TABLE fares ALTER doubled TYPE numeric(9,2)
ALTER TABLE fares ALTER doubled TYPE int USING 1
ALTER TABLE fares ALTER doubled SET DEFAULT 1
ALTER TABLE fares ALTER doubled DROP DEFAULT
ALTER TABLE fares ALTER amount DROP EXPRESSION
ALTER TABLE fares ALTER amount DROP EXPRESSION IF EXISTS
ALTER TABLE fares ALTER gross DROP EXPRESSION
UPDATE fares SET amount = 7 WHERE id = 1
SELECT * FROM fares ORDER BY id
ALTER TABLE fares DROP amount
ALTER TABLE fares DROP amount CASCADE
ALTER TABLE fares DROP upper_code
INSERT INTO fares VALUES (9, 9, 'a') RETURNING *

-- Invalid definitions.
CREATE TABLE invalid (a int GENERATED ALWAYS AS (a) STORED)
CREATE TABLE invalid (a int GENERATED ALWAYS AS (b) STORED, b int GENERATED ALWAYS AS (1) STORED)
CREATE TABLE invalid (a float8 GENERATED ALWAYS AS (random()) STORED)
CREATE TABLE invalid (a timestamptz, b date GENERATED ALWAYS AS (a::date) STORED)
CREATE TABLE invalid (a int GENERATED ALWAYS AS ((SELECT 1)) STORED)
CREATE TABLE invalid (a int, b int GENERATED ALWAYS AS (sum(a)) STORED)
CREATE TABLE invalid (a int GENERATED ALWAYS AS (true) STORED)
CREATE TABLE invalid (a int DEFAULT 1 GENERATED ALWAYS AS (1) STORED)
CREATE TABLE invalid (a serial GENERATED ALWAYS AS (1) STORED)

-- Keys and referential actions.
CREATE TABLE sleepers (number int, id int GENERATED ALWAYS AS (number * 10) STORED PRIMARY KEY)
CREATE TABLE invalid (a int, b int GENERATED ALWAYS AS (a) STORED REFERENCES sleepers ON UPDATE CASCADE)
CREATE TABLE invalid (a int, b int GENERATED ALWAYS AS (a) STORED REFERENCES sleepers ON DELETE SET NULL)
CREATE TABLE berths (sleeper_id int REFERENCES sleepers ON UPDATE CASCADE ON DELETE SET NULL, next_sleeper_id int GENERATED ALWAYS AS (sleeper_id + 10) STORED REFERENCES sleepers)
INSERT INTO sleepers VALUES (1), (2), (4)
INSERT INTO berths VALUES (10)
INSERT INTO berths VALUES (20)
UPDATE sleepers SET number = 3 WHERE id = 10
SELECT * FROM berths
UPDATE sleepers SET number = 7 WHERE id = 30
DELETE FROM sleepers WHERE id = 30
SELECT * FROM berths
