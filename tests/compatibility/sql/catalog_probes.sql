SELECT * FROM trips ORDER BY id
SELECT * FROM bookings ORDER BY id
SELECT * FROM star ORDER BY id
SELECT * FROM natural_join ORDER BY id
SELECT * FROM whole_rows ORDER BY id
SELECT * FROM unqualified ORDER BY 1, 2
SELECT * FROM grouped ORDER BY 1
SELECT * FROM grouped_by_key ORDER BY 1
SELECT * FROM windows ORDER BY 1
SELECT * FROM recursion ORDER BY 1
SELECT * FROM set_operations ORDER BY 1
SELECT * FROM subqueries ORDER BY 1
SELECT * FROM laterals ORDER BY id, position, copy
SELECT * FROM distinct_rows ORDER BY 1
SELECT * FROM literals
SELECT * FROM own_tables ORDER BY 1
SELECT * FROM replaced, dependent
INSERT INTO defaults (id, number) VALUES (1, 1) RETURNING *
INSERT INTO defaults DEFAULT VALUES RETURNING id > 0, number = currval('numbers'), number % 5
INSERT INTO trips (id, code, net, departure, details, "Mixed ""Case") VALUES (4, 'É1', 50.01, '2027-07-01 12:00', '{"line": 4}', 'éa') RETURNING *
INSERT INTO trips (id, code) VALUES (4, 'a1') RETURNING id
INSERT INTO trips (id, code) VALUES (4, 'Z91') RETURNING id
INSERT INTO trips (id, code, seat_count) VALUES (4, 'B1', 13) RETURNING id
INSERT INTO trips (id, code, seat_count) VALUES (4, 'B1', 13.4) RETURNING id
INSERT INTO trips (id, code, seat_count) VALUES (4, 'B1', 100.1) RETURNING id
INSERT INTO trips (id, code, state) VALUES (4, 'B1', 'held') RETURNING id
INSERT INTO trips (id, code, state) VALUES (4, 'B1', 'sold') RETURNING id
INSERT INTO trips (id, code, departure) VALUES (4, 'B1', '2027-01-01 15:00+00') RETURNING id
INSERT INTO trips (id, code, departure) VALUES (4, 'B1', '2027-01-01 14:59+00') RETURNING id
INSERT INTO trips (id, code, stops) VALUES (4, 'B1', '{50,50}') RETURNING id
INSERT INTO trips (id, code, stops) VALUES (4, 'B1', '{50,49,1,1}') RETURNING id
INSERT INTO trips (id, code, details) VALUES (4, 'B1', '{}') RETURNING id
INSERT INTO trips (id, code, details) VALUES (4, 'B1', '{"line": "02"}') RETURNING id
INSERT INTO trips (id, code, net) VALUES (4, 'B1', 80) RETURNING id
INSERT INTO trips (id, code, state) VALUES (4, 'Ö20', 'held') RETURNING id
INSERT INTO trips (id, code, state) VALUES (5, 'Ö20', 'held') RETURNING id
INSERT INTO trips (id, code, "Mixed ""Case") VALUES (4, 'B1', 'ÖL') RETURNING id
INSERT INTO trips (id, code, state) VALUES (5, 'A10', 'held') ON CONFLICT (lower(code), (id % 2)) WHERE state <> 'free' DO UPDATE SET net = 51 RETURNING *
SELECT id FROM trips WHERE seat_count / 4 = 5.25
SELECT id FROM trips WHERE seat_count = 21 AND departure > '2027-05-31 15:00+00' AND state IN ('held', 'sold')
SELECT id FROM trips WHERE substring(code FROM 2 FOR 2) = '10' ORDER BY id
UPDATE trips SET net = 1, code = 'C' || id, seat_count = 2; SELECT holdfast_check_table('trips'), holdfast_check_table('bookings')
DELETE FROM trips WHERE id = 1; SELECT id, trip_id FROM bookings ORDER BY id
UPDATE bookings SET amount = 0 RETURNING id
UPDATE bookings SET parent_id = 9 RETURNING id
ALTER TABLE trips VALIDATE CONSTRAINT cheap; SELECT 1
ALTER TABLE bookings DROP amount; SELECT 1
ALTER TABLE bookings DROP code; SELECT * FROM whole_rows ORDER BY id
ALTER TABLE bookings ALTER amount TYPE int; SELECT 1
ALTER SEQUENCE numbers RENAME TO renamed; INSERT INTO defaults (id) VALUES (1) RETURNING relation, number = currval('renamed')
DROP SEQUENCE numbers; SELECT 1
DROP TYPE seat_state; SELECT 1
DROP VIEW grouped CASCADE; SELECT viewname FROM pg_views WHERE schemaname = current_schema ORDER BY 1
DROP TABLE trips CASCADE; SELECT viewname FROM pg_views WHERE schemaname = current_schema ORDER BY 1
ALTER TABLE trips DROP stops CASCADE; SELECT indexname FROM pg_indexes WHERE schemaname = current_schema ORDER BY 1
ALTER TYPE seat_state RENAME TO renamed; SELECT state, states, type FROM literals
CREATE TABLE later (id int); SELECT has_table_privilege(current_schema || '_clerk', 'later', 'UPDATE')
SELECT relname, string_agg(attname || ' ' || format_type(atttypid, atttypmod), ', ' ORDER BY attnum) FROM pg_class c JOIN pg_attribute ON attrelid = c.oid WHERE relnamespace = current_schema::text::regnamespace AND relkind IN ('r', 'v') AND attnum > 0 AND NOT attisdropped GROUP BY 1 ORDER BY 1
SELECT conname, contype, convalidated, condeferrable, obj_description(oid, 'pg_constraint') FROM pg_constraint WHERE connamespace = current_schema::text::regnamespace AND contype <> 'n' ORDER BY 1
