"""CREATE INDEX CONCURRENTLY blocks no pair's writers while another pair builds or waits.

The fixtures compare each pair's indexes with its rows after the test.
"""

import itertools
import random
import threading
import time
from concurrent.futures import FIRST_EXCEPTION, wait
from contextlib import contextmanager, suppress

import pytest
from distributed_database import fetch_owners, sell_seat
from holdfast_tools.cluster import wait_until
from postgres_tools import query_value, start_call
from psycopg import errors

# The key of a seat whose owner is 'slow:SECONDS' takes that long.
SLOW_KEY_FUNCTION = """
    CREATE OR REPLACE FUNCTION compute_key(owner text) RETURNS text IMMUTABLE LANGUAGE plpgsql AS $$
    BEGIN
        IF owner LIKE 'slow:%' THEN PERFORM pg_sleep(substr(owner, 6)::float); END IF;
        RETURN owner;
    END $$"""
BUILD_INDEX = "CREATE INDEX CONCURRENTLY owner_index ON seats (compute_key(owner))"
INDEX_COUNT_QUERY = "SELECT count(*) FROM pg_indexes WHERE indexname = 'owner_index'"
STAGES = ["scan", "wait", "catch_up"]


def wait_until_locked(database, pair_index):
    statement = "SELECT count(*) FROM pg_locks WHERE mode = 'ShareUpdateExclusiveLock' AND granted"
    wait_until(lambda: database.query_pair(pair_index, statement))


@contextmanager
def hold_build(database, builder, stage, pair_index):
    """Yield a build that stays in `stage` on that pair for 3 s, or in a wait during the block."""
    key = database.keys[pair_index]
    builder.execute(SLOW_KEY_FUNCTION)
    with database.open_connection() as buyer:
        buyer.execute("BEGIN")
        sell_seat(buyer, key, "Ada" if stage == "wait" else "slow:3", seat=5)
        if stage == "scan":
            buyer.execute("COMMIT")
        build = start_call(builder.execute, BUILD_INDEX)
        wait_until_locked(database, pair_index if stage == "scan" else -1)
        time.sleep(0.3)
        if stage == "catch_up":
            buyer.execute("COMMIT")
            time.sleep(0.3)
        yield build
        if stage == "wait":
            buyer.execute("COMMIT")


def write_every_pair(database, owner):
    with database.open_connection(options="-c lock_timeout=10s") as connection:
        with connection.transaction():
            for key in database.keys:
                sell_seat(connection, key, owner)


@pytest.mark.parametrize("pair_index", [0, 1])
@pytest.mark.parametrize("stage", STAGES)
def test_writers_continue_and_a_cancel_leaves_no_index(database, stage, pair_index):
    with database.open_connection() as builder:
        with hold_build(database, builder, stage, pair_index) as build:
            write_every_pair(database, "Bob")
            builder.cancel()
            assert isinstance(build.exception(timeout=20), errors.QueryCanceled)
        assert database.query_each_pair(INDEX_COUNT_QUERY) == [0, 0, 0]
        builder.execute("UPDATE seats SET owner = NULL WHERE seat = 5")
        builder.execute(BUILD_INDEX)


@pytest.mark.parametrize("pair_index", [0, 1])
@pytest.mark.parametrize("stage", STAGES)
def test_build_survives_the_takeover_of_every_pair(create_database, stage, pair_index):
    database = create_database(2)
    with database.open_connection() as builder:
        with hold_build(database, builder, stage, pair_index) as build:
            write_every_pair(database, "Bob")
            for index in range(2):
                database.cluster.kill_node("primary", index)
            write_every_pair(database, "Cy")
        build.result(timeout=60)
        builder.execute("UPDATE seats SET owner = NULL WHERE seat = 5")
    assert database.query_each_pair(INDEX_COUNT_QUERY) == [1, 1]


def test_build_continues_on_a_node_that_has_joined_since_its_snapshot(create_database):
    database = create_database(2, spares=0)
    cluster = database.cluster
    with database.open_connection() as builder:
        with hold_build(database, builder, "wait", 1) as build:
            builder_count = "SELECT count(*) FROM pg_locks WHERE mode = 'ShareUpdateExclusiveLock'"
            assert database.query_pair(0, builder_count) > 0
            database.open_connection().execute(
                "INSERT INTO seats SELECT n, 1, n FROM generate_series(100, 20000) n"
            )
            write_every_pair(database, "Bob")
            for _ in range(2):
                cluster.kill_node("primary", 0)
                cluster.start_processes()
                cluster.wait_until_in_sync()
        build.result(timeout=60)


