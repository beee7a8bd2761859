"""A pair does not serve without a commit that etcd, a node or a gateway has seen."""

import os
import re
import shutil
import signal
import time
from contextlib import suppress
from pathlib import Path

import psycopg
import pytest
from holdfast_tools.cluster import Node, find_serving_process, run_holdfast, wait_until
from holdfast_tools.ports import HOST, reserve_ports
from node_tools import fetch_role, kill_nodes, start_without_waiting, wait_until_settled
from recovery_tools import (
    commit_sale,
    erase_records,
    find_nodes,
    get_continuity_directory,
    list_sales,
    power_off,
    restore_snapshots,
    run_command,
    run_nodes,
    run_promote,
    take_disk_snapshots,
    take_etcd_snapshot,
    wait_for_activity,
    wait_for_durable_commit,
    wait_for_promotion,
)


def expect_refusal(node):
    status = wait_for_activity(node, "cannot recover", "serving", "mirroring")
    assert status["needs_operator"], status["activity"]


def read_generation(node):
    """Return the highest epoch and generation number in the node's voter file."""
    [path] = Path(node.data_directory).glob("voter-*")
    matches = re.findall(rb'"generation":\[(\d+),(\d+),', path.read_bytes())
    return max(((int(epoch), int(number)) for epoch, number in matches), default=(0, 0))


def replace_members_after_snapshots(cluster):
    """Commit sale 1, and sale 2 on two nodes of the pool. Return the old and the new members."""
    cluster.restart_with_node_options(replacement_delay="1s")
    commit_sale(cluster, 1)
    old_nodes = [cluster.find_node(role) for role in ("primary", "standby")]
    take_etcd_snapshot(cluster)
    take_disk_snapshots(old_nodes + cluster.list_arbiters())
    for node in old_nodes:
        node.send_signal(signal.SIGKILL)
        wait_until(
            lambda name=node.name: all(other.name != name for other in cluster.fetch_pair().nodes)
        )
        wait_until_settled(cluster)
    commit_sale(cluster, 2)
    new_nodes = cluster.fetch_pair().nodes
    cluster.stop_processes()
    return old_nodes, new_nodes


@pytest.mark.parametrize("has_old_disks", [False, True])
def test_restored_etcd_leads_to_the_nodes_that_it_has_in_the_pool(create_cluster, has_old_disks):
    cluster = create_cluster(spares=0, pool_nodes=2)
    old_nodes, new_nodes = replace_members_after_snapshots(cluster)
    for node in cluster.list_arbiters() + ([] if has_old_disks else old_nodes):
        shutil.rmtree(f"{node.data_directory}.snapshot")
    restore_snapshots(cluster)

    cluster.start_processes()
    commit_sale(cluster, 3)
    assert list_sales(cluster) == [1, 2, 3]
    for node in new_nodes:
        assert "empty the data directory" not in cluster.get_log_path(node).read_text()


def test_retired_node_keeps_its_data_while_the_primary_has_no_standby(create_cluster):
    cluster = create_cluster(spares=0, pool_nodes=1)
    cluster.restart_with_node_options(replacement_delay="1s")
    commit_sale(cluster, 1)
    retired_node = cluster.find_node("standby")
    retired_node.send_signal(signal.SIGKILL)
    wait_until(lambda: all(node.name != retired_node.name for node in cluster.fetch_pair().nodes))
    wait_until_settled(cluster)
    standby = cluster.find_node("standby")
    with run_nodes(cluster, [retired_node]):
        wait_for_activity(retired_node, "retired; empty the data directory")
        standby.send_signal(signal.SIGKILL)
        wait_for_activity(retired_node, "retired; keep the data directory")


