"""Statements that a takeover restarts."""

from concurrent.futures import wait

import pytest
from postgres_tools import start_call


@pytest.mark.parametrize("has_takeover", [False, True])
def test_update_that_needs_over_half_of_the_total_memory(cluster, has_takeover):
    cluster.restart_with_node_options(total_memory_limit="64MB")
    holder, writer = cluster.open_connection(), cluster.open_connection()
    holder.execute("CREATE TABLE notes (id int PRIMARY KEY, note text)")
    holder.execute("INSERT INTO notes SELECT n, repeat('x', 1000) FROM generate_series(1, 33000) n")
    holder.execute("BEGIN; SELECT FROM notes WHERE id = 33000 FOR UPDATE")
    writer.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
    update = start_call(writer.execute, "UPDATE notes SET note = note")
    cluster.wait_for_lock_waiters(1)
    if has_takeover:
        cluster.kill_node("primary")
    holder.execute("ROLLBACK")
    assert update.exception(timeout=30) is None


@pytest.mark.parametrize("has_takeover", [False, True])
def test_statement_keeps_an_advisory_lock_that_it_took_again(cluster, has_takeover):
    blocker, holder, waiter = (cluster.open_connection() for _ in range(3))
    blocker.execute("SELECT pg_advisory_lock(2)")
    holder.execute("SELECT pg_advisory_lock(1)")
    statement = "SELECT pg_advisory_unlock(1), pg_advisory_lock(1), pg_advisory_lock(2)"
    relock = start_call(holder.execute, statement)
    cluster.wait_for_lock_waiters(1)
    start_call(waiter.execute, "SELECT pg_advisory_lock(1)")
    cluster.wait_for_lock_waiters(2)
    if has_takeover:
        cluster.kill_node("primary")
    blocker.execute("SELECT pg_advisory_unlock(2)")
    assert wait([relock], timeout=10).done and relock.exception() is None


@pytest.mark.parametrize("has_takeover", [False, True])
def test_statement_does_not_wait_for_an_advisory_lock_that_it_released(cluster, has_takeover):
    blocker, holder, next_holder = (cluster.open_connection() for _ in range(3))
    blocker.execute("SELECT pg_advisory_lock(2)")
    statement = "SELECT pg_advisory_lock(1), pg_advisory_unlock(1), pg_advisory_lock(2)"
    call = start_call(holder.execute, statement)
    cluster.wait_for_lock_waiters(1)
    next_holder.execute("SELECT pg_advisory_lock(1)")
    if has_takeover:
        cluster.kill_node("primary")
    blocker.execute("SELECT pg_advisory_unlock(2)")
    assert wait([call], timeout=10).done and call.exception() is None
