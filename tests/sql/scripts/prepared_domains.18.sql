-- PREPARE fixes the base type, scale and length of a parameter's domain.
CREATE SCHEMA other
CREATE DOMAIN rate AS numeric(6, 2)
CREATE DOMAIN code AS varchar(3)
CREATE DOMAIN quantity AS int
CREATE DOMAIN other.rate AS numeric(6, 0)
CREATE DOMAIN other.code AS varchar(1)
CREATE DOMAIN other.quantity AS text
PREPARE echo (rate, code, quantity) AS SELECT $1::text, $2::text, $3::text, $4::int
SET search_path = other
EXECUTE echo(1.256, 'abc', 7, 8)
EXECUTE echo(1.256, 'abcd', 7, 8)
DEALLOCATE echo
PREPARE echo (rate, code, quantity) AS SELECT $1::text, $2::text, $3::text, $4::int
RESET search_path
EXECUTE echo(1.256, 'a', 'seven', 8)
EXECUTE echo(1.256, 'abc', 'seven', 8)
DEALLOCATE echo
-- It also fixes the domain itself, whose present constraints apply.
CREATE DOMAIN amount AS numeric(6, 2) CHECK (VALUE > 0)
CREATE DOMAIN other.amount AS text NOT NULL
PREPARE echo (amount, amount) AS SELECT $1, pg_typeof($1)::text
EXECUTE echo(1.256, NULL)
EXECUTE echo(-1, 1)
EXECUTE echo(1, 0.001)
SET search_path = other
EXECUTE echo(1.256, NULL)
RESET search_path
ALTER DOMAIN amount RENAME TO old_amount
EXECUTE echo(1.256, 1)
ALTER DOMAIN old_amount SET NOT NULL
EXECUTE echo(1, NULL)
PREPARE shorten AS SELECT $1::code, $2::rate, $2 + 0
EXECUTE shorten('abc', 1.256)
EXECUTE shorten('abcd', 1)
CREATE DOMAIN day_count AS interval day
PREPARE count_days (day_count) AS SELECT $1
EXECUTE count_days('5')
EXECUTE count_days('1 day 5 hours'::interval)
