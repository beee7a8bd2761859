-- The variable of a closed cursor keeps its name, which no later cursor gets.
CREATE FUNCTION read_cursors(reopens bool) RETURNS int LANGUAGE plpgsql AS $$ DECLARE a CURSOR FOR SELECT 1; b CURSOR FOR SELECT 2; result int; BEGIN OPEN a; CLOSE a; OPEN b; IF reopens THEN OPEN a; END IF; FETCH a INTO result; RETURN result; END $$
SELECT read_cursors(true)
SELECT read_cursors(false)
CREATE FUNCTION open_cursor(n int) RETURNS refcursor LANGUAGE plpgsql AS $$ DECLARE result refcursor; BEGIN OPEN result FOR SELECT n; RETURN result; END $$
BEGIN
SELECT open_cursor(1) = open_cursor(2)
CREATE TABLE cursor_names AS SELECT open_cursor(3)::text AS name
CLOSE ALL
SELECT count(*) FROM cursor_names, generate_series(1, 5) n WHERE open_cursor(n)::text = name
ROLLBACK
-- A loop over no rows assigns NULL, and every exit of a loop sets FOUND.
CREATE FUNCTION run_empty_loops(OUT a int, OUT b int, OUT c int, OUT d int, OUT e int) LANGUAGE plpgsql AS $$ DECLARE item record; BEGIN a := 1; b := 2; d := 4; e := 5; FOR a, b IN SELECT 1, 2 WHERE false LOOP END LOOP; FOR item IN SELECT 3 AS n WHERE false LOOP END LOOP; c := item.n; FOR d IN EXECUTE 'SELECT 1 WHERE false' LOOP END LOOP; FOREACH e IN ARRAY '{}'::int[] LOOP END LOOP; END $$
SELECT * FROM run_empty_loops()
CREATE FUNCTION leave_loops(OUT a bool, OUT b bool, OUT c bool, OUT d bool) LANGUAGE plpgsql AS $$ BEGIN <<found_one>> BEGIN FOR i IN 1..2 LOOP EXIT found_one; END LOOP; END; a := FOUND; <<rows>> FOR i IN 1..2 LOOP b := FOUND; FOR j IN 1..2 LOOP PERFORM WHERE false; CONTINUE rows WHEN j = 1; END LOOP; END LOOP; <<endless>> LOOP FOR i IN 1..2 LOOP PERFORM WHERE false; EXIT endless WHEN i = 3; d := FOUND; EXIT endless WHEN i = 2; END LOOP; END LOOP; c := FOUND; END $$
SELECT * FROM leave_loops()
-- Only statements that process rows set ROW_COUNT.
CREATE TABLE seats (id int, is_free bool)
CREATE PROCEDURE do_nothing() LANGUAGE plpgsql AS 'BEGIN END'
CREATE FUNCTION count_rows(OUT a int, OUT b int, OUT c int) LANGUAGE plpgsql AS $$ BEGIN INSERT INTO seats VALUES (1, true), (2, true); CALL do_nothing(); GET DIAGNOSTICS a = ROW_COUNT; DO 'BEGIN END'; GET DIAGNOSTICS b = ROW_COUNT; EXECUTE 'CALL do_nothing()'; GET DIAGNOSTICS c = ROW_COUNT; END $$
SELECT * FROM count_rows()
-- Only a statement that is itself a write must not return several rows to INTO.
CREATE FUNCTION book_seats(OUT first_id int, OUT row_count int) LANGUAGE plpgsql AS $$ BEGIN WITH booked AS (UPDATE seats SET is_free = false RETURNING id) SELECT id INTO first_id FROM booked ORDER BY id; GET DIAGNOSTICS row_count = ROW_COUNT; END $$
SELECT * FROM book_seats()
DO $$ DECLARE n int; BEGIN UPDATE seats SET is_free = true RETURNING id INTO n; END $$
SELECT count(*) FROM seats WHERE is_free
-- The input of an interval follows the fields of its target.
CREATE FUNCTION read_intervals(OUT a interval, OUT b interval, OUT c interval) LANGUAGE plpgsql AS $$ DECLARE days interval day := '3'; dwell interval minute to second; hours interval hour; BEGIN dwell := '1:30'; SELECT '2'::text INTO hours; a := days; b := dwell; c := hours; END $$
SELECT * FROM read_intervals()
-- A composite type has a row type and typed fields.
CREATE TYPE leg AS (origin text, minutes numeric(3, 1))
CREATE FUNCTION make_leg(duration leg.minutes%TYPE) RETURNS leg LANGUAGE plpgsql AS $$ DECLARE result leg%ROWTYPE; doubled public.leg.minutes%TYPE := 2 * duration; BEGIN result.minutes := doubled; RETURN result; END $$
SELECT * FROM make_leg(1.26)
-- Variables have the collation of their column, or of the call.
CREATE TABLE stations (name text COLLATE "C", label text)
CREATE FUNCTION capitalize() RETURNS trigger LANGUAGE plpgsql AS $$ DECLARE copied stations.name%TYPE := NEW.name; BEGIN NEW.label := upper(NEW.name) || upper(NEW.label) || upper(copied); RETURN NEW; END $$
CREATE TRIGGER capitalize BEFORE INSERT ON stations FOR EACH ROW EXECUTE FUNCTION capitalize()
INSERT INTO stations VALUES ('köln', 'süd') RETURNING label
CREATE FUNCTION get_upper(word text) RETURNS text LANGUAGE sql AS 'SELECT upper(word)'
CREATE FUNCTION get_uppers(word text) RETURNS text LANGUAGE plpgsql AS $$ DECLARE other text := 'ü'; BEGIN RETURN upper(word) || upper(other) || upper('ä') || get_upper(word); END $$
SELECT get_upper('ö'), get_upper('ö' COLLATE "C"), get_uppers('ö'), get_uppers(name) FROM stations
CREATE FUNCTION get_record_upper() RETURNS text LANGUAGE plpgsql AS $$ DECLARE item record; BEGIN SELECT name, 'ü' AS other INTO item FROM stations; RETURN upper(item.name) || upper(item.other); END $$
SELECT get_record_upper()
-- READ ONLY applies at once, also in callers, and ends with its subtransaction.
CREATE FUNCTION forbid_writes() RETURNS text LANGUAGE sql AS $$ SELECT set_config('transaction_read_only', 'on', true) $$
DO $$ BEGIN PERFORM forbid_writes(); INSERT INTO seats VALUES (3); END $$
DO $$ BEGIN SET LOCAL transaction_read_only = on; CREATE TABLE forbidden (); END $$
DO $$ BEGIN BEGIN PERFORM forbid_writes(); INSERT INTO seats VALUES (4); EXCEPTION WHEN read_only_sql_transaction THEN INSERT INTO seats VALUES (5); END; END $$
SELECT id FROM seats ORDER BY id
