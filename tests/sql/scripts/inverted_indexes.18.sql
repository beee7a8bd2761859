CREATE SCHEMA extras; CREATE EXTENSION pg_trgm SCHEMA extras; CREATE EXTENSION btree_gin
CREATE TABLE notes (id int PRIMARY KEY, owner int, tags int[], body jsonb, copy jsonb, title varchar)
CREATE INDEX ON notes USING gin (title)
CREATE INDEX ON notes USING gin (tags, body); CREATE INDEX ON notes USING gin (owner, title extras.gin_trgm_ops) WITH (gin_pending_list_limit = 64)
INSERT INTO notes SELECT n, n % 50, ARRAY[n % 101, n % 103, NULL], body, body, md5(n::text) || ' Öl-' || n FROM generate_series(1, 2000) n, jsonb_build_object('k' || n % 60, n % 7, 'a', jsonb_build_array(jsonb_build_object('b', n % 90), n % 80)) body
CREATE INDEX ON notes USING gin (copy jsonb_path_ops); CREATE INDEX ON notes USING brin (owner)
UPDATE notes SET tags = tags || 7, body = '["k3", 5]', copy = '5', title = upper(title) WHERE id % 41 = 0
DELETE FROM notes WHERE tags @> '{9}'
SELECT ARRAY(SELECT id FROM notes WHERE tags @> value ORDER BY 1), ARRAY(SELECT id FROM notes WHERE value && tags ORDER BY 1) FROM (VALUES ('{7}'::int[]), ('{}'), ('{NULL}'), ('{3,5}'), (NULL)) list (value) ORDER BY value
SELECT ARRAY(SELECT id FROM notes WHERE body @> value ORDER BY 1), ARRAY(SELECT id FROM notes WHERE copy @> value ORDER BY 1) FROM (VALUES ('{"k3": 3.0}'::jsonb), ('{}'), ('5'), ('[5]'), ('{"a": [4, {"b": 4}]}')) list (value) ORDER BY value
SELECT id FROM notes WHERE body ? 'k3' OR body ?| '{k4,k5}' OR body ?& '{a,k6}' ORDER BY 1
SELECT ARRAY(SELECT id FROM notes WHERE title ILIKE value ORDER BY 1), ARRAY(SELECT id FROM notes WHERE owner = 7 AND title LIKE value ORDER BY 1) FROM unnest(ARRAY['%abc%', '%öl-10_', 'c4%', '%7', '%l\-57', '%']) value ORDER BY value
BEGIN ISOLATION LEVEL SERIALIZABLE; DECLARE found CURSOR FOR SELECT owner FROM notes WHERE tags @> '{7}' AND owner = 7
FETCH 1 FROM found
FETCH ALL FROM found
COMMIT
SELECT indexdef FROM pg_indexes WHERE tablename = 'notes' ORDER BY 1
DROP SCHEMA extras CASCADE
