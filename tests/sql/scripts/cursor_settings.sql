-- What a later fetch computes again has the settings of its first computation.
CREATE TABLE cabin AS SELECT generate_series(1, 4) AS id
CREATE TABLE trip AS SELECT id, to_timestamp(0) AS time, text '01/02/2024' AS day, interval '1 day' AS span, float8 '1' / 3 AS ratio FROM generate_series(1, 4) id
-- A hash table.
BEGIN; SET LOCAL TimeZone = 5.5; DECLARE c CURSOR FOR SELECT id, label FROM (TABLE cabin FOR UPDATE) locked LEFT JOIN (SELECT id, time::text AS label FROM trip OFFSET 0) labels USING (id); FETCH c
SET LOCAL TimeZone = 'America/Lima'; SET LOCAL DateStyle = 'ISO, DMY'; SET LOCAL IntervalStyle = iso_8601; SET LOCAL extra_float_digits = -3; FETCH c
SET LOCAL TimeZone = 'UTC'; FETCH ALL c
COMMIT
-- Large subquery results.
BEGIN; SET LOCAL TimeZone = 5.5; DECLARE c CURSOR FOR SELECT id, right((SELECT repeat('x', 300000) || max(time)::text FROM trip), id + 21) FROM cabin FOR UPDATE; FETCH c
SET LOCAL TimeZone = 'America/Lima'; SET LOCAL DateStyle = 'ISO, DMY'; SET LOCAL IntervalStyle = iso_8601; SET LOCAL extra_float_digits = -3; FETCH c
SET LOCAL TimeZone = 'UTC'; FETCH ALL c
COMMIT
BEGIN; SET LOCAL TimeZone = 5.5; DECLARE c CURSOR FOR SELECT id, (date '1970-01-01' + id)::text IN (SELECT (time::date + n)::text FROM trip, generate_series(3, 9000) n) FROM cabin FOR UPDATE; FETCH c
SET LOCAL TimeZone = 'America/Lima'; SET LOCAL DateStyle = 'ISO, DMY'; SET LOCAL IntervalStyle = iso_8601; SET LOCAL extra_float_digits = -3; FETCH c
SET LOCAL TimeZone = 'UTC'; FETCH ALL c
COMMIT
BEGIN; SET LOCAL TimeZone = 5.5; DECLARE c CURSOR FOR SELECT id, right((SELECT concat(repeat('x', 300000), max(day::date), ' ', max(span), ' ', max(ratio)) FROM trip), id + 40) FROM cabin FOR UPDATE; FETCH c
SET LOCAL TimeZone = 'America/Lima'; SET LOCAL DateStyle = 'ISO, DMY'; SET LOCAL IntervalStyle = iso_8601; SET LOCAL extra_float_digits = -3; FETCH c
SET LOCAL TimeZone = 'UTC'; FETCH ALL c
COMMIT
-- A subquery that a later fetch computes first.
BEGIN; SET LOCAL TimeZone = 5.5; DECLARE c CURSOR FOR SELECT id, CASE WHEN id > 1 THEN right((SELECT repeat('x', 300000) || max(time)::text FROM trip), id + 21) END FROM cabin FOR UPDATE; FETCH c
SET LOCAL TimeZone = 'America/Lima'; SET LOCAL DateStyle = 'ISO, DMY'; SET LOCAL IntervalStyle = iso_8601; SET LOCAL extra_float_digits = -3; FETCH c
SET LOCAL TimeZone = 'UTC'; FETCH ALL c
COMMIT
-- A WITH query that is large, or partly read.
BEGIN; SET LOCAL TimeZone = 5.5; DECLARE c CURSOR FOR WITH label AS MATERIALIZED (SELECT id, repeat('x', 300000) || time::text AS text FROM trip) SELECT id, (SELECT max(right(text, 22)) FROM label WHERE label.id = cabin.id) FROM cabin FOR UPDATE; FETCH c
SET LOCAL TimeZone = 'America/Lima'; SET LOCAL DateStyle = 'ISO, DMY'; SET LOCAL IntervalStyle = iso_8601; SET LOCAL extra_float_digits = -3; FETCH c
SET LOCAL TimeZone = 'UTC'; FETCH ALL c
COMMIT
BEGIN; SET LOCAL TimeZone = 5.5; DECLARE c CURSOR FOR WITH label AS MATERIALIZED (SELECT id, time::text FROM trip) SELECT id, (SELECT time FROM label WHERE label.id <= cabin.id LIMIT 1) FROM cabin FOR UPDATE; FETCH c
SET LOCAL TimeZone = 'America/Lima'; SET LOCAL DateStyle = 'ISO, DMY'; SET LOCAL IntervalStyle = iso_8601; SET LOCAL extra_float_digits = -3; FETCH c
SET LOCAL TimeZone = 'UTC'; FETCH ALL c
COMMIT
-- A correlated one is computed for each row.
BEGIN; SET LOCAL TimeZone = 5.5; DECLARE c CURSOR FOR SELECT id, (WITH label AS MATERIALIZED (SELECT time::text FROM trip WHERE trip.id = cabin.id) TABLE label) FROM cabin FOR UPDATE; FETCH c
SET LOCAL TimeZone = 'America/Lima'; SET LOCAL DateStyle = 'ISO, DMY'; SET LOCAL IntervalStyle = iso_8601; SET LOCAL extra_float_digits = -3; FETCH c
SET LOCAL TimeZone = 'UTC'; FETCH ALL c
COMMIT
-- Functions that read the text of a setting.
BEGIN; SET LOCAL TimeZone = 'UTC'; DECLARE c CURSOR FOR SELECT id, right((SELECT repeat('x', 300000) || to_char(max(time), 'HH24 TZ ') || current_schema FROM trip), id + 20) FROM cabin FOR UPDATE; FETCH c
SET LOCAL TimeZone = 'Europe/Berlin'; SET LOCAL search_path = pg_catalog; FETCH c
SET LOCAL TimeZone = 5; FETCH ALL c
COMMIT
-- A window aggregate that a later fetch accumulates again.
BEGIN; SET LOCAL TimeZone = 'UTC'; DECLARE c CURSOR FOR SELECT id, jsonb_agg(to_timestamp(id)) OVER (), json_agg(id / 3::float8) OVER () FROM (SELECT id FROM cabin ORDER BY id FOR UPDATE) locked; FETCH c
SET LOCAL TimeZone = 'Asia/Tokyo'; SET LOCAL extra_float_digits = -10; FETCH c
COMMIT
-- Functions resolve names with the search path of their fetch, and the query keeps its tables.
CREATE TABLE names AS SELECT 'names' AS name, 'pg_class'::regclass AS relation FROM generate_series(1, 3)
UPDATE names SET relation = 'names'
BEGIN; DECLARE c CURSOR FOR SELECT to_regclass(name) IS NULL, pg_table_is_visible(relation), relation, relation::text FROM names; FETCH c
SET LOCAL search_path = pg_catalog; FETCH c
SET LOCAL search_path = public; FETCH c
ROLLBACK
BEGIN; DECLARE c CURSOR FOR SELECT name::regclass FROM names FOR UPDATE; FETCH c
SET LOCAL search_path = pg_catalog; FETCH c
ROLLBACK
SELECT to_regclass(name) IS NULL, set_config('search_path', 'pg_catalog', true), to_regclass(name || '') IS NULL FROM names
