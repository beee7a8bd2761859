-- Two fields with a decimal point are minutes and seconds, whatever follows the point.
SELECT interval '02:30.0', interval '02:30.', interval '-1 day 02:30.000', interval '02:30'
SELECT interval '1.5:30'
-- AM and PM apply to the written hour, before rounding.
SELECT timestamp '05/01/2024 11:59:59.9999999 PM', timestamp '2024-05-01 11:59:59.9999999 AM', timestamp '2024-05-01 12:59:60 AM'
SELECT time '11:59:60 PM', time '11:59:59.9999999 AM', time '12:59:59.9999999 PM', time '00:15 PM'
SELECT time '13:00 AM'
-- A hyphen after a date with hyphens is no sign.
SELECT timestamp '2024-01-15-10:30:00'
SELECT timestamptz '15-Jan-2024-08:15'
SELECT timestamptz '01/15/2024-09:05', timestamptz '2024-01-15 -09:05', timestamptz '2024-01-15+09:05'
-- The fields of an interval give a zone offset its unit.
SET TIME ZONE INTERVAL '2' HOUR
SELECT timestamptz '2024-07-01 10:00', current_setting('TimeZone')
SET TIME ZONE INTERVAL '-03:30' HOUR
SELECT timestamptz '2024-07-01 10:00', current_setting('TimeZone')
SET TIME ZONE INTERVAL '90' HOUR TO MINUTE
SELECT timestamptz '2024-07-01 10:00', current_setting('TimeZone')
SET TIME ZONE INTERVAL(0) '05:30:00.6'
SELECT timestamptz '2024-07-01 10:00', current_setting('TimeZone')
SET TIME ZONE INTERVAL 'east' HOUR
-- A hyphen joins AM or PM to the offset, and the whole names a POSIX zone.
SELECT timestamptz '2024-05-01 10:00 PM-05:30', timestamptz '2024-05-01 10:00 PM -05:30', timestamptz '2024-05-01 10:00 PM+05:30', time '10:00 PM-05'
SELECT timestamptz '10:00 PM-05 2024-05-01'
-- MSK has its new offset in the hour that Moscow skipped.
SELECT timestamptz '2011-03-27 01:59 MSK', timestamptz '2011-03-27 02:30 MSK', timestamptz '2011-03-27 03:00 MSK', timestamptz '2011-03-27 01:59:59.9999999 MSK', date_trunc('day', timestamptz '2011-03-27 02:30+00', 'MSK'), timestamptz '2011-03-27 02:30 UTC' AT TIME ZONE 'MSK'
-- A stored literal at 24:00 is the written day as a date, and the next one as a timestamp.
CREATE TABLE periods (last_day date, end_time timestamptz)
INSERT INTO periods VALUES ('2030-01-01', '2000-01-01'), ('2030-01-02', '2000-01-01'), ('2000-01-01', '2030-01-01 18:30+00')
CREATE VIEW period_ends AS SELECT last_day, '2030-01-01 24:00 Asia/Kolkata' IN (last_day, end_time) AS is_end FROM periods
SELECT * FROM period_ends ORDER BY 1
