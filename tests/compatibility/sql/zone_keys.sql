CREATE TABLE departures (local_time timestamp, zone text);
CREATE UNIQUE INDEX ON departures ((local_time AT TIME ZONE 'MSK'));
CREATE INDEX ON departures ((local_time AT TIME ZONE zone));
INSERT INTO departures VALUES ('2011-03-27 02:30', 'MSK');

-- Both rows now have one key.
CREATE TABLE arrivals (local_time timestamp);
CREATE UNIQUE INDEX ON arrivals ((local_time AT TIME ZONE 'MSK'));
INSERT INTO arrivals VALUES ('2011-03-27 01:30'), ('2011-03-27 02:30');
