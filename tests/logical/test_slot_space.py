"""A large transaction or a damaged WAL on one node costs no slot its changes."""

import re
import shutil
from contextlib import suppress
from pathlib import Path

import psycopg
import psycopg2
import psycopg2.errors
import pytest
from change_stream import ChangeStream, get_sqlstate
from disk_faults import invert_bytes, limit_disk_capacity, measure_used_size, preload_injector
from holdfast_tools.cluster import wait_until
from node_tools import kill_and_restart, kill_nodes, promote_node, wait_until_settled
from postgres_tools import query_value

MEBIBYTE = 1 << 20
FETCH_MESSAGE = "fetched the earlier WAL of the replication slots"


def create_slot(connection):
    connection.execute("CREATE TABLE sales (id int PRIMARY KEY, note text)")
    connection.execute("CREATE PUBLICATION feed FOR TABLE sales")
    connection.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")


def load_archive(connection, mebibyte_count):
    connection.execute("CREATE TABLE archive (note text)")
    for _ in range(mebibyte_count):
        connection.execute(
            "INSERT INTO archive SELECT repeat('x', 1000) FROM generate_series(1, 1000)"
        )


def try_statement(connection, statement):
    with suppress(psycopg.errors.DiskFull):
        return connection.execute(statement)


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE archive SET note = upper(note)",
        "INSERT INTO archive SELECT repeat('x', 1000) FROM generate_series(1, 400000)",
        "INSERT INTO sales SELECT generate_series(2, 400000), repeat('x', 1000)",
    ],
)
def test_large_statement_keeps_the_slot(create_cluster, monkeypatch, statement):
    preload_injector(monkeypatch)
    cluster = create_cluster(spares=0, buffer_pool="16MB")
    cluster.restart_with_node_options(disk_reserve="32MB", checkpoint_wal_size="8MB")
    for node in cluster.fetch_pair().nodes:
        limit_disk_capacity(node, 360 * MEBIBYTE)
    connection = cluster.open_connection()
    load_archive(connection, 90)
    create_slot(connection)
    try_statement(connection, statement)
    wait_until(lambda: try_statement(connection, "INSERT INTO sales VALUES (1)"))
    with ChangeStream(cluster.uri) as stream:
        assert stream.read_new_rows() == [("1", None)]


def test_transaction_is_sent_without_temporary_space(create_cluster):
    cluster = create_cluster(spares=0)
    cluster.restart_with_node_options(temporary_file_limit="1MB")
    connections = [cluster.open_connection() for _ in range(2)]
    create_slot(connections[0])
    expected_rows = [[], []]
    for connection in connections:
        connection.execute("BEGIN")
    # The transactions interleave. Their large rows have fragments, and a third are rolled back.
    for round_number in range(12):
        for index, connection in enumerate(connections):
            first_id = (2 * round_number + index) * 1000
            rows = [
                (str(first_id + offset), chr(97 + offset % 26) * (1000 if offset % 400 else 700000))
                for offset in range(1000)
            ]
            connection.execute("SAVEPOINT batch")
            with connection.cursor().copy("COPY sales FROM STDIN") as copy:
                for row in rows:
                    copy.write_row(row)
            if round_number % 3 == 1:
                connection.execute("ROLLBACK TO batch")
            else:
                expected_rows[index] += rows
    for connection in reversed(connections):
        connection.execute("COMMIT")
    with ChangeStream(cluster.uri) as stream:
        assert [stream.read_new_rows() == rows for rows in reversed(expected_rows)] == [True] * 2


def damage_wal(node, text):
    for path in Path(node.data_directory).glob("wal-*[0-9]"):
        if offsets := [match.start() for match in re.finditer(text, path.read_bytes())]:
            invert_bytes(path, offsets)


def fetch_stream_error(cluster):
    """Return the SQLSTATE with which a stream of the slot fails."""

    def read_rows():
        with ChangeStream(cluster.uri) as stream:
            while True:
                stream.read_new_rows()

    return get_sqlstate(read_rows)


