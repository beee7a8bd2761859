-- A routine changes an array in place, which no other holder of the array may notice.
CREATE FUNCTION append_values() RETURNS text LANGUAGE plpgsql AS $$ DECLARE seats numeric(4, 1)[]; copy numeric[]; BEGIN FOR n IN 1..3 LOOP copy := seats; seats := seats || n / 3.0; seats := array_append(seats, seats[1]); END LOOP; seats := seats || seats; seats := array_cat(seats, NULL); seats := seats || NULL::numeric; seats[16] := 1.26; seats[1] := NULL; RETURN seats::text || copy::text; END $$
SELECT append_values(), append_values()
CREATE FUNCTION change_argument(seats int[]) RETURNS int[] LANGUAGE plpgsql AS $$ DECLARE seat int; BEGIN FOREACH seat IN ARRAY seats LOOP seats := seats || seat; seats[1] := seats[1] + 1; END LOOP; seats[0] := 0; seats := seats || 9; RETURN seats; END $$
SELECT change_argument(seats), seats, change_argument('{7}') FROM (VALUES (ARRAY[1, 2]), (ARRAY[3])) trips(seats)
CREATE FUNCTION keep_after_error() RETURNS text LANGUAGE plpgsql AS $$ DECLARE names varchar(2)[] := '{a}'; BEGIN BEGIN names := names || '{b,long}'::varchar[]; EXCEPTION WHEN OTHERS THEN NULL; END; BEGIN names[4] := 'long'; EXCEPTION WHEN OTHERS THEN NULL; END; RETURN names; END $$
SELECT keep_after_error()
CREATE FUNCTION list_prefixes() RETURNS SETOF int[] LANGUAGE plpgsql AS $$ DECLARE seats int[] := '{0}'; other int[] := '{5}'; BEGIN FOR n IN 1..3 LOOP seats := seats || n; RETURN NEXT seats; END LOOP; seats := other || 1; RETURN NEXT seats; seats := seats || 1.6; RETURN NEXT seats; END $$
SELECT list_prefixes()
CREATE TYPE stop AS (name text, seats int[])
CREATE FUNCTION append_rows() RETURNS text LANGUAGE plpgsql AS $$ DECLARE stops stop[]; first stop; BEGIN FOR n IN 1..2 LOOP stops := stops || (n, '{1}')::stop; END LOOP; first := stops[1]; stops[1].seats[2] := 2; stops[4].name := 'last'; RETURN stops::text || first::text; END $$
SELECT append_rows()
-- With a copy for each element, this would exceed the statement timeout.
CREATE FUNCTION fill_arrays(size int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE first int[]; second int[]; third text[]; BEGIN FOR n IN 1..size LOOP first := first || n; second[n] := first[n]; third := array_append(third, n::text); END LOOP; RETURN cardinality(first) + second[size] + cardinality(third); END $$
SELECT fill_arrays(200000)
