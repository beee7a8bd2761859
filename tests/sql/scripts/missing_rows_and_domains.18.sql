-- Without a row, a row variable gets NULL fields, which no domain checks.
CREATE DOMAIN label AS text NOT NULL
CREATE TABLE parcels (id int, destination label)
CREATE FUNCTION read_by_loop() RETURNS text LANGUAGE plpgsql AS $$ DECLARE parcel parcels := (1, 'a'); BEGIN FOR parcel IN SELECT * FROM parcels LOOP END LOOP; RETURN parcel::text; END $$
CREATE FUNCTION read_by_dynamic_loop() RETURNS int LANGUAGE plpgsql AS $$ DECLARE parcel parcels%ROWTYPE; BEGIN FOR parcel IN EXECUTE 'SELECT * FROM parcels' LOOP END LOOP; RETURN parcel.id; END $$
CREATE FUNCTION read_by_select() RETURNS bool LANGUAGE plpgsql AS $$ DECLARE parcel parcels; BEGIN SELECT * INTO parcel FROM parcels; RETURN FOUND; END $$
CREATE FUNCTION read_by_fetch() RETURNS int LANGUAGE plpgsql AS $$ DECLARE parcel parcels; item record; source CURSOR FOR SELECT * FROM parcels; BEGIN OPEN source; FETCH source INTO parcel; FETCH source INTO parcel; FETCH source INTO item; CLOSE source; RETURN coalesce(parcel.id, item.id); END $$
SELECT read_by_loop(), read_by_dynamic_loop()
SELECT read_by_select()
SELECT read_by_fetch()
-- A scalar target is checked, and so is a row that exists.
DO $$ DECLARE destination label := 'a'; BEGIN FOR destination IN SELECT 'b' WHERE false LOOP END LOOP; END $$
DO $$ DECLARE parcel parcels; BEGIN FOR parcel IN SELECT 1, NULL::text LOOP END LOOP; END $$
DO $$ DECLARE parcel parcels; BEGIN SELECT 1 INTO parcel; END $$
INSERT INTO parcels VALUES (2, 'b')
SELECT read_by_loop(), read_by_dynamic_loop(), read_by_select(), read_by_fetch()
