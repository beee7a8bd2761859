"""Damage to the files of one node is detected, never served, and repaired from a peer."""

import os
import re
import signal
import time
from pathlib import Path

import pytest
from disk_faults import COPY_MESSAGE, damage_cold_page, invert_bytes
from history_checker import Allowances
from holdfast_tools.cluster import wait_until
from large_table import LargeTable
from node_tools import (
    FULL_SUITE_ONLY,
    ROLES,
    expect_log_text,
    fetch_role,
    kill_nodes,
    make_case,
    promote_node,
)
from recorded_workload import run_recorded_workload

# From docs/development/data-format.md.
SUPERBLOCK_OFFSETS = [0, 4096]
FIRST_PAYLOAD_OFFSET = 4096 + 56
SEGMENT_NUMBER_OFFSET = 24  # A varint, which the active flag follows.

VERIFICATION_MESSAGE = "the verification of the data file failed"


def list_active_segments(directory):
    def is_active(path):
        with path.open("rb") as file:
            fields = os.pread(file.fileno(), 11, SEGMENT_NUMBER_OFFSET)
        return re.match(rb"[\x80-\xff]*[\x00-\x7f]\x01", fields) is not None

    return [path for path in sorted(directory.glob("wal-*[0-9]")) if is_active(path)]


def damage_one_superblock(directory):
    invert_bytes(directory / "data", SUPERBLOCK_OFFSETS[:1])


def damage_both_superblocks(directory):
    invert_bytes(directory / "data", SUPERBLOCK_OFFSETS)