@pytest.mark.parametrize("has_committed", [False, True])
def test_retired_node_stops_a_pair_that_resumed_without_its_commits(
    create_cluster, tmp_path, has_committed
):
    cluster = create_cluster(spares=0, pool_nodes=2)
    old_nodes, new_nodes = replace_members_after_snapshots(cluster)
    restore_snapshots(cluster)
    for node in new_nodes:
        shutil.move(node.data_directory, tmp_path / node.name)
    cluster.start_processes()
    assert list_sales(cluster) == [1]
    if has_committed:
        commit_sale(cluster, 3)

    late_node = Node(**cluster.fetch_status()["pool"][0])
    late_node.send_signal(signal.SIGKILL)
    wait_until(lambda: cluster.fetch_status()["pool"][0]["role"] == "down")
    shutil.rmtree(late_node.data_directory)
    shutil.move(tmp_path / late_node.name, late_node.data_directory)
    with run_nodes(cluster, [late_node]):
        for node in old_nodes:
            wait_for_activity(node, "cannot recover")
        arguments = ["--node", late_node.name] if has_committed else []
        report = wait_for_promotion(cluster, *arguments).stdout
        assert (
            "ARE LOST" if has_committed else f"Node {late_node.name} has the longest log"
        ) in report
        assert list_sales(cluster) == [1, 2]


def test_restored_etcd_needs_no_operator(create_cluster):
    cluster = create_cluster(spares=0)
    commit_sale(cluster, 1)
    take_etcd_snapshot(cluster)
    for sale_id in 2, 3:
        result = run_holdfast("switchover", "--data-dir", cluster.directory, "--all")
        assert result.returncode == 0, result.stderr
        commit_sale(cluster, sale_id)
    cluster.stop_processes()
    restore_snapshots(cluster)

    cluster.start_processes()
    assert list_sales(cluster) == [1, 2, 3]


def leave_only_member(cluster):
    """Commit sale 1 and kill the standby. Return the only member and the former one."""
    primary, standby = (cluster.find_node(role) for role in ("primary", "standby"))
    commit_sale(cluster, 1)
    kill_nodes(cluster, [standby])
    wait_for_activity(primary, "serving without a standby")
    return primary, standby


def test_only_member_restarts_and_then_loses_its_disk(create_cluster):
    cluster = create_cluster(spares=0)
    member, former_member = leave_only_member(cluster)
    kill_nodes(cluster, [member])
    with run_nodes(cluster, [member]):
        wait_for_activity(member, "serving")
    shutil.rmtree(member.data_directory)

    with run_nodes(cluster, [former_member]):
        wait_for_activity(former_member, "waiting for a primary")
        assert "No acknowledged commit is lost." in run_promote(cluster).stdout
        with run_nodes(cluster, [member]):
            assert list_sales(cluster) == [1]


def test_node_with_the_name_of_an_unreachable_only_member_needs_force(create_cluster, tmp_path):
    cluster = create_cluster(spares=0)
    member, former_member = leave_only_member(cluster)
    with cluster.pause_node("primary"), reserve_ports(3) as port:
        client, peer, status = (f"{HOST}:{port + index}" for index in range(3))
        options = [
            f"--client-address={client}",
            f"--peer-address={peer}",
            f"--status-address={status}",
            f"--data-dir={tmp_path / 'data'}",
        ]
        with run_nodes(cluster, [member], *options), run_nodes(cluster, [former_member]):
            successor = Node(member.name, "spare", None, "", client, status)
            assert wait_for_activity(successor, "another machine, data directory", "serving")[
                "needs_operator"
            ]
            assert "No acknowledged commit is lost." in wait_for_promotion(cluster).stdout
            assert list_sales(cluster) == [1]


def commit_around_snapshots(cluster):
    """Commit sale 1, and sale 2 after snapshots of the members and arbiters. Return those nodes.

    etcd does not record sale 2.
    """
    cluster.restart_with_node_options(progress_interval="60m")
    commit_sale(cluster, 1)
    nodes = [cluster.find_node(role) for role in ("primary", "standby")] + cluster.list_arbiters()
    take_disk_snapshots(nodes)
    # The primary writes to etcd within a second after each record.
    time.sleep(2)
    commit_sale(cluster, 2)
    return nodes


