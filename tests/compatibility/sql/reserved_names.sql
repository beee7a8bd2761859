CREATE TABLE areas (id int PRIMARY KEY, xmin float8);
CREATE TYPE daterange AS ENUM ('day', 'week');
CREATE TABLE pg_timezone_names (name text);
CREATE TABLE loans (growth numeric CHECK (growth = power(1.05, 60)), note text);
INSERT INTO loans VALUES (power(1.05, 60));
CREATE TABLE squares (area numeric CHECK (area = 3.0 ^ 2), note text);
INSERT INTO squares VALUES (9);