def has_replaced_data(cluster, node):
    return "gave up the role to replace its data" in cluster.get_log_path(node).read_text()


def test_damaged_wal_of_the_primary_is_replaced(cluster):
    cluster.restart_with_node_options(checkpoint_interval="500ms")
    connection = cluster.open_connection()
    create_slot(connection)
    connection.execute("INSERT INTO sales VALUES (1, 'damaged ' || 'on disk')")
    # The row leaves the WAL's buffers.
    load_archive(connection, 40)
    wait_until_settled(cluster)
    primary = cluster.find_node("primary")
    damage_wal(primary, b"damaged on disk")

    def read_first_rows():
        with suppress(psycopg2.Error), ChangeStream(cluster.uri) as stream:
            return stream.read_new_rows()

    assert wait_until(read_first_rows) == [("1", "damaged on disk")]
    wait_until(lambda: "installed the data copy" in cluster.get_log_path(primary).read_text())


def test_primary_keeps_its_role_if_no_other_node_has_its_damaged_wal(create_cluster):
    cluster = create_cluster(spares=0)
    cluster.restart_with_node_options(checkpoint_interval="500ms")
    connection = cluster.open_connection()
    create_slot(connection)
    connection.execute("INSERT INTO sales VALUES (1, 'damaged ' || 'on disk')")
    load_archive(connection, 40)
    primary, standby = cluster.find_node("primary"), cluster.find_node("standby")
    end_lsn = primary.fetch_status()["stream"]["published_lsn"]
    for node in (primary, standby):
        wait_until(lambda: node.fetch_status()["stream"]["checkpoint_lsn"] >= end_lsn)
        damage_wal(node, b"damaged on disk")

    assert fetch_stream_error(cluster) == "XX001"
    wait_until(lambda: has_replaced_data(cluster, primary))
    wait_until_settled(cluster)
    for sale_id in (2, 3, 4):
        assert fetch_stream_error(cluster) == "XX001"
        connection.execute("INSERT INTO sales VALUES (%s)", [sale_id])
    wait_until_settled(cluster)
    assert not has_replaced_data(cluster, standby)


def start_spare_without_slot_wal(cluster, has_copied):
    """Leave the slot with 41 unread commits, whose WAL the returned spare lacks."""
    cluster.restart_with_node_options(disk_reserve="32MB", checkpoint_wal_size="8MB")
    connection = cluster.open_connection()
    create_slot(connection)
    connection.execute("INSERT INTO sales VALUES (1)")
    node = cluster.find_node("spare")
    for sale_id in range(2, 42):
        connection.execute(
            f"""INSERT INTO sales SELECT -id, repeat('x', 1000) FROM generate_series(1, 1000) id;
                DELETE FROM sales WHERE id < 0; INSERT INTO sales VALUES ({sale_id})"""
        )
    first_segment = min(Path(node.data_directory).glob("wal-*[0-9]"))
    kill_nodes(cluster, [node])
    if has_copied:
        for path in Path(node.data_directory).iterdir():
            path.unlink()
    limit_disk_capacity(node, 128 * MEBIBYTE)
    cluster.start_processes()
    if has_copied:
        wait_until(lambda: "the disk has no space for it" in cluster.get_log_path(node).read_text())
    else:
        wait_until(lambda: not first_segment.exists())
    wait_until_settled(cluster)
    return node


def promote_node_without_slot_wal(cluster, has_copied):
    """Returns a connection. The primary's disk is not low, but has no space for the slot's WAL."""
    node = start_spare_without_slot_wal(cluster, has_copied)
    limit_disk_capacity(node, measure_used_size(node) + 100 * MEBIBYTE)
    promote_node(cluster, node)
    assert FETCH_MESSAGE not in cluster.get_log_path(node).read_text()
    return cluster.open_connection()


def read_last_ids(stream, count):
    return [int(stream.read_transaction()[-1][2]["N"][0]) for _ in range(count)]


