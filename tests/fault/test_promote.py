"""`holdfast promote` after a double failure or the loss of etcd's data."""

import json
import shutil
import signal
import time
from pathlib import Path

import psycopg
import pytest
from disk_faults import STALL, Operation, inject_disk_fault, preload_injector
from holdfast_tools.cluster import run_holdfast, wait_until
from network_namespaces import list_two_way_links
from networked_cluster import GATEWAYS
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
    erase_records,
    find_nodes,
    list_sales,
    power_off,
    run_command,
    run_nodes,
    run_promote,
    wait_for_activity,
    wait_for_last_commit,
    wait_for_promotion,
)
from released_data import read_etcd_value


def promote_without_records(cluster, *options):
    """Start the stopped cluster without any record, and return the output of the promotion."""
    erase_records(cluster)
    with start_without_waiting(cluster) as start_command:
        result = wait_for_promotion(cluster, *options)
        assert start_command.wait(30) == 0
    assert "No record names" in result.stdout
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

    # The statement is false, but the paused members learn of the promotion from the other nodes.
    result = run_promote(cluster, "--force", "--powered-off", primary.name, standby.name)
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
    promote_without_records(scratch, "--in-doubt=keep")
    # The old primary may have logged the unacknowledged commit before it stepped down.
    assert list_sales(scratch) in ([1, 2], [1, 2, 3])


def test_members_with_old_disks_wait_for_the_operator(create_cluster, tmp_path):
    cluster = create_cluster(spares=0)
    cluster.restart_with_node_options(progress_interval="10ms")
    commit_sale(cluster, 1)
    nodes = cluster.fetch_pair().nodes + cluster.list_arbiters()
    for node in nodes:
        node.send_signal(signal.SIGSTOP)
    for node in nodes:
        shutil.copytree(node.data_directory, tmp_path / node.name)
    for node in nodes:
        node.send_signal(signal.SIGCONT)
    commit_sale(cluster, 2)
    # etcd is the only witness.
    power_off(cluster, cluster.list_arbiters())
    lsn = cluster.find_node("primary").fetch_status()["stream"]["published_lsn"]
    key = f"/holdfast/witnesses/{nodes[0].fetch_status()['pair_id']}"
    wait_until(lambda: json.loads(read_etcd_value(cluster, key))["last_commit"][1] >= lsn)
    cluster.kill_gateway()
    power_off(cluster, cluster.fetch_pair().nodes)
    for node in nodes:
        shutil.rmtree(node.data_directory)
        shutil.move(tmp_path / node.name, node.data_directory)

    with start_without_waiting(cluster) as start_command:
        wait_until(lambda: "cannot recover" in cluster.get_log_path(nodes[0]).read_text())
        assert "ARE LOST" in wait_for_promotion(cluster).stdout
        assert start_command.wait(30) == 0
    assert list_sales(cluster) == [1]


def test_data_without_any_record_is_promoted(cluster):
    commit_sale(cluster, 1)
    kill_nodes(cluster, cluster.fetch_pair().nodes)
    cluster.stop_processes()
    assert "MAY BE LOST" in promote_without_records(cluster, "--in-doubt=keep")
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
    wait_until(lambda: "2 of 2 pairs in sync" in run_holdfast("status", *options).stdout)
    wait_until(lambda: "has 2 pairs" in (cluster.directory / "logs/gateway1.log").read_text())
    assert list_sales(cluster) == [1, 2]


@pytest.mark.parametrize("has_quorum", [False, True])
def test_report_trusts_a_record_only_if_a_quorum_has_no_later_one(cluster, has_quorum):
    commit_sale(cluster, 1)
    nodes = find_nodes(cluster)
    kill_nodes(cluster, nodes + ([] if has_quorum else cluster.list_arbiters()[:1]))
    with run_nodes(cluster, [nodes[1]]):
        wait_for_activity(nodes[1], "waiting")
        report = run_command(cluster, "promote")
    assert ("No acknowledged commit is lost" in report) == has_quorum
    assert ("MAY BE LOST" in report) != has_quorum


def test_evicted_standby_does_not_pass_for_a_member(cluster):
    commit_sale(cluster, 1)
    primary, standby, spare = find_nodes(cluster)
    kill_nodes(cluster, [standby])
    commit_sale(cluster, 2)
    # The gateway would be a witness.
    cluster.kill_gateway()
    kill_nodes(cluster, [primary, spare, *cluster.list_arbiters()])

    with run_nodes(cluster, [standby]):
        wait_for_activity(standby, "waiting")
        assert "LOST" in run_command(cluster, "promote")


