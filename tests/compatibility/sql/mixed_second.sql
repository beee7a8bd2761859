CREATE TABLE runs (
  id int PRIMARY KEY,
  start time,
  is_late bool GENERATED ALWAYS AS (start > '10:30.5') STORED);
INSERT INTO runs VALUES (1, '09:00');

CREATE TABLE stations (name text COLLATE "C", opened text CHECK (opened::date > '1900-01-01'));
CREATE UNIQUE INDEX ON stations (upper(NULLIF(name, '')));
INSERT INTO stations VALUES ('öst', '2026-01-03');
