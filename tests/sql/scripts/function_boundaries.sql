SELECT ('{"a":{"b":1},"a":{"c":2}}'::json #> '{a,b}')::text, '{"a":{"b":1},"a":{"b":2}}'::json #>> '{a,b}'
SELECT json_extract_path_text('{"a":{"b":1},"a":3}', 'a', 'b'), '{"a":[4],"a":[]}'::json #>> '{a,0}'
SELECT '{"a":1,"a":null}'::json #>> '{a}', '{"a":{"b":1},"a":3}'::jsonb #>> '{a,b}', '[1]'::json #>> '{NULL}'
SELECT ln(1 + 1e-400), ln(1 - 3e-310), log(1 + 1e-400), ln(1 + 1e-101)
CREATE TABLE fares (id int, price numeric, departure timestamptz)
CREATE INDEX ON fares (quote_literal(id), quote_nullable(price), quote_literal(id::text))
CREATE INDEX ON fares (quote_literal(departure))
SELECT quote_literal(true), quote_literal('a''b'), quote_nullable(NULL), quote_nullable(NULL::int), quote_literal('a '::char(3))
SELECT column1 FROM (VALUES (2), (1) ORDER BY "*VALUES*".column1 LIMIT 1) v
