"""A healthy pair does not need etcd, and a role change needs only a majority of its members."""

import os
import select
import signal
import subprocess
import time
from contextlib import ExitStack

import pytest
from etcd_proxy import run_etcd_proxy
from history_checker import Allowances
from holdfast_tools.cluster import HOLDFAST_PROGRAM, wait_until
from network_namespaces import list_two_way_links
from networked_cluster import ETCD_MEMBERS, GATEWAYS, OBSERVATION_S
from postgres_tools import start_call
from recorded_workload import run_recorded_workload

# More than the nodes' etcd_timeout of 250 ms.
SLOW_ETCD_DELAY_S = 0.3
# Longer than the interval of the progress writes.
VERY_SLOW_ETCD_DELAY_S = 1.1


@pytest.fixture
def create_proxied_cluster(create_networked_cluster):
    """A function that returns a cluster and the proxies of its etcd members."""
    with ExitStack() as resources:

        def start_proxied_cluster(**options):
            cluster = create_networked_cluster(is_started=False, **options)
            proxies = [resources.enter_context(run_etcd_proxy(cluster, m)) for m in ETCD_MEMBERS]
            cluster.start_processes()
            return cluster, proxies

        yield start_proxied_cluster


def test_healthy_pair_commits_while_etcd_is_electing_paused_or_down(networked_cluster):
    cluster = networked_cluster
    epoch = cluster.fetch_pair().epoch
    with run_recorded_workload(cluster.open_connection) as workload:
        leader = cluster.find_etcd_leader()
        with cluster.network.drop_links(cluster.list_isolating_links(leader)):
            workload.wait_for_progress()
            wait_until(lambda: cluster.find_etcd_leader() != leader)
        with cluster.pause_processes(*ETCD_MEMBERS):
            time.sleep(OBSERVATION_S)
            workload.wait_for_progress()
        cluster.kill_processes(*ETCD_MEMBERS)
        time.sleep(OBSERVATION_S)
        workload.wait_for_progress()
        with cluster.open_connection() as connection:
            connection.execute("CREATE TABLE sales (sale_id int)")
        cluster.start_processes()
        cluster.find_etcd_leader()
        assert cluster.fetch_pair().epoch == epoch
        cluster.kill_processes(cluster.find_node("primary").name)


def test_pair_commits_and_takes_over_while_every_etcd_request_is_slow(create_proxied_cluster):
    cluster, proxies = create_proxied_cluster()
    epoch = cluster.fetch_pair().epoch
    with run_recorded_workload(cluster.open_connection) as workload:
        for proxy in proxies:
            proxy.delay_s = SLOW_ETCD_DELAY_S
        time.sleep(OBSERVATION_S)
        workload.wait_for_progress()
        assert cluster.fetch_pair().epoch == epoch
        cluster.kill_processes(cluster.find_node("primary").name)


@pytest.mark.parametrize("member", ["first endpoint", "leader"])
def test_takeover_succeeds_when_an_etcd_member_is_lost_with_the_primary(networked_cluster, member):
    cluster = networked_cluster
    primary = cluster.find_node("primary")
    with run_recorded_workload(cluster.open_connection):
        lost_member = cluster.find_etcd_leader() if member == "leader" else ETCD_MEMBERS[0]
        cluster.network.set_dropped_links(
            list_two_way_links([primary.name, lost_member], cluster.hosts)
        )


def make_first_member_lag(cluster, proxy):
    """Return the links that keep the member's record as it is now."""
    wait_until(lambda: cluster.fetch_etcd_epoch(ETCD_MEMBERS[0]) == cluster.fetch_pair().epoch)
    links = list_two_way_links(ETCD_MEMBERS[:1], ETCD_MEMBERS[1:])
    cluster.network.set_dropped_links(links)
    proxy.is_stale = True
    wait_until(lambda: cluster.find_etcd_leader() != ETCD_MEMBERS[0])
    return links


