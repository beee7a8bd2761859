"""Expected failures: each test asserts the correct behavior for an open bug."""

import pytest
from distributed_database import SEAT_COUNT
from postgres_tools import query_column
from psycopg import errors

SCAN_COUNT = 800  # Of 100 kB, which is 76 MiB in total.
GATHERS_ROWS = pytest.mark.xfail(
    raises=errors.ProgramLimitExceeded, reason="one pair gathers all rows first"
)
TAKES_READ_LOCKS = pytest.mark.xfail(
    raises=AssertionError, reason="the second use of the table takes a read lock on its rows"
)


@pytest.mark.parametrize(
    "clauses",
    [
        "LIMIT 1 OFFSET 1",
        pytest.param("WHERE seat IN (SELECT min(seat) FROM seats) LIMIT 1", marks=TAKES_READ_LOCKS),
        "ORDER BY random() LIMIT 1",
        pytest.param(
            "JOIN seats other ON other.service_id = s.seat AND other.seat = 1 LIMIT 1",
            marks=TAKES_READ_LOCKS,
        ),
    ],
    ids=["offset", "subquery", "volatile_order", "join"],
)
def test_skip_locked_locks_only_the_rows_that_it_consumes(database, clauses):
    with database.open_connection() as worker, database.open_connection() as observer:
        worker.execute("BEGIN")
        worker.execute(f"SELECT s.seat FROM seats s {clauses} FOR UPDATE OF s SKIP LOCKED")
        unlocked_seats = query_column(observer, "SELECT seat FROM seats FOR UPDATE SKIP LOCKED")
    # PostgreSQL also locks the row that OFFSET skips.
    assert SEAT_COUNT - len(unlocked_seats) == 1 + ("OFFSET" in clauses)


@pytest.mark.parametrize(
    "statement",
    [
        "COPY scans TO STDOUT (FORMAT binary)",
        "COPY scans TO STDOUT (FORMAT csv, HEADER)",
        "DECLARE export CURSOR FOR SELECT * FROM scans",
        pytest.param("DECLARE export CURSOR FOR TABLE scans ORDER BY id", marks=GATHERS_ROWS),
    ],
    ids=["binary", "header", "cursor", "sorted_cursor"],
)
def test_table_of_76_mib_can_be_exported(create_database, statement):
    with create_database(2, spares=0).open_connection() as connection:
        connection.execute(
            """CREATE TABLE scans (id int PRIMARY KEY, image text);
            SELECT create_distributed_table('scans', 'id')"""
        )
        for first_id in range(0, SCAN_COUNT, 200):
            ids = f"generate_series({first_id}, {first_id + 199})"
            connection.execute(f"INSERT INTO scans SELECT {ids}, repeat('x', 100000)")
        cursor = connection.cursor()
        if statement.startswith("COPY"):
            with cursor.copy(statement) as copy:
                list(copy)
            assert cursor.rowcount == SCAN_COUNT
        else:
            cursor.execute(f"BEGIN; {statement}")
            row_count = 0
            while rows := cursor.execute("FETCH 100 FROM export").fetchall():
                row_count += len(rows)
            assert row_count == SCAN_COUNT
