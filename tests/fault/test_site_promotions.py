"""The latest command decides which site serves, and a promotion keeps what has arrived."""

import re
import signal
import subprocess
import time
import tomllib
from contextlib import contextmanager
from datetime import datetime

import pytest
from archive_tools import Archive
from holdfast_tools.cluster import HOLDFAST_PROGRAM, run_holdfast, wait_until
from node_tools import kill_nodes, list_all_nodes
from numbered_commits import get_time
from recovery_tools import (
    commit_sale,
    list_sales,
    power_off,
    run_command,
    run_nodes,
    run_promote,
    wait_for_activity,
    wait_for_durable_commit,
)


@pytest.fixture
def replica(cluster, create_cluster):
    commit_sale(cluster, 1)
    return create_cluster(arguments=[f"--replica-of={cluster.directory}"])


def has_site_role(cluster, role):
    output = run_holdfast("site", "status", "--data-dir", cluster.directory).stdout
    return f"this site: pair pair1, {role}" in output


def kill_site(cluster):
    kill_nodes(cluster, [node for node in list_all_nodes(cluster) if node.pid])


@contextmanager
def start_switchover(cluster):
    arguments = [HOLDFAST_PROGRAM, "site", "switchover", "--data-dir", cluster.directory]
    with subprocess.Popen(arguments) as command:
        try:
            yield command
        finally:
            command.kill()


def check_source(source, replica, expected_ids):
    wait_until(lambda: has_site_role(replica, "replica"))
    for node in replica.fetch_pair().nodes:
        wait_for_activity(node, "replicating")
    assert has_site_role(source, "source")
    assert list_sales(source) == expected_ids


def test_promotion_names_a_silent_node(cluster, replica):
    kill_site(cluster)
    arguments = ["site", "promote", "--data-dir", replica.directory]
    assert "does not answer" not in run_holdfast(*arguments).stdout
    silent_node = replica.fetch_pair().nodes[0]
    kill_nodes(replica, [silent_node])
    for options in [], ["--force"]:
        result = run_holdfast(*arguments, *options)
        assert result.returncode == 0, result.stderr
        assert re.findall(r"Node (\S+) does not answer", result.stdout) == [silent_node.name]


def test_site_that_was_lost_in_a_switchover_follows_the_later_promotion(cluster, replica):
    # The promotion waits for this node for a moment, because it may have a longer log.
    absent_node, *nodes = replica.fetch_pair().nodes
    kill_nodes(replica, [absent_node])
    with start_switchover(replica) as command:
        wait_until(lambda: has_site_role(replica, "promoting") or command.poll() is not None)
        kill_nodes(replica, nodes)
    run_command(cluster, "site", "promote", "--force")
    commit_sale(cluster, 2)
    replica.start_processes()
    check_source(cluster, replica, [1, 2])
    run_command(replica, "site", "switchover")
    check_source(replica, cluster, [1, 2])


def test_last_forced_promotion_wins_although_the_sites_never_met(cluster, replica):
    kill_site(cluster)
    run_command(replica, "site", "promote", "--force")
    commit_sale(replica, 2)
    kill_site(replica)
    cluster.start_processes()
    assert "MAY BE LOST" in run_command(cluster, "site", "promote", "--force")
    commit_sale(cluster, 3)
    replica.start_processes()
    check_source(cluster, replica, [1, 3])
    assert list(replica.directory.glob("data/*/superseded-*"))


@pytest.mark.parametrize("command", [["switchover"], ["promote", "--force"]])
def test_draining_site_is_not_called_the_source(cluster, replica, command):
    writer = cluster.open_connection()
    writer.execute("BEGIN; INSERT INTO sales VALUES (2)")
    with start_switchover(replica):
        wait_until(lambda: has_site_role(cluster, "draining"))
    arguments = [HOLDFAST_PROGRAM, "site", *command, "--data-dir", cluster.directory]
    with subprocess.Popen(arguments, stderr=subprocess.PIPE, text=True) as process:
        with pytest.raises(subprocess.TimeoutExpired):
            process.wait(1)
        writer.execute("COMMIT")
        error = process.stderr.read()
    if command == ["switchover"]:
        assert process.returncode == 1 and "repeat it there" in error
    else:
        assert process.returncode == 0, error
        check_source(cluster, replica, [1, 2])


def test_promotion_keeps_the_commit_that_it_reports(cluster, replica):
    nodes, replica_nodes = cluster.fetch_pair().nodes, replica.fetch_pair().nodes
    primary, connection = cluster.find_node("primary"), cluster.open_connection()
    start_time = get_time()
    connection.execute("INSERT INTO sales VALUES (2)")
    lsn = primary.fetch_status()["stream"]["published_lsn"]
    # The frame that shows the publication follows up to 100 ms later.
    while all(node.fetch_status()["stream"]["end_lsn"] < lsn for node in replica_nodes):
        pass
    for node in nodes:
        node.send_signal(signal.SIGKILL)
    report = run_command(replica, "site", "promote", "--force")
    assert datetime.fromisoformat(re.search(r"commit of (.*?\+00)", report)[1]) > start_time
    assert list_sales(replica) == [1, 2]


