"""`holdfast promote` after a double failure or the loss of etcd's data."""

import json
import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

import psycopg
import pytest
from disk_faults import STALL, Operation, inject_disk_fault, preload_injector
from holdfast_tools.cluster import HOLDFAST_PROGRAM, run_holdfast, wait_until
from node_tools import (
    expect_log_text,
    kill_nodes,
    promote_node,
    start_without_waiting,
    wait_until_settled,
)
from postgres_tools import start_call
from recovery_tools import (
    commit_sale,
    find_nodes,
    list_sales,
    restore_snapshots,
    run_command,
    run_nodes,
    run_promote,
    take_etcd_snapshot,
    wait_for_activity,
    wait_for_last_commit,
    wait_for_promotion,
)
from released_data import PAIR_KEY, call_etcd, read_etcd_value, write_etcd_value


def promote_after_etcd_loss(cluster):
    """Start the stopped cluster with an empty etcd, and return the output of the promotion."""
    shutil.rmtree(cluster.directory / "data/etcd")
    with start_without_waiting(cluster) as start_command:
        result = wait_for_promotion(cluster)
        assert start_command.wait(30) == 0
    assert "etcd has no record" in result.stdout
    return result.stdout


def test_spare_is_promoted_only_with_force_and_without_a_primary(cluster):
    commit_sale(cluster, 1)
    primary, standby, spare = find_nodes(cluster)
    result = run_promote(cluster, "--force")
    assert result.returncode == 1 and "a running primary" in result.stderr

    wait_for_last_commit(cluster, spare)
    kill_nodes(cluster, [primary, standby])
    for node in primary, standby:
        shutil.rmtree(node.data_directory)
    wait_until(lambda: spare.fetch_status()["activity"] == "waiting for a primary")
    epoch = spare.fetch_status()["epoch"]
    result = run_promote(cluster)
    assert result.returncode == 0, result.stderr
    assert f"Node {spare.name} has the longest log, and would become the primary" in result.stdout
    assert "MAY BE LOST" in result.stdout and " UTC" in result.stdout
    arguments = ["promote", "--force", "--data-dir", cluster.directory]
    result = run_holdfast(*arguments, "--powered-off", primary.name)
    assert result.returncode == 1 and f"add: --powered-off {standby.name}" in result.stderr
    assert spare.fetch_status()["epoch"] == epoch

    assert f"Node {spare.name} is the primary" in run_promote(cluster, "--force").stdout
    assert list_sales(cluster) == [1]
    cluster.start_processes()
    commit_sale(cluster, 2)
    promote_node(cluster, primary)
    assert list_sales(cluster) == [1, 2]


def test_superseded_members_keep_their_history_aside(create_cluster):
    cluster = create_cluster()
    commit_sale(cluster, 1)
    primary, standby, spare = find_nodes(cluster)
    wait_for_last_commit(cluster, spare)
    spare.send_signal(signal.SIGSTOP)
    # The connection is closed after a second, but frames wait in its socket until then.
    wait_until(lambda: len(primary.fetch_status()["followers"]) == 1)
    commit_sale(cluster, 2)
    connection = cluster.open_connection()
    connection.execute("BEGIN")
    connection.execute("INSERT INTO sales VALUES (3)")
    for node in standby, primary:
        node.send_signal(signal.SIGSTOP)
    spare.send_signal(signal.SIGCONT)
    wait_until(lambda: spare.fetch_status()["activity"] == "waiting for a primary")
    # The old primary finds this request in its socket when it resumes.
    connection.pgconn.send_query(b"COMMIT")

    result = run_promote(cluster, "--force")
    assert result.returncode == 0, result.stderr
    assert list_sales(cluster) == [1]
    with expect_log_text(cluster, primary, "kept the old files"):
        for node in standby, primary:
            node.send_signal(signal.SIGCONT)
    assert connection.pgconn.get_result().status == psycopg.pq.ExecStatus.FATAL_ERROR
    wait_until_settled(cluster)
    commit_sale(cluster, 4)
    promote_node(cluster, primary)
    assert list_sales(cluster) == [1, 4]

    # The kept files are a data directory, which a scratch cluster can open.
    scratch = create_cluster(spares=0)
    nodes = scratch.fetch_pair().nodes
    scratch.stop_processes()
    for node in nodes:
        shutil.rmtree(node.data_directory)
    directory = Path(nodes[0].data_directory)
    directory.mkdir()
    for path in Path(primary.data_directory).glob("superseded-*"):
        shutil.copy(path, directory / path.name.split(".", 1)[1])
    promote_after_etcd_loss(scratch)
    # The old primary may have logged the unacknowledged commit before it stepped down.
    assert list_sales(scratch) in ([1, 2], [1, 2, 3])


