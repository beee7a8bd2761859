-- Without a constraint, no catalog entry tells which release stored these definitions.
CREATE VIEW clock AS SELECT time '10:30.5';
CREATE TABLE clock_results AS SELECT * FROM clock;

CREATE TABLE rules (pattern text);
INSERT INTO rules VALUES ('^\pL');
CREATE VIEW stored_pattern AS SELECT 'a' ~ pattern FROM rules;
CREATE TABLE stored_pattern_results AS SELECT * FROM stored_pattern;
