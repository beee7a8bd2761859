"""Concurrent DDL admits writers, and a new index has exactly their committed rows."""

import random
import threading
import time
from contextlib import suppress

import pytest
from holdfast_tools.cluster import wait_until
from postgres_tools import query_column, query_value, start_call
from psycopg import errors

BUILD_INDEX = "CREATE UNIQUE INDEX CONCURRENTLY seats_by_code ON seats (code)"
ROW_COUNT = 20_000


@pytest.fixture
def connection(cluster):
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE seats (id int PRIMARY KEY, code int, fare int)")
    connection.execute(
        f"INSERT INTO seats SELECT 2 * n, n, 0 FROM generate_series(1, {ROW_COUNT}) n"
    )
    return connection


def check_table(connection):
    return query_value(connection, "SELECT holdfast_check_table('seats')")


def start_blocked_build(cluster, connection, isolation_level="serializable"):
    """Return an open writer of the table, and a build that cannot end before it."""
    writer = cluster.open_connection()
    writer.execute("BEGIN; UPDATE seats SET code = -1 WHERE id = 2")
    builder = cluster.open_connection()
    builder.execute(f"SET default_transaction_isolation = '{isolation_level}'")
    build = start_call(builder.execute, BUILD_INDEX)
    lock_query = "SELECT count(*) FROM pg_locks WHERE mode = 'ShareUpdateExclusiveLock'"
    wait_until(lambda: query_value(connection, lock_query) == 1)
    return writer, build


@pytest.mark.parametrize("has_takeover", [False, True])
@pytest.mark.parametrize("isolation_level", ["serializable", "repeatable read"])
def test_index_has_the_commits_made_during_its_build(
    cluster, connection, has_takeover, isolation_level
):
    writer, build = start_blocked_build(cluster, connection, isolation_level)
    connection.execute("DELETE FROM seats WHERE id BETWEEN 101 AND 300")
    if has_takeover:
        cluster.kill_node("primary")
    # This insert is large enough to be remembered as a key range, which overlaps the other writes.
    connection.execute("INSERT INTO seats SELECT 2 * n + 1, -n - 1 FROM generate_series(1, 6000) n")
    connection.execute("UPDATE seats SET code = 10001 - code WHERE id IN (10000, 10002)")
    connection.execute("BEGIN; UPDATE seats SET code = 3 WHERE id = 8; ROLLBACK")
    assert not build.done()
    writer.execute("COMMIT")
    build.result()
    assert check_table(connection) == ROW_COUNT - 100 + 6000
    query = "SELECT id FROM seats WHERE code IN (-1, 3, 5000) ORDER BY code"
    assert "seats_by_code" in str(query_column(connection, f"EXPLAIN {query}"))
    assert query_column(connection, query) == [2, 6, 10002]


def start_slow_build(cluster, connection, slow_row_count=20):
    """The key of a row with a high fare takes far longer to compute than its insertion."""
    connection.execute("UPDATE seats SET fare = 100000 WHERE id <= %s", [2 * slow_row_count])
    builder = cluster.open_connection()
    statement = "CREATE INDEX CONCURRENTLY ON seats (md5(repeat('0123456789', fare)))"
    return builder, start_call(builder.execute, statement)


def insert_slow_rows(connection, batch_index, row_count=5):
    statement = (
        "INSERT INTO seats SELECT -%s::int - n, 0, 100000 FROM generate_series(1, %s::int) n"
    )
    connection.execute(statement, [batch_index * row_count, row_count])


def check_build_has_ended(connection, builder, build):
    builder.cancel()
    assert build.exception() is None
    assert check_table(connection) == query_value(connection, "SELECT count(*) FROM seats")


def test_build_ends_beside_a_writer_that_is_faster(cluster, connection):
    builder, build = start_slow_build(cluster, connection)
    for batch_index in range(2000):
        if build.done():
            break
        insert_slow_rows(connection, batch_index)
    check_build_has_ended(connection, builder, build)