def test_members_with_old_disks_wait_for_the_operator(create_cluster, tmp_path):
    cluster = create_cluster(spares=0)
    cluster.restart_with_node_options(progress_interval="10ms")
    commit_sale(cluster, 1)
    nodes = cluster.fetch_pair().nodes
    for node in nodes:
        node.send_signal(signal.SIGSTOP)
    for node in nodes:
        shutil.copytree(node.data_directory, tmp_path / node.name)
    for node in nodes:
        node.send_signal(signal.SIGCONT)
    commit_sale(cluster, 2)
    lsn = cluster.find_node("primary").fetch_status()["stream"]["published_lsn"]
    wait_until(lambda: f"/{lsn} or later" in run_promote(cluster).stdout)
    kill_nodes(cluster, nodes)
    for node in nodes:
        shutil.rmtree(node.data_directory)
        shutil.move(tmp_path / node.name, node.data_directory)

    with start_without_waiting(cluster) as start_command:
        wait_until(lambda: "cannot recover" in cluster.get_log_path(nodes[0]).read_text())
        assert "ARE LOST" in wait_for_promotion(cluster).stdout
        assert start_command.wait(30) == 0
    assert list_sales(cluster) == [1]


def test_lost_record_is_recreated_without_loss(cluster):
    commit_sale(cluster, 1)
    kill_nodes(cluster, cluster.fetch_pair().nodes)
    cluster.stop_processes()
    assert "No acknowledged commit is lost" in promote_after_etcd_loss(cluster)
    commit_sale(cluster, 2)
    assert list_sales(cluster) == [1, 2]
    assert not list(cluster.directory.glob("data/*/superseded-*"))


def test_former_member_replaces_a_lost_only_member_without_its_refused_commit(create_cluster):
    cluster = create_cluster(spares=0)
    commit_sale(cluster, 1)
    primary = cluster.find_node("primary")
    with cluster.pause_node("standby") as standby:
        with pytest.raises(psycopg.errors.TransactionRollback):
            commit_sale(cluster, 2)
        kill_nodes(cluster, [primary])
    wait_until(lambda: standby.fetch_status()["role"] == "spare")

    result = run_promote(cluster, "--force")
    assert "No acknowledged commit is lost." in result.stdout, result.stderr
    assert list_sales(cluster) == [1]


def test_restored_pair_in_a_fleet_survives_the_loss_of_etcd(create_cluster, tmp_path):
    cluster = create_cluster(spares=0, pool_nodes=2, buffer_pool="16MB")
    options = ["--data-dir", cluster.directory]
    commit_sale(cluster, 1)
    assert run_holdfast("backup", *options, "--output", tmp_path / "backup").returncode == 0
    empty_node, restored_node = cluster.fetch_status()["pool"]
    cluster.stop_processes()
    result = run_holdfast(
        "restore", "--input", tmp_path / "backup", "--node-dir", restored_node["data_directory"]
    )
    assert result.returncode == 0, result.stderr
    cluster.start_processes()
    create_arguments = ["pair", "create", "copy", *options, "--nodes"]
    create_arguments += [empty_node["name"], restored_node["name"]]
    result = run_holdfast(*create_arguments)
    assert result.returncode == 0, result.stderr
    cluster.uris = [cluster.uri.replace("/pair1", "/copy")]
    commit_sale(cluster, 2)

    uris = cluster.uris
    cluster.stop_processes()
    shutil.rmtree(cluster.directory / "data/etcd")
    cluster.start_processes()
    cluster.uris = uris
    result = run_holdfast(*create_arguments)
    assert result.returncode == 0, result.stderr
    assert "see `holdfast promote`" in result.stderr
    assert "etcd has no record" in wait_for_promotion(cluster).stdout
    assert list_sales(cluster) == [1, 2]


