-- An update of other columns keeps the entries that a session in another zone has computed.
CREATE TABLE runs (id int PRIMARY KEY, departure timestamptz, train text, note text)
CREATE UNIQUE INDEX ON runs (train, (departure AT TIME ZONE 'CST'))
CREATE UNIQUE INDEX ON runs ((departure AT TIME ZONE 'CST')) WHERE extract(hour FROM departure AT TIME ZONE 'CST') < 12
SET TIME ZONE 'Asia/Shanghai'
INSERT INTO runs VALUES (1, '2027-01-06 00:00Z', repeat('a', 40)), (2, '2027-01-06 14:00Z', repeat('a', 40))
SET TIME ZONE 'UTC'
UPDATE runs SET note = 'late' WHERE id = 2
UPDATE runs SET train = repeat('a', 40), departure = '2027-01-06 14:00Z' WHERE id = 2
INSERT INTO runs VALUES (2) ON CONFLICT (id) DO UPDATE SET note = 'early'
UPDATE runs SET note = 'cancelled'
SET TIME ZONE 'Asia/Shanghai'
INSERT INTO runs VALUES (3, '2027-01-06 14:00Z', repeat('a', 40))
INSERT INTO runs VALUES (3, '2027-01-06 00:00Z', 'b')
-- An update of an input or of the primary key replaces them.
SET TIME ZONE 'UTC'
UPDATE runs SET departure = '2027-02-01 00:00Z' WHERE id = 1
UPDATE runs SET id = 5 WHERE id = 2
INSERT INTO runs VALUES (6, '2027-02-01 00:00Z', repeat('a', 40))
SET TIME ZONE 'Asia/Shanghai'
INSERT INTO runs VALUES (7, '2027-01-06 14:00Z', repeat('a', 40))
SELECT id, note FROM runs ORDER BY id
-- The final holdfast_check_table accepts the entries of both zones, also in an exclusion constraint.
CREATE TABLE closures (start_time timestamptz, EXCLUDE USING gist (tsrange(start_time AT TIME ZONE 'CST', start_time AT TIME ZONE 'CST' + interval '1 hour') WITH &&))
INSERT INTO closures VALUES ('2027-01-06 00:00Z')
SET TIME ZONE 'UTC'
INSERT INTO closures VALUES ('2027-03-06 00:00Z')
