CREATE DOMAIN amount AS int CHECK (VALUE > 0);
CREATE DOMAIN quantity AS int;
CREATE TABLE fares (id int PRIMARY KEY, price amount, discount amount);
INSERT INTO fares VALUES (1, 1, 1);
CREATE FUNCTION get_last_digit(anyelement) RETURNS int IMMUTABLE LANGUAGE plpgsql
    AS 'BEGIN RETURN $1 % 10; END';
CREATE FUNCTION get_first(anyelement, anyelement) RETURNS anyelement IMMUTABLE LANGUAGE plpgsql
    AS 'BEGIN RETURN $1; END';
CREATE AGGREGATE first(anyelement) (SFUNC = get_first, STYPE = anyelement, INITCOND = '1');
CREATE UNIQUE INDEX ON fares (get_last_digit(price));
CREATE UNIQUE INDEX ON fares (get_last_digit(get_first(discount, price)))
    WHERE get_last_digit(discount) > 0;
CREATE VIEW prices AS SELECT get_first(price, discount) AS price FROM fares;
CREATE VIEW copied_prices AS SELECT price FROM prices;
CREATE VIEW first_price AS SELECT first(price) FROM fares;
CREATE VIEW ids AS SELECT get_first(id, id) AS id FROM fares;
CREATE VIEW parsed_price AS SELECT price FROM jsonb_to_record('{"price": 1}') AS r(price quantity);
