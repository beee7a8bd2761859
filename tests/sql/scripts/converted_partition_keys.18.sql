-- ALTER COLUMN TYPE checks the foreign keys after it has converted all partitions.
CREATE TABLE runs (id int, day int, next_id int, PRIMARY KEY (id, day)) PARTITION BY LIST (day)
CREATE TABLE first_runs PARTITION OF runs FOR VALUES IN (1)
CREATE TABLE other_runs PARTITION OF runs DEFAULT PARTITION BY LIST (day)
CREATE TABLE last_runs PARTITION OF other_runs DEFAULT
CREATE TABLE tickets (run_id int, day int, FOREIGN KEY (run_id, day) REFERENCES runs)
INSERT INTO runs VALUES (1, 1, 1), (2, 2, 2)
INSERT INTO tickets VALUES (2, 2)
ALTER TABLE runs ALTER id TYPE int USING id + 10
ALTER TABLE runs ALTER id TYPE bigint USING id * id - day
ALTER TABLE runs ALTER id TYPE bigint USING day
SELECT * FROM runs ORDER BY id
DROP TABLE tickets
ALTER TABLE runs ADD FOREIGN KEY (next_id, day) REFERENCES runs
ALTER TABLE runs ALTER id TYPE text USING 'run' || id, ALTER next_id TYPE text USING 'run' || next_id
ALTER TABLE runs ALTER id TYPE text USING upper(id)
SELECT * FROM runs ORDER BY id
