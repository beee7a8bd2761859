"""Sessions outlive the gateway's serving process, in a crash and in an upgrade."""

import os
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import psycopg
import pytest
from gateway_tools import get_supervisor, read_gateway_log, upgrade_gateway
from holdfast_tools.cluster import find_serving_process, kill_serving_process, wait_until
from postgres_tools import query_value, start_call

TRANSPORTS = ["tcp", "unix"]


def open_connection(cluster, transport="tcp"):
    host = str(cluster.directory / "run/gateway1") if transport == "unix" else "127.0.0.1"
    return cluster.open_connection(
        host=host, sslmode="require" if transport == "tls" else "disable"
    )


def increment_counter(connection, _):
    with connection.transaction():
        total = query_value(connection, "SELECT total FROM counter FOR UPDATE")
        update = "UPDATE counter SET total = total + 1 RETURNING total"
        assert query_value(connection, update) == total + 1


def copy_rows(connection, generator):
    lines = [generator.randbytes(100).hex() for _ in range(5000)]
    with connection.transaction(force_rollback=True):
        table = f"lines{connection.info.backend_pid}"
        connection.execute(f"CREATE TABLE {table} (line text PRIMARY KEY)")
        with connection.cursor().copy(f"COPY {table} FROM STDIN") as copy:
            copy.write("\n".join(lines) + "\n")
        rows = connection.execute(f"SELECT line FROM {table}").fetchall()
    assert sorted(line for line, in rows) == sorted(lines)


def echo_value(connection, generator):
    value = generator.randbytes(generator.choice([10, 4092, 100_000, 3_000_000]))
    assert connection.execute("SELECT %b", [value], binary=True).fetchone() == (value,)


def run_pipeline(connection, _):
    with connection.pipeline() as pipeline:
        cursors = []
        for number in range(50):
            cursors.append(connection.execute("SELECT %s::int", [number]))
            if number % 7 == 0:
                pipeline.sync()
    assert [cursor.fetchone() for cursor in cursors] == [(number,) for number in range(50)]


@contextmanager
def run_workload(cluster):
    """Check every answer, and that each increment happens once."""
    open_connection(cluster).execute("CREATE TABLE counter AS SELECT 0 AS total")
    stop_event = threading.Event()

    def repeat_step(run_step, connection, seed):
        generator, step_count = random.Random(seed), 0
        while step_count == 0 or not stop_event.is_set():
            run_step(connection, generator)
            step_count += 1
        return step_count * (run_step == increment_counter)

    steps = [increment_counter, increment_counter, echo_value, run_pipeline]
    jobs = [(step, open_connection(cluster, name)) for step in steps for name in TRANSPORTS]
    jobs.append((copy_rows, open_connection(cluster)))
    pool = ThreadPoolExecutor(len(jobs))
    futures = [pool.submit(repeat_step, *job, seed) for seed, job in enumerate(jobs)]
    try:
        yield
    finally:
        stop_event.set()
    increment_count = sum(future.result(timeout=20) for future in futures)
    assert query_value(open_connection(cluster), "SELECT total FROM counter") == increment_count


def test_kills_and_upgrades_under_load_cause_no_error_and_repeat_no_statement(cluster):
    supervisor, generator = get_supervisor(cluster), random.Random(1)
    with run_workload(cluster):
        for kill_index in range(int(os.environ.get("HOLDFAST_GATEWAY_KILL_COUNT", "100"))):
            time.sleep(generator.uniform(0, 0.1))
            kill_serving_process(supervisor)
            if kill_index % 50 == 25:
                open_connection(cluster).close()
                upgrade_gateway(cluster)
            if kill_index == 50:
                cluster.kill_node("primary")


def test_idle_transaction_and_lock_wait_outlast_the_grace_period_after_a_crash(cluster):
    holder, waiter, cancelled_waiter = (open_connection(cluster) for _ in range(3))
    holder.execute("CREATE TABLE counter AS SELECT 0 AS total")
    holder.execute("BEGIN; UPDATE counter SET total = 10")
    update = start_call(query_value, waiter, "UPDATE counter SET total = total + 1 RETURNING total")
    cancelled_update = start_call(cancelled_waiter.execute, "UPDATE counter SET total = 0")
    cluster.wait_for_lock_waiters(2)
    os.kill(cluster.fetch_status()["etcd"]["pid"], signal.SIGKILL)
    kill_serving_process(get_supervisor(cluster))
    time.sleep(12)
    cancelled_waiter.cancel()
    assert cancelled_update.exception(timeout=10).sqlstate == "57014"
    holder.execute("COMMIT")
    assert update.result(timeout=10) == 11