@pytest.mark.parametrize("is_paused", [False, True])
def test_members_that_are_cut_off_are_not_replaced(create_networked_cluster, is_paused):
    """They may still commit, and a paused machine's clocks show no elapsed time."""
    cluster = create_networked_cluster(voter_count=3)
    primary, standby, spare = (node.name for node in find_nodes(cluster))
    connection = cluster.open_connection(GATEWAYS[1])
    hosts = {primary, standby, GATEWAYS[1]}
    with cluster.network.drop_links(list_two_way_links(hosts, set(cluster.hosts) - hosts)):
        wait_until(lambda: cluster.fetch_node_status(spare)["activity"] == "waiting for a primary")
        with cluster.pause_processes(*(hosts if is_paused else [])):
            result = cluster.run_admin_command("promote", "--force")
        assert result.returncode == 1 and "add: --powered-off" in result.stderr
        cluster.check_never_primary(spare)
        if not is_paused:
            connection.execute("CREATE TABLE refunds (seat int)")
    connection.execute("CREATE TABLE sales (seat int)")
    cluster.promote_node(spare)
    cluster.open_connection().execute("INSERT INTO sales VALUES (1)")


@pytest.mark.parametrize("role", ["primary", "standby"])
def test_each_last_member_keeps_the_last_commit(create_cluster, role):
    cluster = create_cluster(spares=0)
    name = cluster.find_node(role).name
    nodes = cluster.fetch_pair().nodes
    commit_sale(cluster, 1)
    kill_nodes(cluster, nodes)
    cluster.stop_processes()
    erase_records(cluster)

    with start_without_waiting(cluster):
        for node in nodes:
            wait_for_activity(node, "record of a new pair")
        report = run_command(cluster, "promote", "--force", "--node", name, "--in-doubt=keep")
        assert "MAY BE LOST" in report and "ARE LOST" not in report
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


def test_takeover_during_the_survey_is_not_taken_for_a_double_failure(cluster):
    commit_sale(cluster, 1)
    connection = cluster.open_connection()
    connection.execute("BEGIN; INSERT INTO sales VALUES (2)")
    primary = cluster.find_node("primary")
    # The command waits for this node, and has the primary's answer meanwhile.
    with cluster.pause_node("spare") as spare:
        arguments = ["promote", "--force", "--data-dir", cluster.directory]
        command = start_call(run_holdfast, *arguments, "--powered-off", primary.name, spare.name)
        time.sleep(0.5)
        primary.send_signal(signal.SIGKILL)
        result = command.result()
    assert result.returncode == 1 and "cannot promote" in result.stderr
    cluster.start_processes()
    connection.execute("COMMIT")
    assert list_sales(cluster) == [1, 2]


@pytest.mark.parametrize("has_records", [False, True])
def test_member_publishes_no_commit_that_a_lost_epoch_refused(
    create_cluster, monkeypatch, has_records
):
    preload_injector(monkeypatch)
    cluster = create_cluster(spares=0)
    cluster.restart_with_node_options(disk_timeout="60s")
    commit_sale(cluster, 1)
    primary, standby = (cluster.find_node(role) for role in ("primary", "standby"))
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
    shutil.rmtree(primary.data_directory)
    if not has_records:
        erase_records(cluster)
    # The primary's machine is lost, so no node may have its name.
    config_path = cluster.directory / f"config/{primary.name}.toml"
    config_path.write_text(config_path.read_text().replace(f'"{primary.name}"', '"other"'))

    with start_without_waiting(cluster):
        wait_for_activity(standby, "waiting for a primary", "record of a new pair")
        arguments = ["promote", "--force", "--powered-off", primary.name]
        if not has_records:
            run_command(cluster, *arguments, expected_error="are in doubt")
            arguments.append("--in-doubt=discard")
        run_command(cluster, *arguments)
        assert list_sales(cluster) == [1]


@pytest.mark.parametrize("has_rebooted", [False, True])
def test_one_member_keeps_its_last_commit(create_cluster, has_rebooted):
    cluster = create_cluster(spares=0)
    cluster.restart_with_node_options(progress_interval="60m")
    primary, standby = (cluster.find_node(role) for role in ("primary", "standby"))
    survivors = [*cluster.list_arbiters(), standby]
    commit_sale(cluster, 1)
    (power_off if has_rebooted else kill_nodes)(cluster, [*survivors, primary])

    with run_nodes(cluster, survivors):
        for node in survivors:
            wait_for_activity(node, "to continue alone", "voting")
        assert "No acknowledged commit is lost" in run_command(cluster, "promote", "--force")
        assert list_sales(cluster) == [1]


def promote_former_members(cluster, tmp_path):
    """Promote the spare, commit sale 2, and keep only the former members' disks from before that.

    Return the report of their promotion without any record.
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
    return promote_without_records(cluster)


def test_former_members_do_not_rule_out_a_later_promotion(cluster, tmp_path):
    report = promote_former_members(cluster, tmp_path)
    assert "No acknowledged commit is lost" not in report
    assert "MAY BE LOST, because no record shows how far the pair got" in report
