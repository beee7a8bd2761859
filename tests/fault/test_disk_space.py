"""A full disk refuses writes, stops no node, and is freed by ROLLBACK, TRUNCATE and DROP."""

import os
import signal
import subprocess
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import psycopg
import pytest
from disk_faults import COPY_MESSAGE, limit_disk_capacity, measure_used_size, preload_injector
from holdfast_tools.cluster import HOLDFAST_PROGRAM, wait_until
from node_tools import (
    expect_log_text,
    fetch_role,
    kill_nodes,
    make_case,
    promote_node,
    start_without_waiting,
    wait_until_settled,
)
from recovery_tools import run_promote

CAPACITY = 300 << 20
INSERT_ROWS = (
    "INSERT INTO imports SELECT n, md5(n::text) || repeat('x', 1000) FROM generate_series({}, {}) n"
)


@pytest.fixture
def cluster(create_cluster, monkeypatch):
    preload_injector(monkeypatch)
    cluster = create_cluster()
    for node in cluster.fetch_pair().nodes:
        limit_disk_capacity(node, CAPACITY)
        wait_until(
            lambda: node.fetch_status().get("disk", {}).get("reserve_size", 0) <= CAPACITY // 4
        )
    with cluster.open_connection() as connection:
        connection.execute(
            "CREATE TABLE imports (id int PRIMARY KEY, body text); CREATE TABLE sales (id int)"
        )
    return cluster


def wait_until_accepted(connection, statement):
    def is_statement_accepted():
        try:
            connection.execute(statement)
        except psycopg.errors.DiskFull:
            return False
        return True

    wait_until(is_statement_accepted)


def wait_for_available_size(cluster, is_expected):
    for node in cluster.fetch_pair().nodes:
        wait_until(lambda: is_expected(node.fetch_status()["disk"]["available_size"]))


def occupy_disk(node, remaining_size):
    """Fill the disk as another program would, and return the path of the file."""
    path = Path(node.data_directory) / "unrelated"
    used_size = measure_used_size(node)
    with path.open("wb") as file:
        os.posix_fallocate(file.fileno(), 0, CAPACITY - used_size - remaining_size)
    return path


def count_rows(cluster, table):
    with cluster.open_connection() as connection:
        return connection.execute(f"SELECT count(*) FROM {table}").fetchone()[0]


@pytest.mark.parametrize("restarts", [False, True])
def test_oversized_insert_fails_and_frees_its_space(cluster, restarts):
    booking = cluster.open_connection()
    booking.execute("BEGIN; INSERT INTO sales VALUES (1)")
    with pytest.raises(psycopg.errors.DiskFull, match="disk_reserve"):
        cluster.open_connection().execute(INSERT_ROWS.format(1, 1_000_000))
    booking.execute("COMMIT")
    if restarts:
        kill_nodes(cluster, cluster.fetch_pair().nodes)
        cluster.start_processes()
    wait_for_available_size(cluster, lambda size: size > 0.45 * CAPACITY)
    wait_until_accepted(cluster.open_connection(), INSERT_ROWS.format(1, 10_000))
    wait_until_settled(cluster)
    assert (count_rows(cluster, "imports"), count_rows(cluster, "sales")) == (10_000, 1)


@pytest.mark.parametrize(
    "statement", ["TRUNCATE imports", make_case("DROP TABLE imports", is_default=False)]
)
def test_committed_data_fills_the_disk_and_can_be_removed(cluster, statement):
    connection = cluster.open_connection()
    connection.execute("CREATE INDEX ON imports (left(body, 32))")
    row_count = 120_000
    for first_id in range(0, row_count, 5000):
        wait_until_accepted(connection, INSERT_ROWS.format(first_id, first_id + 4999))
    # The rollback must rewrite the pages once more.
    with pytest.raises(psycopg.errors.DiskFull):
        connection.execute("UPDATE imports SET body = body || body || body")
    assert connection.execute("SELECT count(*), max(length(body)) FROM imports").fetchone() == (
        row_count,
        1032,
    )
    connection.execute(statement)
    wait_for_available_size(cluster, lambda size: size > 0.45 * CAPACITY)
    wait_until_accepted(connection, "INSERT INTO sales VALUES (1)")
    wait_until_settled(cluster)


