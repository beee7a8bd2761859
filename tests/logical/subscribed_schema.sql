CREATE TYPE seat_class AS ENUM ('first', 'second')
CREATE TABLE trains (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY, serial_number int GENERATED ALWAYS AS IDENTITY, name varchar(20), plan json, manual text, twice int GENERATED ALWAYS AS (id * 2) STORED)
ALTER TABLE trains ALTER manual SET STORAGE EXTERNAL
CREATE TABLE seats (train_id int REFERENCES trains ON DELETE CASCADE ON UPDATE CASCADE, code char(3), class seat_class, rank int UNIQUE DEFERRABLE, PRIMARY KEY (train_id, code))
CREATE TABLE events (kind text, amount float8, details json, tags int[], duration interval)
ALTER TABLE events REPLICA IDENTITY FULL
CREATE TABLE "Odd ""name" ("select" text NOT NULL UNIQUE, "it's" bytea)
ALTER TABLE "Odd ""name" REPLICA IDENTITY USING INDEX "Odd ""name_select_key"
CREATE TABLE days (day int PRIMARY KEY, total int) PARTITION BY RANGE (day)
CREATE TABLE early_days PARTITION OF days FOR VALUES FROM (0) TO (10)
CREATE TABLE late_days PARTITION OF days DEFAULT
CREATE TABLE vehicles (id int PRIMARY KEY)
CREATE TABLE wagons (PRIMARY KEY (id)) INHERITS (vehicles)
CREATE TABLE marks ()
ALTER TABLE marks REPLICA IDENTITY FULL
CREATE TABLE fired (name text)
CREATE FUNCTION note_firing() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO public.fired VALUES (TG_NAME); RETURN NULL; END $$
CREATE TRIGGER ordinary AFTER INSERT ON seats FOR EACH ROW EXECUTE FUNCTION note_firing()
CREATE TRIGGER always AFTER INSERT ON seats FOR EACH ROW EXECUTE FUNCTION note_firing()
CREATE TRIGGER replica AFTER INSERT ON seats FOR EACH ROW EXECUTE FUNCTION note_firing()
CREATE TRIGGER statement AFTER INSERT ON seats EXECUTE FUNCTION note_firing()
ALTER TABLE seats ENABLE ALWAYS TRIGGER always, ENABLE REPLICA TRIGGER replica, ENABLE ALWAYS TRIGGER statement
