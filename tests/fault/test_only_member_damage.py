"""A damaged page on a pair's only member is never served, and is repaired whenever that is safe."""

import re
from contextlib import suppress
from pathlib import Path

import psycopg
import pytest
from disk_faults import COPY_MESSAGE, damage_cold_page, invert_bytes
from holdfast_tools.cluster import wait_until
from large_table import LargeTable, make_payload_expression
from node_tools import expect_log_text, fetch_role, promote_node, start_without_waiting


def create_table(create_cluster, spares):
    """Return a LargeTable whose pages are in every node's checkpoint."""
    cluster = create_cluster(spares=spares, buffer_pool="8MB")
    table = LargeTable(cluster, size_mib=10)
    load_lsn = cluster.find_node("primary").fetch_status()["stream"]["published_lsn"]
    cluster.restart_with_node_options(checkpoint_wal_size="8MB", wal_retention_size="8MB")
    for node in cluster.fetch_pair().nodes:
        wait_until(lambda: node.fetch_status()["stream"]["checkpoint_lsn"] >= load_lsn)
        wait_until(lambda: node.fetch_status()["verification_count"] == 1)
    return table


def read_damaged_page(cluster, node):
    """Damage a page and send a statement that needs it. Returns the connection."""
    connection = cluster.open_connection()
    with expect_log_text(cluster, node, 'checksum mismatch in file "data"'):
        damage_cold_page(Path(node.data_directory))
        connection.pgconn.send_query(b"SELECT payload FROM large WHERE key = 2000")
    return connection


def check_session_ended(connection):
    result = connection.pgconn.get_result()
    assert result.status == psycopg.pq.ExecStatus.FATAL_ERROR
    assert result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) == b"40P02"


def test_repair_from_a_node_that_is_too_far_behind_to_follow(create_cluster):
    table = create_table(create_cluster, spares=0)
    cluster = table.cluster
    node = cluster.find_node("primary")
    cluster.kill_node("standby")
    # Uncommitted writes exceed the WAL retention, so the former standby needs a data copy.
    connection = cluster.open_connection()
    connection.execute("BEGIN")

    def update_rows(filler):
        """Return the node's stream status afterwards."""
        connection.execute(
            f"UPDATE large SET payload = {make_payload_expression(filler)} WHERE key > 10000"
        )
        return node.fetch_status()["stream"]

    end_lsn = max(update_rows(filler)["applied_lsn"] for filler in "abcdefghijkl")
    # Only a checkpoint lets the node remove that WAL.
    wait_until(lambda: update_rows("m")["checkpoint_lsn"] >= end_lsn)
    damage_cold_page(Path(node.data_directory))

    with expect_log_text(cluster, node, "cannot send the data file", COPY_MESSAGE):
        cluster.start_processes()
    with pytest.raises(psycopg.OperationalError):
        connection.execute("COMMIT")
    promote_node(cluster, node)
    table.check_content()


def test_repair_from_a_node_that_lacks_the_last_commits(create_cluster):
    table = create_table(create_cluster, spares=1)
    cluster = table.cluster
    node = cluster.find_node("primary")
    spare = cluster.kill_node("spare")
    with cluster.open_connection() as connection:
        connection.execute("UPDATE large SET version = 1 WHERE key = 0")
    table.expected_rows[0] = (0, 1, table.expected_rows[0][2])
    standby = cluster.kill_node("standby")
    wait_until(lambda: node.fetch_status()["standby"] is None)
    for path in Path(standby.data_directory).iterdir():
        path.unlink()
    connection = read_damaged_page(cluster, node)

    with expect_log_text(cluster, node, f"copying the data from node {spare.name}", COPY_MESSAGE):
        cluster.start_processes()
    check_session_ended(connection)
    promote_node(cluster, node)
    table.check_content()


def test_only_member_exits_if_no_node_can_repair_it(create_cluster):
    cluster = create_table(create_cluster, spares=0).cluster
    node = cluster.find_node("primary")
    standby = cluster.kill_node("standby")
    wait_until(lambda: node.fetch_status()["standby"] is None)
    for path in Path(standby.data_directory).iterdir():
        path.unlink()
    with expect_log_text(cluster, node, "waiting for a node that has every commit"):
        read_damaged_page(cluster, node)

    with expect_log_text(cluster, node, "no other node has every commit"):
        with start_without_waiting(cluster):
            wait_until(lambda: fetch_role(cluster, node) == "down")
    assert (Path(node.data_directory) / "data").exists()


@pytest.mark.parametrize(
    "is_cached",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(
                raises=AssertionError, reason="a data copy cannot leave out a page that is lost"
            ),
        ),
    ],
)
def test_intact_tables_accept_commits_beside_a_damaged_page(create_cluster, is_cached):
    table = create_table(create_cluster, spares=0)
    cluster = table.cluster
    node = cluster.find_node("primary")
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE sales (id int)")
    if is_cached:
        connection.execute("SELECT payload FROM large WHERE key = 2000")
    else:
        for key in range(3000, table.keys[-1], 6):
            connection.execute("SELECT payload FROM large WHERE key = %s", [key])
    standby = cluster.kill_node("standby")
    wait_until(lambda: node.fetch_status()["standby"] is None)
    for path in Path(standby.data_directory).iterdir():
        path.unlink()
    damage_cold_page(Path(node.data_directory))

    with start_without_waiting(cluster):
        wait_until(lambda: "cannot send the data file" in cluster.get_log_path(node).read_text())
        with suppress(TimeoutError):
            wait_until(lambda: node.fetch_status()["standby"], timeout_s=30 if is_cached else 10)
        assert node.fetch_status()["standby"] == standby.name
    connection.execute("INSERT INTO sales VALUES (1)")
    promote_node(cluster, standby)
    table.check_content()


def test_many_cached_pages_are_repaired_together(create_cluster):
    table = create_table(create_cluster, spares=0)
    cluster = table.cluster
    node = cluster.find_node("primary")
    keys = range(2000, 4000, 100)
    connection = cluster.open_connection()
    # A full buffer pool admits a leaf only once it is used again.
    for key in [*keys] * 4:
        connection.execute("SELECT payload FROM large WHERE key = %s", [key])
    standby = cluster.kill_node("standby")
    wait_until(lambda: node.fetch_status()["standby"] is None)
    for path in Path(standby.data_directory).iterdir():
        path.unlink()
    data_path = Path(node.data_directory) / "data"
    pattern = b"|".join(b"row-%d-" % key for key in keys)
    invert_bytes(data_path, [match.end() for match in re.finditer(pattern, data_path.read_bytes())])

    def count_repairs():
        return cluster.get_log_path(node).read_text().count("replaced the damaged page")

    with start_without_waiting(cluster):
        wait_until(lambda: node.fetch_status()["standby"] or count_repairs() > len(keys) / 4)
        assert node.fetch_status()["standby"] == standby.name
    promote_node(cluster, standby)
    table.check_content()