def test_build_ends_beside_bulk_inserts_of_scattered_keys(cluster, connection):
    """The keys of the new rows are cheap, but the slow rows lie between them."""
    builder, build = start_slow_build(cluster, connection, slow_row_count=200)
    insert = """INSERT INTO seats SELECT (6000 * %s::int + n) * (n %% 2 * 2 - 1), 0, 0
        FROM generate_series(1, 6000) n"""
    for batch_index in range(10, 210):
        if build.done():
            break
        connection.execute(insert, [batch_index])
        time.sleep(0.05)
    check_build_has_ended(connection, builder, build)


def test_build_ends_beside_transactions_that_each_take_it_seconds(cluster, connection):
    builder, build = start_slow_build(cluster, connection, slow_row_count=500)
    for batch_index in range(20):
        if build.done():
            break
        insert_slow_rows(connection, batch_index, row_count=2000)
        time.sleep(0.2)
    check_build_has_ended(connection, builder, build)


@pytest.mark.long_running
@pytest.mark.xfail(raises=AssertionError, reason="the throttle admits 1.5 times the table's rows")
def test_first_scan_keeps_up_with_a_writer_that_is_faster(cluster, connection):
    builder, build = start_slow_build(cluster, connection, slow_row_count=ROW_COUNT)
    for batch_index in range(500):
        insert_slow_rows(connection, batch_index, row_count=50)
    check_build_has_ended(connection, builder, build)


def test_first_scan_throttles_a_writer_of_small_transactions(cluster, connection):
    """Without a throttle, the writer would quadruple the slow rows during the scan."""
    builder, build = start_slow_build(cluster, connection, slow_row_count=3000)
    for batch_index in range(1800):
        if build.done():
            break
        insert_slow_rows(connection, batch_index)
    check_build_has_ended(connection, builder, build)


@pytest.mark.long_running
@pytest.mark.parametrize("interruption", ["cancel", "takeover"])
def test_interrupted_build_stops_throttling(cluster, connection, interruption):
    builder, build = start_slow_build(cluster, connection)
    is_finished = threading.Event()

    def insert_batches():
        writer = cluster.open_connection()
        writer.execute("SET lock_timeout = '3s'")
        batch_count = 0
        while not is_finished.wait(0.01):
            insert_slow_rows(writer, batch_count, row_count=50)
            batch_count += 1
        return batch_count

    insertion = start_call(insert_batches)
    lock_query = "SELECT count(*) FROM pg_locks WHERE mode = 'ShareLock' AND granted"
    try:
        wait_until(lambda: query_value(connection, lock_query) == 1)
        if interruption == "cancel":
            builder.cancel()
            assert isinstance(build.exception(), errors.QueryCanceled)
        else:
            cluster.kill_node("primary")
            connection.execute("SET lock_timeout = '3s'; UPDATE seats SET code = 0 WHERE id = 100")
            assert build.exception() is None
        assert query_value(connection, lock_query) == 0
    finally:
        is_finished.set()
    expected_row_count = ROW_COUNT + 50 * insertion.result()
    assert check_table(connection) == expected_row_count


def test_duplicate_committed_during_the_build_leaves_no_index(cluster, connection):
    writer, build = start_blocked_build(cluster, connection)
    writer.execute("INSERT INTO seats VALUES (1, 7); COMMIT")
    with pytest.raises(errors.UniqueViolation, match=r"\(code\)=\(7\) is duplicated"):
        build.result()
    assert query_value(connection, "SELECT to_regclass('seats_by_code')") is None


def test_deadlock_with_a_writer_is_detected(cluster, connection):
    writer, build = start_blocked_build(cluster, connection)
    truncation = start_call(writer.execute, "TRUNCATE seats")
    outcomes = {type(call.exception()) for call in (build, truncation)}
    assert outcomes == {errors.DeadlockDetected, type(None)}


