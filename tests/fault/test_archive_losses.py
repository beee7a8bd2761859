"""An archive that has lost objects says so, and becomes restorable again."""

import re
import shutil
import signal
import time

import pytest
from archive_tools import Archive
from holdfast_tools.cluster import run_holdfast, wait_until
from node_tools import fetch_role, kill_nodes, start_without_waiting
from postgres_tools import start_call
from recovery_tools import (
    commit_sale,
    find_nodes,
    list_sales,
    power_off,
    restore_snapshots,
    run_command,
    take_disk_snapshots,
    take_etcd_snapshot,
    wait_for_activity,
)


@pytest.fixture
def archive(cluster, tmp_path):
    archive = Archive(tmp_path / "archive")
    archive.enable_for(cluster)
    for sale_id in range(3):
        commit_sale(cluster, sale_id)
        archive.wait_until_current()
    return archive


def remove_objects(archive, kind):
    if kind == "all":
        [directory] = archive.directory.glob("*-*")
        directory.rename(archive.directory.with_name("lost"))
    else:
        archive.list_objects(kind)[-2 if kind == "log" else -1].unlink()


@pytest.mark.parametrize("kind", ["log", "parts", "base", "all"])
def test_nodes_write_a_new_base_after_a_loss(cluster, archive, kind):
    base_paths = set(archive.list_objects("base"))
    remove_objects(archive, kind)
    wait_until(lambda: set(archive.list_objects("base")) - base_paths)
    commit_sale(cluster, 3)
    archive.wait_until_current()
    assert archive.restore_sales() == [0, 1, 2, 3]
    first_interval, *later_intervals = archive.list_intervals()
    assert len(later_intervals) == (kind == "log")
    archive.restore_sales(first_interval[kind == "log"])


def test_enable_returns_only_once_a_damaged_archive_is_restorable(cluster, archive):
    run_command(cluster, "archive", "disable")
    for node in find_nodes(cluster):
        wait_until(lambda: node.fetch_status()["archive"]["url"] == "")
    remove_objects(archive, "log")
    archive.enable_for(cluster)
    cluster.stop_processes()
    assert archive.restore_sales() == [0, 1, 2]


def test_orderly_stop_archives_the_last_commit(cluster, archive):
    commit_sale(cluster, 3)
    cluster.stop_processes()
    assert archive.restore_sales() == [0, 1, 2, 3]


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGINT])
def test_nodes_that_stop_at_once_archive_the_last_commit(cluster, archive, signal_number):
    nodes = find_nodes(cluster)
    commit_sale(cluster, 3)
    commit_sale(cluster, 4)
    for node in nodes:
        node.send_signal(signal_number)
    wait_until(lambda: all(fetch_role(cluster, node) == "down" for node in nodes))
    assert archive.restore_sales() == [0, 1, 2, 3, 4]


@pytest.mark.parametrize("command", ["pair delete pair1 --force", "archive disable"])
def test_command_that_ends_the_archive_keeps_the_last_commit(cluster, archive, command):
    commit_sale(cluster, 3)
    commit_sale(cluster, 4)
    run_command(cluster, *command.split())
    assert archive.restore_sales() == [0, 1, 2, 3, 4]


@pytest.mark.parametrize("command", ["pair delete pair1", "archive disable"])
def test_command_that_ends_a_lagging_archive_waits_or_fails(cluster, archive, command):
    hidden_directory = archive.directory.rename(archive.directory.with_name("hidden"))
    commit_sale(cluster, 3)
    primary = cluster.find_node("primary")
    wait_until(lambda: primary.fetch_status()["archive"]["lag_s"] > 5)
    run_command(cluster, *command.split(), expected_error="lacks the commits of pair pair1")
    hidden_directory.rename(archive.directory)
    run_command(cluster, *command.split())
    assert archive.restore_sales() == [0, 1, 2, 3]


def test_restarted_members_do_not_hide_the_lag(cluster, archive):
    hidden_directory = archive.directory.rename(archive.directory.with_name("hidden"))
    commit_sale(cluster, 3)
    kill_nodes(cluster, find_nodes(cluster))
    command = start_call(run_holdfast, "archive", "disable", "--data-dir", cluster.directory)
    time.sleep(2)  # The nodes then measure their lag from a time after the command's start.
    cluster.start_processes()
    assert "has made no progress" in command.result(timeout=60).stderr
    hidden_directory.rename(archive.directory)
    run_command(cluster, "archive", "disable")
    assert archive.restore_sales() == [0, 1, 2, 3]


def test_lag_continues_after_a_restart(cluster, archive):
    def list_lags():
        return [node.fetch_status()["archive"]["lag_s"] for node in find_nodes(cluster)]

    def list_lag_files():
        return list(cluster.directory.glob("data/*/cache/archive-lag"))

    hidden_directory = archive.directory.rename(archive.directory.with_name("hidden"))
    commit_sale(cluster, 3)
    wait_until(lambda: min(list_lags()) > 5 and len(list_lag_files()) == 3)
    sample_time = time.monotonic()
    kill_nodes(cluster, find_nodes(cluster))
    cluster.start_processes()
    wait_until(lambda: all(list_lags()))
    expected_lag = 4 + time.monotonic() - sample_time
    assert min(list_lags()) > expected_lag
    hidden_directory.rename(archive.directory)
    wait_until(lambda: max(list_lags()) < 3 and not list_lag_files())


