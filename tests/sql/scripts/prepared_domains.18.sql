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