def truncate_data_file(directory):
    os.truncate(directory / "data", (directory / "data").stat().st_size // 2)


def remove_data_file(directory):
    (directory / "data").unlink()


def damage_wal_record(directory):
    invert_bytes(list_active_segments(directory)[-1], [FIRST_PAYLOAD_OFFSET])


def damage_wal_header(directory):
    invert_bytes(list_active_segments(directory)[-1], [0])


def truncate_newest_segment(directory):
    os.truncate(list_active_segments(directory)[-1], FIRST_PAYLOAD_OFFSET)


def remove_newest_segment(directory):
    list_active_segments(directory)[-1].unlink()


def remove_all_segments(directory):
    for path in directory.glob("wal-*"):
        path.unlink()


RUNNING_DAMAGES = [damage_cold_page, damage_both_superblocks, truncate_data_file, remove_data_file]
# The node copies the data file after these.
COPIED_DAMAGES = [*RUNNING_DAMAGES, damage_wal_record, damage_wal_header]
# The other superblock or the peer's WAL suffices after these.
OTHER_DAMAGES = [
    damage_one_superblock,
    truncate_newest_segment,
    remove_newest_segment,
    remove_all_segments,
]


@pytest.fixture
def create_table(create_cluster):
    """A function that takes node options and returns a checkpointed LargeTable in a new cluster.

    No later checkpoint overwrites the damage, and the newest WAL segment holds every later commit.
    """

    def create_checkpointed_table(spares=1, **node_options):
        cluster = create_cluster(spares=spares, buffer_pool="8MB")
        table = LargeTable(cluster, size_mib=10)
        load_lsn = cluster.find_node("primary").fetch_status()["stream"]["published_lsn"]
        # A spare that restarted without the whole load would take its one checkpoint too early.
        for node in cluster.fetch_pair().nodes:
            wait_until(lambda: node.fetch_status()["stream"]["durable_lsn"] >= load_lsn)
        cluster.restart_with_node_options(
            checkpoint_interval="1h", checkpoint_wal_size="8MB", **node_options
        )
        for node in cluster.fetch_pair().nodes:
            wait_until(lambda: node.fetch_status()["stream"]["checkpoint_lsn"] >= load_lsn)
        return table

    return create_checkpointed_table


def list_cases(damages, default_cases):
    return [
        make_case(role, damage, is_default=(role, damage) in default_cases)
        for role in ROLES
        for damage in damages
    ]


@pytest.mark.parametrize(
    "role, damage",
    list_cases(RUNNING_DAMAGES, {("standby", damage_cold_page)}),
)
def test_verification_finds_damage_that_no_statement_reads(create_table, role, damage):
    table = create_table(verification_interval="100ms")
    cluster = table.cluster
    with run_recorded_workload(cluster.open_connection):
        node = cluster.find_node(role)
        with expect_log_text(cluster, node, VERIFICATION_MESSAGE, COPY_MESSAGE):
            damage(Path(node.data_directory))
        promote_node(cluster, node)
    table.check_content()


def test_repair_of_a_member_waits_for_a_quorum(create_table):
    table = create_table(verification_interval="100ms")
    cluster = table.cluster
    node = cluster.find_node("standby")
    other_voters = [cluster.find_node("spare"), *cluster.list_arbiters()]
    with cluster.open_connection() as connection, expect_log_text(cluster, node, COPY_MESSAGE):
        for voter in other_voters:
            voter.send_signal(signal.SIGSTOP)
        try:
            wait_until(lambda: not node.fetch_status()["has_quorum"])
            with expect_log_text(cluster, node, VERIFICATION_MESSAGE):
                damage_cold_page(Path(node.data_directory))
            time.sleep(1)
            assert node.fetch_status()["role"] == "standby"
            connection.execute("CREATE TABLE sales (sale_id int)")
        finally:
            for voter in other_voters:
                voter.send_signal(signal.SIGCONT)
    table.check_content()


def test_read_of_a_damaged_page_is_answered_by_the_standby(create_table):
    table = create_table()
    cluster = table.cluster
    node = cluster.find_node("primary")
    wait_until(lambda: node.fetch_status()["verification_count"] == 1)
    with run_recorded_workload(cluster.open_connection):
        with expect_log_text(cluster, node, 'checksum mismatch in file "data"', COPY_MESSAGE):
            damage_cold_page(Path(node.data_directory))
            table.check_content()
        promote_node(cluster, node)
    table.check_content()


def test_only_member_keeps_serving_until_its_damage_can_be_repaired(create_table):
    table = create_table(spares=0, verification_interval="100ms")
    cluster = table.cluster
    connection = cluster.open_connection()
    connection.execute("BEGIN")
    connection.execute("UPDATE large SET version = 1 WHERE key = 0")
    cluster.kill_node("standby")
    node = cluster.find_node("primary")
    with expect_log_text(cluster, node, VERIFICATION_MESSAGE):
        damage_cold_page(Path(node.data_directory))
    assert connection.execute("SELECT version FROM large WHERE key = 0").fetchall() == [(1,)]

    with expect_log_text(cluster, node, COPY_MESSAGE):
        cluster.start_processes()
    promote_node(cluster, node)
    connection.execute("COMMIT")
    table.expected_rows[0] = (0, 1, table.expected_rows[0][2])
    table.check_content()


def restart_with_damage(cluster, node, damage):
    damage(Path(node.data_directory))
    with expect_log_text(cluster, node, COPY_MESSAGE if damage in COPIED_DAMAGES else "replayed"):
        cluster.start_processes()
    promote_node(cluster, node)


def check_damage_while_down(table, role, damage, is_whole_pair_down):
    cluster = table.cluster
    allowances = Allowances(session_loss=is_whole_pair_down)
    with run_recorded_workload(cluster.open_connection, allowances):
        node = cluster.find_node(role)
        kill_nodes(cluster, cluster.fetch_pair().nodes if is_whole_pair_down else [node])
        restart_with_damage(cluster, node, damage)
    table.check_content()


@pytest.mark.parametrize(
    "role, damage",
    list_cases(COPIED_DAMAGES + OTHER_DAMAGES, {("standby", damage_wal_record)}),
)
def test_node_restarts_with_damage(create_table, role, damage):
    check_damage_while_down(create_table(), role, damage, is_whole_pair_down=False)


@pytest.mark.parametrize(
    "role, damage",
    list_cases(
        COPIED_DAMAGES + OTHER_DAMAGES,
        {("primary", remove_newest_segment)},
    ),
)
def test_pair_restarts_with_damage_on_one_node(create_table, role, damage):
    check_damage_while_down(create_table(), role, damage, is_whole_pair_down=True)


@pytest.mark.parametrize(
    "damage",
    [
        make_case(damage, is_default=damage is remove_newest_segment)
        for damage in COPIED_DAMAGES + OTHER_DAMAGES
    ],
)
def test_only_member_restarts_with_damage(create_table, damage):
    """The former primary is no member any more, but its log has every acknowledged commit."""
    table = create_table(spares=0)
    cluster = table.cluster
    with run_recorded_workload(cluster.open_connection, Allowances(session_loss=True)):
        node = cluster.find_node("standby")
        cluster.kill_node("primary")
        wait_until(lambda: fetch_role(cluster, node) == "primary")
        kill_nodes(cluster, [node])
        restart_with_damage(cluster, node, damage)
    table.check_content()


@FULL_SUITE_ONLY
def test_follower_copies_the_data_if_the_wal_that_it_needs_is_damaged(create_table):
    table = create_table()
    cluster = table.cluster
    with run_recorded_workload(cluster.open_connection):
        spare, primary = cluster.kill_node("spare"), cluster.find_node("primary")
        # More than the 32 MiB of recent frames that the primary keeps in memory.
        for filler in "abcde":
            table.rewrite_payloads(filler)
        segment_path = list_active_segments(Path(primary.data_directory))[-3]
        invert_bytes(segment_path, [FIRST_PAYLOAD_OFFSET])
        with expect_log_text(cluster, primary, "cannot send the WAL", "sending the data file"):
            cluster.start_processes()
        promote_node(cluster, spare)
    table.check_content()


def test_damaged_wal_before_the_checkpoint_does_not_prevent_a_start(create_cluster):
    """The slot retains that WAL, and the open transaction publishes nothing in it."""
    cluster = create_cluster(spares=0)
    cluster.restart_with_node_options(checkpoint_wal_size="8MB")
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE imports (id int PRIMARY KEY, body text)")
    connection.execute("INSERT INTO imports VALUES (0)")
    connection.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
    connection.execute("BEGIN")
    connection.execute(
        "INSERT INTO imports SELECT id, repeat('x', 1000) FROM generate_series(1, 80000) id"
    )
    nodes = cluster.fetch_pair().nodes
    end_lsn = cluster.find_node("primary").fetch_status()["stream"]["durable_lsn"]
    for node in nodes:
        wait_until(lambda: node.fetch_status()["stream"]["checkpoint_lsn"] > end_lsn * 3 // 4)
    kill_nodes(cluster, nodes)
    for node in nodes:
        invert_bytes(list_active_segments(Path(node.data_directory))[1], [FIRST_PAYLOAD_OFFSET])
    cluster.start_processes()
    assert cluster.open_connection().execute("SELECT id FROM imports").fetchall() == [(0,)]
    for node in nodes:
        assert "the data is corrupt" not in cluster.get_log_path(node).read_text()
