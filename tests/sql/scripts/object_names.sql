CREATE SCHEMA "Sales"
CREATE TABLE seats (id int)
CREATE TABLE "Sales".seats (id int)
SELECT '{seats,NULL,"\"Sales\".seats",-}'::regclass[]
SELECT relname FROM pg_class WHERE oid = ANY ('{seats}'::regclass[])
SELECT '{missing}'::regclass[]
SELECT '{public,"\"Sales\""}'::regnamespace[], '{int4,-}'::regtype[], '{seats}'::text::regclass[]
SELECT ARRAY['seats'::regclass]::text, ARRAY['seats'::regclass]::text[], ARRAY['int4'::regtype]::varchar
SELECT ARRAY['seats']::text[]::regclass[], array_to_string(ARRAY['seats'::regclass, 'pg_class'], ',')
SELECT to_json(ARRAY['seats'::regclass])::text, concat(ARRAY['public'::regnamespace])
-- A stored literal does not follow the search path.
CREATE TABLE audit (id int, relations regclass[] DEFAULT '{seats}')
CREATE VIEW audited AS SELECT '{seats}'::regclass[] AS relations
SET search_path = "Sales", public
INSERT INTO audit VALUES (1) RETURNING relations
SELECT * FROM audited