@contextmanager
def run_writers(database, writer_count=4):
    """Run transactions across pairs during the block. None may fail."""
    is_finished = threading.Event()

    def write_seats(seat):
        generator = random.Random(seat)
        with database.open_connection(options="-c lock_timeout=20s") as connection:
            for count in itertools.count():
                if is_finished.is_set():
                    return
                owner = "slow:0.01" if generator.random() < 0.01 else f"{seat}-{count}"
                is_undone = generator.random() < 0.1
                with connection.transaction(force_rollback=is_undone):
                    for key in generator.sample(database.keys, 2):
                        sell_seat(connection, key, owner, seat)
                    connection.execute(
                        "INSERT INTO seats SELECT n, %s, %s FROM generate_series(1, 4) n",
                        [100 + 5 * count + seat, f"{seat}-{count}"],
                    )

    writers = [start_call(write_seats, seat) for seat in range(1, writer_count + 1)]
    try:
        yield
    finally:
        is_finished.set()
    for writer in writers:
        writer.result()


def test_builds_and_cancels_beside_transactions_across_pairs(database):
    """The delays spread the cancels over all stages."""
    with database.open_connection() as builder:
        builder.execute(SLOW_KEY_FUNCTION)
        with run_writers(database):
            for delay_ms in [*range(0, 300, 15), None]:
                builder.execute("DROP INDEX CONCURRENTLY IF EXISTS owner_index")
                build = start_call(builder.execute, BUILD_INDEX)
                if delay_ms is not None:
                    time.sleep(delay_ms / 1000)
                    builder.cancel()
                with suppress(errors.QueryCanceled):
                    build.result(timeout=60)
                expected_count = 0 if build.exception() else 1
                assert database.query_each_pair(INDEX_COUNT_QUERY) == [expected_count] * 3
                database.query_each_pair("SELECT holdfast_check_table('seats')")
        assert expected_count == 1


@pytest.mark.parametrize("pair_index", [0, 1])
def test_builds_beside_transactions_across_pairs_survive_takeovers(create_database, pair_index):
    database = create_database(2)
    is_finished = threading.Event()

    def repeat_builds():
        with database.open_connection() as builder:
            for number in itertools.count(3):
                builder.execute(f"CREATE INDEX CONCURRENTLY index{number} ON seats (owner)")
                builder.execute(f"DROP INDEX CONCURRENTLY IF EXISTS index{number - 3}")
                if is_finished.is_set():
                    return

    with run_writers(database):
        builds = start_call(repeat_builds)
        for _ in range(2):
            time.sleep(0.5)
            database.cluster.kill_node("primary", pair_index)
            database.cluster.start_processes()
            database.cluster.wait_until_in_sync()
        is_finished.set()
        builds.result(timeout=60)


@pytest.mark.parametrize("has_duplicate", [False, True])
def test_later_transaction_stays_open_and_adds_its_own_rows(database, has_duplicate):
    statement = "CREATE UNIQUE INDEX CONCURRENTLY owner_index ON seats (service_id, owner)"
    builder, buyer, later_buyer = (database.open_connection() for _ in range(3))
    with builder, buyer, later_buyer:
        buyer.execute("BEGIN")
        sell_seat(buyer, database.keys[0], "Ada")
        build = start_call(builder.execute, statement)
        wait_until(lambda: database.query_pair(0, "SELECT bool_or(NOT granted) FROM pg_locks"))
        later_buyer.execute("BEGIN")
        for key in database.keys:
            sell_seat(later_buyer, key, "Bob", seat=2)
        sell_seat(later_buyer, database.keys[1], "Bob" if has_duplicate else "Cy", seat=3)
        buyer.execute("COMMIT")
        build.result(timeout=20)
        if has_duplicate:
            with pytest.raises(errors.UniqueViolation):
                later_buyer.execute("COMMIT")
        else:
            later_buyer.execute("INSERT INTO seats SELECT generate_series(1, 60), 6, 'Di'")
            query = "SELECT count(*) FROM seats WHERE service_id > 0 AND owner = 'Bob'"
            assert query_value(later_buyer, query) == 3
            later_buyer.execute("COMMIT")
        expected_owner = None if has_duplicate else "Bob"
        assert fetch_owners(builder, database.keys, seat=2) == [expected_owner] * 3


def test_duplicate_on_another_pair_leaves_no_index(database):
    statement = "CREATE UNIQUE INDEX CONCURRENTLY owner_index ON seats (service_id, owner)"
    with database.open_connection() as builder, database.open_connection() as buyer:
        buyer.execute("BEGIN")
        for seat in (1, 2):
            sell_seat(buyer, database.keys[2], "Ada", seat)
        build = start_call(builder.execute, statement)
        wait_until_locked(database, 2)
        buyer.execute("COMMIT")
        assert isinstance(build.exception(timeout=20), errors.UniqueViolation)
    assert database.query_each_pair(INDEX_COUNT_QUERY) == [0, 0, 0]


