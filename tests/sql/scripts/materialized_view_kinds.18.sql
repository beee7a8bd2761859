-- REFRESH replaces the rows of a materialized view, so nothing may treat it as a table.
CREATE MATERIALIZED VIEW zones AS SELECT 1 AS id
CREATE UNIQUE INDEX ON zones (id)
CREATE TABLE all_zones (id int) PARTITION BY LIST (id)
CREATE TABLE areas (id int)
CREATE FUNCTION do_nothing() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NULL; END $$
ALTER TABLE all_zones ATTACH PARTITION zones DEFAULT
ALTER TABLE zones INHERIT areas
ALTER TABLE areas INHERIT zones
CREATE TABLE small_zones () INHERITS (zones)
CREATE TABLE stations (zone int REFERENCES zones (id))
ALTER TABLE areas ADD FOREIGN KEY (id) REFERENCES zones (id)
CREATE TRIGGER log AFTER INSERT ON zones EXECUTE FUNCTION do_nothing()
CREATE POLICY own ON zones USING (true)
ALTER TABLE zones ENABLE ROW LEVEL SECURITY
TRUNCATE zones
REFRESH MATERIALIZED VIEW CONCURRENTLY zones
REINDEX TABLE zones
TABLE zones
