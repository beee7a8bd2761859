"""Replication slots and connections, through takeovers and restarts."""

import shutil
import signal
import subprocess

import psycopg2
import pytest
from change_stream import ChangeStream, get_sqlstate, open_replication_connection, parse_lsn
from disk_faults import Operation, delay_disk_operations, preload_injector
from history import REFUSAL_SQLSTATE
from holdfast_tools.cluster import kill_serving_process, wait_until
from node_tools import (
    kill_and_restart,
    kill_nodes,
    list_all_nodes,
    measure_file_size,
    promote_node,
    start_without_waiting,
)
from postgres_server import install_postgres_18
from postgres_tools import query_column, query_value, start_call

CREATE_SLOT = "SELECT lsn FROM pg_create_logical_replication_slot('feed', 'pgoutput')"
LIST_SLOTS = "SELECT slot_name FROM pg_replication_slots"
MEBIBYTE = 1 << 20


def publish_sales(cluster):
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE sales (id int PRIMARY KEY, note text)")
    connection.execute("CREATE PUBLICATION feed FOR TABLE sales")
    return connection


@pytest.fixture
def connection(cluster):
    with publish_sales(cluster) as connection:
        yield connection


def read_ids(stream):
    return [int(row[0]) for row in stream.read_new_rows()]


def query_slot(connection, expression):
    return query_value(connection, f"SELECT {expression} FROM pg_replication_slots")


def confirm_and_wait(stream, connection):
    stream.confirm_position()
    wait_until(lambda: parse_lsn(query_slot(connection, "confirmed_flush_lsn")) >= stream.position)


def write_unpublished_rows(connection, mebibyte_count):
    connection.execute("CREATE TABLE IF NOT EXISTS padding (bytes text); TRUNCATE padding")
    series = f"generate_series(1, {mebibyte_count * 1024})"
    connection.execute(f"INSERT INTO padding SELECT repeat('x', 1024) FROM {series}")


def test_stream_continues_within_a_spilled_transaction(cluster, connection):
    row_count = 5000
    connection.execute(CREATE_SLOT)
    series = f"generate_series(1, {row_count}) n"
    connection.execute(f"INSERT INTO sales SELECT n, repeat('x', 10000) FROM {series}")
    faults = {
        100: lambda: kill_and_restart(cluster, "primary"),
        1500: lambda: kill_serving_process(cluster.fetch_status()["gateways"][0]["pid"]),
        3000: lambda: kill_and_restart(cluster, "primary"),
    }
    with ChangeStream(cluster.uri) as stream:
        assert [stream.read_message()[0] for _ in range(2)] == ["B", "R"]
        assert query_value(connection, "SELECT spill_bytes FROM pg_stat_replication_slots") > 0
        positions = []
        for number in range(1, row_count + 1):
            while (message := stream.read_message())[0] == "R":
                pass
            assert message[2] == {"N": (str(number), "x" * 10000)}
            positions.append(stream.position)
            faults.get(number, lambda: None)()
        assert stream.read_message() == ("C",)
        assert sorted(set(positions)) == positions and positions[-1] < stream.position


def test_slot_resumes_after_the_confirmed_commit(cluster, connection):
    connection.execute(CREATE_SLOT)
    early_writer = cluster.open_connection()
    early_writer.execute("BEGIN; INSERT INTO sales VALUES (1)")
    with ChangeStream(cluster.uri) as stream:
        for sale_id in range(2, 200):
            connection.execute(f"INSERT INTO sales VALUES ({sale_id})")
            assert read_ids(stream) == [sale_id]
        confirm_and_wait(stream, connection)
        assert get_sqlstate(ChangeStream, cluster.uri) == "55006"
        assert (
            get_sqlstate(connection.execute, "SELECT pg_drop_replication_slot('feed')") == "55006"
        )
    early_writer.execute("INSERT INTO sales VALUES (200); COMMIT")
    kill_nodes(cluster, list_all_nodes(cluster))
    cluster.start_processes()
    with ChangeStream(cluster.uri) as stream:
        assert read_ids(stream) == [1, 200]


def test_refused_commit_is_not_sent(create_cluster):
    cluster = create_cluster(spares=0)
    connection = publish_sales(cluster)
    connection.execute(CREATE_SLOT)
    with ChangeStream(cluster.uri) as stream:
        connection.execute("BEGIN; INSERT INTO sales VALUES (1)")
        with cluster.pause_node("standby"):
            assert get_sqlstate(connection.execute, "COMMIT") == REFUSAL_SQLSTATE
        cluster.wait_until_in_sync()
        connection.execute("INSERT INTO sales VALUES (2)")
        assert read_ids(stream) == [2]


