-- An operator on a domain applies exactly to operands of that domain.
CREATE DOMAIN email AS text
CREATE DOMAIN login AS varchar
CREATE FUNCTION equals_email(email, email) RETURNS bool LANGUAGE sql IMMUTABLE AS 'SELECT lower($1) = lower($2)'
CREATE FUNCTION equals_login(login, login) RETURNS bool LANGUAGE sql IMMUTABLE AS 'SELECT lower($1) = lower($2)'
CREATE OPERATOR = (LEFTARG = email, RIGHTARG = email, FUNCTION = equals_email)
CREATE OPERATOR = (LEFTARG = login, RIGHTARG = login, FUNCTION = equals_login)
CREATE OPERATOR === (LEFTARG = email, RIGHTARG = email, FUNCTION = equals_email)
CREATE TABLE users (address email PRIMARY KEY, name login, alias varchar)
INSERT INTO users VALUES ('Ada@x', 'Ada', 'Ada'), ('ADA@x', 'ADA', 'ADA')
SELECT count(*) FROM users WHERE address = 'ada@x'::email
SELECT count(*) FROM users WHERE address = 'ada@x'
SELECT count(*) FROM users WHERE 'ada@x' = address
SELECT count(*) FROM users WHERE address = 'ada@x'::text
SELECT count(*) FROM users WHERE address OPERATOR(pg_catalog.=) 'ada@x'
SELECT count(*) FROM users WHERE address IN ('ada@x', 'ADA@x')
SELECT count(*) FROM users WHERE address::text === 'ada@x'::text
SELECT count(*) FROM users a JOIN users b ON a.address = b.address
SELECT name = 'ada', alias = 'ada', alias = 'ada'::varchar, name = 'ada'::varchar FROM users
SELECT oprname, oprleft::regtype::text, oprright::regtype::text FROM pg_operator WHERE oid >= 16384 ORDER BY 1, 2
CREATE DOMAIN amount AS numeric(6, 2)
CREATE FUNCTION add_amount(amount, numeric) RETURNS amount LANGUAGE sql IMMUTABLE AS 'SELECT $1 + $2'
CREATE AGGREGATE total(numeric) (SFUNC = add_amount, STYPE = amount, INITCOND = '0.005')
SELECT aggtranstype::regtype::text FROM pg_aggregate WHERE aggfnoid::oid >= 16384
