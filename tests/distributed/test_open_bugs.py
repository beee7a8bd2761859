"""Expected failures: each test asserts the correct behavior for an open bug."""

from contextlib import closing

import pytest
from distributed_database import sell_seat
from psycopg import errors
from node_tools import kill_nodes

SCAN_COUNT = 800  # Of 100 kB, which is 76 MiB in total.
GATHERS_ROWS = pytest.mark.xfail(
    raises=errors.ProgramLimitExceeded, reason="one pair gathers all rows first"
)


@pytest.mark.parametrize(
    "statement",
    [
        "COPY scans TO STDOUT (FORMAT binary)",
        "COPY scans TO STDOUT (FORMAT csv, HEADER)",
        pytest.param("DECLARE export CURSOR FOR SELECT * FROM scans", marks=GATHERS_ROWS),
    ],
    ids=["binary", "header", "cursor"],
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


@pytest.mark.xfail(raises=errors.DivisionByZero, reason="the subquery claims its rows in advance")
def test_claim_in_an_unreached_branch_does_not_run(database):
    with database.open_connection() as connection:
        query = """SELECT CASE WHEN EXISTS (SELECT FROM stations) THEN (
            SELECT seat FROM seats WHERE seat % (SELECT count(*) FROM stations) = 0
            ORDER BY seat LIMIT 1 FOR UPDATE SKIP LOCKED) END"""
        assert connection.execute(query).fetchall() == [(None,)]


@pytest.mark.xfail(raises=errors.LockNotAvailable, reason="only the lost session had the timeout")
def test_idle_timeout_frees_the_locks_of_a_transaction_that_has_lost_a_pair(create_database):
    database = create_database(2, spares=0)
    with closing(database.open_connection()) as holder:
        holder.execute("SET idle_in_transaction_session_timeout = '5s'; BEGIN")
        for key in database.keys:
            sell_seat(holder, key, "Ada")
        kill_nodes(database.cluster, database.cluster.fetch_pair(1).nodes)
        database.cluster.start_processes()
        with database.open_connection() as rival:
            rival.execute("SET lock_timeout = '10s'")
            sell_seat(rival, database.keys[0], "Bob")
