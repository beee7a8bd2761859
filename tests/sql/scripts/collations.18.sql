-- COLLATE "C" maps only ASCII letters, so upper() shows the collation that an expression derives.
CREATE TABLE stops (id int, plain text, c text COLLATE "C", posix text COLLATE "POSIX", utf8 text COLLATE pg_c_utf8, tags text[] COLLATE "C")
INSERT INTO stops VALUES (1, 'öa', 'öb', 'öc', 'öd', '{öe}')
SELECT upper(plain), upper(c), upper(posix), upper(utf8), upper(tags[1]), upper((tags[1:1])[1]) FROM stops
SELECT upper(NULLIF(plain, c)), upper(NULLIF(c, plain)), upper(coalesce(plain, c)), upper(least(plain, c)) FROM stops
SELECT upper((s).c), upper((s).plain), upper((ROW(plain, c)).f1), upper((ROW(plain, c)).f2) FROM stops s
SELECT upper((d).c), upper((r).c) FROM (SELECT c, s AS r FROM stops s) d
SELECT upper(c) FROM stops FULL JOIN (SELECT text 'öb' AS c) d USING (c)
SELECT upper(c) FROM (SELECT text 'öb' AS c) d FULL JOIN stops USING (c)
SELECT upper(c) FROM (SELECT text 'öb' AS c) d JOIN stops USING (c)
SELECT upper(c) FROM (SELECT text 'öb' AS c) d RIGHT JOIN stops USING (c)
SELECT upper(c) FROM (SELECT c::varchar AS c FROM stops) a LEFT JOIN (SELECT text 'öb' AS c) b USING (c)
SELECT upper((ARRAY['ö' COLLATE "C"])[1]), 'Ö' ILIKE ANY (ARRAY['ö' COLLATE "C", 'x']), 'ÖE' ILIKE ANY (tags) FROM stops
SELECT upper(CASE c WHEN 'öb' THEN plain END), upper(CASE c || random() WHEN '' THEN '' ELSE plain END), upper(CASE WHEN true THEN plain ELSE c END) FROM stops
SELECT upper((SELECT c)), upper((SELECT c FROM stops)), upper((ARRAY(SELECT c FROM stops))[1]) FROM stops
SELECT 'ÖB' ILIKE ANY (SELECT c FROM stops), 'ÖA' ILIKE ANY (SELECT plain FROM stops)
SELECT upper(min(c)), upper(string_agg(plain, '' ORDER BY c)), upper(max(plain) FILTER (WHERE c > '')) FROM stops
SELECT upper(first_value(c) OVER ()), upper(lag(plain, 1, c) OVER ()), upper(min(plain) OVER (ORDER BY c)) FROM stops
SELECT upper(a), upper(b) FROM stops, unnest(tags) a, btrim(c) b
SELECT upper(v) FROM (SELECT plain FROM stops UNION SELECT c FROM stops) d (v) ORDER BY 1
SELECT upper(v) FROM (VALUES ('ö'), ('ä' COLLATE "C")) d (v)
WITH RECURSIVE r (n, v) AS (SELECT 1, c FROM stops UNION ALL SELECT 2, upper(v) FROM r WHERE n = 1) SELECT * FROM r
SELECT upper(chr(246) || length(c)), upper(c::varchar(5)), upper(to_jsonb(c) #>> '{}') FROM stops
SELECT upper(plain::name), upper(c::name), upper('ö'::name) FROM stops
UPDATE stops s SET id = 2 WHERE (s).c ILIKE 'ÖB' RETURNING id
-- An explicit collation is implicit outside its query.
SELECT upper(v || 'ä' COLLATE "default") FROM (SELECT plain COLLATE "C" AS v FROM stops) d
SELECT upper((SELECT 'ö' COLLATE "C") || 'ä' COLLATE "default")
SELECT upper(v || c) FROM (SELECT plain COLLATE "default" AS v, c FROM stops) d
SELECT upper((plain COLLATE "C") COLLATE "default"), upper(c COLLATE "default" || posix) FROM stops
-- Different explicit collations conflict, also if they have the same rules.
SELECT 'a' COLLATE "default" ILIKE 'a' COLLATE "C"
SELECT 'a' COLLATE "POSIX" = 'a' COLLATE "C"
SELECT 'a' COLLATE "C" || btrim('a' COLLATE ucs_basic)
SELECT coalesce('a' COLLATE "C", 'b' COLLATE "default")
SELECT CASE WHEN true THEN 'a' COLLATE "C" ELSE 'b' COLLATE "default" END
SELECT 'a' COLLATE "C" IN ('a' COLLATE "default", 'b')
SELECT 'a' COLLATE "C" BETWEEN 'a' AND 'b' COLLATE "default"
SELECT NULLIF('a' COLLATE "C", 'b' COLLATE "default")
SELECT ARRAY['a' COLLATE "C", 'b' COLLATE "default"]
SELECT 'a' COLLATE "C" UNION ALL SELECT 'b' COLLATE "default"
VALUES ('a' COLLATE "C"), ('b' COLLATE "default")
SELECT ROW('a' COLLATE "C", 'b' COLLATE "default"), ('a' COLLATE "C", 'b') < ('a', 'c' COLLATE "default")
-- Different implicit collations conflict only where one is needed.
SELECT c || posix, length(c || utf8), upper((c || utf8) COLLATE "default") FROM stops
SELECT upper(c || utf8) FROM stops
SELECT c < posix FROM stops
SELECT c LIKE posix FROM stops
SELECT position(c IN posix) FROM stops
SELECT replace(c, posix, plain) FROM stops
SELECT c ILIKE utf8 FROM stops
SELECT greatest(c, posix) FROM stops
SELECT id FROM stops ORDER BY c || posix
SELECT DISTINCT c || posix FROM stops
SELECT c FROM stops UNION SELECT posix FROM stops
SELECT c FROM stops UNION ALL SELECT posix FROM stops
CREATE VIEW indeterminate AS SELECT c || posix AS v FROM stops
CREATE TABLE indeterminate AS SELECT c || posix AS v FROM stops
WITH RECURSIVE r (v) AS (SELECT plain FROM stops UNION SELECT v || c FROM r, stops WHERE false) SELECT * FROM r
-- A view's columns keep their collations.
CREATE VIEW stop_names AS SELECT plain, c FROM stops s
SELECT upper(plain), upper(c) FROM stop_names
CREATE OR REPLACE VIEW stop_names AS SELECT plain COLLATE "C" AS plain, c FROM stops s
CREATE OR REPLACE VIEW stop_names AS SELECT plain, plain AS c FROM stops s
CREATE OR REPLACE VIEW stop_names AS SELECT plain, posix AS c FROM stops s
CREATE OR REPLACE VIEW stop_names AS SELECT plain, plain COLLATE "C" AS c, posix FROM stops s
SELECT upper(plain), upper(c), upper(posix) FROM stop_names
-- A name has "C" unless it derives another collation.
CREATE VIEW labels AS SELECT plain::name AS derived, 'ö'::name AS literal FROM stops
SELECT upper(derived), upper(literal), upper((l).derived) FROM labels l
CREATE TABLE names (a name, b name COLLATE "default", c name[], d name[] COLLATE "default")
INSERT INTO names VALUES ('ö', 'ö', '{ö}', '{ö}')
SELECT upper(a), upper(b), upper(c[1]), upper(d[1]), upper(coalesce(b, b)), upper(nullif(b, 'x'::text)), upper((ARRAY[b])[1]) FROM names
ALTER TABLE names ALTER a TYPE name COLLATE "default", ALTER b TYPE name
SELECT upper(a), upper(b) FROM names
SELECT column_name, collation_name FROM information_schema.columns WHERE table_name = 'names' ORDER BY 1
SELECT typname, typcollation FROM pg_type WHERE typname IN ('name', '_name', 'text') ORDER BY 1
CREATE TABLE cases AS SELECT CASE WHEN id = 1 THEN c ELSE plain END a, CASE c WHEN 'x' THEN plain END b, CASE WHEN id = 1 THEN plain::name END c, coalesce(plain::name, plain::name) d FROM stops
SELECT attname, attcollation FROM pg_attribute WHERE attrelid = 'cases'::regclass AND attnum > 0 ORDER BY 1