def test_report_names_its_trust_in_the_record(cluster):
    commit_sale(cluster, 1)
    nodes = find_nodes(cluster)
    kill_nodes(cluster, nodes)
    with run_nodes(cluster, [nodes[1]]):
        wait_for_activity(nodes[1], "to continue alone")
        report = run_command(cluster, "promote")
        assert "No acknowledged commit is lost" in report and "add --restored-etcd" in report
        report = run_command(cluster, "promote", "--restored-etcd")
        assert "No acknowledged commit is lost" not in report and "MAY BE LOST" in report


@pytest.mark.parametrize("is_key_deleted", [False, True])
def test_earlier_record_in_a_running_etcd_is_not_trusted(cluster, is_key_deleted):
    commit_sale(cluster, 1)
    primary, standby, spare = find_nodes(cluster)
    earlier_record = read_etcd_value(cluster, PAIR_KEY)
    kill_nodes(cluster, [standby])
    commit_sale(cluster, 2)
    # The gateway would be a witness.
    os.kill(cluster.fetch_status()["gateways"][0]["pid"], signal.SIGKILL)
    kill_nodes(cluster, [primary, spare])
    if is_key_deleted:
        call_etcd(cluster, "deleterange", key=PAIR_KEY)
    for _ in range(2):
        write_etcd_value(cluster, PAIR_KEY, earlier_record)

    with run_nodes(cluster, [standby]):
        wait_for_activity(standby, "to continue alone")
        result = run_promote(cluster)
    assert "MAY BE LOST" in result.stdout or "may have been refused" in result.stderr
    assert is_key_deleted or "has overwritten a later one" in result.stdout


def test_record_from_a_clock_that_is_ahead_is_not_trusted(cluster):
    """Its write time would follow any restart of etcd."""
    commit_sale(cluster, 1)
    nodes = find_nodes(cluster)
    kill_nodes(cluster, nodes)
    record = json.loads(read_etcd_value(cluster, PAIR_KEY))
    record["write_time"] += 3600
    write_etcd_value(cluster, PAIR_KEY, json.dumps(record))
    with run_nodes(cluster, [nodes[1]]):
        wait_for_activity(nodes[1], "to continue alone")
        result = run_promote(cluster)
    assert "MAY BE LOST" in result.stdout or "may have been refused" in result.stderr


@pytest.mark.parametrize("role", ["primary", "standby"])
def test_each_last_member_keeps_the_last_commit(create_cluster, role):
    cluster = create_cluster(spares=0)
    name = cluster.find_node(role).name
    nodes = cluster.fetch_pair().nodes
    commit_sale(cluster, 1)
    kill_nodes(cluster, nodes)
    cluster.stop_processes()
    shutil.rmtree(cluster.directory / "data/etcd")

    with start_without_waiting(cluster):
        for node in nodes:
            wait_for_activity(node, "no record")
        assert "LOST" not in run_command(cluster, "promote", "--force", "--node", name)
        assert list_sales(cluster) == [1]


@pytest.mark.parametrize("has_superseded_files", [False, True])
def test_retired_node_keeps_commits_that_a_promotion_gave_up(create_cluster, has_superseded_files):
    cluster = create_cluster(pool_nodes=2, buffer_pool="16MB")
    commit_sale(cluster, 1)
    primary, standby, spare = find_nodes(cluster)
    wait_for_last_commit(cluster, spare)
    kill_nodes(cluster, [spare])
    commit_sale(cluster, 2)
    kill_nodes(cluster, [primary, standby])

    with run_nodes(cluster, [spare], "--replacement-delay=3s"):
        wait_for_activity(spare, "waiting for a primary")
        if has_superseded_files:
            with run_nodes(cluster, [primary]):
                wait_for_activity(primary, "to continue alone")
                run_command(cluster, "promote", "--force", "--node", spare.name)
                wait_for_activity(primary, "mirroring")
        else:
            run_command(cluster, "promote", "--force")
        wait_until(lambda: run_command(cluster, "pool", "list").count("retired") == 2)
        with run_nodes(cluster, [primary]):
            wait_for_activity(primary, "retired")
            # The node compares its log with the primary's every second.
            time.sleep(3)
            assert "keep the data directory" in primary.fetch_status()["activity"]


