"""Sessions on several worker threads. Consecutive connections belong to different workers."""

import ctypes
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path

import psycopg
import pytest
from holdfast_tools.cluster import SLOWDOWN_FACTOR, run_holdfast, wait_until
from node_tools import wait_until_busy, wait_until_settled
from postgres_tools import query_column, query_value, start_call

WORKER_COUNT = 3
LOAD_DURATION_S = 3 * SLOWDOWN_FACTOR
PTRACE_DETACH = 17
PTRACE_SEIZE = 0x4206
PTRACE_INTERRUPT = 0x4207
WAIT_FOR_ALL_THREADS = 0x40000000


@pytest.fixture
def cluster(create_cluster):
    cluster = create_cluster(buffer_pool="16MB")
    cluster.restart_with_node_options(workers=str(WORKER_COUNT))
    return cluster


def run_concurrently(cluster, *operations):
    """Repeat each `operation(connection, generator)` on its own thread for LOAD_DURATION_S."""
    connections = [cluster.open_connection() for _ in operations]
    deadline = time.monotonic() + LOAD_DURATION_S

    def repeat_operation(index):
        generator = random.Random(index)
        with connections[index] as connection:
            operations[index](connection, generator)
            while time.monotonic() < deadline:
                operations[index](connection, generator)

    with ThreadPoolExecutor(len(operations)) as executor:
        list(executor.map(repeat_operation, range(len(operations))))


def switch_over(cluster):
    result = run_holdfast("switchover", "--data-dir", cluster.directory, "--all")
    assert result.returncode == 0, result.stderr
    wait_until_settled(cluster)


def list_worker_thread_ids(node):
    paths = Path(f"/proc/{node.pid}/task").glob("*/comm")
    return [int(path.parent.name) for path in paths if path.read_text().startswith("worker-")]


@contextmanager
def suspend_thread(thread_id):
    libc = ctypes.CDLL(None, use_errno=True)
    if libc.ptrace(PTRACE_SEIZE, thread_id, None, None) != 0:
        pytest.skip(f"cannot trace a thread of the node: {os.strerror(ctypes.get_errno())}")
    assert libc.ptrace(PTRACE_INTERRUPT, thread_id, None, None) == 0
    os.waitpid(thread_id, WAIT_FOR_ALL_THREADS)
    try:
        yield
    finally:
        libc.ptrace(PTRACE_DETACH, thread_id, None, None)


def test_read_on_another_worker_sees_an_acknowledged_commit(cluster):
    connections = [cluster.open_connection() for _ in range(WORKER_COUNT)]
    connections[0].execute("CREATE TABLE counter (value int); INSERT INTO counter VALUES (0)")
    for value in range(1, 300):
        connections[value % WORKER_COUNT].execute("UPDATE counter SET value = value + 1")
        reader = connections[(value + 1) % WORKER_COUNT]
        assert query_value(reader, "SELECT value FROM counter") == value


def test_readers_see_no_rolled_back_or_partly_published_rows(cluster):
    # The rows exceed the buffer pool. Each group has 50 rows whose amounts add up to 0.
    group_count = 400
    cluster.open_connection().execute(
        f"""
        CREATE TABLE entries (group_id int, entry_id int, amount int, padding text,
                              PRIMARY KEY (group_id, entry_id));
        CREATE INDEX ON entries (amount);
        INSERT INTO entries SELECT n / 50, n % 50, 0, repeat('x', 1000)
        FROM generate_series(0, {50 * group_count - 1}) n"""
    )

    def choose_group(generator):
        return generator.randrange(generator.choice([4, group_count]))

    def replace_group(connection, generator):
        group_id = choose_group(generator)
        is_committed = generator.random() < 0.5
        amount = f"(n % 2 * 2 - 1) * {generator.randrange(100)}" if is_committed else 1000
        connection.execute(
            f"""
            BEGIN; SELECT pg_advisory_xact_lock({group_id});
            DELETE FROM entries WHERE group_id = {group_id};
            INSERT INTO entries SELECT {group_id}, n + {generator.randrange(50)}, {amount},
                repeat('x', {generator.choice([10, 1000, 10000])}) FROM generate_series(1, 50) n;
            SAVEPOINT balanced; UPDATE entries SET amount = 1000 WHERE group_id = {group_id};
            ROLLBACK TO balanced; {"COMMIT" if is_committed else "ROLLBACK"}"""
        )

    def read_group(connection, generator):
        amounts = query_column(
            connection,
            f"SELECT amount FROM entries WHERE group_id = {choose_group(generator)} "
            f"ORDER BY entry_id {generator.choice(['ASC', 'DESC'])}",
        )
        assert (len(amounts), sum(amounts), len(set(map(abs, amounts)))) == (50, 0, 1)
        assert query_value(connection, "SELECT count(*) FROM entries WHERE amount = 1000") == 0

    def read_table(connection, generator):
        totals = connection.execute("SELECT count(padding), sum(amount) FROM entries").fetchone()
        assert totals == (50 * group_count, 0)

    run_concurrently(cluster, replace_group, replace_group, read_group, read_group, read_table)


