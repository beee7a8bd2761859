CREATE TABLE events (id int PRIMARY KEY, name text NOT NULL UNIQUE, starts timestamptz, info jsonb, tags text[]);
CREATE TABLE seats (id bigserial PRIMARY KEY, event_id int REFERENCES events ON DELETE CASCADE DEFERRABLE, label varchar(8), price numeric(8,2) CHECK (price >= 0), sold bool DEFAULT false);
CREATE INDEX seats_by_event ON seats (event_id, price DESC) WHERE NOT sold;
CREATE TABLE notes (id int, name text, price float8);
CREATE VIEW totals AS SELECT event_id, sum(price) AS price FROM seats GROUP BY event_id;
INSERT INTO events VALUES (1, 'a', '2030-01-01', '{"a":[1]}', '{x,y}'), (2, 'b', NULL, NULL, NULL);
INSERT INTO seats (event_id, label, price, sold) VALUES (1, 'A1', 10, false), (1, 'A2', 12.5, true), (2, NULL, 0, false), (NULL, '', NULL, NULL);
INSERT INTO notes VALUES (1, 'a', 0.5), (1, NULL, 'NaN'), (NULL, 'b', NULL);