@pytest.mark.parametrize("has_copied", [True, False])
def test_primary_reads_the_wal_that_it_lacks_from_a_peer(create_cluster, monkeypatch, has_copied):
    preload_injector(monkeypatch)
    cluster = create_cluster(buffer_pool="16MB")
    connection = promote_node_without_slot_wal(cluster, has_copied)
    with ChangeStream(cluster.uri) as stream:
        assert read_last_ids(stream, 5) == list(range(1, 6))
        cluster.kill_node("standby")
        connection.execute("INSERT INTO sales VALUES (42)")
        assert read_last_ids(stream, 37) == list(range(6, 43))
    assert FETCH_MESSAGE not in cluster.get_log_path(cluster.find_node("primary")).read_text()


@pytest.mark.parametrize("has_copied", [True, False])
def test_node_fetches_the_wal_of_a_slot_once_it_has_space(create_cluster, monkeypatch, has_copied):
    preload_injector(monkeypatch)
    cluster = create_cluster(buffer_pool="16MB")
    node = start_spare_without_slot_wal(cluster, has_copied)
    limit_disk_capacity(node, 4096 * MEBIBYTE)
    wait_until(lambda: FETCH_MESSAGE in cluster.get_log_path(node).read_text())
    kill_and_restart(cluster, "spare")
    promote_node(cluster, node)
    # Each of the others loses its disk while the node alone has the WAL.
    peers = [cluster.find_node("spare"), cluster.find_node("standby")]
    kill_nodes(cluster, peers)
    for peer in peers:
        shutil.rmtree(peer.data_directory)
    cluster.start_processes()
    with ChangeStream(cluster.uri) as stream:
        assert read_last_ids(stream, 41) == list(range(1, 42))


def test_slot_is_lost_only_with_the_last_copy_of_its_wal(create_cluster, monkeypatch):
    preload_injector(monkeypatch)
    cluster = create_cluster(buffer_pool="16MB")
    connection = promote_node_without_slot_wal(cluster, has_copied=True)
    peers = [cluster.find_node("spare"), cluster.find_node("standby")]
    kill_nodes(cluster, peers[:1])
    shutil.rmtree(peers[0].data_directory)
    cluster.start_processes()
    kill_nodes(cluster, peers[1:])
    shutil.rmtree(peers[1].data_directory)
    cluster.start_processes()
    is_lost = "SELECT wal_status = 'lost' FROM pg_replication_slots"
    with ChangeStream(cluster.uri) as stream:
        assert read_last_ids(stream, 1) == [1]
    assert not query_value(connection, is_lost)

    for node in peers:
        limit_disk_capacity(node, 128 * MEBIBYTE)
    wait_until(lambda: query_value(connection, is_lost))
    assert get_sqlstate(ChangeStream, cluster.uri) == "55000"


def test_standby_keeps_its_role_if_a_stream_reads_its_damaged_wal(create_cluster, monkeypatch):
    preload_injector(monkeypatch)
    cluster = create_cluster(buffer_pool="16MB")
    connection = promote_node_without_slot_wal(cluster, has_copied=True)
    standby = cluster.find_node("standby")
    for node in (standby, cluster.find_node("spare")):
        damage_wal(node, b"x" * 1000)

    wait_until(lambda: fetch_stream_error(cluster) == "55000")
    connection.execute("INSERT INTO sales VALUES (100)")
    assert not has_replaced_data(cluster, standby)


@pytest.mark.xfail(raises=AssertionError, reason="a node without space keeps no older WAL")
def test_slot_survives_on_a_node_that_had_no_space(create_cluster, monkeypatch):
    preload_injector(monkeypatch)
    cluster = create_cluster(buffer_pool="16MB")
    promote_node_without_slot_wal(cluster, has_copied=False)
    peers = [cluster.find_node("spare"), cluster.find_node("standby")]
    kill_nodes(cluster, peers)
    for peer in peers:
        shutil.rmtree(peer.data_directory)
    cluster.start_processes()
    sale_ids = None
    with suppress(psycopg2.Error), ChangeStream(cluster.uri) as stream:
        sale_ids = read_last_ids(stream, 41)
        if sale_ids != list(range(1, 42)):
            pytest.fail("the stream has skipped changes")
    assert sale_ids is not None
