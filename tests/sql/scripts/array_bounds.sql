-- An array that comes from an int2vector or an oidvector keeps the lower bound 0.
CREATE TABLE keys (id int, vector int2vector, columns int2[])
INSERT INTO keys VALUES (1, '7 8', '7 8'::int2vector), (2, '9', '{7,8}'), (3, '7', '[0:2]={7,NULL,8}'), (4, NULL, '{}')
SELECT columns, columns[0], columns[1], columns[0:1], array_lower(columns, 1), array_upper(columns, 1), array_position(columns, 8::int2) FROM keys ORDER BY id
SELECT columns || 9::int2, 6::int2 || columns, columns || ARRAY[1], ARRAY[1] || columns, '{}'::int2[] || columns, columns || NULL::int2[], array_remove(columns, 7::int2) FROM keys ORDER BY id
SELECT vector, vector::int2[], vector[0:0], vector || 1::int2, array_remove(vector, 7::int2), vector::text[], vector::numeric(4,1)[], '1 2'::oidvector::oid[] FROM keys ORDER BY id
WITH stored AS MATERIALIZED (SELECT id, vector::int[] AS columns FROM keys) SELECT columns[0], (COALESCE(columns, '{1}'))[0], (CASE WHEN id = 1 THEN columns ELSE '{1}' END)[0], (SELECT columns)[0] FROM stored ORDER BY id
SELECT id, generate_subscripts(columns, 1) FROM keys ORDER BY 1, 2
SELECT ROW(columns)::text, to_json(columns)::text, columns::text::int[], array_to_string(columns, ','), 7 = ANY (columns), columns @> '{7,8}' FROM keys ORDER BY id
-- The bound is part of the value.
SELECT id FROM keys WHERE columns = '{7,8}'
SELECT count(DISTINCT columns), count(*) FILTER (WHERE columns = vector::int2[]) FROM keys
CREATE UNIQUE INDEX ON keys (columns DESC, id)
SELECT id, columns FROM keys WHERE columns = '[0:1]={7,8}'
CREATE TABLE unique_keys (columns int2[] PRIMARY KEY)
INSERT INTO unique_keys SELECT columns FROM keys
INSERT INTO unique_keys VALUES ('7 8'::int2vector)
SELECT columns FROM unique_keys WHERE columns > '{7}' ORDER BY columns::text COLLATE "C"
CREATE TYPE berth AS ENUM ('lower', 'upper')
SELECT '[0:1]={lower,upper}'::berth[], '[0:0]={pg_class}'::regclass[]::text, '[1:2]={1,2}'::int[], ' [2] = {1,2}'::int[]
SELECT '[0:2]={1,2}'::int[]
SELECT '[0:-1]={}'::int[]
SELECT '[0:1]{1,2}'::int[]
SELECT '[a]={1}'::int[]
-- A zero-based array precedes the one-based array of its elements, with and without an index.
SELECT '7 8'::int2vector::int2[] < '{7,8}'::int2[], '[0:1]={7,8}' > '{7,7,NULL}'::int[], '[0:1]={7,8}' > '{7}'::int[], greatest('[0:0]={1}', '{1}'::int[])
CREATE TABLE routes (stops int[], id int, labels bytea[], PRIMARY KEY (stops, id))
INSERT INTO routes SELECT stops::int[], id, stops::bytea[] FROM unnest(ARRAY['{}', '{7}', '[0:0]={7}', '{7,7,NULL}', '{7,8}', '[0:1]={7,8}', '{7,8,0}', '[0:2]={7,8,0}']) stops, generate_series(1, 2) id
CREATE INDEX ON routes (labels DESC)
CREATE INDEX ON routes (id, stops)
SELECT stops, id FROM routes ORDER BY stops, id
SELECT stops, id FROM routes ORDER BY stops DESC, id DESC LIMIT 5 FOR UPDATE
SELECT labels FROM routes ORDER BY labels DESC
SELECT stops FROM routes WHERE id = 1 ORDER BY stops
SELECT id FROM routes WHERE stops = '[0:1]={7,8}' ORDER BY stops, id DESC
SELECT stops, count(*), rank() OVER (ORDER BY stops) FROM routes GROUP BY stops ORDER BY stops
SELECT DISTINCT ON (stops) stops, id FROM routes ORDER BY stops, id
SELECT string_agg(stops::text, ' ' ORDER BY ROW(stops, id)), string_agg(stops::text, ' ' ORDER BY ARRAY[ROW(stops)] DESC) FROM routes
SELECT max(stops), min(labels) FROM routes WHERE cardinality(stops) = 2
SELECT bound, (SELECT count(*) FROM routes WHERE stops < bound), (SELECT count(*) FROM routes WHERE stops <= bound), (SELECT count(*) FROM routes WHERE stops > bound), (SELECT count(*) FROM routes WHERE stops >= bound) FROM (SELECT DISTINCT stops FROM routes) bounds (bound) ORDER BY 1
SELECT bound, (SELECT count(*) FROM routes WHERE labels < bound), (SELECT count(*) FROM routes WHERE labels <= bound), (SELECT count(*) FROM routes WHERE labels > bound), (SELECT count(*) FROM routes WHERE labels >= bound) FROM (SELECT DISTINCT labels FROM routes) bounds (bound) ORDER BY 1
SELECT stops, id, (SELECT count(*) FROM routes WHERE (stops, id) > (bound.stops, bound.id)), (SELECT count(*) FROM routes WHERE (id, stops) <= (bound.id, bound.stops)), (SELECT count(*) FROM routes WHERE (id, stops) > (bound.id, bound.stops)) FROM routes bound ORDER BY 1, 2
SELECT stops, id FROM routes WHERE stops IN ('{7,8}', '[0:1]={7,8}') ORDER BY 1, 2
DELETE FROM routes WHERE stops BETWEEN '[0:1]={7,8}' AND '{7,8}'
SELECT stops, id FROM routes ORDER BY 1, 2
