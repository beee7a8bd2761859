-- Consecutive subscripts address dimensions, unless parentheses separate them.
CREATE TABLE journeys (id int, stops int[], data jsonb, CHECK (stops[1:2][2:2] = '{}'))
INSERT INTO journeys VALUES (1, '{10,20,30}', '{"a": [1, 2]}'), (2, NULL, NULL)
SELECT stops[1:2][2:2], (stops[1:2])[2:2], stops[2:3][1], (stops[2:3])[1], stops[1][1], stops[1:2][NULL:1], data['a'][1] FROM journeys ORDER BY id
-- NULLIF converts no date or timestamp.
SELECT nullif(date '2024-05-02', timestamp '2024-05-01 10:00'), nullif(timestamp '2024-03-31 02:30', now()), nullif(date '2024-05-02', timestamp '2024-05-02'), nullif(1, 2.5), nullif(time '10:00', interval '1 hour')
-- The merged column of an inner join is the input that needs no cast.
SELECT amount FROM (SELECT 20 AS amount) a JOIN (SELECT 20.00 AS amount) b USING (amount)
SELECT amount FROM (SELECT 20::numeric(4, 1) AS amount) a NATURAL JOIN (SELECT 20.00 AS amount) b
SELECT amount FROM (SELECT 20 AS amount) a LEFT JOIN (SELECT 20.00 AS amount) b USING (amount)
-- A recursive term cannot change a type modifier.
WITH RECURSIVE p (amount) AS (SELECT 1.0::numeric(5, 1) UNION ALL SELECT amount * 1.55 FROM p WHERE amount < 2) TABLE p
WITH RECURSIVE p (amount) AS (SELECT 1.0::numeric(5, 1) UNION ALL SELECT (amount * 1.55)::numeric(5, 1) FROM p WHERE amount < 2) TABLE p
WITH RECURSIVE p (amount) AS (SELECT 1.0 UNION ALL SELECT (amount * 1.55)::numeric(5, 1) FROM p WHERE amount < 2) TABLE p
-- The first comparison of BETWEEN decides the type of a parameter.
PREPARE has_seat AS SELECT $1 BETWEEN 1 AND 60::smallint, $2 NOT BETWEEN SYMMETRIC current_date AND now()
EXECUTE has_seat(12, '2001-01-01')
PREPARE has_pair AS SELECT ($1, 2) BETWEEN (1, 1) AND (5::bigint, 1)
EXECUTE has_pair(3)
-- A type name takes a literal, and no parameter.
PREPARE add_minutes AS SELECT INTERVAL $1 MINUTE
PREPARE find_day AS SELECT DATE $1
-- A concatenation is immutable if the cast of its operand to text is.
CREATE TABLE seats (coach text, number int, sold timestamptz, code text GENERATED ALWAYS AS ('S' || number || true) STORED)
CREATE UNIQUE INDEX ON seats ((coach || '-' || number))
CREATE INDEX ON seats ((coach || sold))
INSERT INTO seats VALUES ('A', 1) RETURNING code, 1.50 || coach, coach || 'pg_class'::regclass, coach || ROW(1, 'a b')
INSERT INTO seats VALUES ('A', 1)
-- A default can round to the end of the range of timestamp.
ALTER TABLE seats ADD valid_until timestamp(0) DEFAULT '294276-12-31 23:59:59.999999'
UPDATE seats SET number = 2 RETURNING valid_until > '2100-01-01'
SELECT format('%*s|%-*s|%*s|%s', 3, 'a', 3, 'b', -3, 'c', 'd'), format('%2$*1$s|%*1$s|%--3s', 4, 'a', 'b'), format('%*s', NULL, 'a')
SELECT format('%*s', 'wide', 'a')
SELECT format('%*s', 3)
SELECT jsonb_extract_path('{"a": {"b": 1}}', VARIADIC ARRAY['a'::text, 'b'::text])