def check_stale_reads_cause_no_promotion(cluster, proxy, name):
    initial_count = proxy.stale_read_count
    cluster.check_never_primary(name)
    assert proxy.stale_read_count > initial_count
    assert cluster.fetch_etcd_epoch(ETCD_MEMBERS[0]) < cluster.fetch_pair().epoch


def test_evicted_standby_does_not_take_over_on_a_stale_record(create_proxied_cluster):
    cluster, [proxy, *_] = create_proxied_cluster()
    standby, spare = cluster.find_node("standby"), cluster.find_node("spare")
    links = make_first_member_lag(cluster, proxy)
    with run_recorded_workload(cluster.open_connection) as workload:
        cluster.network.set_dropped_links(links + cluster.list_isolating_links(standby.name))
        wait_until(lambda: cluster.fetch_node_status(spare.name).get("role") == "standby")
        workload.wait_for_progress()
        # The stale record still names this node as the standby of a primary that is silent.
        links += cluster.list_isolating_links(standby.name, [ETCD_MEMBERS[0], *GATEWAYS])
        with cluster.network.drop_links(links):
            check_stale_reads_cause_no_promotion(cluster, proxy, standby.name)
        cluster.wait_until_all_nodes_follow()


def test_former_sole_member_does_not_recover_on_a_stale_record(create_proxied_cluster):
    cluster, [proxy, *_] = create_proxied_cluster(spares=0)
    primary, standby = cluster.find_node("primary"), cluster.find_node("standby")
    cluster.kill_processes(standby.name)
    wait_until(lambda: cluster.fetch_node_status(primary.name).get("standby", "") is None)
    links = make_first_member_lag(cluster, proxy)
    cluster.start_processes()
    with run_recorded_workload(cluster.open_connection, Allowances(missing_standby=True)):
        cluster.kill_processes(primary.name)
        # The stale record names this node as the only member, which may recover by itself.
        links += cluster.list_isolating_links(primary.name, [ETCD_MEMBERS[0], *GATEWAYS])
        with cluster.network.drop_links(links):
            cluster.start_process(primary.name)
            check_stale_reads_cause_no_promotion(cluster, proxy, primary.name)
        cluster.wait_until_all_nodes_follow()
        assert cluster.find_node("primary").name == standby.name


def test_primary_hands_over_while_etcd_is_very_slow(create_proxied_cluster):
    cluster, proxies = create_proxied_cluster()
    primary = cluster.find_node("primary").name
    with run_recorded_workload(cluster.open_connection, Allowances(missing_standby=True)):
        for proxy in proxies:
            proxy.delay_s = VERY_SLOW_ETCD_DELAY_S
        # Two periodic probes measure the delay.
        time.sleep(2 * (OBSERVATION_S + VERY_SLOW_ETCD_DELAY_S) + 1)
        command = [HOLDFAST_PROGRAM, "switchover", "--all"]
        command += cluster.list_common_options("administrator-local")
        with cluster.network.enter_host(GATEWAYS[0]):
            subprocess.run(command, cwd=cluster.directory, check=True, timeout=60)
        successor = cluster.find_node("primary").name
        assert successor != primary
        cluster.processes[successor].terminate()
        cluster.processes[successor].wait()
        assert (
            "stopping as primary" not in (cluster.directory / f"logs/{successor}.log").read_text()
        )
        for proxy in proxies:
            proxy.delay_s = 0


def test_pair_keeps_serving_when_the_spare_is_lost_with_the_etcd_leader(networked_cluster):
    cluster = networked_cluster
    with run_recorded_workload(cluster.open_connection) as workload:
        lost_hosts = [cluster.find_node("spare").name, cluster.find_etcd_leader()]
        cluster.network.set_dropped_links(list_two_way_links(lost_hosts, cluster.hosts))
        time.sleep(2 * OBSERVATION_S)
        workload.wait_for_progress()


