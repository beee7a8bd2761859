-- CREATE TABLE AS takes the collation of the branch that constant conditions select.
CREATE TABLE stations (name text, code text COLLATE "C")
INSERT INTO stations VALUES ('é', 'é')
CREATE TABLE labels AS SELECT CASE WHEN true THEN name ELSE code END AS a, CASE WHEN 1 = 2 THEN code WHEN NULL THEN code ELSE name END AS b, CASE WHEN false THEN name ELSE code END AS c, CASE WHEN name = 'é' THEN name WHEN true THEN name ELSE code END AS d FROM stations
SELECT upper(a), upper(b), upper(c), upper(d) FROM labels
CREATE TABLE others AS SELECT CASE WHEN true THEN 'é' ELSE code END AS a, CASE WHEN random() < 2 THEN name ELSE code END AS b, CASE WHEN now() IS NOT NULL THEN name ELSE code END AS c, CASE WHEN true THEN CASE WHEN 'a' < 'b' THEN name ELSE code END END AS d, CASE WHEN true THEN name ELSE name COLLATE "C" END AS e FROM stations
SELECT upper(a), upper(b), upper(c), upper(d), upper(e) FROM others
CREATE TABLE unfilled AS SELECT CASE WHEN true THEN name ELSE code END AS a FROM stations WITH NO DATA
INSERT INTO unfilled VALUES ('é')
SELECT upper(a) FROM unfilled
CREATE MATERIALIZED VIEW stored AS SELECT CASE WHEN true THEN name ELSE code END AS a FROM stations
REFRESH MATERIALIZED VIEW stored
SELECT upper(a) FROM stored
CREATE VIEW computed AS SELECT CASE WHEN true THEN name ELSE code END AS a FROM stations
SELECT upper(a) FROM computed
