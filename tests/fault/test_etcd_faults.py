"""A pair serves, changes roles and restarts whatever happens to etcd."""

import os
import select
import shutil
import signal
import time
from contextlib import ExitStack

import pytest
from etcd_proxy import run_etcd_proxy
from history_checker import Allowances
from holdfast_tools.cluster import wait_until
from network_namespaces import list_two_way_links
from networked_cluster import ETCD_MEMBERS, GATEWAYS, OBSERVATION_S, get_host
from postgres_tools import query_column
from recorded_workload import run_recorded_workload

# Twice the nodes' etcd_timeout.
SLOW_ETCD_DELAY_S = 1.1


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


def call_etcd(cluster, path, body):
    response = cluster.call_etcd(cluster.find_etcd_leader(), path, body)
    assert response and "error" not in response, response
    return response


def stop_etcd(cluster):
    cluster.kill_processes(*ETCD_MEMBERS)


def pause_etcd(cluster):
    for member in ETCD_MEMBERS:
        cluster.processes[member].send_signal(signal.SIGSTOP)


def set_space_alarm(cluster, action="ACTIVATE"):
    member_id = call_etcd(cluster, "/v3/cluster/member/list", {})["members"][0]["ID"]
    alarm = {"action": action, "memberID": member_id, "alarm": "NOSPACE"}
    call_etcd(cluster, "/v3/maintenance/alarm", alarm)


def enable_authentication(cluster):
    call_etcd(cluster, "/v3/auth/user/add", {"name": "root", "options": {"no_password": True}})
    call_etcd(cluster, "/v3/auth/user/grant", {"user": "root", "role": "root"})
    call_etcd(cluster, "/v3/auth/enable", {})


def erase_etcd(cluster):
    stop_etcd(cluster)
    for member in ETCD_MEMBERS:
        shutil.rmtree(cluster.directory / "data" / member)
        cluster.start_process(member)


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
        stop_etcd(cluster)
        time.sleep(OBSERVATION_S)
        workload.wait_for_progress()
        with cluster.open_connection() as connection:
            connection.execute("CREATE TABLE sales (sale_id int)")
        cluster.start_processes()
        cluster.find_etcd_leader()
        assert cluster.fetch_pair().epoch == epoch
        cluster.kill_processes(cluster.find_node("primary").name)


@pytest.mark.parametrize(
    "break_etcd, voter_count",
    [
        (stop_etcd, 3),
        (pause_etcd, 5),
        (set_space_alarm, 5),
        (enable_authentication, 3),
        (erase_etcd, 5),
    ],
)
def test_every_node_fails_and_rejoins_without_etcd(
    create_networked_cluster, break_etcd, voter_count
):
    cluster = create_networked_cluster(voter_count=voter_count)
    with run_recorded_workload(cluster.open_connection) as workload:
        break_etcd(cluster)
        for role in "primary", "standby":
            with cluster.pause_processes(cluster.find_node(role).name):
                time.sleep(0.6)
            workload.wait_for_progress()
            cluster.wait_until_all_nodes_follow()
        for role in "primary", "standby", "spare":
            name = cluster.find_node(role).name
            cluster.kill_processes(name)
            workload.wait_for_progress()
            cluster.start_process(name)
            cluster.wait_until_all_nodes_follow()


@pytest.mark.parametrize("break_etcd", [stop_etcd, erase_etcd])
def test_members_commit_without_any_other_process(create_networked_cluster, break_etcd):
    cluster = create_networked_cluster()
    with run_recorded_workload(cluster.open_connection) as workload:
        cluster.kill_processes(cluster.find_node("spare").name, *cluster.arbiter_names)
        break_etcd(cluster)
        time.sleep(3 * OBSERVATION_S)
        workload.wait_for_progress()
    status = cluster.find_node("primary").fetch_status()
    assert (status["in_sync"], status["has_quorum"], status["ready"]) == (True, False, False)


def test_nodes_report_whether_etcd_takes_writes(networked_cluster):
    cluster = networked_cluster
    primary = cluster.find_node("primary")
    with run_recorded_workload(cluster.open_connection):
        set_space_alarm(cluster)
        wait_until(lambda: not primary.fetch_status()["etcd_writable"])
        assert primary.fetch_status()["ready"]
        set_space_alarm(cluster, "DEACTIVATE")
        wait_until(lambda: primary.fetch_status()["etcd_writable"])


def test_running_nodes_rebuild_an_erased_directory(networked_cluster):
    cluster = networked_cluster
    with run_recorded_workload(cluster.open_connection):
        erase_etcd(cluster)
        wait_until(lambda: "1 of 1 pairs in sync" in cluster.run_admin_command("status").stdout)
        cluster.run_admin_command("switchover", "--all").check_returncode()
    # A gateway without a cache depends on the directory.
    cluster.kill_processes(GATEWAYS[1])
    (cluster.directory / f"data/{GATEWAYS[1]}.json").unlink()
    cluster.start_process(GATEWAYS[1])
    cluster.open_connection(GATEWAYS[1]).execute("CREATE TABLE sales (sale_id int)")


@pytest.mark.parametrize("role", ["primary", "spare"])
def test_pair_serves_when_a_node_is_lost_with_the_etcd_leader(networked_cluster, role):
    cluster = networked_cluster
    with run_recorded_workload(cluster.open_connection) as workload:
        lost_hosts = [cluster.find_node(role).name, cluster.find_etcd_leader()]
        cluster.network.set_dropped_links(list_two_way_links(lost_hosts, cluster.hosts))
        time.sleep(2 * OBSERVATION_S)
        workload.wait_for_progress()


