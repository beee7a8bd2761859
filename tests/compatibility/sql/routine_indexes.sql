CREATE DOMAIN tenths AS numeric(6, 1);
CREATE FUNCTION third_of(total numeric) RETURNS tenths LANGUAGE sql IMMUTABLE AS 'SELECT total / 3';
CREATE FUNCTION fold_name(name text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT upper(name)';
CREATE TABLE stations (name text COLLATE "C", fare numeric);
CREATE INDEX ON stations (third_of(fare));
CREATE UNIQUE INDEX ON stations (fold_name(name));
INSERT INTO stations SELECT 'köln ' || number, number FROM generate_series(1, 300) AS number;
