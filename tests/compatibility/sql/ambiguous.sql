-- Without a constraint, no catalog entry tells which release stored these definitions.
CREATE VIEW clock AS SELECT time '10:30.5';
CREATE TABLE clock_results AS SELECT * FROM clock;

CREATE TABLE rules (pattern text);
INSERT INTO rules VALUES ('^\pL');
CREATE VIEW stored_pattern AS SELECT 'a' ~ pattern FROM rules;
CREATE TABLE stored_pattern_results AS SELECT * FROM stored_pattern;

CREATE VIEW similar_pattern AS SELECT 'a' SIMILAR TO '\pL';
CREATE TABLE similar_pattern_results AS SELECT * FROM similar_pattern;

CREATE VIEW function_text AS SELECT reverse('0.03:20')::interval;
CREATE TABLE function_text_results AS SELECT * FROM function_text;

CREATE VIEW exact_length AS SELECT '02:30.0'::char(7)::interval;
CREATE TABLE exact_length_results AS SELECT * FROM exact_length;

-- Both releases read these alike.
CREATE VIEW indirect_casts AS
    SELECT '02:30.0'::varchar(20)::interval AS limited, ARRAY['02:30.0'::text]::interval[] AS list,
        ARRAY['02:30.0']::text[]::interval[] AS cast_list,
        '{02:30.0}'::text[]::interval[] AS literal_list, '02:30.0'::char(20)::interval AS padded,
        ('02:'::char(20) || '30.0')::interval AS padded_part;
CREATE TABLE indirect_casts_results AS SELECT * FROM indirect_casts;

CREATE VIEW relative_time AS
    SELECT 'tomorrow 03:04 PM-05'::text::timestamp - current_date AS local_time,
        'today 03:04 PM-05'::text::timestamptz - current_date AS utc_time,
        'yesterday 11:59:59.9999999 PM'::text::timestamptz - current_date AS session_time,
        ('{"today 03:04 PM-05"}'::text::timestamp[])[1] - current_date AS element,
        'now'::text::timestamptz = now() AS is_now, 'today'::text::date - current_date AS day_count;
CREATE TABLE relative_time_results AS SELECT * FROM relative_time;
