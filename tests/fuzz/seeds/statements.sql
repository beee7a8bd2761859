-- One input per line, for the tables of schema.sql. Keywords are upper case, because the mutator
-- replaces a token by another of the same case; parentheses mark interchangeable subexpressions.
SELECT id, (price * 2) AS total FROM seats WHERE (id = 1) OR (event_id IN (1, 2, NULL)) ORDER BY 2 DESC NULLS LAST LIMIT 2 OFFSET 1
SELECT * FROM seats WHERE (event_id = 1) AND (price BETWEEN 1 AND 20) AND (NOT sold) ORDER BY price FOR UPDATE SKIP LOCKED
SELECT e.name, s.* FROM events e LEFT JOIN seats s ON (s.event_id = e.id) AND (s.price > 1) WHERE (s.id IS NULL) FOR SHARE OF e NOWAIT
SELECT * FROM events FULL JOIN notes USING (id, name) RIGHT JOIN totals ON (event_id = id) CROSS JOIN (VALUES (1), (2)) v (n)
SELECT * FROM (events NATURAL JOIN notes) j, LATERAL (SELECT max(price) FROM seats WHERE (event_id = j.id)) m
SELECT event_id, count(*), avg(DISTINCT price) FILTER (WHERE sold), string_agg(label, ',' ORDER BY id) FROM seats GROUP BY 1 HAVING (min(id) > 0)
SELECT DISTINCT ON (event_id) id, (label || 'x') FROM seats ORDER BY event_id, (price + id) FETCH FIRST 2 ROWS ONLY
SELECT id, (SELECT count(*) FROM seats s WHERE (s.event_id = e.id)), (ARRAY(SELECT name FROM notes)) FROM events e WHERE (EXISTS (SELECT FROM notes n WHERE (n.id = e.id)))
SELECT id FROM seats WHERE (id NOT IN (SELECT id FROM notes)) OR (price > ALL (SELECT price FROM totals)) OR (id = ANY ('{1,2}'))
SELECT id FROM seats WHERE ((event_id, id) > (1, 1)) AND ((id, label) IN (SELECT id, name FROM notes)) AND (label IS DISTINCT FROM 'a')
(SELECT id FROM events) UNION ALL (SELECT price FROM seats) EXCEPT (SELECT 1) INTERSECT (VALUES (2)) ORDER BY 1
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT (n + 1) FROM r WHERE (n < 5)) SELECT * FROM r JOIN seats ON (id = n)
WITH d AS (DELETE FROM seats WHERE sold RETURNING *), m AS MATERIALIZED (SELECT * FROM d) INSERT INTO notes SELECT id, label, price FROM m
SELECT (CASE WHEN (sold) THEN (1) ELSE (price) END), (CASE id WHEN 1 THEN 'a' END), (COALESCE(label, 'b')), (NULLIF(id, 1)), (GREATEST(id, price)) FROM seats
SELECT (info -> 'a' ->> 0), (info @> '{}'), (tags[1]), (tags[1:2]), (ARRAY[id, 2]), (ROW(id, name)), (to_jsonb(e)) FROM events e
SELECT (starts AT TIME ZONE 'UTC'), (EXTRACT(year FROM starts)), (starts + INTERVAL '1' DAY), (CURRENT_DATE), (CAST(starts AS timestamp(2))) FROM events
SELECT (name LIKE 'a%' ESCAPE '!'), (name SIMILAR TO 'a|b'), (name ~* 'A'), (SUBSTRING(name FROM 1 FOR 2)), (TRIM(BOTH 'a' FROM name)), (name COLLATE "C") FROM events WHERE (name LIKE 'a%')
SELECT (price::numeric(4,1)), (label::char(3)), (id::int2), ('{1}'::int4[]), (-id % 2), (sold IS NOT TRUE), ('seats'::regclass) FROM seats
SELECT (unnest(tags)), n, o FROM events, generate_series(1, id) WITH ORDINALITY g (n, o), jsonb_each(info)
SELECT (row_number() OVER (PARTITION BY event_id ORDER BY id)), (sum(price) OVER (ORDER BY id ROWS BETWEEN 1 PRECEDING AND CURRENT ROW)) FROM seats
SELECT c.relname, (format_type(a.atttypid, a.atttypmod)), (pg_get_indexdef(c.oid)) FROM pg_class c JOIN pg_attribute a ON (a.attrelid = c.oid) WHERE (relname = 'seats_by_event')
SELECT (pg_get_constraintdef(oid)), (pg_get_serial_sequence('seats', 'id')) FROM pg_constraint; SELECT * FROM information_schema.columns LIMIT 1
SELECT (nextval('seats_id_seq')), (currval('seats_id_seq')), (pg_advisory_xact_lock(1)), (set_config('TimeZone', 'UTC', true))
INSERT INTO events (id, name) VALUES (1, 'c'), (3, 'd') ON CONFLICT (id) DO UPDATE SET name = (excluded.name || events.name) WHERE (events.id > 0) RETURNING *
INSERT INTO seats VALUES (DEFAULT, 2, 'B1', 1.005), (1, 1, 'x', 1) ON CONFLICT DO NOTHING; INSERT INTO notes DEFAULT VALUES
UPDATE seats s SET (price, sold) = (s.price + 1, DEFAULT), id = (s.id + 10) FROM events e WHERE (e.id = s.event_id) RETURNING s.id, e.name
UPDATE events SET (name, info) = (SELECT name || 'x', info), id = (id + 0) WHERE (id = 2)
DELETE FROM events e USING notes n WHERE (n.id = e.id) RETURNING (e.id + 1); SELECT * FROM totals
SET CONSTRAINTS ALL DEFERRED; INSERT INTO seats (event_id) VALUES (9); SET CONSTRAINTS ALL IMMEDIATE
EXPLAIN SELECT * FROM seats JOIN events ON (event_id = events.id) WHERE (seats.id > 1) AND (name IN (SELECT name FROM notes)) ORDER BY price
EXPLAIN (COSTS OFF) UPDATE seats SET price = (SELECT max(price) FROM notes) WHERE (id = 1)
CREATE TABLE t (id int GENERATED ALWAYS AS IDENTITY (START WITH 5) PRIMARY KEY, name text DEFAULT ('a') CHECK (name <> ''), event_id int REFERENCES events ON UPDATE SET NULL, UNIQUE (name, event_id)); INSERT INTO t (event_id) VALUES (1); UPDATE events SET id = 7 WHERE (name = 'b'); TABLE t
CREATE TABLE IF NOT EXISTS t AS SELECT id, (price + 1) AS price FROM seats; SELECT * FROM t; DROP TABLE t
CREATE UNIQUE INDEX i ON notes ((lower(name)) DESC, id) INCLUDE (price) WHERE (id > 0); SELECT * FROM notes WHERE (lower(name) = 'a') AND (id > 0); UPDATE notes SET name = 'z'
ALTER TABLE notes ADD COLUMN label int NOT NULL DEFAULT (1), DROP COLUMN name, ALTER COLUMN price TYPE text USING (price::text); SELECT * FROM notes
ALTER TABLE seats ADD CONSTRAINT c UNIQUE (label), ALTER sold SET DEFAULT (true), DROP CONSTRAINT seats_pkey CASCADE; INSERT INTO seats (label) VALUES ('q'); TABLE seats
ALTER TABLE notes ADD FOREIGN KEY (id) REFERENCES events (id) ON DELETE SET DEFAULT NOT VALID, ADD CHECK (price > 0); DELETE FROM events
ALTER TABLE seats RENAME COLUMN price TO total; ALTER TABLE seats RENAME TO t; SELECT * FROM totals; UPDATE t SET total = (total + 1)
ALTER TABLE events DROP COLUMN id CASCADE; ALTER TABLE events ADD PRIMARY KEY (name); DELETE FROM events; UPDATE seats SET event_id = 5
CREATE OR REPLACE VIEW v (id, name) AS SELECT id, (SELECT name FROM notes LIMIT 1) FROM events; SELECT * FROM v; DROP TABLE notes CASCADE
CREATE SEQUENCE q AS int2 INCREMENT BY -2 MINVALUE -3 MAXVALUE 4 CYCLE; SELECT (nextval('q')), (setval('q', 1, false)); ALTER SEQUENCE q RESTART WITH 2 OWNED BY notes.id
TRUNCATE events RESTART IDENTITY CASCADE; DROP INDEX IF EXISTS seats_by_event; LOCK TABLE seats IN SHARE MODE; ANALYZE seats; COMMENT ON TABLE seats IS 'a'
DECLARE c CURSOR WITH HOLD FOR SELECT * FROM seats ORDER BY id; FETCH 1 FROM c; MOVE FORWARD 1 IN c; DELETE FROM seats; FETCH ALL FROM c; CLOSE c
PREPARE p (int, text) AS SELECT * FROM events WHERE (id = $1) OR (name = $2); EXECUTE p (1, 'a'); ALTER TABLE events DROP tags; EXECUTE p (2, NULL); DEALLOCATE p
SAVEPOINT s; UPDATE seats SET sold = true; RELEASE s; SET LOCAL lock_timeout = '1s'; SET TIME ZONE -7; SHOW ALL; RESET statement_timeout
SET TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY; SELECT (E'\u00e9'), ($$a$$), (U&'\0061'), (1.5e3), (B'1') /* comment */
COPY (SELECT * FROM events) TO STDOUT (FORMAT csv, HEADER, FORCE_QUOTE *, DELIMITER ';'); COPY seats (id, price) TO STDOUT (FORMAT binary)
BEGIN; SELECT pg_advisory_xact_lock(1); PREPARE TRANSACTION 'sale'
COMMIT PREPARED 'sale'
ROLLBACK PREPARED 'sale'
SELECT gid, txid_status(transaction), pg_xact_status(pg_current_xact_id()) FROM pg_prepared_xacts
CREATE TEMP TABLE basket (id int PRIMARY KEY) ON COMMIT DELETE ROWS;
MERGE INTO basket USING (VALUES (1)) v (id) ON basket.id = v.id WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN INSERT VALUES (v.id);
SELECT a, grouping(a, b), sum(a) OVER (ORDER BY a GROUPS 1 PRECEDING EXCLUDE TIES) FROM ROWS FROM (abs(1), abs(2)) v (a, b) GROUP BY CUBE (a, b);
CREATE FUNCTION add_one(int, int) RETURNS int RETURN $1 + 1; CREATE AGGREGATE count_rows(int) (SFUNC = add_one, STYPE = int);
CREATE OPERATOR ## (LEFTARG = int, RIGHTARG = int, FUNCTION = gcd);
CREATE ROLE reader; CREATE ROLE clerk; GRANT reader TO clerk WITH ADMIN OPTION; SET LOCAL ROLE clerk;
CREATE TABLE p (id int GENERATED ALWAYS AS IDENTITY, name text, UNIQUE (id) DEFERRABLE) PARTITION BY RANGE (id); CREATE TABLE t PARTITION OF p FOR VALUES FROM (MINVALUE) TO (2); CREATE TABLE q (LIKE p); ALTER TABLE p ATTACH PARTITION q DEFAULT; INSERT INTO p (name) SELECT name FROM notes; UPDATE p SET id = DEFAULT; ALTER TABLE p DETACH PARTITION t; SELECT tableoid, * FROM p WHERE (id > 1)
CREATE TABLE t (label text) INHERITS (notes); INSERT INTO t VALUES (1); ALTER TABLE notes ADD CHECK (id > 0), DROP COLUMN name; UPDATE notes SET id = (id + 1) RETURNING *; ALTER TABLE t NO INHERIT notes
CREATE EXTENSION btree_gist; CREATE TABLE t (id int, legs int4range, EXCLUDE USING gist (id WITH =, legs WITH &&) WHERE (id > 0)); INSERT INTO t VALUES (1, '[1,3)'), (1, '[2,)') ON CONFLICT DO NOTHING; SELECT range_agg(legs) FROM t WHERE (legs @> 2)
CREATE INDEX ON events USING gin (info, tags, (to_tsvector('english', name))); UPDATE events SET tags[2] = name; SELECT * FROM events WHERE (info @> '{"a":[1]}') OR (tags && '{x}') OR (info @? '$.a[*] ? (@ > 1.e0)') OR (to_tsvector('english', name) @@ websearch_to_tsquery('-a or "b c"'))
CREATE DOMAIN d AS int NOT NULL CHECK (VALUE > 0); CREATE TYPE c AS (id d, name text); CREATE TABLE t (id d, v c); INSERT INTO t VALUES (1, (2, 'a')); SELECT ((v).id), (jsonb_populate_record(v, '{"id":3}')) FROM t; ALTER DOMAIN d DROP NOT NULL; DROP DOMAIN d CASCADE
CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'; CREATE TRIGGER g BEFORE UPDATE OF price ON seats FOR EACH ROW WHEN (new.price > old.price) EXECUTE FUNCTION f(); CREATE TRIGGER h AFTER DELETE ON seats REFERENCING OLD TABLE AS o EXECUTE FUNCTION f(); UPDATE seats SET price = (price + 1); DELETE FROM events
CREATE ROLE clerk; GRANT ALL ON seats, events TO clerk; ALTER TABLE seats ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON seats USING (event_id IN (SELECT id FROM events)) WITH CHECK (NOT sold); SET LOCAL ROLE clerk; UPDATE seats SET sold = false RETURNING *
CREATE VIEW v AS SELECT id, name, (price * 2) AS total FROM notes WHERE (id > 0) WITH CHECK OPTION; ALTER VIEW v ALTER name SET DEFAULT ('a'); MERGE INTO v USING events e ON (v.id = e.id + 1) WHEN MATCHED AND (total > 0) THEN UPDATE SET name = (e.name) WHEN NOT MATCHED THEN INSERT (id) VALUES (e.id)
CREATE MATERIALIZED VIEW m AS SELECT id, id AS n, (grouping(id, sold)), sum(price) FROM seats GROUP BY CUBE (1, 2), GROUPING SETS ((sold), ()); REFRESH MATERIALIZED VIEW m; SELECT (count(*) OVER (ORDER BY sum DESC RANGE BETWEEN 'inf' PRECEDING AND 1 FOLLOWING EXCLUDE GROUP)) FROM m
CREATE PUBLICATION p FOR TABLE seats (id, price) WHERE (id > 1), events WITH (publish = 'insert, update'); ALTER TABLE notes REPLICA IDENTITY FULL; ALTER PUBLICATION p ADD TABLE notes; UPDATE seats SET price = (1); SELECT * FROM pg_publication_tables; DROP PUBLICATION p
