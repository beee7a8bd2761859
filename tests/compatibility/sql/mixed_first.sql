-- With mixed_second.sql, two releases leave constraints, so either may have stored each definition.
CREATE TABLE stops (
  id int PRIMARY KEY,
  code text,
  arrival time DEFAULT '10:30.5',
  sale_start timestamptz DEFAULT '2030-06-01 12:00 Europe/Vienna',
  opened_at timestamptz DEFAULT '2012-06-01 12:00 Europe/Vienna');
INSERT INTO stops (id, code) VALUES (1, 'a');

CREATE TABLE laps (id int, length time CHECK (length < '10:30.5'));
INSERT INTO laps VALUES (1, '09:00'), (2, '00:05');

CREATE TABLE slots (id int, start time);
CREATE UNIQUE INDEX late_slots ON slots (id) WHERE start > '10:30.5';
INSERT INTO slots VALUES (1, '09:00'), (2, '11:00');

CREATE VIEW lines AS SELECT id, code ~ '(?m)a.b' AS is_match FROM stops;
CREATE VIEW line_count AS SELECT count(*) FROM lines;
CREATE VIEW joined_time AS SELECT (opened_at::date || ' 10:30.5')::timestamp FROM stops;
