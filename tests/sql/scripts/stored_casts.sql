-- A float's cast to text is valid in an index and in a generated column.
CREATE TABLE speeds (id int, speed float8, rate float4, label text GENERATED ALWAYS AS (speed || ' km/h') STORED)
INSERT INTO speeds VALUES (1, 0.1::float8 + 0.2, 1.5), (2, 0.3, 2.5)
CREATE UNIQUE INDEX ON speeds ((speed::text)) WHERE rate::varchar(3) <> '0'
INSERT INTO speeds VALUES (3, 0.3, 1)
INSERT INTO speeds VALUES (3, 0.3, 1) ON CONFLICT ((speed::text)) WHERE rate::varchar(3) <> '0' DO UPDATE SET rate = 9 RETURNING *
SELECT * FROM speeds WHERE speed::text = '0.3'
SET extra_float_digits = 0
DELETE FROM speeds WHERE id = 1
SELECT id FROM speeds WHERE speed::text = '0.3'
RESET extra_float_digits
INSERT INTO speeds VALUES (1, 0.1::float8 + 0.2, 1.5) RETURNING label
-- A table's name is the type of its rows.
SELECT COALESCE(s.*::speeds, NULL::speeds)::text, (s::public.speeds).id, CAST(NULL AS speeds) IS NULL FROM speeds s ORDER BY 2
CREATE VIEW documents AS SELECT to_json(CASE WHEN id = 1 THEN s.*::speeds ELSE NULL::speeds END)::text AS document FROM speeds s
SET search_path = pg_catalog
SELECT * FROM public.documents ORDER BY 1
RESET search_path
CREATE VIEW null_rows AS SELECT to_json(NULL::speeds)::text AS plain, row_to_json(q.speeds)::text AS nested, to_json(q)::text AS named FROM (SELECT NULL::speeds, 1 AS id) q
SELECT * FROM null_rows
SELECT NULL::missing
-- A regclass[] literal follows a rename, and outlives a drop.
CREATE TABLE seats ()
CREATE TABLE audit (relations regclass[] DEFAULT '{seats,NULL}', other regclass[] DEFAULT '{seats}'::regclass[] CHECK (other <> '{speeds}'))
ALTER TABLE seats RENAME TO "new seats"
CREATE TABLE seats ()
INSERT INTO audit DEFAULT VALUES RETURNING relations::text, other::text
INSERT INTO audit (other) VALUES ('{speeds}')
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'audit'::regclass ORDER BY adnum
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'audit'::regclass
DROP TABLE "new seats"
INSERT INTO audit DEFAULT VALUES RETURNING cardinality(relations)
