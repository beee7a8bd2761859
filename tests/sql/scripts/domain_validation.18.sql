-- DDL tests only the new column, or the new constraint on the columns of its domain.
CREATE DOMAIN seat AS int
CREATE DOMAIN window_seat AS seat
CREATE DOMAIN label AS text COLLATE "C"
CREATE TABLE tickets (id int, removed seat, first_seat seat, second_seat window_seat, name label, is_low bool GENERATED ALWAYS AS (id::seat < 5) STORED) PARTITION BY LIST (id)
CREATE TABLE all_tickets PARTITION OF tickets DEFAULT
INSERT INTO tickets VALUES (1, -1, 500, 7, 'a'), (2, -1, 3, NULL, 'B')
ALTER TABLE tickets DROP removed
ALTER DOMAIN seat ADD CONSTRAINT is_small CHECK (VALUE < 100) NOT VALID
ALTER DOMAIN window_seat ADD CONSTRAINT is_even CHECK (VALUE % 2 = 0) NOT VALID
ALTER TABLE tickets ADD note label DEFAULT 'c'
ALTER TABLE tickets ADD third_seat seat DEFAULT 200
ALTER TABLE tickets ADD third_seat seat DEFAULT 200 + floor(random())
ALTER TABLE tickets ADD third_seat seat DEFAULT 20
ALTER DOMAIN label ADD CHECK (VALUE <> '')
ALTER DOMAIN label ADD CHECK (VALUE <> 'c')
ALTER DOMAIN label ADD CHECK (VALUE >= 'a')
ALTER DOMAIN label SET NOT NULL
ALTER TABLE tickets ADD remark label
ALTER DOMAIN seat ADD CONSTRAINT is_positive CHECK (VALUE > 1)
ALTER DOMAIN seat ADD CHECK (VALUE <> 7)
ALTER DOMAIN seat ADD CHECK (VALUE <> 20)
ALTER DOMAIN seat ADD CHECK (VALUE IS NOT NULL)
ALTER DOMAIN seat SET NOT NULL
ALTER DOMAIN window_seat ADD CHECK (VALUE = 7)
ALTER DOMAIN seat ADD CONSTRAINT is_bounded CHECK (VALUE < 1000) NOT VALID
ALTER DOMAIN seat VALIDATE CONSTRAINT is_bounded
ALTER DOMAIN seat VALIDATE CONSTRAINT is_small
ALTER DOMAIN window_seat VALIDATE CONSTRAINT is_even
ALTER DOMAIN seat RENAME CONSTRAINT is_positive TO is_above_one
ALTER DOMAIN seat DROP CONSTRAINT is_above_one
DELETE FROM tickets WHERE id = 2
ALTER DOMAIN seat SET NOT NULL
TABLE tickets
SELECT conname, convalidated FROM pg_constraint WHERE contypid = 'seat'::regtype AND contype = 'c' ORDER BY 1
