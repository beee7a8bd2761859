CREATE TYPE seat_class AS ENUM ('first', 'second')
CREATE TYPE stop AS (station text, platform int)
CREATE TABLE trains (id int PRIMARY KEY, name varchar(20), class seat_class, origin stop, tags text[], price numeric(8, 2), departure timestamptz, document jsonb, image bytea, twice int GENERATED ALWAYS AS (id * 2) STORED)
CREATE TABLE seats (train_id int REFERENCES trains ON DELETE CASCADE ON UPDATE CASCADE, number numeric, holder text, PRIMARY KEY (train_id, number))
CREATE TABLE events (kind text, amount float8)
ALTER TABLE events REPLICA IDENTITY FULL
CREATE TABLE tickets (id serial PRIMARY KEY, code text NOT NULL UNIQUE, note text, secret text)
ALTER TABLE tickets REPLICA IDENTITY USING INDEX tickets_code_key
CREATE TABLE notes (note text)
CREATE SCHEMA sales
CREATE TABLE sales.days (day int PRIMARY KEY, total int) PARTITION BY RANGE (day)
CREATE TABLE early_days PARTITION OF sales.days FOR VALUES FROM (0) TO (10)
CREATE TABLE late_days (total int, day int PRIMARY KEY)
ALTER TABLE sales.days ATTACH PARTITION late_days FOR VALUES FROM (10) TO (20)
CREATE TABLE vehicles (id int PRIMARY KEY)
CREATE TABLE wagons (axle_count int, PRIMARY KEY (id)) INHERITS (vehicles)
CREATE TABLE finish ()
CREATE FUNCTION log_event(amount int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN INSERT INTO events VALUES ('call', amount); RETURN 10 / amount; EXCEPTION WHEN division_by_zero THEN RETURN 0; END $$
CREATE PUBLICATION everything FOR ALL TABLES
CREATE PUBLICATION finish FOR TABLE finish
CREATE PUBLICATION inserts FOR TABLE notes, trains, vehicles, sales.days WITH (publish = 'insert, truncate')
CREATE PUBLICATION filtered FOR TABLE tickets (code, note) WHERE (code > 'b'), events WHERE (amount > 1), ONLY vehicles
CREATE PUBLICATION small FOR TABLE events WHERE (amount < 0)
CREATE PUBLICATION roots FOR TABLES IN SCHEMA sales WITH (publish_via_partition_root)
CREATE PUBLICATION odd_days FOR TABLE sales.days WHERE (day % 2 = 1) WITH (publish_via_partition_root)
