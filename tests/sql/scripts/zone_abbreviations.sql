-- In the hour that Moscow skipped, MSK already had its new offset.
SET TimeZone = 'UTC'
CREATE TABLE times AS SELECT day + minutes * interval '1 minute' AS local_time FROM unnest('{1991-09-29, 2010-07-15, 2011-03-26 21:00, 2011-03-27, 2014-10-25 21:00, 2014-10-26}'::timestamp[]) day, generate_series(0, 210, 30) minutes
SELECT local_time, local_time AT TIME ZONE 'MSK', local_time AT TIME ZONE 'Europe/Moscow', local_time::timestamptz AT TIME ZONE 'msk', (local_time || ' MSK')::timestamptz FROM times ORDER BY 1
SELECT make_timestamptz(2011, 3, 27, 2, 30, 0, 'MSK'), make_timestamptz(2011, 3, 27, 1, 59, 60, 'MSK'), timestamp 'infinity' AT TIME ZONE 'MSK'
SELECT timestamptz '2011-03-27 01:59:60 MSK', timestamptz '2011-03-27 01:59:59.9999999 MSK', timestamptz '2014-10-26 00:59:59.9999999 MSK', timestamptz '2014-10-26 00:59:59.9999999 Europe/Moscow'
-- date_trunc uses the zone, with its summer time.
SELECT local_time, date_trunc('day', local_time::timestamptz, 'MSK'), date_trunc('year', local_time::timestamptz, 'MSK') FROM times ORDER BY 1
-- Another abbreviation has the later offset in both passes of a repeated hour.
SELECT utc_time, utc_time AT TIME ZONE 'YEKT', utc_time AT TIME ZONE 'Asia/Yekaterinburg' FROM generate_series(timestamptz '2014-10-25 18:30', '2014-10-25 21:30', '30 minutes') utc_time
