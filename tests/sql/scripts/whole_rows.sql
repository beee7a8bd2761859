CREATE TABLE owners (id int PRIMARY KEY, name varchar(10), since date);
CREATE TABLE pets (owner_id int, kind text);
INSERT INTO owners VALUES (1, 'Ann', '2024-01-31'), (2, NULL, NULL), (3, 'a "b"', NULL);
INSERT INTO pets VALUES (1, 'cat'), (1, 'dog'), (NULL, NULL);
SELECT row_to_json(o), to_jsonb(o.*), o::text, o IS NULL, o IS NOT NULL FROM owners o ORDER BY id;
SELECT json_agg(o ORDER BY name), jsonb_agg(o ORDER BY id), json_agg(ARRAY[id] ORDER BY id) FROM owners o;
SELECT to_json(array_agg(o ORDER BY id)) FROM owners o;
SELECT json_agg(q) FROM (SELECT id AS "Key", name FROM owners ORDER BY id) q;
SELECT to_json(q) FROM (SELECT o, 1 AS one FROM owners o ORDER BY name) q;
SELECT to_json(o) FROM owners o (a, b) WHERE a = 1;
-- A row of NULLs differs from the missing row of an outer join.
SELECT o.id, count(p.*), json_agg(p ORDER BY kind) FROM owners o LEFT JOIN pets p ON owner_id = id GROUP BY o.id ORDER BY 1;
SELECT to_jsonb(o), to_jsonb(p) FROM owners o FULL JOIN pets p ON owner_id = id ORDER BY 1, 2;
SELECT id, to_json(q) FROM owners LEFT JOIN (SELECT NULL::int AS a) q ON id = 1 ORDER BY id;
WITH w AS MATERIALIZED (SELECT * FROM pets) SELECT id, jsonb_agg(DISTINCT w ORDER BY w) FROM w RIGHT JOIN owners ON id = owner_id GROUP BY id ORDER BY id;
SELECT id, (SELECT to_json(v)) FROM owners LEFT JOIN (VALUES (1, 'x')) v (a, b) ON a = id ORDER BY id;
SELECT to_jsonb(j) FROM (owners JOIN pets ON id = owner_id) j ORDER BY 1;
SELECT to_jsonb(o), count(*) FROM owners o JOIN pets ON id = owner_id GROUP BY o.id;
SELECT to_jsonb(o) FROM owners o GROUP BY name;
SELECT to_json(jsonb_each('{"a": 1}'));
SELECT to_json(e) FROM jsonb_each('{"a": 1}') e;
UPDATE owners o SET name = to_jsonb(o) ->> 'since' WHERE id = 1 RETURNING to_json(o);
INSERT INTO owners VALUES (1, 'Bo') ON CONFLICT (id) DO UPDATE SET name = excluded.name WHERE owners IS DISTINCT FROM excluded RETURNING to_json(owners);
DELETE FROM pets WHERE pets IS NULL RETURNING row_to_json(pets.*);
CREATE VIEW owner_documents AS SELECT id, to_jsonb(o) AS document FROM owners o;
SELECT * FROM owner_documents ORDER BY id;
-- A comparison with text changes the type of a grouped varchar expression.
SELECT upper(coalesce(name, 'x')) FROM owners GROUP BY coalesce(name, 'x') HAVING coalesce(name, 'x') > 'b';
SELECT CASE WHEN id > 1 THEN name END || '!' FROM owners GROUP BY CASE WHEN id > 1 THEN name END ORDER BY 1;
-- Field selection.
SELECT (o).name, (p).kind, (ROW(1, 2)).f2 FROM owners o LEFT JOIN pets p ON owner_id = id ORDER BY 1, 2;