def test_exported_snapshot_and_stream_divide_the_commits(cluster, connection):
    writer = cluster.open_connection()
    writer.execute("BEGIN; INSERT INTO sales VALUES (1)")
    cursor = open_replication_connection(cluster.uri).cursor()
    creation = start_call(cursor.execute, "CREATE_REPLICATION_SLOT feed LOGICAL pgoutput")
    wait_until(lambda: query_column(connection, LIST_SLOTS))
    kill_and_restart(cluster, "primary")
    connection.execute("INSERT INTO sales VALUES (2)")
    assert not creation.done()
    writer.execute("COMMIT")
    creation.result()
    _, _, snapshot_name, _ = cursor.fetchone()
    connection.execute("INSERT INTO sales VALUES (3)")
    kill_and_restart(cluster, "primary")

    begin = f"BEGIN ISOLATION LEVEL REPEATABLE READ; SET TRANSACTION SNAPSHOT '{snapshot_name}'"
    connection.execute(begin)
    cursor.execute("IDENTIFY_SYSTEM")
    assert get_sqlstate(writer.execute, begin) == "42704"
    assert query_column(connection, "SELECT id FROM sales ORDER BY id") == [1, 2]
    with ChangeStream(cluster.uri) as stream:
        assert read_ids(stream) == [3]


def test_publishing_a_table_waits_for_its_writers(cluster, connection):
    connection.execute(CREATE_SLOT)
    connection.execute("CREATE TABLE refunds (id int)")
    writer = cluster.open_connection()
    writer.execute("BEGIN; INSERT INTO refunds VALUES (1)")
    addition = start_call(connection.execute, "ALTER PUBLICATION feed ADD TABLE refunds")
    cluster.wait_for_lock_waiters(1)
    writer.execute("INSERT INTO refunds VALUES (2); COMMIT")
    addition.result()
    writer.execute("INSERT INTO refunds VALUES (3)")
    with ChangeStream(cluster.uri) as stream:
        assert read_ids(stream) == [3]


def test_large_rows_and_copy_are_sent(cluster, connection):
    connection.execute("ALTER TABLE sales REPLICA IDENTITY FULL")
    connection.execute(CREATE_SLOT)
    note = "abcdefg" * MEBIBYTE
    with connection.cursor().copy("COPY sales FROM STDIN") as copy:
        copy.write_row((1, note))
    connection.execute("UPDATE sales SET id = 2")
    with ChangeStream(cluster.uri) as stream:
        assert stream.read_new_rows() == [("1", note)]
        assert stream.read_transaction()[0][2] == {"O": ("1", note), "N": ("2", note)}


def test_temporary_slot_ends_with_its_session(cluster, connection):
    with cluster.open_connection() as owner:
        owner.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput', true)")
        kill_and_restart(cluster, "primary")
        assert query_slot(connection, "active_pid") == owner.info.backend_pid
    wait_until(lambda: query_column(connection, LIST_SLOTS) == [])


def test_advance_skips_commits(cluster, connection):
    connection.execute(CREATE_SLOT)
    connection.execute("INSERT INTO sales VALUES (1)")
    position = query_value(connection, "SELECT pg_current_wal_lsn()")
    connection.execute("INSERT INTO sales VALUES (2)")
    advance = "SELECT end_lsn FROM pg_replication_slot_advance('feed', '{}')"
    assert query_value(connection, advance.format(position)) == position
    assert get_sqlstate(connection.execute, advance.format("0/1")) == "55000"
    with ChangeStream(cluster.uri) as stream:
        assert read_ids(stream) == [2]


def test_slot_retains_wal_up_to_the_limit(cluster):
    cluster.restart_with_node_options(
        checkpoint_wal_size="8MB", wal_retention_size="16MB", max_slot_wal_keep_size="128MB"
    )
    connection = publish_sales(cluster)
    connection.execute(CREATE_SLOT)
    connection.execute("INSERT INTO sales VALUES (1)")
    write_unpublished_rows(connection, 64)
    new_node = cluster.kill_node("spare")
    shutil.rmtree(new_node.data_directory)
    cluster.start_processes()
    promote_node(cluster, new_node)
    assert new_node.fetch_status()["engine"]["slot_wal_size"] > 64 * MEBIBYTE
    with ChangeStream(cluster.uri) as stream:
        assert read_ids(stream) == [1]

    def is_slot_lost():
        write_unpublished_rows(connection, 16)
        return query_slot(connection, "wal_status = 'lost' AND NOT active")

    wait_until(is_slot_lost, timeout_s=120)
    assert cluster.find_node("primary").fetch_status()["engine"]["lost_slot_count"] == 1
    assert get_sqlstate(ChangeStream, cluster.uri) == "55000"

    def is_wal_released():
        write_unpublished_rows(connection, 1)
        nodes = list_all_nodes(cluster)
        return all(measure_file_size(node, "wal-*[0-9]") <= 96 * MEBIBYTE for node in nodes)

    wait_until(is_wal_released, timeout_s=120)