def test_former_source_archives_its_last_commits_and_no_later_one(cluster, replica, tmp_path):
    archive = Archive(tmp_path / "archive")
    archive.enable_for(cluster)
    hidden_directory = archive.directory.rename(tmp_path / "hidden")
    commit_sale(cluster, 2)
    commit_time = get_time()
    commit_sale(cluster, 3)
    run_command(replica, "site", "switchover")
    commit_sale(replica, 4)
    check_source(replica, cluster, [1, 2, 3, 4])
    hidden_directory.rename(archive.directory)
    wait_until(lambda: archive.list_intervals()[-1][1] > commit_time)
    for node in cluster.fetch_pair().nodes:
        wait_until(lambda node=node: node.fetch_status()["archive"]["lag_s"] == 0)
    assert archive.restore_sales() == [1, 2, 3]


def test_former_source_keeps_archiving_until_the_archive_has_its_commits(
    cluster, replica, tmp_path
):
    archive = Archive(tmp_path / "archive")
    archive.enable_for(cluster)
    hidden_directory = archive.directory.rename(tmp_path / "hidden")
    commit_sale(cluster, 2)
    run_command(replica, "site", "switchover")
    run_command(cluster, "archive", "disable", expected_error="has made no progress")
    hidden_directory.rename(archive.directory)
    run_command(cluster, "archive", "disable")
    assert archive.restore_sales() == [1, 2]


def test_rebooted_replica_is_promoted_after_a_confirmation(cluster, replica):
    kill_site(cluster)
    nodes = replica.fetch_pair().nodes
    power_off(replica, list_all_nodes(replica))
    with run_nodes(replica, nodes):
        for node in nodes:
            wait_for_activity(node, "voters have rebooted")
        run_command(replica, "confirm-recovery")
        run_command(replica, "site", "promote", "--force")
        assert list_sales(replica) == [1]


def test_detached_replica_receives_no_later_commit(cluster, replica):
    run_command(cluster, "site", "detach")
    for node in replica.fetch_pair().nodes:
        wait_for_activity(node, "waiting for the other site")
    commit_sale(cluster, 2)
    run_command(replica, "site", "promote", "--force")
    assert list_sales(replica) == [1]


def test_reattached_replica_does_not_supersede_its_source(cluster, replica):
    kill_site(cluster)
    run_command(replica, "site", "promote", "--force")
    cluster.start_processes()
    check_source(replica, cluster, [1])
    run_command(cluster, "site", "switchover")
    run_command(cluster, "site", "detach")
    replica.start_processes(f"--replica-of={cluster.directory}")
    # A node polls the other site every second.
    time.sleep(2)
    commit_sale(cluster, 2)
    run_command(replica, "site", "switchover")
    check_source(replica, cluster, [1, 2])


@pytest.mark.parametrize("survivor_count", [1, 2])
def test_replica_without_a_majority_can_be_promoted(cluster, replica, survivor_count):
    nodes = replica.fetch_pair().nodes
    kill_nodes(replica, [*nodes[survivor_count:], *replica.list_arbiters()])
    wait_until(lambda: not nodes[0].fetch_status()["has_quorum"])
    assert "the other site is serving" in run_promote(replica, "--force").stderr
    commit_sale(cluster, 2)
    lsn = cluster.find_node("primary").fetch_status()["stream"]["end_lsn"]
    wait_until(lambda: nodes[0].fetch_status()["stream"]["end_lsn"] >= lsn)
    kill_site(cluster)
    wait_until(lambda: "would become the primary" in run_promote(replica).stdout)
    result = run_promote(replica, "--force")
    assert result.returncode == 0, result.stderr
    assert "MAY BE LOST" in result.stdout
    replica.start_processes()
    commit_sale(replica, 3)
    cluster.start_processes()
    check_source(replica, cluster, [1, 2, 3])
    run_command(cluster, "site", "switchover")
    check_source(cluster, replica, [1, 2, 3])


def test_returning_node_with_a_deposed_history_is_not_promoted(cluster, replica):
    kill_site(cluster)
    run_command(replica, "site", "promote", "--force")
    commit_sale(replica, 2)
    absent_node = replica.find_node("spare")
    wait_for_durable_commit(replica, absent_node)
    kill_site(replica)
    cluster.start_processes()
    run_command(cluster, "site", "promote", "--force")
    kill_site(cluster)
    replica.start_processes()
    absent_node = replica.find_node("spare")
    kill_nodes(replica, [absent_node])
    cluster.start_processes()
    commit_sale(cluster, 3)
    nodes = [node for node in replica.fetch_pair().nodes if node.pid]
    for node in nodes:
        wait_for_activity(node, "replicating")
        wait_for_durable_commit(cluster, node)
    kill_site(cluster)
    with run_nodes(replica, [absent_node]):
        wait_for_activity(absent_node, "other site", "replicating")
        run_command(replica, "site", "promote", "--force")
        assert list_sales(replica) == [1, 3]


def test_node_with_the_data_of_a_drill_copies_the_source(cluster, replica):
    run_command(cluster, "site", "detach")
    run_command(replica, "site", "promote", "--force")
    commit_sale(replica, 2)
    nodes = replica.fetch_pair().nodes
    wait_for_durable_commit(replica, replica.find_node("spare"))
    run_command(replica, "pair", "delete", "pair1", "--force")
    config = tomllib.loads((cluster.directory / "config/pair1-node1.toml").read_text())
    arguments = ["--nodes", *[node.name for node in nodes], "--replica-of", config["peer_address"]]
    run_command(replica, "pair", "create", "pair1", *arguments)
    commit_sale(cluster, 3)
    run_command(replica, "site", "switchover")
    assert list_sales(replica) == [1, 3]


def test_replica_is_told_to_enable_its_archive_later(replica, tmp_path):
    url_option = f"--url={Archive(tmp_path / 'archive').url}"
    run_command(replica, "archive", "enable", url_option, expected_error="is a replica")
