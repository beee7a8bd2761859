-- In a SECURITY DEFINER routine, the definer's attributes decide.
CREATE ROLE clerk;
CREATE FUNCTION set_replication_role(name text) RETURNS text LANGUAGE sql SECURITY DEFINER RETURN set_config('session_replication_role', name, true);
CREATE PROCEDURE select_replica_role() LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN SET LOCAL session_replication_role = replica; END $$;
SET ROLE clerk;
SELECT set_replication_role('local');
CALL select_replica_role();
SELECT set_config('session_replication_role', 'local', true);
RESET ROLE;
ALTER SCHEMA public OWNER TO clerk;
SET ROLE clerk;
CREATE FUNCTION disable_log() RETURNS text LANGUAGE sql SECURITY DEFINER RETURN set_config('log_statement', 'none', true);
RESET ROLE;
SELECT disable_log();
-- A materialized view has the rows that its creator sees, whoever refreshes it.
SET ROLE clerk;
CREATE TABLE fares AS SELECT generate_series(1, 3) AS price;
ALTER TABLE fares ENABLE ROW LEVEL SECURITY;
ALTER TABLE fares FORCE ROW LEVEL SECURITY;
CREATE POLICY cheap ON fares USING (price < 2);
CREATE MATERIALIZED VIEW visible_total AS SELECT sum(price) FROM fares;
RESET ROLE;
CREATE MATERIALIZED VIEW total AS SELECT sum(price) FROM fares;
REFRESH MATERIALIZED VIEW visible_total;
REFRESH MATERIALIZED VIEW total;
SELECT * FROM visible_total, total;