def test_lock_timeout_ends_the_wait_for_a_writer(cluster, connection):
    connection.execute("BEGIN; DELETE FROM seats WHERE id = 2")
    with pytest.raises(errors.LockNotAvailable):
        cluster.open_connection(options="-c lock_timeout=200").execute(BUILD_INDEX)


def test_builds_beside_random_writers(cluster, connection):
    is_finished = threading.Event()
    templates = [
        "UPDATE seats SET code = code + 1, fare = fare + 1 WHERE id BETWEEN {0} AND {0} + 20",
        "UPDATE seats SET id = id + 1 WHERE id = {0}",
        "DELETE FROM seats WHERE id = {0}",
        "INSERT INTO seats VALUES ({0}, NULL, 1)",
    ]

    def write_rows(seed):
        generator = random.Random(seed)
        writer = cluster.open_connection()
        while not is_finished.is_set():
            with suppress(errors.UniqueViolation, errors.DeadlockDetected), writer.transaction(
                force_rollback=generator.random() < 0.2
            ):
                for template in generator.choices(templates, k=2):
                    writer.execute(template.format(generator.randrange(2000)))

    writers = [start_call(write_rows, seed) for seed in range(4)]
    try:
        for keys in [
            "(code)",
            "((code + fare) DESC) INCLUDE (fare)",
            "(code) WHERE fare % 2 = 1",
        ] * 3:
            connection.execute(f"CREATE INDEX CONCURRENTLY ON seats {keys}")
    finally:
        is_finished.set()
    for writer in writers:
        writer.result()
    assert query_value(connection, "SELECT sum(fare) FROM seats") > 0
    assert check_table(connection) == query_value(connection, "SELECT count(*) FROM seats")


def has_long_share_lock_wait(connection):
    """Return whether a wait for a SHARE lock starts soon, and lasts for a quarter of a second."""
    query = "SELECT count(*) FROM pg_locks WHERE mode = 'ShareLock' AND NOT granted"
    deadline = time.monotonic() + 0.3
    while not query_value(connection, query):
        if time.monotonic() > deadline:
            return False
    time.sleep(0.25)
    return query_value(connection, query) == 1


@pytest.mark.parametrize("has_takeover", [False, True])
def test_build_applies_a_large_commit_without_its_lock(cluster, connection, has_takeover):
    """Only the keys of the batch's rows are slow to compute, and it commits during a lock wait."""
    batch, next_batch, builder = (cluster.open_connection() for _ in range(3))
    batch.execute("BEGIN; LOCK seats IN ROW EXCLUSIVE MODE")
    statement = "CREATE INDEX CONCURRENTLY ON seats (md5(repeat('0123456789', fare)))"
    build = start_call(builder.execute, f"BEGIN; {statement}; COMMIT")
    # In a transaction block, overlapping batches lengthen the build's waits.
    while True:
        next_batch.execute("BEGIN; LOCK seats IN ROW EXCLUSIVE MODE")
        batch.execute("ROLLBACK")
        batch, next_batch = next_batch, batch
        batch.execute("UPDATE seats SET fare = 50000 WHERE id <= 4000")
        if has_long_share_lock_wait(connection):
            break
    deletion = start_call(next_batch.execute, "BEGIN; DELETE FROM seats WHERE id = 5000")
    batch.execute("COMMIT")
    if has_takeover:
        cluster.kill_node("primary")
    deletion.result()
    assert query_value(connection, "SELECT count(*) FROM pg_indexes WHERE tablename = 'seats'") == 1
    next_batch.execute("COMMIT")
    build.result()
    assert check_table(connection) == ROW_COUNT - 1