def test_cached_plans_follow_concurrent_ddl(cluster):
    cluster.open_connection().execute(
        "CREATE TABLE items (id int PRIMARY KEY, price int);"
        "INSERT INTO items SELECT n, 2 * n FROM generate_series(1, 20) n"
    )
    refill = "INSERT INTO items (id, price) SELECT n, 2 * n FROM generate_series(1, 20) n"
    scripts = [
        "ALTER TABLE items DROP price; ALTER TABLE items ADD price int;"
        "UPDATE items SET price = 2 * id",
        "DROP INDEX IF EXISTS by_price; CREATE INDEX by_price ON items (price)",
        f"TRUNCATE items; {refill}",
        f"DROP TABLE items; CREATE TABLE items (price int, id int PRIMARY KEY); {refill}",
        "BEGIN; ALTER TABLE items DROP price; TRUNCATE items; ROLLBACK",
    ]

    def change_table(connection, generator):
        connection.execute(generator.choice(scripts))

    def read_item(connection, generator):
        item_id = generator.randint(1, 20)
        is_in_block = generator.random() < 0.3
        if is_in_block:
            level = generator.choice(["READ COMMITTED", "SERIALIZABLE", "SERIALIZABLE READ ONLY"])
            connection.execute(f"BEGIN ISOLATION LEVEL {level}")
        rows = connection.execute("SELECT id FROM items WHERE price = %s", [2 * item_id])
        assert rows.fetchall() == [(item_id,)]
        if is_in_block:
            connection.execute("COMMIT")

    run_concurrently(cluster, change_table, *[read_item] * WORKER_COUNT)


def test_switchovers_beside_lock_waits_cancels_and_activity_queries(cluster):
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE counter (value int); INSERT INTO counter VALUES (0)")
    nodes = cluster.fetch_pair().nodes
    committed_values = []

    def increment_counter(connection, generator):
        with suppress(psycopg.errors.QueryCanceled):
            committed_values.append(
                query_value(connection, "UPDATE counter SET value = value + 1 RETURNING value")
            )

    def roll_back_update(connection, generator):
        connection.execute("BEGIN; UPDATE counter SET value = -1; ROLLBACK")

    def abandon_transaction(connection, generator):
        other_connection = cluster.open_connection()
        other_connection.execute("BEGIN; UPDATE counter SET value = -1")
        other_connection.close()

    def cancel_increment(connection, generator):
        statement = "SELECT pid FROM pg_stat_activity WHERE query LIKE 'UPDATE%'"
        for process_id in query_column(connection, statement)[:1]:
            connection.execute(f"SELECT pg_cancel_backend({process_id}), pg_sleep(0.01)")

    def read_activity(connection, generator):
        connection.execute(
            "SELECT *, pg_blocking_pids(pid) FROM pg_stat_activity LEFT JOIN pg_locks USING (pid)"
        )

    run_concurrently(
        cluster,
        *[increment_counter] * WORKER_COUNT,
        *[read_activity] * WORKER_COUNT,
        roll_back_update,
        abandon_transaction,
        cancel_increment,
        lambda connection, generator: generator.choice(nodes).fetch_status(),
        lambda connection, generator: switch_over(cluster),
    )
    final_value = query_value(connection, "SELECT value FROM counter")
    assert final_value > 0
    assert sorted(committed_values) == list(range(1, final_value + 1))
    assert {node.pid for node in cluster.fetch_pair().nodes} == {node.pid for node in nodes}


