-- CREATE TABLE AS keeps the collation of each output.
CREATE TABLE names (plain text, ascii text COLLATE "C")
INSERT INTO names VALUES ('Ö', 'Ö')
CREATE TABLE copied_names AS SELECT plain, ascii, plain COLLATE "C" AS explicit, ascii || plain AS derived, length(ascii) FROM names
SELECT lower(plain), lower(ascii), lower(explicit), lower(derived) FROM copied_names
-- An array that is cast from an int2vector starts at subscript 0.
CREATE INDEX names_index ON names (ascii, plain)
SELECT (indkey::int2[])[0], (indkey::int[])[1], (indkey::text[])[2], (indkey::int2[]::int8[])[0:0] FROM pg_index WHERE indexrelid = 'names_index'::regclass
SELECT array_lower(keys, 1), array_upper(keys, 1), array_position(keys, 1), array_position(indkey, 2::int2), generate_subscripts(keys, 1), (keys[0:1])[1] FROM (SELECT indkey, indkey::int[] keys FROM pg_index WHERE indexrelid = 'names_index'::regclass) s
-- A float has at most 6 or 15 digits, and keeps its sign.
SELECT n, f, to_char(n, f), to_char(n::real, f) FROM unnest('{0,-0,-0.001,-0.4,0.5,1.25,123.456,99999.96,1234567.8,1e14,1e15,-1e17}'::float8[]) n, unnest('{990.00,FM990.00,FM9.99,9.99,999,0.9999999999999999999,999999999999999999.00,FM999999999999999999.99,999.}'::text[]) f ORDER BY n::text, f