def test_commands_and_handovers_work_while_etcd_is_slow(create_proxied_cluster):
    cluster, proxies = create_proxied_cluster()
    primary = cluster.find_node("primary").name
    with run_recorded_workload(cluster.open_connection):
        for proxy in proxies:
            proxy.delay_s = SLOW_ETCD_DELAY_S
        cluster.run_admin_command("switchover", "--all").check_returncode()
        successor = cluster.find_node("primary")
        assert successor.name != primary
        cluster.processes[successor.name].terminate()
        cluster.processes[successor.name].wait()
        assert "stopping as primary" not in cluster.get_log_path(successor).read_text()


def make_first_member_lag(cluster, proxy):
    """Return the links that keep the member's store as it is now."""
    links = list_two_way_links(ETCD_MEMBERS[:1], ETCD_MEMBERS[1:])
    cluster.network.set_dropped_links(links)
    proxy.is_stale = True
    wait_until(lambda: cluster.find_etcd_leader() != ETCD_MEMBERS[0])
    # Its arbiter would pass on later records.
    cluster.kill_processes(cluster.arbiter_names[0])
    cluster.process_names.remove(cluster.arbiter_names[0])
    return links


def check_stale_voter_and_etcd_cause_no_promotion(cluster, proxy, name):
    cluster.start_process(cluster.arbiter_names[0])
    initial_count = proxy.stale_read_count
    wait_until(lambda: proxy.stale_read_count > initial_count)
    cluster.check_never_primary(name)


def isolate_with_first_member(cluster, name):
    others = set(cluster.hosts) - {name, ETCD_MEMBERS[0], *GATEWAYS}
    return cluster.network.drop_links(list_two_way_links([name, ETCD_MEMBERS[0]], others))


def test_evicted_standby_does_not_take_over_on_a_stale_record(create_proxied_cluster):
    cluster, [proxy, *_] = create_proxied_cluster()
    standby, spare = cluster.find_node("standby"), cluster.find_node("spare")
    links = make_first_member_lag(cluster, proxy)
    with run_recorded_workload(cluster.open_connection) as workload:
        cluster.network.set_dropped_links(links + cluster.list_isolating_links(standby.name))
        wait_until(lambda: cluster.fetch_node_status(spare.name).get("role") == "standby")
        workload.wait_for_progress()
        # The stale record still names this node as the standby of a primary that is silent.
        with isolate_with_first_member(cluster, standby.name):
            check_stale_voter_and_etcd_cause_no_promotion(cluster, proxy, standby.name)
        cluster.wait_until_all_nodes_follow()


def test_former_sole_member_does_not_recover_on_a_stale_record(create_proxied_cluster):
    cluster, [proxy, *_] = create_proxied_cluster(spares=0)
    primary, standby = cluster.find_node("primary"), cluster.find_node("standby")
    cluster.kill_processes(standby.name)
    wait_until(lambda: cluster.fetch_node_status(primary.name).get("standby", "") is None)
    make_first_member_lag(cluster, proxy)
    cluster.start_processes()
    with run_recorded_workload(cluster.open_connection, Allowances(missing_standby=True)):
        cluster.kill_processes(primary.name)
        # The stale record names this node as the only member, which may recover by itself.
        with isolate_with_first_member(cluster, primary.name):
            cluster.start_process(primary.name)
            check_stale_voter_and_etcd_cause_no_promotion(cluster, proxy, primary.name)
        cluster.wait_until_all_nodes_follow()
        assert cluster.find_node("primary").name == standby.name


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


def test_running_member_does_not_continue_with_a_forced_etcd_cluster(networked_cluster):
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
    lost_names = [name for name in cluster.process_names if get_host(name) in other_hosts]
    cluster.kill_processes(ETCD_MEMBERS[0], *lost_names)
    cluster.start_process(ETCD_MEMBERS[0], "--force-new-cluster")
    end_time = time.monotonic() + 30
    while time.monotonic() < end_time:
        assert cluster.fetch_node_status(standby).get("role") != "primary"
        time.sleep(0.1)
    assert cluster.fetch_node_status(standby)["etcd_writable"]


@pytest.mark.parametrize("voter_count", [3, 5])
def test_empty_and_outdated_machines_do_not_serve_together(create_networked_cluster, voter_count):
    """Their etcd members elect the outdated one, and their voters are a plain majority."""
    cluster = create_networked_cluster(voter_count=voter_count)
    primary, standby = (cluster.find_node(role).name for role in ("primary", "standby"))
    emptied_names = [ETCD_MEMBERS[0], primary, *cluster.arbiter_names[:1]]
    outdated_names = [ETCD_MEMBERS[1], standby, *cluster.arbiter_names[1:]]
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE sales (seat int)")
    cluster.power_off(*outdated_names)
    connection.execute("INSERT INTO sales VALUES (1)")
    cluster.power_off(*cluster.process_names)
    # With five voters, a second empty one would also prevent the recovery below.
    for name in emptied_names[:2]:
        shutil.rmtree(cluster.directory / "data" / name)
    for name in emptied_names:
        cluster.start_process(name)
    # An empty etcd member exits if a peer that knows it answers before it has created its WAL.
    wait_until((cluster.directory / "data" / ETCD_MEMBERS[0] / "member/wal").exists)
    for name in outdated_names:
        cluster.start_process(name)
    cluster.find_etcd_leader()
    for name in primary, standby:
        cluster.check_never_primary(name)

    [spare] = set(cluster.node_names) - {primary, standby}
    for name in spare, GATEWAYS[0]:
        cluster.start_process(name)
    cluster.wait_until_all_nodes_follow()
    assert query_column(cluster.open_connection(), "TABLE sales") == [1]
