CREATE TABLE defaults (
  minutes time DEFAULT '10:30.5',
  label text DEFAULT '10:30.5',
  hyphen timestamp DEFAULT '2024-01-15-10:30',
  hyphen_offset timestamptz DEFAULT '2024-01-15-10:30',
  hyphen_date date DEFAULT '2024-01-15-10:30',
  rounded timestamp DEFAULT '2024-01-15 11:59:59.9999999 PM',
  moscow timestamptz DEFAULT '2012-06-01 12:00 MSK',
  zero_fraction interval DEFAULT interval '02:30.0',
  months interval DEFAULT '1 2 months',
  lengths interval[] DEFAULT '{02:30.0,NULL}',
  midnight text DEFAULT NULLIF(date '2020-01-01', timestamp '2021-01-01')::text);
INSERT INTO defaults DEFAULT VALUES;

CREATE TABLE stops (
  id serial PRIMARY KEY,
  code text DEFAULT '02:30.0' CHECK (code = '02:30.0'),
  wait interval CHECK (wait <= '02:30.0'),
  day date DEFAULT '2020-01-01',
  arrival timestamp,
  visit_count int DEFAULT 0);
CREATE UNIQUE INDEX ON stops (wait) WHERE arrival > '2024-01-15-10:30' AND wait = '02:30.0';
CREATE INDEX ON stops (extract(hour FROM NULLIF(day, arrival)));
INSERT INTO stops (wait, arrival) VALUES ('2:30:00', '2025-01-01');

CREATE VIEW times AS SELECT
  time '10:30.5' AS minutes, '10:30.5' AS label, interval '02:30.0' hour to second AS zero_fraction,
  arrival - $$2024-01-15-10:30$$ AS age, wait IN ('02:30.0', '1 day') AS is_long,
  timestamptz '2012-06-01 12:00 MSK' AS moscow, NULLIF(NULLIF((day), arrival), now())::text,
  extract(hour FROM NULLIF(day, arrival)) AS hour, NULLIF(day, arrival) - date '2019-01-01' AS span
  FROM stops;
CREATE VIEW nested_times AS SELECT minutes + '02:30.0'::interval AS later, span FROM times;
CREATE TABLE times_results AS SELECT * FROM times;
CREATE TABLE nested_times_results AS SELECT * FROM nested_times;

CREATE TABLE slots (start time PRIMARY KEY);
INSERT INTO slots VALUES ('08:00'), ('10:30.5');
CREATE TABLE runs (start time DEFAULT '10:30.5' REFERENCES slots ON DELETE SET DEFAULT);
INSERT INTO runs VALUES ('08:00');
CREATE VIEW clock AS SELECT time '10:30.5' AS value;

CREATE TABLE vectors (id int, vector int2vector, copy int2[] CHECK (copy = vector::int2[]));
CREATE UNIQUE INDEX ON vectors ((vector::int2[]));
INSERT INTO vectors VALUES (1, '7 8', '{7,8}');