def test_orderly_stop_records_the_last_commit(create_cluster):
    cluster = create_cluster(spares=0)
    nodes = commit_around_snapshots(cluster)
    cluster.stop_processes()
    restore_snapshots(cluster)

    with start_without_waiting(cluster):
        expect_refusal(nodes[0])
        assert "ARE LOST" in wait_for_promotion(cluster).stdout


def test_gateway_refuses_a_primary_without_a_commit_that_it_saw(create_cluster):
    cluster = create_cluster(spares=0)
    power_off(cluster, commit_around_snapshots(cluster))
    restore_snapshots(cluster)

    gateway_process_id = find_serving_process(cluster.fetch_status()["gateways"][0]["pid"])
    os.kill(gateway_process_id, signal.SIGSTOP)
    cluster.start_processes()
    os.kill(gateway_process_id, signal.SIGCONT)
    with pytest.raises(psycopg.OperationalError):
        cluster.open_connection(connect_timeout=2)
    assert "which a client has seen" in wait_for_promotion(cluster, "--in-doubt=keep").stdout
    assert list_sales(cluster) == [1]


@pytest.mark.parametrize("witness", ["tmpfs", "arbiters"])
def test_members_on_old_disks_do_not_serve_without_a_spare_or_a_gateway(cluster, witness):
    primary, standby, *arbiters = commit_around_snapshots(cluster)
    cluster.kill_gateway()
    data_nodes = [primary, standby, cluster.find_node("spare")]
    if witness == "tmpfs":
        power_off(cluster, arbiters)
        kill_nodes(cluster, data_nodes)
    else:
        power_off(cluster, data_nodes + arbiters)
        for node in arbiters:
            shutil.rmtree(f"{node.data_directory}.snapshot")
    restore_snapshots(cluster)

    with run_nodes(cluster, [*arbiters, primary, standby]):
        expect_refusal(primary)


def test_members_on_old_disks_do_not_serve_if_no_third_voter_was_running(cluster):
    cluster.restart_with_node_options(progress_interval="60m")
    *members, spare = find_nodes(cluster)
    power_off(cluster, [spare, *cluster.list_arbiters()])
    commit_sale(cluster, 1)
    time.sleep(2)
    take_disk_snapshots(members)
    commit_sale(cluster, 2)
    cluster.kill_gateway()
    power_off(cluster, members)
    restore_snapshots(cluster)

    with start_without_waiting(cluster):
        status = wait_for_activity(members[0], "no other voter ran", "serving", "mirroring")
        assert status["needs_operator"], status["activity"]


@pytest.mark.xfail(raises=AssertionError, reason="no other disk shows that theirs are current")
def test_members_on_current_disks_resume_after_they_have_outlived_the_other_voters(cluster):
    *members, spare = find_nodes(cluster)
    power_off(cluster, [spare, *cluster.list_arbiters()])
    commit_sale(cluster, 1)
    time.sleep(2)
    commit_sale(cluster, 2)
    cluster.kill_gateway()
    power_off(cluster, members)
    cluster.stop_processes()

    with start_without_waiting(cluster):
        status = wait_for_activity(members[0], "no other voter ran", "serving", "mirroring")
        assert not status["needs_operator"], status["activity"]


def test_members_on_old_disks_do_not_serve_if_the_third_voters_stopped_later(cluster):
    cluster.restart_with_node_options(progress_interval="60m")
    *members, spare = find_nodes(cluster)
    commit_sale(cluster, 1)
    take_disk_snapshots(members)
    generation = read_generation(members[0])
    wait_until(lambda: read_generation(spare) > generation)
    power_off(cluster, [spare, *cluster.list_arbiters()])
    commit_sale(cluster, 2)
    cluster.kill_gateway()
    power_off(cluster, members)
    restore_snapshots(cluster)

    with start_without_waiting(cluster):
        assert wait_for_activity(members[0], "old disks", "serving", "mirroring")["needs_operator"]


