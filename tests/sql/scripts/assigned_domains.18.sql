-- A domain is checked where a value is assigned, and a hierarchy keeps its domains and NOT NULL.
CREATE DOMAIN positive AS int CHECK (VALUE > 0)
CREATE TABLE stored_fares (price int)
CREATE VIEW fares AS SELECT price::positive FROM stored_fares
CREATE FUNCTION store_fare() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO stored_fares VALUES (NEW.price); RETURN NEW; END $$
CREATE TRIGGER store INSTEAD OF INSERT OR UPDATE ON fares FOR EACH ROW EXECUTE FUNCTION store_fare()
INSERT INTO fares VALUES (-4)
INSERT INTO fares VALUES (4)
UPDATE fares SET price = price - 9
TABLE fares
CREATE TABLE tickets (id int, price positive, tax positive GENERATED ALWAYS AS (price - 1) STORED)
CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN CASE WHEN NEW.price > 0 THEN NEW END; END $$
CREATE TRIGGER skip BEFORE INSERT ON tickets FOR EACH ROW EXECUTE FUNCTION skip_row()
INSERT INTO tickets VALUES (1, -1)
INSERT INTO tickets VALUES (1, 1)
INSERT INTO tickets VALUES (1, 500)
DROP TABLE tickets
CREATE TABLE tickets (id int, price positive) PARTITION BY LIST (id)
CREATE TABLE all_tickets PARTITION OF tickets DEFAULT
INSERT INTO tickets VALUES (1, 500)
ALTER DOMAIN positive ADD CONSTRAINT is_small CHECK (VALUE < 100) NOT VALID
UPDATE tickets SET id = 2
UPDATE all_tickets SET id = 3
UPDATE tickets SET price = 500
UPDATE tickets SET price = price + 1
TABLE tickets
CREATE TABLE plain_tickets (id int, price int)
ALTER TABLE tickets ATTACH PARTITION plain_tickets FOR VALUES IN (7)
CREATE TABLE sales (id int, price positive)
ALTER TABLE plain_tickets INHERIT sales
ALTER TABLE sales DROP price
ALTER TABLE plain_tickets INHERIT sales
ALTER TABLE sales ADD price positive
CREATE TABLE seats (id int CONSTRAINT has_id NOT NULL)
CREATE TABLE window_seats (id int CONSTRAINT has_id NOT NULL) INHERITS (seats)
ALTER TABLE window_seats DROP CONSTRAINT has_id
INSERT INTO window_seats VALUES (NULL)
-- A domain copies the default of its base domain.
CREATE DOMAIN fee AS int DEFAULT 5
CREATE DOMAIN booking_fee AS fee
CREATE DOMAIN optional_fee AS fee
CREATE DOMAIN amount AS int
CREATE DOMAIN refund AS amount
ALTER DOMAIN optional_fee DROP DEFAULT
ALTER DOMAIN fee SET DEFAULT 6
ALTER DOMAIN amount SET DEFAULT 7
CREATE TABLE bookings (fee fee, booking booking_fee, optional optional_fee, refund refund)
INSERT INTO bookings DEFAULT VALUES RETURNING *
SELECT typname, typdefault FROM pg_type WHERE typname IN ('booking_fee', 'optional_fee', 'refund') ORDER BY 1