def test_volatile_functions_run_outside_a_plan(cluster):
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE sales (id int PRIMARY KEY REFERENCES sales DEFERRABLE)")
    connection.execute("CREATE SEQUENCE ids; PREPARE echo (text) AS SELECT $1")
    for expression, expected in [
        ("pg_sleep(0.001)", ""),
        ("sign(nextval('ids'))", "1"),
        ("setval('ids', 7)", "7"),
        ("pg_try_advisory_lock(1)", "true"),
        ("pg_advisory_unlock(1)", "true"),
        ("pg_advisory_xact_lock(1)", ""),
        ("pg_blocking_pids(pg_backend_pid())", "{}"),
        ("pg_cancel_backend(999)", "false"),
        ("holdfast_check_table('sales')", "0"),
    ]:
        assert query_value(connection, f"EXECUTE echo ({expression}::text)") == expected
        assert query_value(connection, f"SELECT r::text FROM {expression} r") == expected


def test_stuck_worker_causes_a_takeover(cluster):
    connections = [cluster.open_connection() for _ in range(WORKER_COUNT)]
    connections[0].execute("CREATE TABLE sales (sale_id int)")
    for connection in connections:
        connection.execute("BEGIN; INSERT INTO sales VALUES (1)")
    primary = cluster.find_node("primary")
    with suspend_thread(list_worker_thread_ids(primary)[0]):
        for commit in [start_call(connection.execute, "COMMIT") for connection in connections]:
            commit.result(timeout=30)
        wait_until(lambda: cluster.find_node("primary").name != primary.name)
    assert query_value(connections[0], "SELECT count(*) FROM sales") == WORKER_COUNT


def test_long_step_of_a_worker_stops_neither_the_node_nor_other_workers(cluster):
    # The comparison of two arrays has no suspension point. Its worker gets so little CPU time that
    # one comparison takes seconds.
    reader, writer = cluster.open_connection(), cluster.open_connection()
    writer.execute("CREATE TABLE sales (sale_id int)")
    primary, epoch = cluster.find_node("primary"), cluster.fetch_pair().epoch
    statement = """
        WITH arrays AS MATERIALIZED (SELECT array_agg(n) AS ids FROM generate_series(1, 1000000) n)
        SELECT count(*) FROM arrays, generate_series(1, 1000000000) n WHERE ids || n = ids || 0"""
    execution = start_call(reader.execute, statement)
    thread_id = wait_until_busy(primary)
    time.sleep(SLOWDOWN_FACTOR)

    def throttle_worker():
        deadline = time.monotonic() + 5
        while time.monotonic() < deadline:
            with suspend_thread(thread_id):
                time.sleep(0.04)
            time.sleep(0.0001)

    throttling = start_call(throttle_worker)
    while not throttling.done():
        writer.execute("INSERT INTO sales VALUES (1)")
        assert cluster.fetch_pair().epoch == epoch
    throttling.result()
    reader.cancel()
    with pytest.raises(psycopg.errors.QueryCanceled):
        execution.result(timeout=30)


def test_sessions_move_between_nodes_with_different_worker_counts(create_cluster):
    cluster = create_cluster()
    cluster.stop_processes()
    for path, worker_count in zip(sorted(cluster.directory.glob("config/*node*.toml")), [0, 2, 3]):
        path.write_text(f'{path.read_text()}workers = "{worker_count}"\n')
    cluster.start_processes()
    connections = [cluster.open_connection() for _ in range(6)]
    connections[0].execute("CREATE TABLE sales (sale_id int PRIMARY KEY)")
    connections[0].execute("INSERT INTO sales SELECT generate_series(0, 99)")
    for index, connection in enumerate(connections):
        connection.execute(
            f"BEGIN; INSERT INTO sales VALUES ({100 + index});"
            f"DECLARE ids CURSOR FOR SELECT sale_id AS id{index} FROM sales WHERE sale_id < 100"
        )
    waiter = start_call(cluster.open_connection().execute, "INSERT INTO sales VALUES (100)")
    cluster.wait_for_lock_waiters(1)

    worker_counts = set()
    for sale_id in range(4):
        wait_until_settled(cluster)
        worker_counts.add(len(list_worker_thread_ids(cluster.find_node("primary"))))
        if sale_id == 3:
            switch_over(cluster)
        else:
            cluster.kill_node("primary")
        for index, connection in enumerate(connections):
            cursor = connection.execute("FETCH ids")
            assert (cursor.description[0].name, cursor.fetchall()) == (f"id{index}", [(sale_id,)])
        cluster.wait_until_in_sync()
        cluster.start_processes()
    assert worker_counts == {0, 2, 3}
    for connection in connections:
        connection.execute("COMMIT")
    with pytest.raises(psycopg.errors.UniqueViolation):
        waiter.result(timeout=30)
    assert query_value(connections[0], "SELECT count(*) FROM sales") == 106
