-- 13ff551 lost the collation in a field selection, and ignored the session zone's abbreviations.
CREATE TABLE stations (code text COLLATE "C");
CREATE UNIQUE INDEX ON stations (upper((ROW(code)).f1));
INSERT INTO stations VALUES ('öst');

CREATE TABLE departures (local_time timestamp CHECK (local_time AT TIME ZONE 'IST' <= '2026-07-01 06:00+00'));
INSERT INTO departures VALUES ('2026-07-01 08:00');
