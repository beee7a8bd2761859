"""A request that crashes or stalls each primary does not cause takeovers forever."""

import os
import signal
import time

import psycopg
import pytest
from crash_tools import crash_busy_primary
from holdfast_tools.cluster import wait_until
from node_tools import wait_until_busy
from postgres_tools import query_column, start_call

ENDLESS_QUERY = "SELECT count(*) FROM generate_series(1, 1000000000000)"
LIST_SALES = "SELECT sale_id FROM sales ORDER BY sale_id"


def crash_primary_during(cluster, connection, statement, signal_number):
    """Return the Future of the statement, after the primary has crashed while running it."""
    execution = start_call(connection.execute, statement)
    crash_busy_primary(cluster, signal_number)
    return execution


@pytest.fixture(autouse=True)
def disable_sanitizer_segv_handler(monkeypatch):
    """A sanitized node would report the SIGSEGV that these tests send as a memory error."""
    for name in ("ASAN_OPTIONS", "TSAN_OPTIONS"):
        monkeypatch.setenv(name, os.environ.get(name, "") + ":handle_segv=0")


@pytest.fixture(params=[False, True], ids=["plaintext", "tls"])
def cluster(create_cluster, request):
    """The crash handler writes its notice into a peer connection of either kind."""
    return create_cluster(has_tls=request.param)


@pytest.fixture
def connection(cluster):
    """Not a context manager, whose exit would wait for the endless query of a failed test."""
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE sales (sale_id int PRIMARY KEY)")
    return connection


@pytest.mark.parametrize("signal_number", [signal.SIGSEGV, signal.SIGABRT])
def test_crashing_statement_fails_and_other_requests_continue(cluster, connection, signal_number):
    connection.execute("BEGIN; INSERT INTO sales VALUES (1); SAVEPOINT before_crash")
    waiter = start_call(cluster.open_connection().execute, "INSERT INTO sales VALUES (1), (2)")
    cluster.wait_for_lock_waiters(1)

    statement = f"INSERT INTO sales VALUES (3); {ENDLESS_QUERY}"
    execution = crash_primary_during(cluster, connection, statement, signal_number)
    with pytest.raises(psycopg.errors.InternalError_, match="crashed while running this request"):
        execution.result(timeout=30)

    assert connection.info.transaction_status == psycopg.pq.TransactionStatus.INERROR
    connection.execute("ROLLBACK TO before_crash")
    assert query_column(connection, LIST_SALES) == [1]
    connection.execute("ROLLBACK")
    waiter.result(timeout=30)
    assert query_column(connection, LIST_SALES) == [1, 2]


def test_commit_before_the_crashing_statement_is_kept(cluster, connection):
    script = "BEGIN; INSERT INTO sales VALUES (1); COMMIT; INSERT INTO sales VALUES (2); "
    execution = crash_primary_during(cluster, connection, script + ENDLESS_QUERY, signal.SIGSEGV)
    with pytest.raises(psycopg.errors.InternalError_):
        execution.result(timeout=30)
    assert query_column(connection, LIST_SALES) == [1]


def test_statement_that_crashes_the_write_thread_fails(cluster, connection):
    statement = f"INSERT INTO sales {ENDLESS_QUERY}"
    execution = crash_primary_during(cluster, connection, statement, signal.SIGSEGV)
    with pytest.raises(psycopg.errors.InternalError_, match="crashed while running this request"):
        execution.result(timeout=30)
    assert query_column(connection, LIST_SALES) == []


def test_suspended_request_is_not_blamed_for_a_crash(cluster, connection):
    statement = "INSERT INTO sales SELECT 1 FROM pg_sleep(1)"
    execution = start_call(connection.execute, statement)
    time.sleep(0.3)
    cluster.find_node("primary").send_signal(signal.SIGSEGV)
    execution.result(timeout=30)
    assert query_column(connection, LIST_SALES) == [1]


def test_statement_that_stalls_every_primary_gets_more_time_and_then_fails(cluster, connection):
    probe = cluster.open_connection()
    probe.execute("CREATE TABLE probes (probe_id serial PRIMARY KEY)")
    execution = start_call(connection.execute, ENDLESS_QUERY)
    # The timeouts are 60 ms, and then 250 ms plus 500 ms for each earlier takeover.
    for min_silence_s in (0.05, 0.55, 1.05, 1.55):
        cluster.wait_until_in_sync()
        primary, standby = cluster.find_node("primary"), cluster.find_node("standby")
        wait_until_busy(primary)
        assert not execution.done()
        # The standby acknowledges this commit, so the primary's silence starts after `start_time`.
        start_time = time.monotonic()
        probe.execute("INSERT INTO probes DEFAULT VALUES")
        primary.send_signal(signal.SIGSTOP)
        try:
            wait_until(lambda: standby.fetch_status()["role"] == "primary")
            assert time.monotonic() - start_time > min_silence_s
        finally:
            primary.send_signal(signal.SIGCONT)
    with pytest.raises(psycopg.errors.InsufficientResources, match="4 primaries stopped"):
        execution.result(timeout=30)
    assert query_column(connection, LIST_SALES) == []