@pytest.mark.parametrize("has_takeover", [False, True])
def test_autocommit_build_applies_a_large_commit_beside_writers(cluster, connection, has_takeover):
    batch, writer, builder = (cluster.open_connection() for _ in range(3))
    batch.execute("BEGIN; UPDATE seats SET fare = 50000 WHERE id <= 8000")
    statement = "CREATE INDEX CONCURRENTLY ON seats (md5(repeat('0123456789', fare)))"
    build = start_call(builder.execute, statement)
    wait_until(lambda: query_value(connection, "SELECT count(*) FROM pg_locks WHERE NOT granted"))
    batch.execute("COMMIT")
    if has_takeover:
        cluster.kill_node("primary")
    writer.execute("DELETE FROM seats WHERE id = 10000")
    assert query_value(connection, "SELECT count(*) FROM pg_indexes WHERE tablename = 'seats'") == 1
    build.result()
    assert check_table(connection) == ROW_COUNT - 1


@pytest.mark.parametrize("has_takeover", [False, True])
def test_concurrent_drop_admits_statements_while_it_waits(cluster, connection, has_takeover):
    connection.execute(BUILD_INDEX)
    reader = cluster.open_connection()
    reader.execute("BEGIN ISOLATION LEVEL READ COMMITTED; SELECT count(*) FROM seats")
    drop = start_call(cluster.open_connection().execute, "DROP INDEX CONCURRENTLY seats_by_code")
    wait_until(
        lambda: query_value(
            connection, "SELECT count(*) FROM pg_locks WHERE mode LIKE '%ExclusiveLock'"
        )
        > 0
    )
    if has_takeover:
        cluster.kill_node("primary")
    connection.execute("SET lock_timeout = '10s'; INSERT INTO seats VALUES (1, -1)")
    assert not drop.done()
    reader.execute("COMMIT")
    drop.result()
    connection.execute("INSERT INTO seats VALUES (3, -1)")


def test_validation_admits_writers_of_the_referenced_table(cluster, connection):
    connection.execute(
        """CREATE TABLE tickets (seat_id int PRIMARY KEY);
        INSERT INTO tickets SELECT id FROM seats;
        ALTER TABLE tickets ADD FOREIGN KEY (seat_id) REFERENCES seats
            ON DELETE CASCADE NOT VALID"""
    )
    validator = cluster.open_connection()
    validate = "BEGIN; ALTER TABLE tickets VALIDATE CONSTRAINT tickets_seat_id_fkey"
    validator.execute(validate)
    connection.execute("SET lock_timeout = '10s'; DELETE FROM seats WHERE id = 2")
    validator.execute("ROLLBACK")

    def delete_seats():
        for remainder in range(0, 200, 2):
            connection.execute(f"DELETE FROM seats WHERE id % 400 = {remainder}")

    deletion = start_call(delete_seats)
    while not deletion.done():
        validator.execute(f"{validate}; ROLLBACK")
    deletion.result()


@pytest.mark.parametrize("level", ["read committed", "serializable"])
def test_validation_finds_a_violating_row_that_keeps_moving(cluster, level):
    writer, validator = cluster.open_connection(), cluster.open_connection()
    writer.execute(
        """CREATE TABLE trains (id int PRIMARY KEY); INSERT INTO trains VALUES (1);
        CREATE TABLE tickets (id int PRIMARY KEY, train_id int);
        INSERT INTO tickets SELECT id, 1 FROM generate_series(1, 100000) id;
        INSERT INTO tickets VALUES (1000000, 99);
        ALTER TABLE tickets ADD FOREIGN KEY (train_id) REFERENCES trains NOT VALID"""
    )
    validator.execute(f"SET default_transaction_isolation = '{level}'")

    def validate_repeatedly():
        for _ in range(20):
            with suppress(errors.ForeignKeyViolation):
                validator.execute("ALTER TABLE tickets VALIDATE CONSTRAINT tickets_train_id_fkey")
                raise AssertionError("the key was validated")

    validation = start_call(validate_repeatedly)
    while not validation.done():
        writer.execute("UPDATE tickets SET id = -id WHERE id IN (-1000000, 1000000)")
    validation.result()