def test_role_change_during_the_survey_is_not_taken_for_a_lost_record(cluster):
    primary = cluster.find_node("primary")
    # The command waits for this node.
    with cluster.pause_node("spare"):
        command = [HOLDFAST_PROGRAM, "promote", "--data-dir", cluster.directory]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
            assert process.stdout.readline().startswith(b"Record of epoch")
            primary.send_signal(signal.SIGKILL)
            assert b"changing its roles" in process.communicate()[1]


def test_member_publishes_no_commit_that_a_lost_epoch_refused(create_cluster, monkeypatch):
    preload_injector(monkeypatch)
    cluster = create_cluster(spares=0)
    cluster.restart_with_node_options(disk_timeout="60s")
    commit_sale(cluster, 1)
    primary, standby = (cluster.find_node(role) for role in ("primary", "standby"))
    take_etcd_snapshot(cluster)
    connection = cluster.open_connection()
    connection.execute("BEGIN; INSERT INTO sales VALUES (2)")
    with inject_disk_fault(primary, Operation.WRITE | Operation.SYNC, STALL):
        commit = start_call(connection.execute, "COMMIT")
        # The standby syncs the commit record meanwhile.
        time.sleep(2)
        kill_nodes(cluster, [standby])
    with pytest.raises(psycopg.errors.TransactionRollback):
        commit.result()
    cluster.stop_processes()
    restore_snapshots(cluster)
    shutil.rmtree(primary.data_directory)
    # The primary's machine is lost, so no node may have its name.
    config_path = cluster.directory / f"config/{primary.name}.toml"
    config_path.write_text(config_path.read_text().replace(f'"{primary.name}"', '"other"'))

    with start_without_waiting(cluster):
        wait_for_activity(standby, "to continue alone")
        run_command(cluster, "promote", "--force", expected_error="may have been refused")
        run_command(cluster, "promote", "--force", "--restored-etcd")
        assert list_sales(cluster) == [1]


@pytest.mark.parametrize("has_etcd_restarted", [False, True])
def test_one_member_keeps_its_last_commit(create_cluster, has_etcd_restarted):
    cluster = create_cluster(spares=0)
    cluster.restart_with_node_options(progress_interval="60m")
    primary, standby = (cluster.find_node(role) for role in ("primary", "standby"))
    commit_sale(cluster, 1)
    kill_nodes(cluster, [standby, primary])
    options = []
    if has_etcd_restarted:
        cluster.stop_processes()
        # The start time of etcd and the write time of the record each have an error of 1 s.
        time.sleep(2)
        options = ["--intact-etcd"]
    shutil.rmtree(primary.data_directory)
    config_path = cluster.directory / f"config/{primary.name}.toml"
    config_path.write_text(config_path.read_text().replace(f'"{primary.name}"', '"other"'))

    with start_without_waiting(cluster):
        wait_for_activity(standby, "to continue alone")
        if has_etcd_restarted:
            assert "No acknowledged commit is lost" not in run_promote(cluster).stdout
        report = run_command(cluster, "promote", "--force", *options)
        assert "No acknowledged commit is lost" in report
        assert list_sales(cluster) == [1]


def promote_former_members(cluster, tmp_path):
    """Promote the spare, commit sale 2, and keep only the former members' disks from before that.

    Return the report of their promotion with an empty etcd.
    """
    commit_sale(cluster, 1)
    primary, standby, spare = find_nodes(cluster)
    wait_for_last_commit(cluster, spare)
    kill_nodes(cluster, [primary, standby])
    for node in primary, standby:
        shutil.copytree(node.data_directory, tmp_path / node.name)
    wait_until(lambda: run_promote(cluster).returncode == 0)
    run_command(cluster, "promote", "--force")
    cluster.start_processes()
    commit_sale(cluster, 2)
    cluster.stop_processes()
    for node in primary, standby, spare:
        shutil.rmtree(node.data_directory)
    for node in primary, standby:
        shutil.move(tmp_path / node.name, node.data_directory)
    return promote_after_etcd_loss(cluster)


def test_former_members_detect_a_later_promotion(cluster, tmp_path):
    spare = cluster.find_node("spare")
    report = promote_former_members(cluster, tmp_path)
    assert "No acknowledged commit is lost" not in report
    assert f"MAY BE LOST, if any of the nodes {spare.name} served later" in report
    assert "was promoted with --force since" in report
