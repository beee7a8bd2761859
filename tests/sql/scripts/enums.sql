CREATE TYPE class AS ENUM ('second', 'first', 'a sleeper', '')
CREATE TYPE "Meal" AS ENUM ('second', 'NULL', 'é,"')
CREATE TYPE no_labels AS ENUM ()
CREATE TYPE class AS ENUM ()
CREATE TABLE class ()
CREATE TYPE invalid AS ENUM ('aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa')
CREATE TABLE cabins (id int PRIMARY KEY, kind class NOT NULL DEFAULT 'second' CHECK (kind <> ''), meals "Meal"[] DEFAULT '{second}')
CREATE TYPE cabins AS ENUM ()
CREATE INDEX ON cabins (kind DESC)
CREATE INDEX ON cabins (meals)
CREATE UNIQUE INDEX one_sleeper ON cabins (kind) WHERE kind = 'a sleeper'::class
CREATE INDEX ON cabins ((kind::text))
INSERT INTO cabins VALUES (1, 'first', '{"NULL",NULL}'), (2, DEFAULT, DEFAULT), (3, 'a sleeper', ARRAY['é,"']::"Meal"[]) RETURNING *
INSERT INTO cabins VALUES (4, 'a sleeper')
INSERT INTO cabins VALUES (4, 'a sleeper') ON CONFLICT (kind) WHERE kind = 'a sleeper' DO NOTHING
INSERT INTO cabins VALUES (4, '')
INSERT INTO cabins VALUES (4, 'First')
INSERT INTO cabins VALUES (4, 'first'::text)

-- New labels take their position in existing indexes and cached plans.
SELECT id FROM cabins WHERE kind = 'first'
SELECT id FROM cabins WHERE kind = 'second'
SELECT id FROM cabins WHERE kind = 'third'
ALTER TYPE class ADD VALUE 'third' BEFORE 'second'
ALTER TYPE class ADD VALUE 'premium' AFTER 'second'
ALTER TYPE class ADD VALUE 'plus' BEFORE 'premium'
ALTER TYPE class ADD VALUE 'royal'
ALTER TYPE class ADD VALUE 'royal'
ALTER TYPE class ADD VALUE IF NOT EXISTS 'royal'
ALTER TYPE class ADD VALUE 'other' AFTER 'absent'
ALTER TYPE int4 ADD VALUE 'other'
BEGIN; ALTER TYPE class ADD VALUE 'undone'; ROLLBACK
SELECT 'undone'::class
INSERT INTO cabins VALUES (4, 'third'), (5, 'premium'), (6, 'plus'), (7, 'royal'), (8, 'plus')
SELECT id FROM cabins WHERE kind = 'third'
SELECT kind FROM cabins WHERE kind BETWEEN 'second' AND 'first' ORDER BY kind
SELECT id FROM cabins WHERE kind IN ('plus', 'royal') OR kind = ANY ('{third}') ORDER BY kind, id
SELECT id FROM cabins WHERE kind = 'plus' OR kind = 'royal' ORDER BY id
SELECT id FROM cabins WHERE (kind, id) > ('plus', 6) ORDER BY kind, id
SELECT enumlabel FROM pg_enum WHERE enumtypid = 'class'::regtype ORDER BY enumsortorder