@pytest.mark.parametrize("is_snapshot_first", [False, True])
def test_only_member_on_an_old_disk_does_not_forget_an_admission(create_cluster, is_snapshot_first):
    cluster = create_cluster(spares=0)
    cluster.restart_with_node_options(progress_interval="60m")
    members = [cluster.find_node(role) for role in ("primary", "standby")]
    arbiter, *other_arbiters = cluster.list_arbiters()
    kill_nodes(cluster, other_arbiters)
    run_command(cluster, "pool", "remove", *(node.name for node in other_arbiters))
    wait_until(lambda: len(members[0].fetch_status()["voters"]) == 3)
    commit_sale(cluster, 1)
    kill_nodes(cluster, members[1:])
    wait_for_activity(members[0], "without a standby")
    if not is_snapshot_first:
        power_off(cluster, [arbiter])
    time.sleep(2)
    take_disk_snapshots(members[:1])
    shutil.copytree(members[1].data_directory, f"{members[1].data_directory}.snapshot")
    take_etcd_snapshot(cluster)
    if is_snapshot_first:
        generation = read_generation(members[0])
        wait_until(lambda: read_generation(arbiter) > generation)
        power_off(cluster, [arbiter])
    with run_nodes(cluster, members[1:]):
        commit_sale(cluster, 2)
        cluster.kill_gateway()
        power_off(cluster, members[:1])
    shutil.rmtree(get_continuity_directory(cluster, members[1]))
    cluster.stop_processes()
    restore_snapshots(cluster)

    with start_without_waiting(cluster):
        cause = "old disks" if is_snapshot_first else "no other voter ran"
        status = wait_for_activity(members[0], cause, "serving", "mirroring")
        assert status["needs_operator"], status["activity"]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="every disk is as after a move to other machines"
)
def test_snapshots_of_members_that_stopped_in_turn_need_a_confirmation(create_cluster):
    cluster = create_cluster(spares=0)
    cluster.restart_with_node_options(progress_interval="60m")
    primary, standby = members = [cluster.find_node(role) for role in ("primary", "standby")]
    arbiter, *other_arbiters = cluster.list_arbiters()
    kill_nodes(cluster, other_arbiters)
    run_command(cluster, "pool", "remove", *(node.name for node in other_arbiters))
    wait_until(lambda: len(primary.fetch_status()["voters"]) == 3)
    commit_sale(cluster, 1)
    power_off(cluster, [arbiter])
    time.sleep(3)
    for node in standby, primary:
        node.send_signal(signal.SIGTERM)
        wait_until(lambda: fetch_role(cluster, node) == "down")
        shutil.copytree(node.data_directory, f"{node.data_directory}.snapshot")
        time.sleep(1)
    take_etcd_snapshot(cluster)
    with run_nodes(cluster, members):
        commit_sale(cluster, 2)
        cluster.kill_gateway()
    for node in members:
        shutil.rmtree(get_continuity_directory(cluster, node))
    cluster.stop_processes()
    restore_snapshots(cluster)

    with start_without_waiting(cluster):
        status = wait_for_activity(primary, "no other voter ran", "serving", "mirroring")
        assert status["needs_operator"], status["activity"]


@pytest.mark.xfail(raises=AssertionError, reason="every disk is as after a power failure of all")
def test_members_on_old_disks_do_not_serve_if_the_third_voters_stopped_at_the_snapshots(cluster):
    cluster.restart_with_node_options(progress_interval="60m")
    *members, spare = find_nodes(cluster)
    other_voters = [spare, *cluster.list_arbiters()]
    commit_sale(cluster, 1)
    time.sleep(2)
    for node in members + other_voters:
        node.send_signal(signal.SIGSTOP)
    take_disk_snapshots(members)
    power_off(cluster, other_voters)
    commit_sale(cluster, 2)
    cluster.kill_gateway()
    power_off(cluster, members)
    restore_snapshots(cluster)

    with start_without_waiting(cluster):
        status = wait_for_activity(
            members[0], "serving", "mirroring", "cannot recover", "old disks"
        )
        assert status["needs_operator"], status["activity"]


