-- Definitions and input that would otherwise be ignored, or read a value that does not exist.
CREATE TABLE fares (price int, twice int GENERATED ALWAYS AS (price * 2) STORED)
CREATE VIEW fare_view AS SELECT *, -price AS refund FROM fares
ALTER VIEW fare_view ALTER twice SET DEFAULT 1
INSERT INTO fare_view VALUES (1)
ALTER VIEW fare_view ALTER twice DROP DEFAULT
ALTER VIEW fare_view ALTER refund SET DEFAULT 1
INSERT INTO fare_view VALUES (1)
UPDATE fare_view SET price = DEFAULT
CREATE FUNCTION run_argument() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN EXECUTE TG_ARGV[0]; RETURN NEW; END'
CREATE TRIGGER early BEFORE UPDATE ON fares FOR EACH ROW WHEN (new.twice > 0) EXECUTE FUNCTION run_argument('SELECT')
CREATE TRIGGER early BEFORE UPDATE ON fares FOR EACH ROW WHEN (new.* IS DISTINCT FROM old.*) EXECUTE FUNCTION run_argument('SELECT')
CREATE TRIGGER early BEFORE UPDATE ON fares FOR EACH ROW WHEN (new.price > old.twice) EXECUTE FUNCTION run_argument('SELECT')
CREATE TRIGGER late AFTER INSERT ON fares REFERENCING NEW TABLE AS added FOR EACH ROW EXECUTE FUNCTION run_argument('CREATE VIEW copied AS TABLE added')
INSERT INTO fares VALUES (1)
CREATE OR REPLACE TRIGGER late AFTER INSERT ON fares REFERENCING NEW TABLE AS added FOR EACH ROW EXECUTE FUNCTION run_argument('CREATE TABLE copied AS TABLE added')
INSERT INTO fares VALUES (1)
TABLE copied
CREATE TABLE prices (price int)
ALTER TABLE fares INHERIT prices
SELECT * FROM json_populate_record(ROW(1, 2), '{"a": 3}') AS r (a text, b text)
SELECT * FROM json_populate_record(ROW(1, 2), '{"a": 3, "f2": 4}') AS r (a int, b int)
SELECT json_populate_record(fares, '{"price": 3}')::text FROM fares
SELECT 'null'::jsonb::int, 'null'::jsonb::bool, 'null'::jsonb::numeric
SELECT timetz '10:00 Europe/Paris'
SELECT time '10:00 Europe/Paris'
SELECT timetz '2024-07-01 10:00 Europe/Paris', timetz '10:00 Etc/GMT+3', timetz '10:00 CET'
SELECT macaddr '0a0b:0c0d:0e0f'
SELECT macaddr '0a.0b.0c.0d.0e.0f'
SELECT macaddr '0a0b.0c0d.0e0f', macaddr '0a0b0c:0d0e0f', macaddr '0a0b0c0d0e0f'
SET app."tenant-id" = 1
SELECT set_config('app.', '1', false)
SELECT set_config('app.tenant_1.é$', '1', false)