-- Expressions.
SELECT kind, count(*), rank() OVER (ORDER BY kind), lag(kind) OVER (ORDER BY kind) FROM cabins GROUP BY kind ORDER BY 1
SELECT min(kind), max(kind), array_agg(DISTINCT kind), max(meals), json_agg(kind ORDER BY id), jsonb_object_agg(kind, 1) FROM cabins
SELECT kind::text, kind::varchar(3), kind::name, kind::char(9), kind || '!', concat(kind, meals), format('%s %L %I', kind, kind, kind), quote_literal(kind), quote_nullable(kind) FROM cabins ORDER BY id
SELECT c, to_json(c), to_jsonb(kind), json_build_object(kind, meals), meals::text, meals::text[], array_to_string(meals, '|', '-') FROM cabins c ORDER BY meals, id
SELECT greatest(kind, 'plus'), nullif(kind, 'plus'), coalesce(NULL, kind), CASE kind WHEN 'first' THEN kind ELSE 'third' END FROM cabins ORDER BY id
SELECT meals @> '{second}', array_append(meals, 'second'), array_position(meals, 'second'), array_remove(meals, 'second'), meals[1] FROM cabins ORDER BY id
SELECT kind FROM cabins UNION SELECT '' ORDER BY 1
SELECT count(*) FROM cabins a JOIN (SELECT unnest(enum_range(NULL::class)) kind) b USING (kind)
SELECT enum_first(NULL::class), enum_last('plus'::class), enum_range('plus'::class, NULL), enum_range('first'::class, 'plus'), enum_range(NULL::no_labels)
SELECT enum_first(NULL::no_labels)
SELECT 'first'::text::class, '{first,plus}'::text[]::class[], '{first}'::text::public._class, 'second'::class::text::"Meal"
SELECT id::text::class FROM cabins
SELECT 'second'::class::"Meal"
SELECT 'second'::class::int
SELECT 'second'::class = 'second'::"Meal"
SELECT 'second'::class = 'second'::text
SELECT coalesce('second'::class, 'second'::"Meal")
SELECT kind LIKE 'f%' FROM cabins
SELECT length(kind) FROM cabins
SELECT kind COLLATE "C" FROM cabins
SELECT NULL::pg_catalog.class
SELECT pg_typeof(kind), pg_typeof(meals), to_regtype('absent'), '"public"."Meal"'::regtype::text FROM cabins LIMIT 1
SELECT typname, typtype, typcategory, typlen, format_type(oid, NULL), pg_type_is_visible(oid) FROM pg_type WHERE typname LIKE '%Meal' ORDER BY 1
PREPARE find_cabins (class) AS SELECT id FROM cabins WHERE kind >= $1 AND meals = $2 ORDER BY id
EXECUTE find_cabins ('plus', '{second}')
EXECUTE find_cabins ('absent', '{}')

-- Keys and ALTER TABLE.
CREATE TABLE supplements (kind class PRIMARY KEY, is_high bool GENERATED ALWAYS AS (kind > 'plus') STORED)
INSERT INTO supplements SELECT DISTINCT kind FROM cabins
ALTER TABLE cabins ADD FOREIGN KEY (kind) REFERENCES supplements ON DELETE CASCADE
CREATE TABLE invalid (meal "Meal" REFERENCES supplements)
CREATE TABLE invalid (label text REFERENCES supplements)
DELETE FROM supplements WHERE kind = 'plus'
ALTER TABLE supplements ADD meal "Meal" DEFAULT 'NULL', ADD meals "Meal"[] DEFAULT '{second}', ADD label text DEFAULT 'second'
ALTER TABLE supplements ALTER label TYPE class
ALTER TABLE supplements ALTER label TYPE class USING label::class
ALTER TABLE supplements ALTER label DROP DEFAULT
SELECT *, meal > 'second' FROM supplements ORDER BY kind
ALTER TABLE supplements ALTER label TYPE class USING label::class
ALTER TABLE supplements ALTER meal TYPE text
SELECT * FROM supplements NATURAL JOIN cabins ORDER BY id

-- Dependencies follow a rename.
CREATE VIEW top_class AS SELECT class::text FROM (SELECT class 'royal') s
CREATE TABLE notes (note text DEFAULT 'first'::class CHECK (note::class > 'third'))
ALTER TYPE class RENAME TO old_class
CREATE TYPE class AS ENUM ('first')
SELECT * FROM top_class
INSERT INTO notes DEFAULT VALUES RETURNING *
INSERT INTO cabins VALUES (9) RETURNING *, pg_typeof(kind)
COMMENT ON TYPE old_class IS 'Obsolete'
SELECT obj_description('old_class'::regtype, 'pg_type')
DROP TYPE class, no_labels
DROP TYPE class
DROP TYPE IF EXISTS class
DROP TYPE old_class
DROP TYPE old_class CASCADE
SELECT * FROM top_class
INSERT INTO notes VALUES (DEFAULT), ('any') RETURNING *
INSERT INTO supplements DEFAULT VALUES RETURNING *
SELECT * FROM cabins ORDER BY id
