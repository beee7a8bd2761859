PREPARE prefix(int) AS SELECT substring('abcdef' FOR $1)
EXECUTE prefix(3)
PREPARE minutes AS SELECT INTERVAL $1 MINUTE
PREPARE day AS SELECT DATE $1
PREPARE number AS SELECT INTEGER $1
CREATE VIEW one_row AS SELECT 1 AS n
SELECT pg_get_viewdef('one_row') = pg_get_viewdef('one_row'::regclass), pg_get_viewdef('public.one_row', true) LIKE '%SELECT%', pg_get_viewdef('pg_class'), pg_get_viewdef(0)
SELECT pg_get_viewdef('absent')
SELECT proargnames, proargmodes, proallargtypes FROM pg_proc WHERE proname = 'absent'
GRANT SELECT ON one_row TO PUBLIC
SELECT has_table_privilege('public', 'one_row', 'select'), has_table_privilege('public', 'one_row', 'insert')
SELECT has_table_privilege('pg_class', 'select with grant option'), has_table_privilege('one_row', 'UPDATE WITH GRANT OPTION')
SELECT has_table_privilege('public', 'one_row', 'select with grant option'), has_table_privilege('public', 'one_row', 'insert with grant option, select')
SELECT has_table_privilege('public', 'pg_class', 'select with grant option'), has_table_privilege('public', 'pg_class', 'select')
SELECT has_table_privilege('one_row', 'usage with grant option')
SELECT has_table_privilege('one_row', 'select  with grant option')
CREATE SEQUENCE numbers
SELECT has_sequence_privilege('numbers', 'usage with grant option'), has_sequence_privilege('public', 'numbers', 'usage with grant option')
CREATE VIEW "2024" AS SELECT 1 AS n
SELECT pg_get_viewdef('2024') IS NULL
SELECT pg_get_serial_sequence('absent.seats', 'id')
