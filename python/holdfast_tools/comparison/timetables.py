"""Window functions, recursive searches, ranges and partitions, on a railway's timetable."""

from holdfast_tools.comparison.measurement import Comparison
from holdfast_tools.comparison.parcels import make_skewed, make_uniform

CHANGE = """JOIN calls c ON c.station_id = b.station_id
    AND c.departs_at BETWEEN b.departs_at + '5 min' AND b.departs_at + '30 min'"""
QUERIES = {
    "departure board": """SELECT departs_at, line, (SELECT name FROM calls JOIN stations s
        ON s.id = station_id WHERE trip_id = t.id ORDER BY position DESC LIMIT 1) FROM calls
        JOIN trips t ON t.id = trip_id WHERE station_id = 3 AND departs_at >= '2031-03-05 08:00'
        ORDER BY 1, 2, 3 LIMIT 20""",
    "direct trips": """SELECT a.trip_id, a.departs_at, b.departs_at FROM calls a JOIN calls b
        ON b.trip_id = a.trip_id AND b.position > a.position WHERE a.station_id = 2
        AND b.station_id = 5 AND a.departs_at::date = '2031-03-05' ORDER BY 2, 3, 1""",
    "one change": f"""SELECT count(*), min(d.departs_at) FROM calls a
        JOIN calls b ON b.trip_id = a.trip_id AND b.position > a.position {CHANGE}
        JOIN calls d ON d.trip_id = c.trip_id AND d.position > c.position
        WHERE a.station_id = 20 AND d.station_id = 31
        AND a.departs_at BETWEEN '2031-03-05 06:00' AND '2031-03-05 12:00'""",
    "reachable stations": f"""WITH RECURSIVE reached (station_id, departs_at, change_count) AS (
        SELECT 9, timestamp '2031-03-05 08:00', 0 UNION
        SELECT d.station_id, d.departs_at, change_count + 1 FROM reached b {CHANGE}
        JOIN calls d ON d.trip_id = c.trip_id AND d.position > c.position WHERE change_count < 3)
        SELECT station_id, min(departs_at) FROM reached GROUP BY 1 ORDER BY 1""",
    "paths without cycles": """WITH RECURSIVE paths (station_id, path, length) AS (
        SELECT 1, ARRAY[1], 0::float8 UNION ALL
        SELECT target_id, path || target_id, paths.length + t.length FROM paths JOIN tracks t
        ON source_id = station_id WHERE target_id <> ALL (path) AND cardinality(path) < 9)
        SELECT count(*), min(length) FILTER (WHERE station_id = 77) FROM paths""",
    "station tree": """WITH RECURSIVE tree AS (SELECT id, name AS path FROM stations WHERE id = 1
        UNION ALL SELECT s.id, path || '/' || name FROM tree JOIN stations s ON hub_id = tree.id)
        SELECT count(*), max(path) FROM tree""",
    "next departures of each station": """SELECT count(*), max(departs_at) FROM stations s,
        LATERAL (SELECT departs_at FROM calls WHERE station_id = s.id
            AND departs_at > '2031-03-09' ORDER BY 1 LIMIT 3) next_calls""",
    "running times": """SELECT avg(gap), max(gap) FROM (SELECT departs_at - lag(departs_at)
        OVER (PARTITION BY trip_id ORDER BY position) AS gap FROM calls) gaps""",
    "running sums": """SELECT max(load), avg(share) FROM (SELECT sum(boardings) OVER trip AS load,
        100 * boardings / (1 + sum(boardings) OVER (PARTITION BY trip_id)) AS share FROM calls
        WINDOW trip AS (PARTITION BY trip_id ORDER BY position)) loads""",
    "moving maximum": """SELECT sum(peak) FROM (SELECT max(boardings) OVER (PARTITION BY station_id
        ORDER BY departs_at, trip_id, position ROWS 20 PRECEDING) AS peak FROM calls
        WHERE station_id BETWEEN 2 AND 30) peaks""",
    "percentiles": """SELECT position, percentile_cont(0.9) WITHIN GROUP (ORDER BY boardings)
        FROM calls GROUP BY 1 ORDER BY 1""",
    "stop patterns": """SELECT count(DISTINCT pattern) FROM (SELECT string_agg(station_id::text,
        '-' ORDER BY position) AS pattern FROM calls GROUP BY trip_id) patterns""",
    "deviation": """SELECT position, stddev(boardings), bool_or(boardings > 90) FROM calls
        GROUP BY 1 ORDER BY 1""",
    "hours without gaps": """SELECT hour, count(trip_id) FROM generate_series(timestamp
        '2031-03-01', '2031-03-08', '1 hour') hour LEFT JOIN calls ON station_id = 4
        AND departs_at >= hour AND departs_at < hour + '1 hour' GROUP BY 1 ORDER BY 1""",
    "either of two indexes": """SELECT count(*), sum(boardings) FROM calls
        WHERE station_id = 900 OR trip_id = 77""",
    "set difference": """SELECT count(*) FROM (SELECT trip_id FROM calls WHERE boardings > 50
        EXCEPT SELECT trip_id FROM calls WHERE station_id = 1) trips""",
    "occupied at one time": """SELECT count(*), sum(platform) FROM occupations
        WHERE period @> timestamp '2031-03-05 08:00'""",
    "overlapping occupations": """SELECT count(*) FROM occupations a JOIN occupations b
        ON a.period && b.period AND a.platform = b.platform AND a.id <> b.id WHERE a.id < 1000""",
    "one partition": """SELECT cause, count(*), sum(seconds) FROM delays
        WHERE day >= '2031-05-03' AND day < '2031-05-20' GROUP BY 1 ORDER BY 1""",
    "all partitions": """SELECT cause, date_trunc('month', day), avg(seconds) FROM delays
        GROUP BY 1, 2 ORDER BY 1, 2""",
    "key in all partitions": "SELECT day, seconds FROM delays WHERE trip_id = 99 ORDER BY 1, 2",
    "latest of all partitions": "SELECT * FROM delays ORDER BY day DESC, id DESC LIMIT 10",
    "join of partitions": """SELECT line, sum(seconds) FROM delays JOIN trips t ON t.id = trip_id
        WHERE cause = 'cause 2' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 5""",
    "average of floats": """SELECT cause, round(avg(seconds / 60::float8)::numeric, 6) FROM delays
        GROUP BY 1 ORDER BY 1""",
}


