CREATE TABLE paths AS SELECT * FROM unnest(ARRAY['$', '$.a[*]', '$.a[0, 1 to last]', '$.a[last - 1]', '$.*', '$.**', 'strict $.**.c', '$.b.c', 'strict $.b.c', '$.a[9]', 'strict $.a[9]', '$.n[0]', '$.a ? (@ > 1 && @ != 3 || @ == "x")', '$.b[*] ? (exists (@.d)).c', '$.a[*] ? ((@ > 1) is unknown)', '$.a[*] ? (!(@ == null))', '$.n * 2 + -1.5', '(-$.n + 1).abs()', '$.n / 0', '$.a.size()', '$.a[*].type()', '$.n.floor()', '$.n.string().double()', '$.s starts with "Ra"', '$.s ? (@ like_regex "^r.*l$" flag "i")', '$.a[*] > $minimum', 'strict $.a[*] > 1', '$."a b"']::jsonpath[]) WITH ORDINALITY AS items (path, id);
SELECT path, jsonb_path_query_array(document, path, '{"minimum": 2}', true), jsonb_path_exists(document, path, '{"minimum": 2}', true) FROM paths, CAST('{"a": [1, 2, 3, "x", null], "b": [{"c": 1}, {"c": 2, "d": 0}], "n": 2.5, "s": "Rail"}' AS jsonb) document ORDER BY id;
SELECT '{"a": 1}'::jsonb @? '$.a', '{"a": 1}'::jsonb @@ '$.a == 2', '{"a": 1}'::jsonb @@ '$.a', jsonb_path_query_first('[]', '$[0]'), jsonb_path_query('[1, 2]', '$[*]');
SELECT jsonb_path_query('{}', 'strict $.a');
SELECT jsonb_path_query('{}', '$missing');
SELECT jsonb_path_match('1', '$');
SELECT '@'::jsonpath;
SELECT '$ ? (1)'::jsonpath;
SELECT jsonb_insert('{"a": [0, 1]}', path::text[], '9', is_after) FROM unnest(ARRAY['{a,0}', '{a,-1}', '{a,7}', '{b}', '{x,y}'], ARRAY[false, true, false, true, true]) AS items (path, is_after);
SELECT jsonb_insert('{"a": 1}', '{a}', '2');
SELECT json_strip_nulls('{"a": null, "b": [null, {"c": null}]}'), jsonb_strip_nulls('[null, 1]', true), json_object('{a,1,b,NULL}'::text[]), jsonb_object('{a}', '{b}'), jsonb_exists('{"a": 1}', 'a');
SELECT jsonb_insert('{}', '{NULL}', '2');
SELECT path::jsonpath, jsonb_path_query('0', path::jsonpath) FROM unnest(ARRAY['2.e2', '2.', '.5', '2E+1', '- -2', '+-2', '1.5.type()', '2..type()']) path
SELECT '2.abs()'::jsonpath
SELECT '02'::jsonpath
SELECT '$ like_regex "a" flag "qxmii"'::jsonpath, '$ like_regex "a" flag ""'::jsonpath
SELECT '$ like_regex "a" flag "z"'::jsonpath
SELECT '$ like_regex $'::jsonpath
SELECT '"a"'::jsonb @? '$ ? (@ like_regex "(")'
-- A test of existence in lax mode needs only one item, and lets a sign skip what is not a number.
SELECT document @? path, jsonb_path_exists(document, path, '{}', true) FROM unnest('{"[\"a\", 1]", "[1, \"a\"]", "[\"a\"]", "[]", "[1, 0]"}'::jsonb[]) document, unnest('{"-$[*]", "+$", "strict -$[*]", "(-$[*]).abs()", "-(-$[*])", "$[*].abs()", "strict $[*].abs()"}'::jsonpath[]) path ORDER BY document::text, path::text
SELECT document @@ path FROM unnest('{"[\"a\", 1]", "[1, \"a\"]", "[\"a\"]"}'::jsonb[]) document, unnest('{"exists(-$[*])", "strict exists(-$[*])", "exists($[*].abs())", "strict exists($[*].abs())"}'::jsonpath[]) path ORDER BY document::text, path::text
