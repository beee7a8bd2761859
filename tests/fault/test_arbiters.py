"""A pair's primary keeps its voters complete with any node of the fleet."""

import json

from holdfast_tools.cluster import run_holdfast, wait_until
from node_tools import kill_nodes
from recorded_workload import run_recorded_workload
from recovery_tools import (
    commit_sale,
    list_sales,
    power_off,
    run_command,
    run_nodes,
    wait_for_activity,
)


def list_arbiter_names(cluster):
    status = json.loads(run_holdfast("status", "--json", "--data-dir", cluster.directory).stdout)
    return [arbiter["name"] for arbiter in status["pairs"][0]["arbiters"]]


def test_local_cluster_has_five_voters_and_survives_the_loss_of_two(cluster):
    assert [node.role for node in cluster.list_arbiters()] == ["arbiter", "arbiter"]
    assert len(cluster.fetch_pair().nodes) == 3 and not cluster.fetch_status()["pool"]
    arbiter = cluster.list_arbiters()[0]
    assert arbiter.fetch_status()["arbiter_of"] == ["pair1"]
    with run_recorded_workload(cluster.open_connection):
        kill_nodes(cluster, [arbiter, cluster.find_node("primary")])
    assert "pair1: arbiter arbiter1 is unreachable" in run_command(cluster, "status")


def test_nodes_of_other_pairs_replace_lost_arbiters(create_cluster):
    cluster = create_cluster(pairs=2, buffer_pool="16MB")
    cluster.restart_with_node_options(replacement_delay="1s")
    with run_recorded_workload(cluster.open_connection):
        kill_nodes(cluster, cluster.list_arbiters())
        wait_until(lambda: [name[:5] for name in list_arbiter_names(cluster)] == ["pair2"] * 2)
        run_command(cluster, "status", "--wait", "30s")
        kill_nodes(cluster, [cluster.find_node("primary", index) for index in range(2)])


def test_small_fleet_has_three_voters_and_grows_to_five(cluster):
    kill_nodes(cluster, cluster.list_arbiters()[:1])
    run_command(cluster, "pool", "remove", "arbiter1")
    wait_until(lambda: list_arbiter_names(cluster) == [])
    with run_recorded_workload(cluster.open_connection):
        kill_nodes(cluster, [cluster.list_arbiters()[1], cluster.find_node("primary")])
    cluster.start_processes()
    wait_until(lambda: list_arbiter_names(cluster) == ["arbiter1", "arbiter2"])


def test_arbiters_of_the_pool_become_data_nodes_and_retired_nodes_arbiters(create_cluster):
    cluster = create_cluster(pool_nodes=2, buffer_pool="16MB")
    cluster.restart_with_node_options(replacement_delay="1s")
    kill_nodes(cluster, cluster.list_arbiters())
    wait_until(lambda: list_arbiter_names(cluster) == ["pool-node1", "pool-node2"])
    with run_recorded_workload(cluster.open_connection):
        for _ in range(2):
            run_command(cluster, "status", "--wait", "30s")
            with cluster.pause_node("primary") as node:
                wait_until(lambda name=node.name: name in run_command(cluster, "pool", "list"))
                run_command(cluster, "status", "--wait", "30s")
            wait_until(lambda name=node.name: name in list_arbiter_names(cluster))


def test_arbiter_that_was_replaced_during_its_reboot_learns_that(create_cluster):
    cluster = create_cluster(pool_nodes=1, buffer_pool="16MB")
    cluster.restart_with_node_options(replacement_delay="1s")
    arbiter = cluster.list_arbiters()[0]
    power_off(cluster, [arbiter])
    wait_until(lambda: list_arbiter_names(cluster) == ["arbiter2", "pool-node1"])
    cluster.stop_processes()
    cluster.start_processes()
    wait_until(lambda: arbiter.fetch_status()["arbiter_of"] == [], timeout_s=10)
    assert arbiter.fetch_status()["ready"]


def test_rebooted_arbiter_is_ready_only_once_its_pair_has_noted_that(cluster):
    arbiter = cluster.list_arbiters()[0]
    kill_nodes(cluster, cluster.fetch_pair().nodes)
    power_off(cluster, [arbiter])
    with run_nodes(cluster, [arbiter]):
        assert not wait_for_activity(arbiter, "voting")["ready"]
        with run_nodes(cluster, cluster.fetch_pair().nodes):
            wait_until(lambda: arbiter.fetch_status()["ready"])


def test_pair_on_two_machines_is_refused(create_cluster):
    cluster = create_cluster(spares=0, pool_nodes=2, buffer_pool="16MB")
    arbiters = cluster.list_arbiters()
    kill_nodes(cluster, arbiters + cluster.fetch_pair().nodes)
    arguments = ["pair", "create", "sales", "--spares=0"]
    run_command(cluster, *arguments, expected_error="needs a voter on a third machine")
    with run_nodes(cluster, arbiters[:1]):
        wait_for_activity(arbiters[0], "voting")
        run_command(cluster, *arguments)
        cluster.open_connection(dbname="sales").execute("CREATE TABLE seats (seat int)")


def test_node_of_the_pool_keeps_its_vote_through_a_restore(create_cluster, tmp_path):
    cluster = create_cluster(pool_nodes=1, buffer_pool="16MB")
    commit_sale(cluster, 1)
    run_command(cluster, "backup", "--output", tmp_path / "backup")
    kill_nodes(cluster, cluster.list_arbiters()[:1])
    run_command(cluster, "pool", "remove", "arbiter1")
    [node] = cluster.make_nodes(cluster.fetch_status()["pool"])
    wait_until(lambda: node.fetch_status()["arbiter_of"] == ["pair1"])
    run_command(cluster, "status", "--wait", "30s")
    assert "unassigned" in run_command(cluster, "pool", "list")

    arguments = ["restore", "--input", tmp_path / "backup", "--node-dir", node.data_directory]
    assert "stop it first" in run_holdfast(*arguments).stderr
    cluster.stop_processes()
    run_holdfast(*arguments).check_returncode()
    with run_nodes(cluster, [node]):
        wait_for_activity(node, "registering")
        wait_until(lambda: node.fetch_status()["arbiter_of"] == ["pair1"])
    cluster.start_processes()
    assert list_sales(cluster) == [1]


def test_arbiter_follows_the_roles_of_the_only_other_pair(create_cluster):
    cluster = create_cluster(pairs=2, spares=0, buffer_pool="16MB")
    arbiters = cluster.list_arbiters()
    commit_sale(cluster, 1)
    for arbiter in arbiters:
        kill_nodes(cluster, [arbiter])
        run_command(cluster, "pool", "remove", arbiter.name)
        run_command(cluster, "status", "--wait", "30s")
    for _ in range(2):
        run_command(cluster, "switchover", "--all")
        wait_until(lambda: list_arbiter_names(cluster) == [cluster.find_node("standby", 1).name])
    run_command(cluster, "status", "--wait", "30s")
    connection = cluster.open_connection()
    connection.execute("BEGIN; INSERT INTO sales VALUES (2)")
    kill_nodes(cluster, [cluster.find_node("primary", index) for index in range(2)])
    assert connection.execute("SELECT count(*) FROM sales").fetchone() == (2,)
