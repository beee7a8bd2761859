"""Notifications, commit outcomes and prepared locks neither fill a disk nor stop a node."""

import os
import time
from contextlib import suppress

import psycopg
import pytest
from disk_faults import limit_disk_capacity, measure_used_size, preload_injector
from holdfast_tools.cluster import wait_until
from node_tools import kill_and_restart, kill_nodes, measure_file_size, wait_until_settled
from postgres_tools import query_column, query_value

CAPACITY = 128 << 20
RESERVE = CAPACITY // 4
# About 1 MiB.
NOTIFY_SEATS = (
    "SELECT count(pg_notify('seats', n || repeat('x', 7000))) FROM generate_series(1, 150) n"
)


@pytest.fixture
def cluster(create_cluster, monkeypatch):
    preload_injector(monkeypatch)
    cluster = create_cluster(spares=0, buffer_pool="32MB")
    for node in cluster.fetch_pair().nodes:
        limit_disk_capacity(node, CAPACITY)
        wait_until(lambda: node.fetch_status()["disk"]["reserve_size"] <= RESERVE)
    cluster.open_connection().execute("CREATE TABLE sales (id int)")
    return cluster


def try_statement(connection, statement):
    """Return whether the disk had space."""
    with suppress(psycopg.errors.DiskFull):
        connection.execute(statement)
        return True
    connection.execute("ROLLBACK")
    return False


def list_process_ids(cluster):
    return [node.pid for node in cluster.fetch_pair().nodes]


def occupy_disk(node, remaining_size):
    with open(f"{node.data_directory}/unrelated", "ab") as file:
        file.write(bytes(CAPACITY - measure_used_size(node) - remaining_size))
        os.fsync(file.fileno())


def open_listener(cluster):
    listener, payloads = cluster.open_connection(), []
    listener.add_notify_handler(lambda notification: payloads.append(notification.payload))
    listener.execute("LISTEN seats")
    return listener, payloads


@pytest.mark.parametrize("has_listener", [False, True])
def test_delivered_notifications_free_their_space(cluster, has_listener):
    process_ids = list_process_ids(cluster)
    listener, payloads = open_listener(cluster) if has_listener else (cluster.open_connection(), [])
    connection = cluster.open_connection()
    statement_count = 5 * CAPACITY // 4 >> 20

    def send_notifications():
        listener.execute("SELECT 1")
        return try_statement(connection, NOTIFY_SEATS)

    for _ in range(statement_count):
        wait_until(send_notifications)
    listener.execute("SELECT 1")
    assert len(payloads) == has_listener * 150 * statement_count
    wait_until(lambda: try_statement(connection, "INSERT INTO sales VALUES (1)"))
    assert list_process_ids(cluster) == process_ids


def test_notify_is_refused_while_a_listener_needs_the_space(cluster):
    process_ids = list_process_ids(cluster)
    listener, _ = open_listener(cluster)
    listener.execute("BEGIN")
    connection = cluster.open_connection()
    assert not all(try_statement(connection, NOTIFY_SEATS) for _ in range(CAPACITY >> 20))
    listener.close()
    wait_until(lambda: try_statement(connection, "INSERT INTO sales VALUES (1)"))
    assert list_process_ids(cluster) == process_ids


@pytest.mark.parametrize("statement", ["BEGIN", "BEGIN; UNLISTEN seats"])
def test_listener_in_a_transaction_keeps_its_notifications(create_cluster, statement):
    cluster = create_cluster()
    listener, payloads = open_listener(cluster)
    listener.execute(statement)
    connection = cluster.open_connection()
    connection.execute("NOTIFY seats, 'before'")
    kill_and_restart(cluster, "primary")
    connection.execute("NOTIFY seats, 'after'")
    time.sleep(2.5)  # The primary erases batches once a second.
    listener.execute("ROLLBACK")
    wait_until(lambda: listener.execute("SELECT 1") and len(payloads) >= 2)
    assert payloads == ["before", "after"]


def test_replies_of_commits_take_no_space_from_rows(cluster):
    process_ids = list_process_ids(cluster)
    connection = cluster.open_connection()
    connection.execute("CREATE SEQUENCE downloads")
    for number in range(1, CAPACITY >> 21):
        with cluster.open_connection() as short_connection:
            query = "SELECT nextval('downloads'), repeat('x', 3 << 20)"
            assert short_connection.execute(query).fetchone() == (number, "x" * (3 << 20))
    connection.execute("INSERT INTO sales VALUES (1)")
    assert list_process_ids(cluster) == process_ids


