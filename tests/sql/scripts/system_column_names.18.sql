-- A table cannot have a column with the name of a system column. A view can.
CREATE TABLE areas (id int, xmin int)
CREATE TABLE areas (xmax int)
CREATE TABLE areas AS SELECT 1 AS ctid
CREATE TABLE areas (cmin) AS SELECT 1
SELECT 1 AS cmax INTO areas
CREATE TABLE areas (id int, "XMIN" int, oid int)
ALTER TABLE areas ADD tableoid int
ALTER TABLE areas ADD IF NOT EXISTS xmin int
ALTER TABLE areas RENAME id TO ctid
CREATE VIEW bounds AS SELECT id AS xmin, oid FROM areas
ALTER VIEW bounds RENAME oid TO xmax
SELECT xmin, xmax FROM bounds
CREATE TABLE copies AS SELECT * FROM bounds