def test_output_that_the_application_has_not_read_survives(cluster):
    connection, supervisor = open_connection(cluster), get_supervisor(cluster)
    connection.pgconn.send_query(b"SELECT n, repeat('x', 1000) FROM generate_series(1, 20000) n")
    for _ in range(3):
        time.sleep(0.3)
        kill_serving_process(supervisor)
    result = connection.pgconn.get_result()
    assert [int(result.get_value(row, 0)) for row in range(result.ntuples)] == [*range(1, 20001)]


def test_tls_session_drains_in_an_upgrade_and_frees_its_locks_in_a_crash(create_cluster):
    cluster = create_cluster(has_tls=True)
    connection = open_connection(cluster, "tls")
    connection.execute("BEGIN; CREATE TABLE counter AS SELECT 0 AS total")
    upgrade_gateway(cluster)
    connection.execute("COMMIT")

    holder, waiter = open_connection(cluster, "tls"), open_connection(cluster, "unix")
    holder.execute("BEGIN; UPDATE counter SET total = 10")
    kill_serving_process(get_supervisor(cluster))
    waiter.execute("SET lock_timeout = '3s'")
    assert query_value(waiter, "SELECT total FROM counter FOR UPDATE") == 0
    with pytest.raises(psycopg.OperationalError):
        holder.execute("COMMIT")


def test_upgrade_with_invalid_options_is_refused(cluster):
    connection = open_connection(cluster)
    supervisor = get_supervisor(cluster)
    with (cluster.directory / "config/gateway1.toml").open("a") as config:
        config.write('drain_timeout = "soon"\n')
    os.kill(supervisor, signal.SIGUSR2)
    wait_until(lambda: "it rejects the options" in read_gateway_log(cluster))
    kill_serving_process(supervisor)
    assert query_value(connection, "SELECT 1") == 1


def test_restarted_gateway_frees_the_locks_of_its_predecessor_only(create_cluster):
    cluster = create_cluster(gateways=2)
    lost_holder, other_holder = (
        cluster.open_connection(host=str(cluster.directory / f"run/gateway{number}"))
        for number in (1, 2)
    )
    lost_holder.execute("SELECT pg_advisory_lock(1)")
    other_holder.execute("SELECT pg_advisory_lock(2); SET lock_timeout = '3s'")
    os.kill(get_supervisor(cluster), signal.SIGKILL)
    with pytest.raises(psycopg.OperationalError):
        wait_until(lambda: lost_holder.execute("SELECT 1") is None)
    cluster.start_processes()
    other_holder.execute("SELECT pg_advisory_lock(1)")
    assert not query_value(open_connection(cluster), "SELECT pg_try_advisory_lock(2)")


def test_restarted_gateway_frees_the_locks_of_a_draining_process(create_cluster):
    cluster = create_cluster(has_tls=True)
    holder = open_connection(cluster, "tls")
    holder.execute("BEGIN; SELECT pg_advisory_xact_lock(1)")
    upgrade_gateway(cluster)
    os.kill(get_supervisor(cluster), signal.SIGKILL)
    with pytest.raises(psycopg.OperationalError):
        wait_until(lambda: holder.execute("SELECT 1") is None)
    cluster.start_processes()
    open_connection(cluster, "unix").execute("SET lock_timeout = '3s'; SELECT pg_advisory_lock(1)")


def test_allocator_thread_runs_in_the_serving_process_and_not_beside_the_fork(cluster):
    def has_allocator_thread(process_id):
        paths = Path(f"/proc/{process_id}/task").glob("*/comm")
        return any(path.read_text().startswith("jemalloc_bg") for path in paths)

    supervisor = get_supervisor(cluster)
    assert not has_allocator_thread(supervisor)
    # A build with a sanitizer has another allocator.
    assert has_allocator_thread(find_serving_process(supervisor)) == has_allocator_thread(
        cluster.find_node("primary").pid
    )
