-- Without a constraint, no catalog entry tells which release stored these definitions.
CREATE VIEW clock AS SELECT time '10:30.5';
CREATE TABLE clock_results AS SELECT * FROM clock;

CREATE TABLE rules (pattern text);
INSERT INTO rules VALUES ('^\pL');
CREATE VIEW stored_pattern AS SELECT 'a' ~ pattern FROM rules;
CREATE TABLE stored_pattern_results AS SELECT * FROM stored_pattern;

CREATE VIEW relative_time AS SELECT 'tomorrow 03:04 PM-05'::text::timestamp::time;
CREATE TABLE relative_time_results AS SELECT * FROM relative_time;

-- Both releases read these alike.
CREATE VIEW indirect_casts AS
    SELECT '02:30.0'::varchar(20)::interval AS limited, ARRAY['02:30.0'::text]::interval[] AS list,
        ARRAY['02:30.0']::text[]::interval[] AS cast_list,
        '{02:30.0}'::text[]::interval[] AS literal_list;
CREATE TABLE indirect_casts_results AS SELECT * FROM indirect_casts;
