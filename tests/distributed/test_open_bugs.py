"""Expected failures: each test asserts the correct behavior for an open bug."""

import shutil
from contextlib import suppress

import pytest
from distributed_database import (
    SCHEMA,
    SEAT_COUNT,
    fetch_owners,
    make_cluster_options,
    sell_seat,
)
from forced_promotion import SEAT_QUERY, lose_commits, lose_pair_commits, repair_database
from node_tools import kill_nodes
from postgres_tools import query_column, query_value
from psycopg import OperationalError, errors
from recovery_tools import run_command
from released_data import COMPATIBILITY_DIRECTORY

SCAN_COUNT = 800  # Of 100 kB, which is 76 MiB in total.


@pytest.mark.xfail(raises=AssertionError, reason="a promoted pair compares no distributed rows")
def test_forced_promotion_exposes_no_partial_transaction(create_database):
    database = create_database(2)
    with lose_commits(database, 1) as connection, connection.transaction():
        for key in database.keys:
            sell_seat(connection, key, "Ada")
    # A refusal with 55000 is correct too.
    with database.open_connection() as connection, suppress(errors.ObjectNotInPrerequisiteState):
        assert fetch_owners(connection, database.keys) in (["Ada", "Ada"], [None, None])


@pytest.mark.xfail(raises=AssertionError, reason="a promoted pair keeps its old sequence positions")
def test_forced_promotion_repeats_no_sequence_value_that_another_pair_stores(create_database):
    database = create_database(2)
    with database.open_connection() as connection:
        connection.execute("CREATE SEQUENCE tickets")
    statement = """UPDATE seats SET owner = nextval('tickets')
                   WHERE service_id = %s AND seat = 1 RETURNING owner"""
    with lose_commits(database, 1) as connection:
        (stored_value,) = connection.execute(statement, [database.keys[1]]).fetchone()
        sell_seat(connection, database.keys[0], stored_value)
    with database.open_connection() as connection, suppress(errors.ObjectNotInPrerequisiteState):
        assert connection.execute(statement, [database.keys[1]]).fetchone() != (stored_value,)


@pytest.mark.xfail(raises=errors.InternalError_, reason="only the promoted pair allocates an id")
def test_lost_default_privileges_can_be_repeated(create_database):
    database = create_database(2)
    statement = "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO clerk"
    with database.open_connection() as connection:
        connection.execute("CREATE ROLE clerk")
    with lose_commits(database, 1) as connection:
        connection.execute(statement)
    repair_database(database, statement)


@pytest.mark.xfail(raises=AssertionError, reason="drain-pair needs a session on the pair")
def test_pair_that_has_lost_its_addition_can_be_drained(create_cluster):
    cluster = create_cluster(pairs=2, buffer_pool="64MB")
    password_option = f"--password-file={cluster.directory / 'secrets/password'}"
    run_command(cluster, "database", "create", "rail", "--pairs=pair1", password_option)
    cluster.open_connection(dbname="rail").execute(SCHEMA)
    options = ["rail", "--pair=pair2", password_option]
    with lose_pair_commits(cluster, 1):
        run_command(cluster, "database", "add-pair", *options)
    run_command(cluster, "database", "drain-pair", *options)
    assert query_value(cluster.open_connection(dbname="rail"), SEAT_QUERY) == SEAT_COUNT


@pytest.mark.xfail(raises=AssertionError, reason="each pair locks its rows before the LIMIT")
@pytest.mark.parametrize(
    "clauses",
    [
        "LIMIT 1 OFFSET 1",
        "WHERE seat IN (SELECT min(seat) FROM seats) LIMIT 1",
        "ORDER BY random() LIMIT 1",
        "JOIN seats other ON other.service_id = s.seat AND other.seat = 1 LIMIT 1",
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


@pytest.mark.xfail(raises=errors.ProgramLimitExceeded, reason="one pair gathers all rows first")
@pytest.mark.parametrize(
    "statement",
    [
        "COPY scans TO STDOUT (FORMAT binary)",
        "COPY scans TO STDOUT (FORMAT csv, HEADER)",
        "DECLARE export CURSOR FOR SELECT * FROM scans",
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


@pytest.mark.xfail(raises=pytest.fail.Exception, reason="only a write checks the first pair")
def test_read_fails_after_the_connection_has_lost_its_advisory_lock(create_database):
    database = create_database(2, spares=0)
    with database.open_connection() as holder:
        holder.execute("SELECT pg_advisory_lock(7)")
        fetch_owners(holder, database.keys[1:])
        kill_nodes(database.cluster, database.cluster.fetch_pair(0).nodes)
        database.cluster.start_processes()
        with database.open_connection() as rival:
            assert query_value(rival, "SELECT pg_try_advisory_lock(7)")
            with pytest.raises(OperationalError):
                fetch_owners(holder, database.keys[1:])


@pytest.mark.xfail(raises=AssertionError, reason="38efb546 stored equal row ids on different pairs")
def test_rows_of_an_earlier_release_have_unique_ctids(create_cluster, tmp_path):
    shutil.unpack_archive(COMPATIBILITY_DIRECTORY / "databases/38efb546/backups.tar.xz", tmp_path)
    backups = sorted(tmp_path.glob("*.backup"))
    cluster = create_cluster(**make_cluster_options(2, spares=0, backups=backups))
    statement = "SELECT count(*) - count(DISTINCT ctid) FROM visits"
    assert query_value(cluster.open_connection(), statement) == 0
