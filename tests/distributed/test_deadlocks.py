"""Waits other than those for the locks of transactions are part of the search for deadlocks."""

import time

import pytest
from distributed_database import sell_seat
from holdfast_tools.cluster import wait_until
from postgres_tools import start_call
from psycopg import errors

WAITER_COUNT = "SELECT count(*) FROM pg_locks WHERE NOT granted"


@pytest.mark.parametrize("pair_count", [1, 2])
def test_cycle_through_a_session_lock_is_broken(database, pair_count):
    key = database.keys[1]
    with database.open_connection() as holder, database.open_connection() as buyer:
        buyer.execute("BEGIN")
        sell_seat(buyer, key, "Ada")
        holder.execute("SELECT pg_advisory_lock(7)")
        holder.execute("BEGIN")
        if pair_count == 2:
            sell_seat(holder, database.keys[2], "Bob")
        sale = start_call(sell_seat, holder, key, "Bob")
        database.wait_for_waiters(1, 1)
        lock = start_call(buyer.execute, "SELECT pg_advisory_lock(7)")
        assert isinstance(sale.exception(timeout=20), errors.DeadlockDetected)
        holder.execute("ROLLBACK; SELECT pg_advisory_unlock(7)")
        lock.result(timeout=20)


@pytest.mark.parametrize(
    "statement",
    ["CREATE INDEX CONCURRENTLY ON seats (seat)", "DROP INDEX CONCURRENTLY owner_index"],
)
def test_cycle_through_concurrent_ddl_is_broken(database, statement):
    with database.open_connection() as connection, database.open_connection() as buyer:
        connection.execute("CREATE UNIQUE INDEX owner_index ON seats (service_id, owner)")
        buyer.execute("BEGIN")
        sell_seat(buyer, database.keys[1], "Ada")
        migration = start_call(connection.execute, statement)
        wait_until(lambda: database.query_pair(1, WAITER_COUNT))
        time.sleep(0.5)  # Its first attempts are ordinary waits.
        lock = start_call(buyer.execute, "LOCK seats IN SHARE UPDATE EXCLUSIVE MODE")
        assert isinstance(lock.exception(timeout=20), errors.DeadlockDetected)
        migration.result(timeout=20)


@pytest.mark.parametrize(
    "statement",
    ["CREATE INDEX CONCURRENTLY ON seats (seat)", "DROP INDEX CONCURRENTLY owner_index"],
)
def test_writer_for_which_concurrent_ddl_waits_is_not_stuck_on_another_pair(database, statement):
    with database.open_connection() as connection, database.open_connection() as buyer:
        connection.execute("CREATE UNIQUE INDEX owner_index ON seats (service_id, owner)")
        buyer.execute("BEGIN")
        sell_seat(buyer, database.keys[1], "Ada")
        migration = start_call(connection.execute, statement)
        wait_until(lambda: database.query_pair(1, WAITER_COUNT))
        time.sleep(0.5)  # Its first attempts are ordinary waits.
        error = start_call(sell_seat, buyer, database.keys[0], "Ada").exception(timeout=20)
        assert error is None or isinstance(error, errors.DeadlockDetected)
        buyer.execute("COMMIT")
        migration.result(timeout=20)


@pytest.mark.xfail(raises=errors.LockNotAvailable, reason="the block keeps its SHARE locks")
def test_concurrent_build_in_a_block_admits_writers(database):
    with database.open_connection() as connection, database.open_connection() as buyer:
        connection.execute("BEGIN; CREATE INDEX CONCURRENTLY ON seats (seat)")
        buyer.execute("SET lock_timeout = '1s'")
        sell_seat(buyer, database.keys[0], "Ada")


def test_concurrent_build_that_waits_on_one_pair_blocks_no_other(database):
    connection, buyer, other_buyer = (database.open_connection() for _ in range(3))
    with connection, buyer, other_buyer:
        buyer.execute("BEGIN")
        sell_seat(buyer, database.keys[1], "Ada")
        build = start_call(connection.execute, "CREATE INDEX CONCURRENTLY ON seats (owner)")
        wait_until(lambda: database.query_pair(1, WAITER_COUNT))
        try:
            other_buyer.execute("SET lock_timeout = '3s'")
            sell_seat(other_buyer, database.keys[0], "Bob")
        finally:
            buyer.execute("COMMIT")
            build.result(timeout=20)
