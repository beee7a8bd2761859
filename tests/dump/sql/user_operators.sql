CREATE SCHEMA accounting;
SET search_path = accounting;
CREATE TYPE amount AS (cents int, currency text);
CREATE DOMAIN quantity AS int CHECK (VALUE > 0);
CREATE TABLE entries (id int PRIMARY KEY, zone text, cents int);
INSERT INTO entries VALUES (1, 'a', 10), (2, 'a', 20), (3, 'b', 30);

CREATE FUNCTION get_cents(value amount) RETURNS int IMMUTABLE RETURN (value).cents;
CREATE FUNCTION add_square(total int, value int) RETURNS int RETURN total + value * value;
CREATE FUNCTION add_entry(new_id quantity) RETURNS bigint
BEGIN ATOMIC
  INSERT INTO entries (id) VALUES (new_id) ON CONFLICT DO NOTHING;
  UPDATE entries SET cents = 0 WHERE id = new_id;
  SELECT count(*) FROM entries;
END;
CREATE AGGREGATE sum_squares(int) (SFUNC = add_square, STYPE = int, INITCOND = 0);
CREATE OPERATOR @ (RIGHTARG = amount, FUNCTION = get_cents);
CREATE DOMAIN email AS text;
CREATE DOMAIN price AS numeric(6, 2);
CREATE FUNCTION equals_email(a email, b email) RETURNS bool IMMUTABLE RETURN lower(a) = lower(b);
CREATE FUNCTION add_price(total price, value numeric) RETURNS price RETURN total + value;
CREATE OPERATOR = (LEFTARG = email, RIGHTARG = email, FUNCTION = equals_email);
CREATE AGGREGATE sum_prices(numeric) (SFUNC = add_price, STYPE = price, INITCOND = '0.00');
CREATE VIEW addresses AS SELECT 'A'::email = 'a'::email AS is_equal, 'A'::email = 'a'::text AS is_same;
CREATE CAST (amount AS int) WITH FUNCTION get_cents AS ASSIGNMENT;

CREATE VIEW converted AS SELECT @ '(3,EUR)'::amount AS size, '(4,EUR)'::amount::int AS cents;
CREATE VIEW subtotals AS
  SELECT zone, grouping(zone), sum_squares(cents) FROM entries
  GROUP BY GROUPING SETS ((zone), ());
CREATE VIEW neighbors AS
  SELECT sum(id) OVER (ORDER BY cents RANGE BETWEEN 10 PRECEDING AND CURRENT ROW EXCLUDE CURRENT ROW)
  FROM entries;
CREATE VIEW credits WITH (security_invoker = true) AS
  SELECT * FROM entries WHERE cents > 0 WITH LOCAL CHECK OPTION;
ALTER VIEW credits ALTER cents SET DEFAULT 1;
GRANT SELECT (id), UPDATE (zone) ON entries TO PUBLIC;

CREATE FUNCTION ignore_event() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN END';
CREATE EVENT TRIGGER ignore_event ON ddl_command_end WHEN TAG IN ('CREATE TABLE')
  EXECUTE FUNCTION ignore_event();
RESET search_path;
