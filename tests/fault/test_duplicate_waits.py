"""For whom an insert waits that meets its key."""

from concurrent.futures import wait

import psycopg
import pytest
from holdfast_tools.cluster import run_holdfast
from postgres_tools import start_call

INSERT = "INSERT INTO seats VALUES (1)"
DO_NOTHING = f"{INSERT} ON CONFLICT DO NOTHING"
LOCK = "SELECT FROM seats WHERE id = 1 FOR UPDATE"
UPDATE = "UPDATE seats SET fare = 1"
DELETE = "DELETE FROM seats"


def begin_transaction(cluster, isolation_level="READ COMMITTED"):
    connection = cluster.open_connection()
    connection.execute(f"BEGIN ISOLATION LEVEL {isolation_level}")
    return connection


@pytest.fixture
def writer(cluster):
    cluster.open_connection().execute(
        f"CREATE TABLE seats (id int PRIMARY KEY, fare int); {INSERT}"
    )
    return begin_transaction(cluster)


def queue_statements(cluster, statements, isolation_level="READ COMMITTED"):
    """Each statement waits in a transaction of its own. Returns the connections and futures."""
    calls = []
    for statement in statements:
        level = isolation_level if statement == LOCK else "READ COMMITTED"
        connection = begin_transaction(cluster, level)
        calls.append((connection, start_call(connection.execute, statement)))
        cluster.wait_for_lock_waiters(len(calls))
    return calls


def check_duplicate_result(insert, statement):
    assert wait([insert], timeout=5).done
    if statement == DO_NOTHING:
        assert insert.result().rowcount == 0
    else:
        assert isinstance(insert.exception(), psycopg.errors.UniqueViolation)


@pytest.mark.parametrize("statement", [INSERT, DO_NOTHING])
@pytest.mark.parametrize("write", [UPDATE, DELETE])
def test_duplicate_does_not_wait_for_a_row_locker(cluster, writer, write, statement):
    writer.execute(write)
    calls = queue_statements(cluster, [LOCK, statement])
    writer.execute("SAVEPOINT unrelated; INSERT INTO seats VALUES (2); ROLLBACK TO unrelated")
    assert not wait([calls[-1][1]], timeout=0.2).done
    writer.execute("ROLLBACK")
    check_duplicate_result(calls[-1][1], statement)


@pytest.mark.parametrize("write", ["UPDATE seats SET id = id", DELETE])
def test_do_nothing_does_not_wait_for_a_locking_scan(cluster, writer, write):
    writer.execute(write)
    calls = queue_statements(cluster, ["SELECT FROM seats FOR UPDATE", DO_NOTHING])
    writer.execute("ROLLBACK")
    assert calls[0][1].result().rowcount == 1
    check_duplicate_result(calls[1][1], DO_NOTHING)


def test_duplicate_of_a_new_key_does_not_wait_for_a_row_locker(cluster, writer):
    cluster.open_connection().execute(DELETE)
    writer.execute(INSERT)
    calls = queue_statements(cluster, [LOCK, DO_NOTHING], "SERIALIZABLE")
    writer.execute("COMMIT")
    check_duplicate_result(calls[-1][1], DO_NOTHING)


@pytest.mark.parametrize("statement", [INSERT, DO_NOTHING])
def test_duplicate_does_not_wait_for_a_locker_behind_the_next_writer(cluster, writer, statement):
    writer.execute(UPDATE)
    calls = queue_statements(cluster, [UPDATE, LOCK, statement])
    writer.execute("COMMIT")
    next_writer, update = calls[0]
    update.result()
    next_writer.execute("COMMIT")
    check_duplicate_result(calls[-1][1], statement)


@pytest.mark.parametrize("key", ["id", "code"])
@pytest.mark.parametrize("predicate", ["", "WHERE code IS NOT NULL"])
def test_serializable_do_nothing_does_not_deadlock_with_a_delete(cluster, key, predicate):
    cluster.open_connection().execute(
        "CREATE TABLE seats (id int PRIMARY KEY, code int); INSERT INTO seats VALUES (1, 1);"
        f"CREATE UNIQUE INDEX ON seats (code) {predicate}"
    )
    holder, inserter, deleter = (begin_transaction(cluster, "SERIALIZABLE") for _ in range(3))
    holder.execute(LOCK)
    calls = []
    for connection, statement in [
        (inserter, "INSERT INTO seats VALUES (2, 1) ON CONFLICT DO NOTHING"),
        (deleter, f"DELETE FROM seats WHERE {key} = 1"),
    ]:
        calls.append(start_call(connection.execute, f"{statement}; COMMIT"))
        wait(calls[-1:], timeout=0.5)
    holder.execute("COMMIT")
    assert [call.result(timeout=5).rowcount for call in calls] == [0, 1]


@pytest.mark.parametrize("changes_primary", [False, True])
def test_insert_behind_a_locker_keeps_its_queue_position(cluster, writer, changes_primary):
    writer.execute(DELETE)
    (locker, lock), (inserter, insert), (_, upsert) = queue_statements(
        cluster, [LOCK, INSERT, f"{INSERT} ON CONFLICT (id) DO UPDATE SET fare = 2 RETURNING fare"]
    )
    if changes_primary:
        run_holdfast("switchover", "--all", "--data-dir", cluster.directory).check_returncode()
        cluster.wait_until_in_sync()
    writer.execute("COMMIT")
    assert lock.result().rowcount == 0
    locker.execute("COMMIT")
    assert insert.result(timeout=5).rowcount == 1
    inserter.execute("COMMIT")
    assert upsert.result(timeout=5).fetchall() == [(2,)]


def test_duplicate_does_not_wait_for_a_row_locker_behind_many_inserts(cluster, writer):
    writer.execute(DELETE)
    calls = queue_statements(cluster, [DO_NOTHING] * 70 + [LOCK, DO_NOTHING])
    writer.execute("ROLLBACK")
    check_duplicate_result(calls[-1][1], DO_NOTHING)
