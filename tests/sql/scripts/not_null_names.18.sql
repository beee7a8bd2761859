-- A NOT NULL constraint has a name, declared or generated.
CREATE TABLE tickets (id int CONSTRAINT id_required NOT NULL PRIMARY KEY, seat int CONSTRAINT seat_required NOT NULL, car int NOT NULL, fare int, number serial)
SELECT conname, contype, conkey, convalidated, connoinherit, pg_get_constraintdef(oid) FROM pg_constraint WHERE conname LIKE '%required' ORDER BY 1
SELECT constraint_name, constraint_type FROM information_schema.table_constraints WHERE constraint_name LIKE '%required' ORDER BY 1
ALTER TABLE tickets ADD CONSTRAINT seat_required CHECK (seat > 0)
ALTER TABLE tickets ADD coach int CONSTRAINT seat_required NOT NULL
ALTER TABLE tickets DROP CONSTRAINT id_required
ALTER TABLE tickets VALIDATE CONSTRAINT seat_required
ALTER TABLE tickets VALIDATE CONSTRAINT tickets_car_not_null
COMMENT ON CONSTRAINT seat_required ON tickets IS 'no standing'
COMMENT ON CONSTRAINT tickets_number_not_null ON tickets IS 'printed'
SELECT conname, obj_description(oid, 'pg_constraint') FROM pg_constraint WHERE conname IN ('seat_required', 'tickets_number_not_null') ORDER BY 1
ALTER TABLE tickets RENAME CONSTRAINT seat_required TO has_seat
ALTER TABLE tickets DROP CONSTRAINT seat_required
INSERT INTO tickets VALUES (1, NULL, 1)
ALTER TABLE tickets DROP CONSTRAINT IF EXISTS has_seat
INSERT INTO tickets VALUES (1, NULL, 1, 1)
-- A generated name does not follow a rename.
ALTER TABLE tickets ALTER fare SET NOT NULL
ALTER TABLE tickets RENAME TO passes
ALTER TABLE passes RENAME car TO coach
ALTER TABLE passes DROP CONSTRAINT passes_coach_not_null
ALTER TABLE passes DROP CONSTRAINT tickets_car_not_null
ALTER TABLE passes RENAME CONSTRAINT tickets_fare_not_null TO fare_required
ALTER TABLE passes ALTER fare DROP NOT NULL, ALTER fare SET NOT NULL
ALTER TABLE passes DROP CONSTRAINT fare_required
ALTER TABLE passes DROP CONSTRAINT passes_fare_not_null
INSERT INTO passes VALUES (2, NULL, NULL, NULL)
-- The usual way to add NOT NULL without a long lock takes the generated name first.
DELETE FROM passes WHERE id = 2
ALTER TABLE passes ADD CONSTRAINT passes_fare_not_null CHECK (fare IS NOT NULL)
ALTER TABLE passes ALTER fare SET NOT NULL
ALTER TABLE passes DROP CONSTRAINT passes_fare_not_null
INSERT INTO passes VALUES (2)
ALTER TABLE passes DROP CONSTRAINT passes_fare_not_null1
ALTER TABLE passes DROP CONSTRAINT tickets_pkey, DROP CONSTRAINT id_required
ALTER TABLE passes ADD PRIMARY KEY (coach)
ALTER TABLE passes DROP CONSTRAINT passes_pkey, DROP CONSTRAINT passes_coach_not_null
SELECT attname FROM pg_attribute WHERE attrelid = 'passes'::regclass AND attnum > 0 AND attnotnull