def test_nodes_restart_on_disks_that_another_program_has_filled(cluster):
    cluster.open_connection().execute(INSERT_ROWS.format(1, 100))
    nodes = cluster.fetch_pair().nodes
    kill_nodes(cluster, nodes)
    paths = [occupy_disk(node, remaining_size=4 << 20) for node in nodes]
    cluster.start_processes()
    connection = cluster.open_connection()
    for statement in "INSERT INTO sales VALUES (1)", "DELETE FROM imports":
        with pytest.raises(psycopg.errors.DiskFull):
            connection.execute(statement)
    assert count_rows(cluster, "imports") == 100
    connection.execute("TRUNCATE imports")
    connection.execute("DROP TABLE imports")
    wait_until(lambda: "the disk is full" in cluster.get_log_path(nodes[0]).read_text())
    for path in paths:
        path.unlink()
    wait_until_accepted(connection, "INSERT INTO sales VALUES (1)")


def test_full_standby_refuses_writes_but_not_deletes(cluster):
    connection = cluster.open_connection()
    connection.execute("INSERT INTO sales VALUES (1)")
    spare = cluster.kill_node("spare")
    wait_until(lambda: fetch_role(cluster, spare) == "down")
    occupy_disk(cluster.find_node("standby"), remaining_size=CAPACITY // 5)
    with pytest.raises(psycopg.errors.DiskFull, match="of the standby"):
        wait_until(lambda: connection.execute("UPDATE sales SET id = 1").rowcount == 0)
    assert connection.execute("DELETE FROM sales").rowcount == 1


@pytest.mark.parametrize("role", ["primary", "standby"])
def test_member_that_is_short_of_space_yields_to_the_spare(cluster, role):
    connection = cluster.open_connection()
    connection.execute("BEGIN; INSERT INTO sales VALUES (1)")
    node = cluster.find_node(role)
    occupy_disk(node, remaining_size=CAPACITY // 3)
    wait_until(lambda: fetch_role(cluster, node) == "spare")
    connection.execute("INSERT INTO sales VALUES (2); COMMIT")
    assert (fetch_role(cluster, node), count_rows(cluster, "sales")) == ("spare", 2)


def load_rows(connection, row_size, total_size):
    """Return the number of rows."""
    batch_row_count = (4 << 20) // row_size
    row_count = total_size // row_size // batch_row_count * batch_row_count
    for first_id in range(0, row_count, batch_row_count):
        wait_until_accepted(
            connection,
            f"INSERT INTO imports SELECT n, repeat('x', {row_size}) "
            f"FROM generate_series({first_id}, {first_id + batch_row_count - 1}) n",
        )
    return row_count


@pytest.mark.parametrize("row_size", [1000, 96_000])
def test_undo_of_a_large_delete_does_not_fill_the_disk(cluster, row_size):
    """The checkpoints of the open transaction would need more than the free space."""
    connection, other_connection = cluster.open_connection(), cluster.open_connection()
    row_count = load_rows(connection, row_size, CAPACITY // 2)
    connection.execute("BEGIN")
    with pytest.raises(psycopg.errors.DiskFull):
        for _ in range(20):
            connection.execute(
                f"DELETE FROM imports WHERE id IN (SELECT id FROM imports LIMIT {row_count // 20})"
            )
        # The deleted rows make room for checkpoints, so the transaction may get this far.
        connection.execute(INSERT_ROWS.format(1, 1_000_000))
    connection.execute("ROLLBACK")
    wait_until_accepted(other_connection, INSERT_ROWS.format(-1000, -1))
    wait_until_settled(cluster)
    query = f"SELECT count(*) FROM imports WHERE length(body) = {row_size}"
    assert connection.execute(query).fetchone() == (row_count,)


def take_released_space(nodes):
    """Leave 40 MiB on each disk, also after the node has released what it can."""
    for node in nodes * 6:
        limit_disk_capacity(node, measure_used_size(node) + (40 << 20))
        time.sleep(0.2)


def wait_for_postponed_checkpoints(cluster, nodes):
    for node in nodes:
        wait_until(lambda: "postponing the checkpoint" in cluster.get_log_path(node).read_text())


def restart_with_large_disks(cluster):
    """The restart can change the roles."""
    for node in cluster.fetch_pair().nodes:
        limit_disk_capacity(node, 10 * CAPACITY)
    cluster.restart_with_node_options(disk_reserve="16MB", checkpoint_interval="1s")


def roll_back_without_space(cluster, nodes):
    """Leave `nodes` with a rollback whose undo no checkpoint can hold."""
    connection = cluster.open_connection()
    load_rows(connection, 1000, CAPACITY // 3)
    connection.execute("CREATE TABLE archive AS SELECT * FROM imports")
    other_connection = cluster.open_connection()
    other_connection.execute("BEGIN; INSERT INTO sales VALUES (0)")
    connection.execute("BEGIN; UPDATE imports SET body = upper(body)")
    update_lsn = cluster.find_node("primary").fetch_status()["stream"]["end_lsn"]
    for node in nodes:
        wait_until(lambda: node.fetch_status()["stream"]["checkpoint_lsn"] >= update_lsn)
    take_released_space(nodes)
    connection.execute("ROLLBACK")
    for node in nodes:
        wait_until(lambda: "the disk is full" in cluster.get_log_path(node).read_text())
    # A checkpoint may have preceded the undo, and the next one needs a later log record.
    other_connection.execute("ROLLBACK")
    wait_for_postponed_checkpoints(cluster, nodes)
    return connection


@pytest.mark.parametrize(
    "statements",
    [
        ["DROP TABLE archive", "TRUNCATE imports"],
        pytest.param(
            ["DROP TABLE archive"],
            marks=pytest.mark.xfail(
                raises=TimeoutError, reason="only a checkpoint frees a dropped table"
            ),
        ),
    ],
)
def test_space_returns_while_a_rollback_waits_for_it(cluster, statements):
    restart_with_large_disks(cluster)
    connection = roll_back_without_space(cluster, cluster.fetch_pair().nodes)
    for statement in statements:
        time.sleep(3)  # The cleanup proceeds until it must wait for space.
        connection.execute(statement)
    wait_until_accepted(connection, "INSERT INTO sales VALUES (1)")


def test_spare_copies_the_data_if_its_rollback_waits_for_space(cluster):
    restart_with_large_disks(cluster)
    spare = cluster.find_node("spare")
    connection = roll_back_without_space(cluster, [spare])

    def has_space():
        connection.execute("INSERT INTO sales VALUES (1)")
        return spare.fetch_status().get("disk", {}).get("available_size", 0) > 32 << 20

    wait_until(has_space)
    wait_until_settled(cluster)


def test_rollback_on_low_disks_keeps_sessions_after_a_rolling_restart(cluster):
    """Every node has replayed the undo, and none has space for a checkpoint of its rollback."""
    nodes = cluster.fetch_pair().nodes
    for node in nodes:
        limit_disk_capacity(node, 10 * CAPACITY)
    cluster.restart_with_node_options(disk_reserve="16MB")
    batch, booking = cluster.open_connection(), cluster.open_connection()
    row_count = load_rows(batch, 1000, CAPACITY // 3)
    booking.execute("BEGIN; INSERT INTO sales VALUES (1)")
    batch.execute("BEGIN; UPDATE imports SET body = upper(body)")
    for node in cluster.fetch_pair().nodes:
        kill_nodes(cluster, [node])
        cluster.start_processes()
        wait_until_settled(cluster)
    take_released_space(nodes)
    batch.execute("ROLLBACK")
    wait_for_postponed_checkpoints(cluster, nodes)
    time.sleep(3)
    booking.execute("COMMIT")
    query = "SELECT count(*) FROM imports WHERE body LIKE 'x%'"
    assert (booking.execute(query).fetchone(), count_rows(cluster, "sales")) == ((row_count,), 1)


def test_spare_postpones_a_checkpoint_for_which_it_has_no_space(cluster):
    spare = cluster.find_node("spare")
    for role in "primary", "standby":
        limit_disk_capacity(cluster.find_node(role), 4 * CAPACITY)
    connection = cluster.open_connection()
    load_rows(connection, 96_000, CAPACITY * 3 // 5)
    with expect_log_text(cluster, spare, "postponing the checkpoint"):
        connection.execute("BEGIN; DELETE FROM imports")
    connection.execute("COMMIT")
    wait_until(lambda: spare.fetch_status()["disk"]["available_size"] > CAPACITY // 2)
    wait_until_settled(cluster)


def create_small_pool_cluster(create_cluster, monkeypatch, spare_count):
    preload_injector(monkeypatch)
    cluster = create_cluster(buffer_pool="8MB", spares=spare_count)
    cluster.restart_with_node_options(disk_reserve="4MB", checkpoint_interval="1s")
    cluster.open_connection().execute("CREATE TABLE imports (id int PRIMARY KEY, body text)")
    return cluster


def test_follower_that_has_outgrown_its_disk_can_be_promoted(create_cluster, monkeypatch):
    cluster = create_small_pool_cluster(create_cluster, monkeypatch, spare_count=0)
    connection = cluster.open_connection()
    row_count = load_rows(connection, 1000, 8 << 20)
    primary, follower = cluster.find_node("primary"), cluster.find_node("standby")
    kill_nodes(cluster, [follower])
    connection.execute("BEGIN; " + INSERT_ROWS.format(row_count, row_count + 150_000))
    limit_disk_capacity(follower, measure_used_size(follower) + (24 << 20))
    log_texts = "treating the data as corrupt", "cannot copy the data"
    with ExitStack() as stack, expect_log_text(cluster, follower, "opening the old data again"):
        with expect_log_text(cluster, follower, *log_texts):
            stack.enter_context(start_without_waiting(cluster))
        kill_nodes(cluster, [primary])
    limit_disk_capacity(follower, 10 * CAPACITY)
    wait_until(lambda: run_promote(cluster, "--force").returncode == 0)
    assert count_rows(cluster, "imports") == row_count


@pytest.mark.parametrize("was_promoted", [False, True])
def test_spare_copies_the_data_if_its_own_outgrows_the_disk(
    create_cluster, monkeypatch, was_promoted
):
    """The spare has no space for the changed pages beside the old ones, but enough for a copy."""
    cluster = create_small_pool_cluster(create_cluster, monkeypatch, spare_count=1)
    if was_promoted:
        wait_until_settled(cluster)
        kill_nodes(cluster, [cluster.find_node("primary"), cluster.find_node("standby")])
        assert run_promote(cluster, "--force").returncode == 0
        cluster.start_processes()
    connection = cluster.open_connection()
    row_count = load_rows(connection, 1000, 60 << 20)
    spare = cluster.find_node("spare")
    limit_disk_capacity(spare, 150 << 20)
    kill_nodes(cluster, [spare])
    connection.execute("BEGIN; UPDATE imports SET body = upper(body)")
    connection.execute("UPDATE imports SET body = lower(body); COMMIT")
    primary = cluster.find_node("primary")
    commit_lsn = primary.fetch_status()["stream"]["published_lsn"]
    # A checkpoint with the undo would not fit either.
    wait_until(lambda: primary.fetch_status()["stream"]["checkpoint_lsn"] > commit_lsn)
    with expect_log_text(cluster, spare, "treating the data as corrupt", COPY_MESSAGE):
        cluster.start_processes()
    wait_until_settled(cluster)
    promote_node(cluster, spare)
    query = "SELECT count(*) FROM imports WHERE body LIKE 'x%'"
    assert connection.execute(query).fetchone() == (row_count,)


def test_stalled_backup_does_not_fill_the_disk_of_its_source(cluster, tmp_path):
    cluster.restart_with_node_options(disk_reserve="32MB", checkpoint_wal_size="8MB")
    connection = cluster.open_connection()
    row_count = load_rows(connection, 1000, CAPACITY * 2 // 5)
    spare = cluster.find_node("spare")
    command = [HOLDFAST_PROGRAM, "backup", "--data-dir", cluster.directory, "--output"]
    with subprocess.Popen([*command, tmp_path / "backup"], stderr=subprocess.PIPE) as backup:
        while b"sending a backup" not in cluster.get_log_path(spare).read_bytes():
            assert backup.poll() is None
        backup.send_signal(signal.SIGSTOP)
        try:
            for first_id in [*range(0, row_count, 1000)] * 2:
                update = "UPDATE imports SET body = body WHERE id >= %s AND id < %s"
                wait_until_accepted(connection, update % (first_id, first_id + 1000))
        finally:
            backup.send_signal(signal.SIGCONT)
        assert b"no space to keep the old versions" in backup.communicate()[1]
    assert fetch_role(cluster, spare) == "spare"
    assert "treating the data as corrupt" not in cluster.get_log_path(spare).read_text()


def test_nodes_restart_on_disks_that_an_unfinished_checkpoint_has_filled(cluster):
    cluster.open_connection().execute(INSERT_ROWS.format(1, 100))
    nodes = cluster.fetch_pair().nodes
    kill_nodes(cluster, nodes)
    for node in nodes:
        path = occupy_disk(node, remaining_size=0)
        free_size = path.stat().st_size
        path.unlink()
        with path.with_name("data").open("r+b") as file:
            os.posix_fallocate(file.fileno(), file.seek(0, os.SEEK_END), free_size)
    cluster.start_processes()
    wait_until_accepted(cluster.open_connection(), INSERT_ROWS.format(101, 10_000))
    assert count_rows(cluster, "imports") == 10_000


@pytest.mark.parametrize("row_size", [1000, 96_000])
def test_nodes_recover_with_more_undo_in_the_wal_than_free_space(cluster, row_size):
    """Earlier releases accepted such a DELETE. Here the disks shrink after it."""
    nodes = cluster.fetch_pair().nodes
    for node in nodes:
        limit_disk_capacity(node, 10 * CAPACITY)
    connection = cluster.open_connection()
    row_count = load_rows(connection, row_size, CAPACITY // 2)
    load_lsn = cluster.find_node("primary").fetch_status()["stream"]["published_lsn"]
    cluster.restart_with_node_options(checkpoint_interval="1h", disk_reserve="16MB")
    nodes = cluster.fetch_pair().nodes
    for node in nodes:
        wait_until(lambda: node.fetch_status()["stream"]["checkpoint_lsn"] >= load_lsn)
    connection = cluster.open_connection()
    connection.execute("BEGIN; DELETE FROM imports")
    cluster.open_connection().execute("INSERT INTO sales VALUES (1)")
    kill_nodes(cluster, nodes)
    for node in nodes:
        limit_disk_capacity(node, CAPACITY * 9 // 10)
    cluster.start_processes()

    def insert_rows():
        with suppress(psycopg.OperationalError), cluster.open_connection() as new_connection:
            return new_connection.execute(INSERT_ROWS.format(-1000, -1) + " ON CONFLICT DO NOTHING")

    wait_until(insert_rows)
    wait_until_settled(cluster)
    assert (count_rows(cluster, "imports"), count_rows(cluster, "sales")) == (row_count + 1000, 1)