def test_reply_of_a_commit_may_exceed_the_size_of_a_row(create_cluster):
    connection = create_cluster(spares=0, buffer_pool="16MB").open_connection()
    connection.execute("CREATE TABLE documents (body text)")
    statement = "INSERT INTO documents VALUES (repeat('x', 33 << 20)) RETURNING body, upper(body)"
    assert [len(value) for value in connection.execute(statement).fetchone()] == [33 << 20] * 2


def test_prepare_is_refused_without_space_for_its_locks(cluster):
    process_ids = list_process_ids(cluster)
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE seats (code text PRIMARY KEY)")
    connection.execute(
        "INSERT INTO seats SELECT lpad(n::text, 2000) FROM generate_series(1, 3000) n"
    )
    statement = """BEGIN ISOLATION LEVEL READ COMMITTED;
        SELECT count(*) FROM (SELECT FROM seats FOR SHARE) locked; PREPARE TRANSACTION '{}'"""
    assert not all(try_statement(connection, statement.format(index)) for index in range(20))
    for global_id in query_column(connection, "SELECT gid FROM pg_prepared_xacts"):
        connection.execute(f"ROLLBACK PREPARED '{global_id}'")
    wait_until(lambda: try_statement(connection, "INSERT INTO sales VALUES (1)"))
    assert list_process_ids(cluster) == process_ids


def test_exhausted_disk_refuses_everything_but_what_frees_space(cluster):
    connection = cluster.open_connection()
    connection.execute(
        """CREATE TABLE trains (id serial PRIMARY KEY, name text UNIQUE);
           CREATE TABLE seats (train int REFERENCES trains DEFERRABLE INITIALLY DEFERRED);
           CREATE TABLE days (day int PRIMARY KEY) PARTITION BY LIST (day);
           CREATE TABLE first_day PARTITION OF days FOR VALUES IN (1);
           CREATE MATERIALIZED VIEW names AS SELECT name FROM trains;
           CREATE FUNCTION count_trains() RETURNS bigint RETURN (SELECT count(*) FROM trains);
           CREATE SCHEMA old; CREATE ROLE clerk; GRANT SELECT ON trains TO clerk;
           CREATE PUBLICATION feed FOR TABLE trains, days"""
    )
    connection.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
    connection.execute("BEGIN; INSERT INTO sales VALUES (1); PREPARE TRANSACTION 'earlier'")
    for node in cluster.fetch_pair().nodes:
        occupy_disk(node, 4 << 20)
    wait_until(lambda: not try_statement(connection, "CREATE TABLE probe (); DROP TABLE probe"))

    for statement in "NOTIFY seats", "CREATE SCHEMA a", "BEGIN; PREPARE TRANSACTION 'later'":
        assert not try_statement(connection, statement), statement
    # The first commit of each session stores an outcome.
    for statement in "SELECT nextval('trains_id_seq')", "SELECT pg_current_xact_id()":
        assert not try_statement(cluster.open_connection(), statement), statement
    for statement in (
        "SELECT pg_drop_replication_slot('feed')",
        "COMMIT PREPARED 'earlier'",
        "TRUNCATE trains, days RESTART IDENTITY CASCADE",
        "ALTER TABLE trains DROP name CASCADE",
        "REVOKE SELECT ON trains FROM clerk; DROP ROLE clerk",
        "DROP TABLE first_day",
        "DROP TABLE trains, days CASCADE",
        "DROP PUBLICATION feed; DROP SCHEMA old",
    ):
        assert try_statement(cluster.open_connection(), statement), statement


def test_nodes_start_without_a_free_block(cluster):
    """The disks are too full for preallocated WAL files before they fill up."""
    cluster.open_connection().execute("INSERT INTO sales VALUES (1)")
    nodes = cluster.fetch_pair().nodes
    for free_size in 40 << 20, 0:
        kill_nodes(cluster, cluster.fetch_pair().nodes)
        for node in nodes:
            wal_size = measure_file_size(node, "wal-*") if free_size else 0
            occupy_disk(node, free_size - wal_size)
        cluster.start_processes()
        wait_until_settled(cluster)
        time.sleep(0.5)  # The nodes release the free blocks of their data files.
    connection = cluster.open_connection()
    assert query_value(connection, "SELECT count(*) FROM sales") == 1
    connection.execute("DROP TABLE sales")


