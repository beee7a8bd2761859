CREATE TABLE trains (id int PRIMARY KEY); INSERT INTO trains VALUES (1), (2), (3)
CREATE TABLE sales (id serial, day date, class text DEFAULT 'b', train int REFERENCES trains ON DELETE CASCADE, fare int CHECK (fare >= 0), PRIMARY KEY (day, class, id)) PARTITION BY RANGE (day)
CREATE UNIQUE INDEX ON sales (id)
INSERT INTO sales (day) VALUES ('2026-01-01')
CREATE TABLE early PARTITION OF sales FOR VALUES FROM (MINVALUE) TO ('2026-02-01')
CREATE TABLE overlapping PARTITION OF sales FOR VALUES FROM ('2026-01-31') TO (MAXVALUE)
CREATE TABLE february PARTITION OF sales (fare DEFAULT 7) FOR VALUES FROM ('2026-02-01') TO ('2026-03-01') PARTITION BY LIST (class)
CREATE TABLE february_a PARTITION OF february FOR VALUES IN ('a', NULL, 'a') PARTITION BY HASH (id, class); CREATE TABLE february_rest PARTITION OF february DEFAULT
CREATE TABLE hash_0 PARTITION OF february_a FOR VALUES WITH (MODULUS 2, REMAINDER 0); CREATE TABLE hash_1 PARTITION OF february_a FOR VALUES WITH (MODULUS 2, REMAINDER 1)
CREATE INDEX ON sales (train, (fare + 1))
CREATE TABLE rest (spare int, fare int CONSTRAINT sales_fare_check CHECK (fare >= 0), train int, class text NOT NULL, day date NOT NULL, id int NOT NULL); INSERT INTO rest VALUES (0, 1, 1, 'a', '2026-01-01', 0)
ALTER TABLE sales ATTACH PARTITION rest DEFAULT
ALTER TABLE rest DROP spare
ALTER TABLE sales ATTACH PARTITION rest DEFAULT
UPDATE rest SET day = '2027-01-01'; ALTER TABLE sales ATTACH PARTITION rest DEFAULT
INSERT INTO sales (day, class, train, fare) SELECT date '2026-01-20' + n, chr(97 + n % 2), 1 + n % 3, n FROM generate_series(1, 60) n
CREATE TABLE march PARTITION OF sales FOR VALUES FROM ('2026-03-01') TO ('2026-04-01')
INSERT INTO february_rest (day) VALUES ('2026-03-01')
UPDATE early SET day = day + 100
UPDATE sales SET day = day + 9, fare = fare + 1 WHERE id % 4 = 0
INSERT INTO sales VALUES (0, '2027-01-01', 'a', 2, 5) ON CONFLICT (id, day, class) DO UPDATE SET fare = sales.fare + excluded.fare RETURNING *
INSERT INTO sales VALUES (0, '2027-01-01', 'a', 2, 5) ON CONFLICT DO NOTHING
DELETE FROM trains WHERE id = 3; DELETE FROM sales USING trains WHERE trains.id = train AND fare = 3
SELECT tableoid::regclass, * FROM sales ORDER BY day, class, id
SELECT value, (SELECT count(*) FROM sales WHERE day = value), (SELECT count(*) FROM sales WHERE day < value), (SELECT count(*) FROM sales WHERE day <= value), (SELECT count(*) FROM sales WHERE value < day), (SELECT count(*) FROM sales WHERE day >= value AND class IN ('b', 'c')) FROM unnest('{2026-01-31,2026-02-01,2026-03-01,NULL}'::date[]) value
SELECT * FROM sales WHERE train = 1 ORDER BY day DESC, class DESC, id DESC LIMIT 3 FOR UPDATE SKIP LOCKED
CREATE TABLE refunds (id int, day date, class text, FOREIGN KEY (id, day, class) REFERENCES sales (id, day, class)); INSERT INTO refunds VALUES (0, '2027-01-01', 'a')
INSERT INTO refunds VALUES (1, '2027-01-01', 'a')
DELETE FROM rest
TRUNCATE rest
ALTER TABLE sales DETACH PARTITION rest
DROP TABLE refunds; ALTER TABLE sales ADD note text NOT NULL DEFAULT 'x', ALTER fare TYPE bigint, ADD CONSTRAINT small CHECK (fare < 1000); ALTER TABLE sales RENAME fare TO price
ALTER TABLE early DROP note
ALTER TABLE early DROP CONSTRAINT small
ALTER TABLE sales DROP class
DROP INDEX early_train_expr_idx
SELECT relname, relkind, relispartition, relhassubclass, pg_get_expr(relpartbound, oid), pg_get_partkeydef(oid), pg_get_indexdef(oid), inhparent::regclass FROM pg_class LEFT JOIN pg_inherits ON inhrelid = oid WHERE relnamespace = 'public'::regnamespace ORDER BY 1
SELECT conname, conislocal, coninhcount::int, conparentid <> 0 FROM pg_constraint WHERE conrelid = 'rest'::regclass AND contype <> 'n' ORDER BY 1
SELECT * FROM pg_partition_tree('february') ORDER BY relid::text
ALTER TABLE sales DETACH PARTITION rest; DROP TABLE february_a; DROP INDEX sales_train_expr_idx; TRUNCATE february
SELECT count(*), (SELECT count(*) FROM rest), (SELECT count(*) FROM ONLY sales) FROM sales
CREATE TABLE copied (first int, LIKE rest INCLUDING ALL, last int); DROP TABLE sales
SELECT attname, attnotnull, ARRAY(SELECT indexdef FROM pg_indexes WHERE tablename = 'copied' ORDER BY 1) FROM pg_attribute WHERE attrelid = 'copied'::regclass AND attnum > 0 ORDER BY attnum
CREATE TABLE vehicles (id int PRIMARY KEY, seats int CHECK (seats > 0)); CREATE TABLE coaches (class text) INHERITS (vehicles); CREATE TABLE sleepers (beds int, seats int) INHERITS (coaches, vehicles)
INSERT INTO vehicles VALUES (1, 1); INSERT INTO coaches VALUES (1, 2, 'a'); INSERT INTO sleepers VALUES (1, 3, 'b', 4)
UPDATE vehicles SET seats = seats + 10 WHERE id = 1; UPDATE ONLY coaches SET seats = 5; ALTER TABLE vehicles ADD weight int DEFAULT 9
INSERT INTO sleepers VALUES (2, 0)
SELECT tableoid::regclass, *, (SELECT sleepers::text FROM sleepers) FROM vehicles WHERE id = 1 ORDER BY seats
DELETE FROM vehicles a USING vehicles b WHERE a.tableoid > b.tableoid AND a.seats = 5; ALTER TABLE vehicles DROP seats
SELECT attrelid::regclass, attname, attislocal, attinhcount::int FROM pg_attribute WHERE attrelid IN ('coaches'::regclass, 'sleepers'::regclass) AND attnum > 0 AND NOT attisdropped ORDER BY 1, attnum
DROP TABLE vehicles
DELETE FROM rest WHERE ctid IN (SELECT ctid FROM rest LIMIT 3)
CREATE TABLE codes (code char(4) PRIMARY KEY); CREATE TABLE uses (code varchar PRIMARY KEY REFERENCES codes); INSERT INTO codes VALUES ('ab'); INSERT INTO uses VALUES ('ab ')
DELETE FROM codes
CREATE TABLE legs (id int, day int) PARTITION BY LIST (day); CREATE TABLE legs_1 PARTITION OF legs FOR VALUES IN (1); CREATE TABLE legs_2 PARTITION OF legs DEFAULT; INSERT INTO legs SELECT id, id % 2 FROM generate_series(1, 6) id
SELECT id FROM legs JOIN legs_1 USING (id) WHERE legs.ctid = legs_1.ctid ORDER BY id
DELETE FROM legs_2 WHERE ctid = (SELECT ctid FROM legs WHERE id = 4) RETURNING id
UPDATE legs SET id = 7 WHERE day = 1 AND ctid = (SELECT ctid FROM legs_1 WHERE id = 3) RETURNING id
CREATE TABLE halts (id int); CREATE TABLE depots () INHERITS (halts); INSERT INTO halts VALUES (1); INSERT INTO depots VALUES (2)
SELECT id FROM halts a WHERE ctid IN (SELECT ctid FROM ONLY halts WHERE id = a.id UNION SELECT ctid FROM depots WHERE id = a.id) ORDER BY id
