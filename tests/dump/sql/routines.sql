CREATE TABLE fares (id int PRIMARY KEY, price int, seller text);
CREATE FUNCTION add_tax(price int, rate numeric DEFAULT 0.2) RETURNS numeric
    LANGUAGE sql IMMUTABLE STRICT PARALLEL SAFE AS 'SELECT price * (1 + rate)';
CREATE FUNCTION list_fares(VARIADIC ids int[]) RETURNS TABLE (id int, price int)
    LANGUAGE sql STABLE SECURITY DEFINER ROWS 5 SET search_path = public, pg_temp
    AS 'SELECT id, price FROM fares WHERE id = ANY (ids)';
CREATE PROCEDURE count_fares(INOUT total bigint) LANGUAGE plpgsql
    AS 'BEGIN SELECT count(*) INTO total FROM fares; END';
CREATE FUNCTION raise_price() RETURNS trigger LANGUAGE plpgsql
    AS 'BEGIN NEW.price := NEW.price + TG_ARGV[0]::int; RETURN NEW; END';
COMMENT ON FUNCTION add_tax IS 'The gross price';
CREATE VIEW gross_fares AS SELECT id, price, add_tax(price, 0.1) FROM list_fares(1, 2);

CREATE TRIGGER add_fee BEFORE INSERT OR UPDATE OF price ON fares
    FOR EACH ROW WHEN (NEW.price > 0) EXECUTE FUNCTION raise_price(1);
CREATE CONSTRAINT TRIGGER check_late AFTER UPDATE ON fares INITIALLY DEFERRED
    FOR EACH ROW EXECUTE FUNCTION raise_price(0);
CREATE TRIGGER replace_insert INSTEAD OF INSERT ON gross_fares
    FOR EACH ROW EXECUTE FUNCTION raise_price(0);
ALTER TABLE fares DISABLE TRIGGER check_late;
COMMENT ON TRIGGER add_fee ON fares IS 'A restore must not fire this';
INSERT INTO fares VALUES (1, 10, 'ada');

CREATE POLICY own_fares ON fares FOR UPDATE USING (seller = current_user) WITH CHECK (price > 0);
ALTER TABLE fares ENABLE ROW LEVEL SECURITY;