@pytest.mark.parametrize(
    "statement, ending",
    [
        ("NOTIFY seats", "COMMIT"),
        ("SELECT nextval('numbers')", "COMMIT"),
        ("SELECT pg_current_xact_id()", "COMMIT"),
        ("INSERT INTO sales VALUES (1)", "PREPARE TRANSACTION 'sale'"),
        ("LOCK sales; SELECT pg_advisory_xact_lock(1)", "PREPARE TRANSACTION 'sale'"),
    ],
    ids=["notify", "nextval", "id", "prepare", "prepare locks"],
)
def test_open_transaction_ends_on_an_exhausted_disk(cluster, statement, ending):
    cluster.open_connection().execute("CREATE SEQUENCE numbers")
    connection = cluster.open_connection()
    connection.execute(f"BEGIN; {statement}")
    for node in cluster.fetch_pair().nodes:
        occupy_disk(node, 4 << 20)
    wait_until(lambda: not try_statement(cluster.open_connection(), "SELECT pg_current_xact_id()"))
    connection.execute(ending)


def exhaust_disks(cluster):
    nodes = cluster.fetch_pair().nodes
    for node in nodes:
        occupy_disk(node, 12 << 20)
    for node in nodes:
        wait_until(lambda: node.fetch_status()["disk"]["available_size"] < RESERVE // 2)


@pytest.mark.parametrize(
    "count",
    [
        30,
        pytest.param(
            150,
            marks=pytest.mark.xfail(
                raises=psycopg.errors.DiskFull,
                reason="the primary does not know how much space an exhausted standby has",
            ),
        ),
    ],
)
def test_notifications_of_an_open_transaction_commit_on_an_exhausted_disk(cluster, count):
    listener, payloads = open_listener(cluster)
    connection = cluster.open_connection()
    connection.execute("BEGIN;" + NOTIFY_SEATS.replace("150", str(count)))
    exhaust_disks(cluster)
    connection.execute("COMMIT")
    wait_until(lambda: listener.execute("SELECT 1") and len(payloads) == count)


def test_notifications_of_open_transactions_do_not_fill_an_exhausted_disk(cluster):
    process_ids = list_process_ids(cluster)
    listener, _ = open_listener(cluster)
    listener.execute("BEGIN")
    connections = [cluster.open_connection() for _ in range(40)]
    for connection in connections:
        connection.execute("BEGIN;" + NOTIFY_SEATS.replace("150", "30"))
    exhaust_disks(cluster)
    assert not all([try_statement(connection, "COMMIT") for connection in connections])
    assert query_value(cluster.open_connection(), "SELECT count(*) FROM sales") == 0
    assert list_process_ids(cluster) == process_ids


@pytest.mark.parametrize("statement", ["SELECT 1", "SELECT pg_current_xact_id()"])
def test_locks_of_open_transactions_do_not_fill_an_exhausted_disk(cluster, statement):
    process_ids = list_process_ids(cluster)
    connections = [cluster.open_connection() for _ in range(60)]
    connections[0].execute(
        """CREATE TABLE seats (code text PRIMARY KEY);
           INSERT INTO seats SELECT lpad(n::text, 200) FROM generate_series(1, 140) n"""
    )
    for connection in connections:
        connection.execute(
            f"BEGIN ISOLATION LEVEL READ COMMITTED; {statement}; SELECT FROM seats FOR SHARE"
        )
    exhaust_disks(cluster)
    results = [
        try_statement(connection, f"PREPARE TRANSACTION '{index}'")
        for index, connection in enumerate(connections)
    ]
    assert results[0] and not results[-1]
    connections[-1].execute("COMMIT PREPARED '0'")
    assert query_value(connections[-1], "SELECT count(*) FROM pg_prepared_xacts") == (
        sum(results) - 1
    )
    assert list_process_ids(cluster) == process_ids


@pytest.mark.parametrize("statement", ["INSERT INTO sales VALUES (1)", "LOCK sales"])
def test_open_transaction_is_prepared_on_an_exhausted_disk_after_a_takeover(cluster, statement):
    connection = cluster.open_connection()
    connection.execute(f"BEGIN; {statement}")
    exhaust_disks(cluster)
    kill_and_restart(cluster, "primary")
    assert not try_statement(cluster.open_connection(), "BEGIN; PREPARE TRANSACTION 'later'")
    connection.execute("PREPARE TRANSACTION 'sale'")
