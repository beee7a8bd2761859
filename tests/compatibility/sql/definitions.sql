CREATE TABLE names (name text, visit_count int DEFAULT 0);
CREATE UNIQUE INDEX ON names (regexp_replace(name, '\PL', '', 'g'));
INSERT INTO names VALUES ('Zoë 1');

CREATE TABLE stations (
  name text CHECK (name ~ '^(?P<first>\p{Lu})[]\p{Ll}[:digit:]\x{2D}]*(\Q (*)\E)?\z'),
  visit_count int DEFAULT 0);
INSERT INTO stations VALUES ('Écône-2 (*)');

CREATE TABLE subscribers (email text, visit_count int DEFAULT 0);
CREATE UNIQUE INDEX ON subscribers (lower(email)) WHERE email LIKE '%@%';
INSERT INTO subscribers VALUES ('zoë@a'), ('zoË@a'), ('ada@a');

CREATE TABLE customers (email text CHECK (email = lower(email)), visit_count int DEFAULT 0);
INSERT INTO customers VALUES (lower('ZOË'));
CREATE TABLE agents (email text CHECK (email = lower(email)), visit_count int DEFAULT 0);
INSERT INTO agents VALUES ('zoë');

CREATE TABLE remarks (body text CHECK (body ~ '^.{2,300}$' AND body !~ '[a-c]{256,}'));
CREATE TABLE notes (body text CHECK (body ~ '^l(?i)ate'), visit_count int DEFAULT 0);
INSERT INTO notes VALUES ('late');
CREATE TABLE laps (id int, value time DEFAULT '10:30.5');
INSERT INTO laps VALUES (1);
CREATE TABLE trips (id int, value timestamp DEFAULT '2024-01-15-10:30');
INSERT INTO trips VALUES (1);

CREATE TABLE journeys (id int, day date, cancelled_at timestamp
  CHECK (extract(hour FROM NULLIF(day, cancelled_at)) = 0));
CREATE UNIQUE INDEX ON journeys (NULLIF(day, cancelled_at));
INSERT INTO journeys VALUES (1, '2020-01-01', '2021-01-01');
CREATE VIEW days AS SELECT DISTINCT NULLIF(day, cancelled_at) AS day FROM journeys ORDER BY 1;

CREATE VIEW totals AS WITH RECURSIVE route AS (
  SELECT 10::numeric(7,2) AS fare UNION ALL SELECT fare + 5 FROM route WHERE fare < 15) SELECT * FROM route;

CREATE VIEW repeated_window AS SELECT 'A1' AS code, rank() OVER w FROM laps
  WINDOW w AS (), w AS (ORDER BY id);
CREATE VIEW clock AS SELECT time '10:30.5' AS value;
CREATE VIEW unused_window AS SELECT id FROM laps WINDOW w AS (ORDER BY 'x'::int);
