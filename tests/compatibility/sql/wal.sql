-- Runs after the last checkpoint, so only the WAL holds the result.
INSERT INTO customers (email, name) VALUES ('ÉMILE@example.com', 'Émile');
UPDATE all_types SET c_text = 'Växjö', c_numeric = -1e-30 WHERE id = 3;
DELETE FROM seats WHERE train = 8 AND seat > 10;
INSERT INTO events (body) VALUES (repeat('log ', 5000));
TRUNCATE truncated;
INSERT INTO truncated VALUES (-1);
DROP TABLE dropped;
CREATE TABLE stations (code char(3), name text);
INSERT INTO stations VALUES ('ORB', 'Örebro'), ('GBG', 'Göteborg');
ALTER TABLE stations ADD PRIMARY KEY (code);
CREATE INDEX stations_lower_name ON stations (lower(name));
SELECT nextval('descending_sequence');
GRANT INSERT ON events TO app;
-- A row in fragments, and an index whose entries are appended.
CREATE TABLE rail.attachments AS SELECT repeat('fragment ', 65000) AS body;
CREATE TABLE rail.stops AS SELECT id, id % 100 AS line FROM generate_series(1, 1000) id;
CREATE INDEX stops_line ON rail.stops (line);