@pytest.mark.parametrize("killed_end", ["receiver", "sender"])
def test_interrupted_copy_of_the_slot_wal_is_repeated(create_cluster, monkeypatch, killed_end):
    preload_injector(monkeypatch)
    cluster = create_cluster()
    cluster.restart_with_node_options(checkpoint_wal_size="8MB")
    connection = publish_sales(cluster)
    connection.execute(CREATE_SLOT)
    connection.execute("INSERT INTO sales VALUES (1)")
    write_unpublished_rows(connection, 64)
    new_node = cluster.find_node("spare")
    kill_nodes(cluster, [new_node])
    shutil.rmtree(new_node.data_directory)
    nodes = list_all_nodes(cluster)

    def list_senders():
        text = "sending the WAL of the replication slots"
        return [node for node in nodes if text in cluster.get_log_path(node).read_text()]

    with delay_disk_operations(new_node, Operation.SYNC, 50):
        with start_without_waiting(cluster):
            sender = wait_until(list_senders)[0]
        name = new_node.name if killed_end == "receiver" else sender.name
        kill_nodes(cluster, [node for node in list_all_nodes(cluster) if node.name == name])
    cluster.start_processes()
    promote_node(cluster, new_node)
    with ChangeStream(cluster.uri) as stream:
        assert read_ids(stream) == [1]


def test_replication_needs_the_role_attribute(cluster, connection):
    connection.execute("CREATE ROLE reader LOGIN PASSWORD 'secret'")
    login = {"user": "reader", "password": "secret"}
    with pytest.raises(psycopg2.OperationalError, match="REPLICATION or SUPERUSER"):
        open_replication_connection(cluster.uri, **login)
    assert get_sqlstate(cluster.open_connection(**login).execute, CREATE_SLOT) == "42501"
    connection.execute("ALTER ROLE reader REPLICATION")
    cursor = open_replication_connection(cluster.uri, **login).cursor()
    cursor.create_replication_slot("feed", output_plugin="pgoutput")
    connection.execute("ALTER ROLE reader NOREPLICATION")
    assert get_sqlstate(cursor.drop_replication_slot, "feed") == "42501"


def test_invalid_commands_fail(cluster, connection):
    connection.execute(CREATE_SLOT)
    start = "START_REPLICATION SLOT feed LOGICAL 0/0"
    options = "proto_version '1', publication_names 'feed'"
    expected_sqlstates = {
        "CREATE_REPLICATION_SLOT feed LOGICAL pgoutput": "42710",
        'CREATE_REPLICATION_SLOT "Feed" LOGICAL pgoutput': "42602",
        "CREATE_REPLICATION_SLOT other LOGICAL test_decoding": "0A000",
        "CREATE_REPLICATION_SLOT other PHYSICAL": "0A000",
        "CREATE_REPLICATION_SLOT other LOGICAL pgoutput (TWO_PHASE)": "0A000",
        "CREATE_REPLICATION_SLOT other LOGICAL pgoutput (SNAPSHOT 'use')": "0A000",
        "CREATE_REPLICATION_SLOT other LOGICAL pgoutput (SNAPSHOT 'use": "42601",
        "DROP_REPLICATION_SLOT other": "42704",
        "BASE_BACKUP": "0A000",
        "START_REPLICATION 0/0": "0A000",
        start: "22023",
        f"{start} ({options}, color 'red')": "42601",
        f"{start} ({options}) now": "42601",
    }
    cursor = open_replication_connection(cluster.uri).cursor()
    sqlstates = {command: get_sqlstate(cursor.execute, command) for command in expected_sqlstates}
    assert sqlstates == expected_sqlstates
    assert query_column(connection, LIST_SLOTS) == ["feed"]


def test_pg_recvlogical_stays_connected(cluster, connection, tmp_path):
    command = [install_postgres_18() / "pg_recvlogical", f"--dbname={cluster.uri}", "--slot=feed"]
    subprocess.run([*command, "--create-slot", "--plugin=pgoutput"], check=True)
    path = tmp_path / "changes"
    options = [
        "--start",
        "--no-loop",
        f"--file={path}",
        "--status-interval=1",
        "--fsync-interval=1",
    ]
    options += ["--option=proto_version=1", "--option=publication_names=feed"]
    notes = [b"before the takeover", b"after the takeover"]
    with subprocess.Popen([*command, *options]) as receiver:
        try:
            for note in notes:
                connection.execute("INSERT INTO sales VALUES (%s, %s)", (len(note), note.decode()))
                position = query_value(connection, "SELECT pg_current_wal_lsn()")
                condition = f"confirmed_flush_lsn >= '{position}'"
                wait_until(lambda condition=condition: query_slot(connection, condition))
                kill_and_restart(cluster, "primary")
        finally:
            receiver.send_signal(signal.SIGINT)
    assert receiver.returncode == 0
    assert [path.read_bytes().count(note) for note in notes] == [1, 1]
    wait_until(lambda: query_slot(connection, "NOT active"))
    subprocess.run([*command, "--drop-slot"], check=True)
    assert query_column(connection, LIST_SLOTS) == []