def test_forced_command_names_the_commits_that_it_gives_up(cluster, archive):
    archive.directory.rename(archive.directory.with_name("hidden"))
    commit_sale(cluster, 3)
    result = run_holdfast("archive", "disable", "--force", "--data-dir", cluster.directory)
    assert result.returncode == 0 and "lacks the commits of pair pair1" in result.stderr


def test_new_url_leaves_the_earlier_commits_in_the_old_archive(cluster, archive, tmp_path):
    commit_sale(cluster, 3)
    Archive(tmp_path / "new_archive").enable_for(cluster)
    assert archive.restore_sales() == [0, 1, 2, 3]


def test_lag_grows_while_no_base_can_be_written(cluster, archive):
    [parts_directory] = archive.directory.glob("*/parts")
    nodes = find_nodes(cluster)
    with cluster.pause_node("spare"):
        shutil.rmtree(parts_directory)
        parts_directory.symlink_to("absent")
    wait_until(lambda: max(node.fetch_status()["archive"]["lag_s"] for node in nodes) > 5)
    parts_directory.unlink()
    wait_until(lambda: max(node.fetch_status()["archive"]["lag_s"] for node in nodes) < 2)
    archive.wait_until_current()
    assert archive.restore_sales() == [0, 1, 2]


def test_verify_names_a_lost_base_or_restore_point(cluster, archive):
    cluster.open_connection().execute("SELECT pg_create_restore_point('audit')")
    archive.wait_until_current()
    # The loss of its parts causes a second base, which expires nothing.
    [part_path] = archive.list_objects("parts")
    hidden_path = part_path.rename(archive.directory.with_name("part"))
    wait_until(lambda: len(archive.list_objects("base")) > 1)
    hidden_path.rename(part_path)
    for _ in range(2):
        archive.wait_until_current()
    cluster.stop_processes()
    assert archive.run_command("verify").returncode == 0
    for path in archive.list_objects("base")[0], *archive.list_objects("points"):
        path.rename(hidden_path)
        result = archive.run_command("verify")
        assert result.returncode == 1 and str(path) in result.stderr
        hidden_path.rename(path)


def test_pair_on_old_disks_reports_an_archive_that_is_ahead(create_cluster, tmp_path):
    cluster, archive = create_cluster(spares=0), Archive(tmp_path / "archive")
    members = [cluster.find_node(role) for role in ("primary", "standby")]
    archive.enable_for(cluster)
    commit_sale(cluster, 1)
    archive.wait_until_current()
    power_off(cluster, cluster.list_arbiters())
    take_disk_snapshots(members)
    take_etcd_snapshot(cluster)
    for sale_id in range(100, 200):
        commit_sale(cluster, sale_id)
    archive.wait_until_current()
    cluster.kill_gateway()
    power_off(cluster, members)
    cluster.stop_processes()
    restore_snapshots(cluster)

    def confirm_recovery():
        run_holdfast("confirm-recovery", "--data-dir", cluster.directory)
        return any(node.fetch_status()["role"] == "primary" for node in members)

    with start_without_waiting(cluster) as command:
        for node in members:
            wait_for_activity(node, "")  # Its status endpoint answers.
        wait_until(confirm_recovery)
        assert command.wait(60) == 0
    assert list_sales(cluster) == [1]
    primary = cluster.find_node("primary")
    message = wait_until(lambda: primary.fetch_status()["archive"]["error"])
    archived_lsn = int(re.search(r"ends at \d+/(\d+), .* new URL", message)[1])
    assert primary.fetch_status()["stream"]["published_lsn"] < archived_lsn
    wait_until(lambda: primary.fetch_status()["archive"]["lag_s"] > 1)


def test_pair_on_old_disks_reports_an_archive_of_a_later_epoch(create_cluster, tmp_path):
    cluster, archive = create_cluster(spares=0), Archive(tmp_path / "archive")

    def list_nodes():
        return [*cluster.fetch_pair().nodes, *cluster.list_arbiters()]

    archive.enable_for(cluster)
    commit_sale(cluster, 1)
    archive.wait_until_current()
    take_disk_snapshots(list_nodes())
    take_etcd_snapshot(cluster)
    # Each recovery adds a random step to the epoch. The sum of four exceeds one in 99% of runs.
    for _ in range(4):
        cluster.stop_processes()
        cluster.start_processes()
    for sale_id in range(100, 200):
        commit_sale(cluster, sale_id)
    archive.wait_until_current()
    nodes = list_nodes()
    cluster.kill_gateway()
    power_off(cluster, nodes)
    cluster.stop_processes()
    restore_snapshots(cluster)
    cluster.start_processes()
    assert list_sales(cluster) == [1]
    primary = cluster.find_node("primary")
    message = wait_until(lambda: primary.fetch_status()["archive"]["error"])
    archived_lsn = int(re.search(r"ends at \d+/(\d+), .* new URL", message)[1])
    assert primary.fetch_status()["stream"]["published_lsn"] < archived_lsn
