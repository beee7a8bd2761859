"""Generates locking queries that are fetched in parts, and compares the locked and returned rows.

The first output of each query is the id of the seat that it locks. No other clause rejects a locked
seat, so the locked seats are exactly the fetched ones, whatever the plan.
"""

from collections import Counter
from random import Random

import psycopg

SEAT_COUNT = 12
SCHEMA = f"""
DROP TABLE IF EXISTS seat, coach; DROP SEQUENCE IF EXISTS calls; CREATE SEQUENCE calls;
CREATE TABLE coach (id int PRIMARY KEY, code int);
CREATE TABLE seat (id int PRIMARY KEY, coach_id int, price int, note text);
INSERT INTO coach SELECT id, id % 3 FROM generate_series(0, 5) id;
INSERT INTO seat SELECT id, id % 3, id * 7 % 13, repeat('x', {{note_size}})
    FROM generate_series(1, {SEAT_COUNT}) id"""
SEAT_JOINS = [
    "",
    "JOIN coach c{n} ON c{n}.id = {seat}.coach_id",
    "JOIN coach c{n} ON c{n}.code = {seat}.coach_id",
    "JOIN coach c{n} ON c{n}.id = 1",
    "LEFT JOIN coach c{n} ON c{n}.id BETWEEN {seat}.id AND {seat}.id + 1",
    "LEFT JOIN LATERAL generate_series(2, {seat}.id % 4) c{n} ON true",
    "CROSS JOIN (VALUES (1), (2)) c{n}",
]
CONDITIONS = [
    "true",
    "price > 3",
    "seat.id IN (2, 3, 5, 7, 11)",
    "(seat.id < 4 OR seat.id = 9)",
    "seat.coach_id IN (SELECT code FROM coach WHERE id < 2)",
    "seat.id > (SELECT nextval('calls'))",
    "seat.id NOT IN (SELECT nextval('calls') FROM coach)",
    "seat.id <> (SELECT id FROM coach WHERE id = 1 FOR SHARE)",
]
PLAN_CHANGES = [
    "INSERT INTO coach SELECT max(id) + 100 + generate_series(1, 5000), -1 FROM coach",
    "CREATE INDEX ON coach (code)",
    "CREATE INDEX ON seat (coach_id, price)",
    "CREATE INDEX ON seat (price)",
]


def make_join(random, seat, number):
    return random.choice(SEAT_JOINS).format(seat=seat, n=number)


def make_locking_query(random, locking_clause, conditions=CONDITIONS):
    order = random.choice(["", "ORDER BY seat.id", "ORDER BY seat.id DESC", "ORDER BY price"])
    limit = random.choice(["", "LIMIT 7", "LIMIT 100"]) if order else ""
    return (
        f"SELECT seat.id, coach_id, note FROM seat {make_join(random, 'seat', 0)}"
        f" WHERE {random.choice(conditions)} {order} {limit} {locking_clause}"
    )


def make_query(random, locking_clause):
    query = make_locking_query(random, locking_clause)
    joins = f"{make_join(random, 'free', 1)} {make_join(random, 'free', 2)}"
    # The order of the calls in two inputs depends on the plan.
    second_query = make_locking_query(random, locking_clause, CONDITIONS[:5])
    coach_seats = f"SELECT id FROM seat WHERE coach_id = coach.id ORDER BY price {locking_clause}"
    return random.choice(
        [
            query,
            f"SELECT * FROM ({query}) free {joins}",
            f"WITH free AS ({query}) SELECT * FROM free {joins} WHERE free.id > 0",
            f"SELECT id, generate_series(0, id % 3) FROM ({query}) free",
            f"SELECT * FROM ({query}) free UNION ALL SELECT * FROM ({second_query}) other",
            f"SELECT free.id, coach.id FROM coach, LATERAL ({coach_seats} LIMIT 3) free",
            f"SELECT ({coach_seats} LIMIT 1) FROM coach WHERE id < 3",
            f"SELECT id, row_number() OVER () > 0 FROM ({query}) free",
            f"WITH free AS ({query}) TABLE free UNION ALL TABLE free",
            f"WITH free AS ({query}) SELECT free.id FROM coach, free WHERE coach.id < 2",
            f"SELECT id, length(first_value(note) OVER ()) FROM ({query}) free",
            f"SELECT free.id FROM ({query}) free LEFT JOIN"
            " (SELECT * FROM coach WHERE id < 6 FOR SHARE) shared ON code = coach_id",
        ]
    )


def list_locked_seats(connection):
    rows = connection.execute("SELECT id FROM seat FOR UPDATE SKIP LOCKED").fetchall()
    return set(range(1, SEAT_COUNT + 1)) - {seat_id for (seat_id,) in rows}


def check_cursor(random, reader, observer, change_primary):
    isolation_level = random.choice(["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"])
    # Otherwise two-phase locking locks what the query scans, and excludes the observer's inserts.
    wait_action = "SKIP LOCKED" if isolation_level == "SERIALIZABLE" else ""
    note_size = random.choice([1, 1, 1, 100_000])
    query = make_query(random, f"FOR UPDATE OF seat {wait_action}")
    plan_changes = PLAN_CHANGES[isolation_level == "SERIALIZABLE" :]
    observer.execute(SCHEMA.format(note_size=note_size))
    expected_rows = observer.execute(query).fetchall()
    observer.execute("SELECT setval('calls', 1, false)")
    rows = []
    with reader.transaction():
        reader.execute(f"SET TRANSACTION ISOLATION LEVEL {isolation_level}")
        reader.execute(f"DECLARE seats CURSOR FOR {query}")
        while batch := reader.execute(f"FETCH {random.choice([1, 1, 2, 5])} seats").fetchall():
            rows += batch
            assert list_locked_seats(observer) == {row[0] for row in rows}, (isolation_level, query)
            if random.random() < 0.05:
                observer.execute(random.choice(plan_changes))
            if random.random() < 0.005:
                change_primary()
    # A LIMIT may end among the joined rows of one seat, whose other columns are not selected.
    is_equal = Counter(rows) == Counter(expected_rows)
    assert is_equal, (isolation_level, query, [row[0] for row in rows])


def check_locking_cursors(uri, seed, cursor_count, change_primary):
    random = Random(seed)
    with (
        psycopg.connect(uri, autocommit=True, prepare_threshold=None) as reader,
        psycopg.connect(uri, autocommit=True, prepare_threshold=None) as observer,
    ):
        observer.execute("SET lock_timeout = '30s'")
        for _ in range(cursor_count):
            check_cursor(random, reader, observer, change_primary)