def lose_commit_that_one_arbiter_saw(cluster):
    """Commit sales 1 and 2, and return the members to snapshots from between them.

    Return the members and the voters that stopped at the snapshots, and the remaining arbiter.
    """
    cluster.restart_with_node_options(progress_interval="60m")
    *members, spare = find_nodes(cluster)
    last_arbiter, *other_arbiters = cluster.list_arbiters()
    other_voters = [spare, *other_arbiters]
    commit_sale(cluster, 1)
    time.sleep(2)
    for node in members + other_voters:
        node.send_signal(signal.SIGSTOP)
    take_disk_snapshots(members)
    power_off(cluster, other_voters)
    generation = read_generation(members[0])
    wait_until(lambda: read_generation(last_arbiter) > generation)
    commit_sale(cluster, 2)
    cluster.kill_gateway()
    power_off(cluster, [*members, last_arbiter])
    restore_snapshots(cluster)
    return members + other_voters, last_arbiter


@pytest.mark.xfail(raises=AssertionError, reason="the disks are as after a power failure of all")
def test_members_on_old_disks_wait_for_the_only_arbiter_that_ran_after_the_snapshots(cluster):
    nodes, _ = lose_commit_that_one_arbiter_saw(cluster)
    with run_nodes(cluster, nodes):
        with suppress(TimeoutError):
            wait_for_activity(nodes[0], "serving", "mirroring")
            raise AssertionError("the pair has resumed without its last commit")


def test_only_arbiter_that_ran_after_the_snapshots_stops_the_pair_when_it_returns(cluster):
    nodes, last_arbiter = lose_commit_that_one_arbiter_saw(cluster)
    with run_nodes(cluster, nodes):
        wait_for_activity(nodes[0], "serving", "mirroring")
        time.sleep(3)  # The new epoch has a generation of its own.
        with run_nodes(cluster, [last_arbiter]):
            status = wait_for_activity(nodes[0], f"which voter {last_arbiter.name} has seen")
            assert status["needs_operator"]
            assert "ARE LOST" in wait_for_promotion(cluster).stdout


def test_late_spare_keeps_the_last_copy_after_a_wrong_confirmation(cluster):
    nodes = commit_around_snapshots(cluster)
    spare = cluster.find_node("spare")
    wait_for_durable_commit(cluster, spare)
    cluster.kill_gateway()
    power_off(cluster, [*nodes, spare])
    restore_snapshots(cluster)

    with run_nodes(cluster, nodes):
        wait_for_activity(nodes[0], "which may have later commits")
        run_command(cluster, "confirm-recovery")
        wait_for_activity(nodes[0], "serving", "mirroring")
        with run_nodes(cluster, [spare]):
            wait_for_activity(nodes[0], "cannot recover")
            assert f"Node {spare.name} has the longest log" in wait_for_promotion(cluster).stdout
    cluster.start_processes()
    assert list_sales(cluster) == [1, 2]


def test_empty_nodes_create_no_pair_while_a_node_is_silent(cluster):
    commit_sale(cluster, 1)
    node_with_data, *empty_nodes = find_nodes(cluster)
    cluster.stop_processes()
    erase_records(cluster)
    for node in empty_nodes:
        shutil.rmtree(node.data_directory)

    with start_without_waiting(cluster):
        wait_for_activity(node_with_data, "record of a new pair")
        [silent_node] = [
            node for node in cluster.fetch_pair().nodes if node.name == node_with_data.name
        ]
        silent_node.send_signal(signal.SIGSTOP)
        time.sleep(2)
        assert [node.fetch_status()["epoch"] for node in empty_nodes] == [0, 0]
        silent_node.send_signal(signal.SIGCONT)
        wait_for_promotion(cluster)
        assert list_sales(cluster) == [1]
