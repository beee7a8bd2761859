-- 13ff551 lost the collation in a field selection, and ignored the session zone's abbreviations.
CREATE TABLE stations (code text COLLATE "C");
CREATE UNIQUE INDEX ON stations (upper((ROW(code)).f1));
INSERT INTO stations VALUES ('öst');

CREATE TABLE departures (local_time timestamp CHECK (local_time AT TIME ZONE 'IST' <= '2026-07-01 06:00+00'));
INSERT INTO departures VALUES ('2026-07-01 08:00');

CREATE VIEW zones AS SELECT local_time AT TIME ZONE 'IST' AS shifted,
    (local_time AT TIME ZONE 'UTC') AT TIME ZONE ('C' || 'ST') AS local_time,
    date_trunc('day', local_time AT TIME ZONE 'NST', 'ist') AS day,
    make_timestamptz(2026, 7, 1, 8, 0, 0, 'CST') AS built,
    local_time AT TIME ZONE 'Japan' AS named
  FROM departures;
CREATE TABLE zones_results AS SELECT * FROM zones;
CREATE VIEW moscow AS SELECT local_time AT TIME ZONE 'MSK' FROM departures;
CREATE VIEW joined_zone AS SELECT (local_time || ' IST')::timestamptz FROM departures;

CREATE TABLE codes (
  code text COLLATE "C" CONSTRAINT lost_collation CHECK (upper(NULLIF(code, '')) <> ''),
  capitals text GENERATED ALWAYS AS (upper((ROW(code)).f1)) STORED,
  CONSTRAINT conflicting_collations CHECK (upper(code COLLATE "default" || '' COLLATE "C") <> ''),
  CONSTRAINT overridden_collation CHECK (upper(code COLLATE "default") <> code));
CREATE INDEX ON codes (lower((ROW(code)).f1));
INSERT INTO codes VALUES ('öÄ');
CREATE VIEW unicode_codes AS SELECT code, '' COLLATE "default" AS suffix FROM codes;
CREATE VIEW mixed_codes AS SELECT upper(code || suffix) FROM unicode_codes;
CREATE VIEW fields AS SELECT (codes).code FROM codes;
CREATE VIEW field_capitals AS SELECT upper(code) FROM fields;
CREATE VIEW merged_codes AS SELECT upper(code) FROM codes FULL JOIN stations USING (code);
CREATE VIEW kept_collations AS
  WITH RECURSIVE steps (code, step) AS (
    SELECT code, 1 FROM codes UNION ALL SELECT upper(code), 2 FROM steps WHERE step = 1)
  SELECT upper(code) AS joined, upper((SELECT min(code) FROM codes)) AS aggregated,
      upper((ARRAY[code])[1]) AS subscripted, upper(first_value(code) OVER ()) AS windowed,
      upper(element) AS unnested, upper(code::name) AS named, upper(column1) AS listed
    FROM steps JOIN codes USING (code), unnest(ARRAY[code]) element, LATERAL (VALUES (code)) list
    WHERE step = 2;
CREATE TABLE kept_collations_results AS SELECT * FROM kept_collations;

CREATE VIEW zone_text AS SELECT '2026-07-01 12:00 IST'::text AS body;
CREATE VIEW zone_input AS SELECT ARRAY[body]::timestamptz[] FROM zone_text;