def load_timetables(comparison: Comparison) -> None:
    trip_count = comparison.scale_count(100_000)
    months = [f"'{2030 + index // 12}-{1 + index % 12}-01'" for index in range(37)]
    comparison.load_data(
        "CREATE TABLE stations (id int PRIMARY KEY, name text, hub_id int)",
        """CREATE TABLE tracks (source_id int, target_id int, length float8,
            PRIMARY KEY (source_id, target_id))""",
        "CREATE TABLE trips (id int PRIMARY KEY, line text)",
        """CREATE TABLE calls (trip_id int, position smallint, station_id int,
            departs_at timestamp, boardings int, PRIMARY KEY (trip_id, position))""",
        "CREATE TABLE occupations (id int PRIMARY KEY, platform int, period tsrange)",
        """CREATE TABLE delays (day date, id bigint, trip_id int, cause text, seconds int,
            PRIMARY KEY (day, id)) PARTITION BY RANGE (day)""",
        *(
            f"CREATE TABLE delays_{index} PARTITION OF delays FOR VALUES FROM ({start}) TO ({end})"
            for index, (start, end) in enumerate(zip(months, months[1:], strict=False))
        ),
        """INSERT INTO stations SELECT n, 'Station ' || n, (n + 1) / 3
            FROM generate_series(1, 3000) n""",
        """INSERT INTO tracks SELECT id, 1 + (id * 7 + n * 531) % 3000, 2 + (id + n) % 40
            FROM stations, generate_series(1, 4) n""",
        f"INSERT INTO trips SELECT n, 'Line ' || n % 400 FROM generate_series(0, {trip_count}) n",
        f"""INSERT INTO calls SELECT n / 12, n % 12, {make_skewed(6007, 3000)},
            timestamp '2031-03-01' + (n / 12 * 7919 % 43200 + n % 12 * 9 + n % 5)
                * interval '1 min',
            {make_uniform(90001, 100)} FROM generate_series(0::bigint, {12 * trip_count}) n""",
        f"""INSERT INTO occupations SELECT n, n % 50, tsrange(start, start + (2 + n % 9) * minute)
            FROM generate_series(1::bigint, {2 * trip_count}) n, CAST('1 min' AS interval) minute,
            LATERAL (SELECT timestamp '2031-03-01' + n * 7919 % 43201 * minute AS start) times""",
        f"""INSERT INTO delays SELECT date '2030-01-01' + (n * 109 / {trip_count})::int, n,
            {make_uniform(350377, trip_count)}, 'cause ' || {make_skewed(31, 12)},
            {make_skewed(7001, 3600)} FROM generate_series(1::bigint, {10 * trip_count}) n""",
        "CREATE INDEX ON calls (station_id, departs_at)",
        "CREATE INDEX ON occupations USING gist (period)",
        "CREATE INDEX ON delays (trip_id)",
    )


def compare_timetables(comparison: Comparison) -> None:
    load_timetables(comparison)
    comparison.compare_queries(QUERIES)