def test_build_in_a_block_locks_only_after_its_waits(database):
    with database.open_connection() as builder:
        builder.execute("BEGIN; SAVEPOINT start")
        builder.execute("CREATE INDEX CONCURRENTLY ON stations (opened); ROLLBACK TO start")
        with hold_build(database, builder, "wait", 1) as build:
            write_every_pair(database, "Bob")
        build.result(timeout=20)
        share_lock_query = "SELECT count(*) FROM pg_locks WHERE mode = 'ShareLock' AND granted"
        assert all(database.query_each_pair(share_lock_query))
        builder.execute("COMMIT")


def test_forwarded_row_reuses_a_key_after_a_build_within_its_statement(database):
    """The build commits between two tables of one call to the second pair."""
    first_key, second_key = database.keys[:2]
    statement = "CREATE UNIQUE INDEX CONCURRENTLY owner_index ON seats (service_id, owner)"
    builder, buyer, later_buyer, blocker = (database.open_connection() for _ in range(4))
    with builder, buyer, later_buyer, blocker:
        builder.execute(
            """CREATE TABLE seat_changes (service_id int PRIMARY KEY);
            SELECT create_distributed_table('seat_changes', 'service_id')"""
        )
        sell_seat(builder, second_key, "Bob", seat=2)
        blocker.execute(f"BEGIN; INSERT INTO seat_changes VALUES ({second_key})")
        buyer.execute("BEGIN")
        sell_seat(buyer, first_key, "Ada")
        build = start_call(builder.execute, statement)
        wait_until(lambda: database.query_pair(0, "SELECT bool_or(NOT granted) FROM pg_locks"))
        later_buyer.execute("BEGIN")
        sell_seat(later_buyer, second_key, None, seat=2)
        insertion = start_call(
            later_buyer.execute,
            f"""DO $$ BEGIN
                PERFORM FROM seats WHERE service_id = {first_key} AND seat = 2;
                INSERT INTO seat_changes SELECT unnest(ARRAY[{second_key}]);
                INSERT INTO seats SELECT unnest(ARRAY[{second_key}]), 6, 'Bob';
            END $$""",
        )
        database.wait_for_waiters(1, 1)
        buyer.execute("COMMIT")
        build.result(timeout=20)
        blocker.execute("ROLLBACK")
        error = insertion.exception(timeout=20)
        later_buyer.execute("COMMIT")
        builder.execute("DROP TABLE seat_changes")
        assert error is None
        assert fetch_owners(builder, [second_key], seat=6) == ["Bob"]


@contextmanager
def hold_drop(database, pair_index):
    """Yield a transaction for which DROP INDEX CONCURRENTLY waits on that pair."""
    with database.open_connection() as dropper, database.open_connection() as buyer:
        dropper.execute("CREATE INDEX owner_index ON seats (service_id, owner)")
        buyer.execute("BEGIN")
        sell_seat(buyer, database.keys[pair_index], "Ada")
        drop = start_call(dropper.execute, "DROP INDEX CONCURRENTLY owner_index")
        try:
            database.wait_for_waiters(pair_index, 1)
            yield buyer
        finally:
            buyer.execute("COMMIT")
            drop.result(timeout=20)
    assert database.query_each_pair(INDEX_COUNT_QUERY) == [0, 0, 0]


@pytest.mark.parametrize("pair_index", [0, 1])
def test_drop_that_waits_on_one_pair_blocks_no_writer_of_another(database, pair_index):
    with hold_drop(database, pair_index) as buyer:
        for key in database.keys:
            sell_seat(buyer, key, "Bob", seat=2)


@pytest.mark.xfail(raises=errors.DeadlockDetected, reason="the first pair has locked the index")
def test_drop_that_waits_on_one_pair_blocks_no_reader_of_the_index_on_another(database):
    with hold_drop(database, 1) as buyer:
        buyer.execute(
            f"SELECT FROM seats WHERE service_id = {database.keys[0]} AND owner = 'Bob' FOR UPDATE"
        )


def test_throttles_of_two_pairs_fail_no_writer(database):
    """The writers outpace the slow scans, so each pair takes its SHARE lock at intervals."""
    keys = database.keys[1:]
    is_finished = threading.Event()

    def write_seats(seat):
        with database.open_connection() as connection:
            while not is_finished.is_set():
                with connection.transaction():
                    for key in keys if seat % 2 else reversed(keys):
                        sell_seat(connection, key, str(time.monotonic()), seat)
                        time.sleep(0.005)

    with database.open_connection() as builder:
        builder.execute(SLOW_KEY_FUNCTION)
        builder.execute(
            """INSERT INTO seats SELECT unnest(%s::int[]), n, 'slow:0.03'
               FROM generate_series(6, 2000) n""",
            [keys],
        )
        build = start_call(builder.execute, BUILD_INDEX)
        wait_until_locked(database, -1)
        writers = [start_call(write_seats, seat) for seat in range(1, 5)]
        wait(writers, timeout=4, return_when=FIRST_EXCEPTION)
        is_finished.set()
        wait(writers)
        builder.cancel()
        assert isinstance(build.exception(timeout=20), errors.QueryCanceled)
    for writer in writers:
        writer.result()