def test_pair_keeps_serving_without_the_spare_while_etcd_makes_no_progress(networked_cluster):
    """A slow link of the machine with the spare and etcd's leader has this effect."""
    cluster = networked_cluster
    with run_recorded_workload(cluster.open_connection) as workload:
        lost_hosts = [cluster.find_node("spare").name, ETCD_MEMBERS[0]]
        links = list_two_way_links(lost_hosts, cluster.hosts)
        with cluster.network.drop_links(links + list_two_way_links(ETCD_MEMBERS, ETCD_MEMBERS)):
            time.sleep(3 * OBSERVATION_S)
            workload.wait_for_progress()


def test_late_answers_from_etcd_do_not_extend_the_lease(create_proxied_cluster):
    """An answer that is older than the lease may precede a forced promotion of the spare."""
    cluster, proxies = create_proxied_cluster()
    connection = cluster.open_connection()
    cluster.kill_node("spare")
    for proxy in proxies:
        proxy.delay_s = 4
    time.sleep(8)
    query = start_call(connection.execute, "SELECT 1")
    time.sleep(5)
    assert not query.done()
    for proxy in proxies:
        proxy.delay_s = 0
    query.result(timeout=20)


def test_pair_with_a_long_failure_timeout_serves_without_etcd(create_cluster):
    cluster = create_cluster(buffer_pool="16MB")
    cluster.restart_with_node_options(failure_timeout="30s")
    etcd_pid = cluster.fetch_status()["etcd"]["pid"]
    with cluster.open_connection() as connection:
        os.kill(etcd_pid, signal.SIGKILL)
        time.sleep(4)
        connection.pgconn.send_query(b"SELECT 1")
        is_readable = select.select([connection], [], [], 10)[0]
        connection.close()
    assert is_readable


def wait_for_lease_expiry(cluster, primary):
    wait_until(lambda: not cluster.fetch_node_status(primary)["in_sync"], timeout_s=10)
    assert "holds all replies" in cluster.fetch_node_status(primary)["activity"]


def test_primary_is_not_in_sync_while_a_paused_spare_renews_no_lease(networked_cluster):
    cluster = networked_cluster
    primary, spare = (cluster.find_node(role).name for role in ("primary", "spare"))
    cluster.kill_processes(*ETCD_MEMBERS)
    with cluster.pause_processes(spare):
        wait_for_lease_expiry(cluster, primary)
    wait_until(lambda: cluster.fetch_node_status(primary)["in_sync"])


@pytest.mark.parametrize(
    "does_etcd_return",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(
                raises=TimeoutError, reason="a node learns its pair only from etcd"
            ),
        ),
    ],
)
def test_primary_without_a_lease_is_not_in_sync(networked_cluster, does_etcd_return):
    cluster = networked_cluster
    primary, spare = (cluster.find_node(role).name for role in ("primary", "spare"))
    cluster.kill_processes(*ETCD_MEMBERS, spare)
    wait_for_lease_expiry(cluster, primary)
    cluster.start_process(spare)
    if does_etcd_return:
        cluster.start_processes()
    wait_until(lambda: cluster.fetch_node_status(primary)["in_sync"])


@pytest.mark.xfail(raises=AssertionError, reason="a forced cluster looks like a restart of etcd")
def test_member_that_keeps_running_does_not_continue_from_an_outdated_record(networked_cluster):
    cluster = networked_cluster
    standby = cluster.find_node("standby").name
    survivors = [standby, ETCD_MEMBERS[0]]
    other_hosts = set(cluster.hosts) - set(survivors)
    cluster.network.set_dropped_links(list_two_way_links(survivors, other_hosts))
    wait_until(
        lambda: cluster.find_node("standby").name != standby and cluster.fetch_pair().in_sync
    )
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE sales (sale_id int)")
    cluster.kill_processes(ETCD_MEMBERS[0], *other_hosts)
    cluster.start_process(ETCD_MEMBERS[0], "--force-new-cluster")
    end_time = time.monotonic() + 30
    while time.monotonic() < end_time:
        assert cluster.fetch_node_status(standby).get("role") != "primary"
        time.sleep(0.1)
