"""One machine loses a part of its packets. The outcomes depend on which packets are lost."""

import time
from contextlib import contextmanager

from history_checker import STALL_BOUND_S
from network_namespaces import list_one_way_links, list_two_way_links
from networked_cluster import GATEWAYS, OBSERVATION_S
from postgres_tools import start_call


def list_loss_conditions(cluster, links, percent):
    get_address = cluster.network.get_address
    return [
        f"ip saddr {get_address(source)} ip daddr {get_address(destination)}"
        f" numgen random mod 100 < {percent}"
        for source, destination in links
    ]


@contextmanager
def drop_packets(cluster, name, percent):
    links = cluster.list_isolating_links(name)
    cluster.network.set_dropped_links([], list_loss_conditions(cluster, links, percent))
    try:
        yield
    finally:
        cluster.network.set_dropped_links([])


def measure_inserts(connection, duration_s):
    """Return the duration of each INSERT, whether it succeeded or not."""
    durations = []
    deadline = time.monotonic() + duration_s
    while (start_time := time.monotonic()) < deadline:
        start_call(connection.execute, "INSERT INTO notes VALUES ('a')").exception(timeout=120)
        durations.append(time.monotonic() - start_time)
        time.sleep(0.02)
    return durations


def count_evictions(cluster, node):
    return cluster.get_log_path(node).read_text().count("evicted the standby")


def test_lossy_primary_stalls_no_statement_beyond_the_bound(networked_cluster):
    cluster = networked_cluster
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE notes (body text)")
    with drop_packets(cluster, cluster.find_node("primary").name, percent=30):
        assert max(measure_inserts(connection, duration_s=10)) <= STALL_BOUND_S

    # With inbound loss, a primary misses its standby first, and can still reach the spare and etcd.
    # It may win a trial in which the load of the machine also delays the healthy link.
    trial_count, win_count = 12, 0
    for _ in range(trial_count):
        cluster.wait_until_all_nodes_follow()
        primary, standby, spare = (cluster.find_node(r) for r in ("primary", "standby", "spare"))
        lossy_conditions = list_loss_conditions(cluster, [(spare.name, primary.name)], percent=15)
        cluster.network.set_dropped_links([], lossy_conditions)
        time.sleep(1.5)
        eviction_count = count_evictions(cluster, primary)
        cluster.network.set_dropped_links([(standby.name, primary.name)], lossy_conditions)
        assert max(measure_inserts(connection, duration_s=0.1)) <= STALL_BOUND_S
        win_count += count_evictions(cluster, primary) > eviction_count
        cluster.network.set_dropped_links([])
    assert win_count <= trial_count // 2


def test_lossy_machine_with_a_member_and_the_etcd_leader_is_replaced_in_time(networked_cluster):
    cluster = networked_cluster
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE notes (body text)")
    for _ in range(5):
        cluster.wait_until_all_nodes_follow()
        names = [cluster.find_node("primary").name, cluster.find_etcd_leader()]
        links = list_one_way_links(names, set(cluster.hosts) - set(names))
        cluster.network.set_dropped_links([], list_loss_conditions(cluster, links, percent=60))
        duration_s = max(measure_inserts(connection, duration_s=2))
        cluster.network.set_dropped_links([])
        assert duration_s <= STALL_BOUND_S


def test_lossy_gateway_causes_no_handover(networked_cluster):
    cluster = networked_cluster
    connection = cluster.open_connection(GATEWAYS[0])
    connection.execute("CREATE TABLE notes (body text)")
    primaries = []
    with drop_packets(cluster, GATEWAYS[1], percent=10):
        for _ in range(30):
            primaries.append(cluster.find_node("primary").name)
            measure_inserts(connection, duration_s=1)
    assert len(set(primaries)) == 1


def test_lossy_gateway_delays_no_relay_for_another_gateway(networked_cluster):
    cluster = networked_cluster
    connection = cluster.open_connection(GATEWAYS[0])
    connection.execute("CREATE TABLE notes (body text)")
    conditions = list_loss_conditions(
        cluster, cluster.list_isolating_links(GATEWAYS[1]), percent=15
    )
    for _ in range(3):
        cluster.network.set_dropped_links([], conditions)
        time.sleep(5)
        links = list_two_way_links([GATEWAYS[0]], [cluster.find_node("primary").name])
        cluster.network.set_dropped_links(links, conditions)
        assert max(measure_inserts(connection, duration_s=0.1)) <= STALL_BOUND_S


def test_one_of_two_gateways_that_is_lossy_and_loses_both_members_stalls_briefly(networked_cluster):
    cluster = networked_cluster
    connection = cluster.open_connection(GATEWAYS[0])
    connection.execute("CREATE TABLE notes (body text)")
    cluster.wait_until_all_nodes_follow()
    conditions = list_loss_conditions(
        cluster, cluster.list_isolating_links(GATEWAYS[0]), percent=15
    )
    cluster.network.set_dropped_links([], conditions)
    time.sleep(5)
    member_names = [cluster.find_node(role).name for role in ("primary", "standby")]
    cluster.network.set_dropped_links(list_two_way_links([GATEWAYS[0]], member_names), conditions)
    duration_s = max(measure_inserts(connection, duration_s=0.1))
    cluster.network.set_dropped_links([])
    assert duration_s <= STALL_BOUND_S


def test_lossy_standby_without_a_spare_does_not_replace_a_healthy_primary(create_networked_cluster):
    cluster = create_networked_cluster(spares=0)
    primary, standby = (cluster.find_node(role) for role in ("primary", "standby"))
    conditions = list_loss_conditions(
        cluster, list_one_way_links(GATEWAYS, [standby.name]), percent=5
    )
    cluster.network.set_dropped_links([], conditions)
    time.sleep(OBSERVATION_S)
    # The loss also stalls the stream, as a retransmission timeout does.
    cluster.network.set_dropped_links([(primary.name, standby.name)], conditions)
    time.sleep(OBSERVATION_S)
    cluster.network.set_dropped_links([])
    assert count_evictions(cluster, primary) == 1


def test_lossy_gateway_that_is_cut_off_again_after_a_short_cut_stalls_briefly(networked_cluster):
    cluster = networked_cluster
    connection = cluster.open_connection(GATEWAYS[0])
    connection.execute("CREATE TABLE notes (body text)")
    conditions = list_loss_conditions(
        cluster, cluster.list_isolating_links(GATEWAYS[0]), percent=10
    )
    durations = []
    for _ in range(2):
        cluster.network.set_dropped_links([], conditions)
        time.sleep(5)
        links = list_two_way_links([GATEWAYS[0]], [cluster.find_node("primary").name])
        cluster.network.set_dropped_links(links, conditions)
        durations += measure_inserts(connection, duration_s=0.1)
    cluster.network.set_dropped_links([])
    assert max(durations) <= STALL_BOUND_S


def test_one_of_two_lossy_gateways_that_is_cut_off_stalls_briefly(networked_cluster):
    cluster = networked_cluster
    connection = cluster.open_connection(GATEWAYS[0])
    connection.execute("CREATE TABLE notes (body text)")
    lossy_links = [link for name in GATEWAYS for link in cluster.list_isolating_links(name)]
    conditions = list_loss_conditions(cluster, lossy_links, percent=10)
    cluster.network.set_dropped_links([], conditions)
    time.sleep(5)
    links = list_two_way_links([GATEWAYS[0]], [cluster.find_node("primary").name])
    cluster.network.set_dropped_links(links, conditions)
    duration_s = max(measure_inserts(connection, duration_s=0.1))
    cluster.network.set_dropped_links([])
    assert duration_s <= STALL_BOUND_S
