"""`holdfast status` and `confirm-recovery` say what is true, and their advice works."""

import errno
import json

from disk_faults import (
    Operation,
    inject_disk_fault,
    limit_disk_capacity,
    measure_used_size,
    preload_injector,
)
from holdfast_tools.cluster import run_holdfast, wait_until
from recovery_tools import (
    commit_sale,
    find_nodes,
    list_sales,
    power_off,
    run_command,
    run_nodes,
    wait_for_activity,
    run_promote,
)


def run_status(cluster, *options):
    return run_holdfast("status", "--data-dir", cluster.directory, *options)


def wait_for_note(cluster, text):
    wait_until(lambda: text in run_status(cluster).stdout)


def wait_for_operator_command(cluster, name):
    def fetch_command():
        return json.loads(run_status(cluster, "--json").stdout)["pairs"][0]["operator_command"]

    wait_until(lambda: fetch_command() == f"holdfast {name} --pair pair1")


def test_wait_includes_the_arbiters(cluster):
    arbiter = cluster.list_arbiters()[0]
    power_off(cluster, [arbiter])
    assert run_status(cluster, "--wait=1s").returncode == 1
    with run_nodes(cluster, [arbiter]):
        assert run_status(cluster, "--wait=30s").returncode == 0


def test_arbiter_with_a_failed_disk_is_named_and_not_ready(create_cluster, monkeypatch):
    preload_injector(monkeypatch)
    cluster = create_cluster(spares=0)
    arbiter = cluster.list_arbiters()[0]
    with inject_disk_fault(arbiter, Operation.WRITE | Operation.SYNC, errno.EIO):
        commit_sale(cluster, 1)
        wait_for_note(cluster, f"arbiter {arbiter.name} cannot vote")
        assert not arbiter.fetch_status()["ready"]
        assert run_status(cluster, "--wait=1s").returncode == 1
    assert run_status(cluster, "--wait=30s").returncode == 0


def test_full_disk_is_named(create_cluster, monkeypatch):
    preload_injector(monkeypatch)
    cluster = create_cluster(spares=0)
    assert "disk" not in run_status(cluster).stdout
    standby = cluster.find_node("standby")
    with open(f"{standby.data_directory}/unrelated", "wb") as file:
        file.write(bytes(200 << 20))
    limit_disk_capacity(standby, measure_used_size(standby) + (16 << 20))
    wait_for_note(cluster, f"the disk of node {standby.name} is full")


def test_confirmation_gives_a_running_primary_its_quorum(create_networked_cluster):
    cluster = create_networked_cluster(spares=0, voter_count=3)
    primary, standby = cluster.find_node("primary"), cluster.find_node("standby")
    [arbiter_name] = cluster.arbiter_names
    cluster.power_off(standby.name)
    wait_for_activity(primary, "serving without a standby")
    cluster.power_off(arbiter_name)
    cluster.start_process(arbiter_name)
    wait_until(lambda: "confirm-recovery" in cluster.run_admin_command("status").stdout)
    cluster.run_admin_command("confirm-recovery").check_returncode()
    wait_until(
        lambda: all(
            voter["continuous"] for voter in primary.fetch_status()["voters"] if voter["reachable"]
        )
    )
    status = primary.fetch_status()
    assert (status["has_quorum"], status["needs_operator"]) == (True, False)


def test_absent_member_needs_a_promotion_instead_of_a_confirmation(cluster):
    commit_sale(cluster, 1)
    primary, standby, spare = find_nodes(cluster)
    arbiters = cluster.list_arbiters()
    power_off(cluster, [primary, standby, spare, *arbiters])
    with run_nodes(cluster, [primary, spare, arbiters[0]]):
        wait_for_operator_command(cluster, "promote")
        run_command(cluster, "confirm-recovery", expected_error="no node of pair pair1 waits")
        assert run_promote(cluster, "--force", "--in-doubt=keep").returncode == 0
        assert list_sales(cluster) == [1]
