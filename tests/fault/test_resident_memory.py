"""Memory that a statement or a session takes is counted, or else bounded by the resident size."""

import re
import resource
from contextlib import suppress
from pathlib import Path

import psycopg
import pytest
from holdfast_tools.cluster import SLOWDOWN_FACTOR, wait_until
from node_tools import FULL_SUITE_ONLY

LIMIT_MIB = 32
BUFFER_POOL_MIB = 16
OVERHEAD_MIB = 2048
WIDE_COLUMNS = ", ".join(f"body AS c{index}" for index in range(600))

needs_heap_bound = pytest.mark.skipif(SLOWDOWN_FACTOR > 1, reason="a sanitizer replaces jemalloc")


def start_cluster(create_cluster, limit_mib=LIMIT_MIB):
    cluster = create_cluster(spares=0, buffer_pool=f"{BUFFER_POOL_MIB}MB")
    # A takeover is not the subject, and page faults are slow in a virtual machine.
    cluster.restart_with_node_options(total_memory_limit=f"{limit_mib}MB", failure_timeout="2s")
    return cluster


def measure_peak_mib(cluster):
    statuses = [Path(f"/proc/{node.pid}/status").read_text() for node in cluster.fetch_pair().nodes]
    return max(int(re.search(r"VmHWM:\s+(\d+)", status)[1]) for status in statuses) >> 10


def test_a_row_that_repeats_a_large_value_is_refused_while_it_is_encoded(create_cluster):
    connection = start_cluster(create_cluster).open_connection()
    connection.execute("CREATE TABLE documents AS SELECT repeat('a', 500000) AS body")
    query = f"SELECT {WIDE_COLUMNS} FROM documents"
    connection.execute(f"CREATE TABLE wide AS {query} WHERE false")
    for statement in (
        f"WITH copies AS MATERIALIZED ({query}) SELECT count(c1) FROM copies",
        f"SELECT count(*) FROM (SELECT DISTINCT {WIDE_COLUMNS} FROM documents) copies",
        f"INSERT INTO wide {query}",
        f"DECLARE copies CURSOR WITH HOLD FOR {query}",
    ):
        with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="its encoding exceeds"):
            connection.execute(statement)


@pytest.mark.parametrize(
    "statement",
    [
        "SELECT count(set_config('app.key' || n, repeat('x', 60000), false)) "
        "FROM generate_series(1, 50) n",
        ";".join(f"SET app.key{index} = '{'x' * 60000}'" for index in range(20)),
    ],
    ids=["set_config", "SET"],
)
def test_settings_count_against_the_total_limit(create_cluster, statement):
    cluster = start_cluster(create_cluster)
    connections = [cluster.open_connection() for _ in range(40)]
    with pytest.raises(psycopg.errors.OutOfMemory):
        for connection in connections:
            connection.execute(statement)
    connections[0].execute("RESET ALL")


def test_the_last_replies_of_idle_sessions_leave_room_for_small_transactions(create_cluster):
    cluster = start_cluster(create_cluster)
    writer = cluster.open_connection()
    writer.execute(
        "CREATE TABLE lines AS SELECT n, repeat('x', 230) FROM generate_series(1, 900) n"
    )
    readers = [cluster.open_connection() for _ in range(200)]
    for reader in readers:
        with suppress(psycopg.errors.OutOfMemory):
            reader.execute("SELECT * FROM lines")
    assert writer.execute("UPDATE lines SET n = 0 WHERE n = 1").rowcount == 1


@needs_heap_bound
@pytest.mark.long_running
def test_a_statement_whose_memory_no_limit_counts_fails_within_the_bound(create_cluster):
    limit_mib = 100
    cluster = start_cluster(create_cluster, limit_mib)
    connection = cluster.open_connection()
    connection.execute(f"CREATE TABLE wide ({', '.join(f'c{n} int' for n in range(1600))})")
    # The binder describes each column of each reference.
    branch = "SELECT 1 FROM " + ", ".join(f"wide w{index}" for index in range(50))
    with pytest.raises(psycopg.errors.OutOfMemory, match="statement_memory_limit"):
        connection.execute(" UNION ALL ".join([branch] * 190))

    # Each of these passes that estimate, and keeps its plan while it waits.
    connection.execute("SELECT pg_advisory_lock(1)")
    query = "SELECT ARRAY[" + ", ".join(["(SELECT c0 FROM wide)"] * 800) + "]"
    waiters = [cluster.open_connection().pgconn for _ in range(60)]

    def is_waiting_or_answered(waiter, waiter_count):
        waiter.consume_input()
        lock_query = "SELECT count(*) FROM pg_locks WHERE NOT granted"
        return not waiter.is_busy() or connection.execute(lock_query).fetchone()[0] == waiter_count

    for index, waiter in enumerate(waiters):
        waiter.send_query(f"SELECT pg_advisory_lock(1), ({query}) AS count{index}".encode())
        wait_until(lambda: is_waiting_or_answered(waiter, index + 1))
        if not waiter.is_busy():
            break
    assert not waiter.is_busy() and b"resident memory" in waiter.get_result().error_message
    assert measure_peak_mib(cluster) < BUFFER_POOL_MIB + limit_mib + OVERHEAD_MIB
    assert connection.execute("SELECT count(*) FROM wide").fetchone() == (0,)


@needs_heap_bound
@FULL_SUITE_ONLY
def test_many_small_statements_stay_within_the_bound(create_cluster):
    limit_mib = 300
    max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    cluster = start_cluster(create_cluster, limit_mib)
    connection = cluster.open_connection()
    connection.execute(f"CREATE TABLE wide ({', '.join(f'c{n} int' for n in range(1600))})")
    connection.execute("SELECT pg_advisory_lock(1)")
    waiters = [cluster.open_connection().pgconn for _ in range(4500)]
    # Each plan takes over 500 KB, but too little to be refused as a large consumer.
    query = "SELECT pg_advisory_lock(1), (SELECT ARRAY[(SELECT c0 FROM wide)])"
    for index, waiter in enumerate(waiters):
        waiter.send_query(f"{query} AS c{index}".encode())

    def are_all_waiting_or_answered():
        for waiter in waiters:
            waiter.consume_input()
        statistics = cluster.find_node("primary").fetch_status()["engine"]
        return sum(waiter.is_busy() for waiter in waiters) == int(statistics["waiter_count"])

    wait_until(are_all_waiting_or_answered, timeout_s=120)
    assert measure_peak_mib(cluster) < BUFFER_POOL_MIB + limit_mib + OVERHEAD_MIB
    assert connection.execute("SELECT 1").fetchone() == (1,)


@needs_heap_bound
@FULL_SUITE_ONLY
def test_freed_undo_does_not_accumulate(create_cluster):
    limit_mib = 300
    cluster = start_cluster(create_cluster, limit_mib)
    connection = cluster.open_connection()
    connection.execute(
        "CREATE TABLE documents AS SELECT repeat('x', 102400) FROM generate_series(1, 2000)"
    )
    for _ in range(25):
        connection.execute("BEGIN; DELETE FROM documents; ROLLBACK")
        for node in cluster.fetch_pair().nodes:
            wait_until(lambda: node.fetch_status()["engine"]["used_memory_size"] < 20 << 20)
    assert measure_peak_mib(cluster) < BUFFER_POOL_MIB + limit_mib + OVERHEAD_MIB
