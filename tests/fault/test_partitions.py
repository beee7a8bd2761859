"""A paused or cut-off node costs a stall of at most 3 s, and is fenced once it is replaced."""

import itertools
import threading
import time
from contextlib import ExitStack, contextmanager, suppress

import pytest
from history_checker import Allowances
from holdfast_tools.cluster import wait_until
from network_namespaces import list_one_way_links, list_two_way_links
from networked_cluster import ETCD_MEMBERS, GATEWAYS, OBSERVATION_S
from postgres_tools import BookingWorkload, query_column, query_value, start_call
from recorded_workload import run_recorded_workload
from session_client import ReplyStatus, SessionClient

FAULT_DURATION_S = 4
LOCK_WAIT_S = 60
DIRECTIONS = ["two-way", "inbound", "outbound"]


class PinnedWriter:
    """Inserts 1, 2, 3 and so on through one node, and ignores all changes of the primary."""

    def __init__(self, cluster, node, table, is_in_transaction):
        self.cluster, self.table = cluster, table
        self.client = SessionClient(cluster)
        self.client.connect_to_node(node)
        self.client.wait_until_serving()
        self.token = self.client.open_session()
        self.sequence_numbers = itertools.count(1)
        self.run_query(f"CREATE TABLE {table} (number int)")
        if is_in_transaction:
            self.run_query("BEGIN")
        self.sent_count = 0
        self.stop_event = threading.Event()
        self.writer = start_call(self.insert_numbers)

    def run_query(self, statement):
        self.client.run_query(self.token, next(self.sequence_numbers), statement)

    def insert_numbers(self):
        with suppress(ConnectionError):
            while not self.stop_event.wait(0.002):
                self.sent_count += 1
                statement = f"INSERT INTO {self.table} VALUES ({self.sent_count})"
                self.last_request = self.token, next(self.sequence_numbers), statement
                self.client.send_query(*self.last_request)
                self.wait_for_reply_or_stop()

    def wait_for_reply_or_stop(self):
        """A deposed primary keeps the connection open, and never answers."""
        while not self.stop_event.is_set():
            with suppress(TimeoutError):
                return self.client.read_reply(timeout_s=0.1)

    def check_numbers_on_current_primary(self):
        """Resend only the last request, so that a lost acknowledged one leaves a gap."""
        self.stop_event.set()
        self.writer.result(timeout=30)
        self.client.connect_to_node(self.cluster.find_node("primary"))
        self.client.wait_until_serving()
        assert self.client.run_query(*self.last_request).status == ReplyStatus.COMPLETE
        self.run_query("COMMIT")
        self.client.close_connection()
        with self.cluster.open_connection() as connection:
            numbers = query_column(connection, f"SELECT number FROM {self.table} ORDER BY 1")
        assert numbers == list(range(1, self.sent_count + 1))


class PinnedProbe:
    """Keeps idle sessions on one node, for requests that are sent after it has been replaced."""

    STATEMENTS = ["SELECT 1", "SELECT 1 / 0", "BEGIN", "CREATE TABLE probe (number int)"]

    def __init__(self, cluster, node):
        self.client = SessionClient(cluster)
        self.client.connect_to_node(node)
        self.client.wait_until_serving()
        self.tokens = [self.client.open_session() for _ in self.STATEMENTS]
        self.answered_request = self.client.open_session(), 1, "SELECT 1"
        self.client.run_query(*self.answered_request)
        self.reply = start_call(self.client.read_reply, FAULT_DURATION_S + OBSERVATION_S)

    def send_requests(self):
        assert not self.reply.done()
        self.client.send_query(*self.answered_request)
        for token, statement in zip(self.tokens, self.STATEMENTS):
            self.client.send_query(token, 1, statement)

    def check_that_no_reply_arrived(self):
        with pytest.raises((ConnectionError, TimeoutError)):
            print(self.reply.result())
        self.client.close_connection()


def cut_node(cluster, name, other_hosts, direction):
    links = {
        "two-way": list_two_way_links([name], other_hosts),
        "inbound": list_one_way_links(other_hosts, [name]),
        "outbound": list_one_way_links([name], other_hosts),
    }
    return cluster.network.drop_links(links[direction])


@contextmanager
def hold_for_fault_duration():
    end_time = time.monotonic() + FAULT_DURATION_S
    yield
    time.sleep(max(0, end_time - time.monotonic()))


@contextmanager
def run_pinned_writers(cluster, node):
    writers = [
        PinnedWriter(cluster, node, "autocommitted", is_in_transaction=False),
        PinnedWriter(cluster, node, "uncommitted", is_in_transaction=True),
    ]
    wait_until(lambda: all(writer.sent_count > 10 for writer in writers))
    yield
    for writer in writers:
        writer.check_numbers_on_current_primary()


def wait_for_successor(cluster, old_primary):
    """Ask only the other nodes, because the old primary may be paused."""
    names = set(cluster.node_names) - {old_primary.name}
    wait_until(
        lambda: any(cluster.fetch_node_status(name).get("role") == "primary" for name in names),
        timeout_s=FAULT_DURATION_S,
    )


def test_lock_wait_of_a_minute_is_not_mistaken_for_a_dead_server(networked_cluster):
    cluster = networked_cluster
    holder, waiter = cluster.open_connection(), cluster.open_connection(GATEWAYS[1])
    holder.execute("CREATE TABLE counter (total int); INSERT INTO counter VALUES (0)")
    holder.execute("BEGIN; UPDATE counter SET total = 10")
    epoch = cluster.fetch_pair().epoch
    update = start_call(query_value, waiter, "UPDATE counter SET total = total + 1 RETURNING total")
    # Both parts are longer than the grace period, and the first than the gateway's 30 s timeout.
    time.sleep(LOCK_WAIT_S * 2 / 3)
    assert cluster.fetch_pair().epoch == epoch
    cluster.network.set_dropped_links(
        cluster.list_isolating_links(cluster.find_node("primary").name)
    )
    time.sleep(LOCK_WAIT_S / 3)
    assert not update.done()
    holder.execute("COMMIT")
    assert update.result(timeout=10) == 11


@pytest.mark.parametrize("fault", ["pause", *DIRECTIONS, "standby and etcd"])
def test_paused_or_isolated_primary_is_replaced_and_fenced(networked_cluster, fault):
    cluster = networked_cluster
    primary, standby = cluster.find_node("primary"), cluster.find_node("standby")
    if fault == "pause":
        injection = cluster.pause_processes(primary.name)
    elif fault == "standby and etcd":
        injection = cut_node(cluster, primary.name, [standby.name, *ETCD_MEMBERS], "two-way")
    else:
        injection = cut_node(cluster, primary.name, cluster.hosts, fault)
    with run_recorded_workload(cluster.open_connection):
        with run_pinned_writers(cluster, primary):
            probe = PinnedProbe(cluster, primary)
            with injection, hold_for_fault_duration():
                wait_for_successor(cluster, primary)
                probe.send_requests()
        probe.check_that_no_reply_arrived()
        assert cluster.find_node("primary").name == standby.name
        cluster.promote_node(primary.name)
    # etcd's late answers to requests from before the fault must raise no alarm.
    assert "has lost the pair's current record" not in cluster.get_log_path(primary).read_text()


@pytest.mark.parametrize("direction", DIRECTIONS)
def test_cut_between_the_members_leaves_one_of_them_in_the_pair(networked_cluster, direction):
    cluster = networked_cluster
    primary, standby, spare = map(cluster.find_node, ["primary", "standby", "spare"])
    with run_recorded_workload(cluster.open_connection), run_pinned_writers(cluster, primary):
        with cut_node(cluster, primary.name, [standby.name], direction):
            time.sleep(FAULT_DURATION_S)
            assert cluster.find_node("standby").name == spare.name
        cluster.wait_until_all_nodes_follow()


@pytest.mark.parametrize("direction", DIRECTIONS)
def test_primary_without_etcd_keeps_its_role_and_commits(networked_cluster, direction):
    cluster = networked_cluster
    primary, epoch = cluster.find_node("primary"), cluster.fetch_pair().epoch
    with run_recorded_workload(cluster.open_connection) as workload:
        with cut_node(cluster, primary.name, ETCD_MEMBERS, direction), hold_for_fault_duration():
            workload.wait_for_progress()
    assert cluster.fetch_pair().epoch == epoch


@pytest.mark.parametrize("direction", DIRECTIONS)
@pytest.mark.parametrize("gateway_count", [1, 2])
def test_gateways_that_lose_the_primary_are_relayed(networked_cluster, direction, gateway_count):
    cluster = networked_cluster
    primary = cluster.find_node("primary")
    epoch, gateways = cluster.fetch_pair().epoch, itertools.cycle(GATEWAYS)
    with run_recorded_workload(lambda: cluster.open_connection(next(gateways))):
        with cut_node(cluster, primary.name, GATEWAYS[:gateway_count], direction):
            time.sleep(FAULT_DURATION_S)
            with cluster.open_connection(GATEWAYS[0], connect_timeout=3) as connection:
                connection.execute("CREATE TABLE sales (sale_id int)")
        cluster.wait_until_all_nodes_follow()
    assert cluster.fetch_pair().epoch == epoch


def test_address_that_drops_packets_delays_no_later_connection(networked_cluster):
    cluster = networked_cluster
    primary = cluster.find_node("primary")
    with run_recorded_workload(cluster.open_connection) as workload:
        cluster.network.set_dropped_links(cluster.list_isolating_links(primary.name))
        cluster.kill_processes(primary.name, GATEWAYS[1])
        cluster.start_process(GATEWAYS[1])
        with cluster.open_connection(GATEWAYS[1], connect_timeout=3) as connection:
            connection.execute("CREATE TABLE sales (sale_id int)")
        with hold_for_fault_duration():
            workload.wait_for_progress()
        # The peers' and gateways' connection attempts are now backing off.
        cluster.network.heal_links()
        cluster.start_processes()
        cluster.promote_node(primary.name)


@pytest.mark.parametrize(
    "reachable_hosts", [GATEWAYS, GATEWAYS + ETCD_MEMBERS], ids=["gateways", "gateways and etcd"]
)
def test_old_primary_that_restarts_unaware_of_the_takeover_never_serves(
    networked_cluster, reachable_hosts
):
    cluster = networked_cluster
    primary = cluster.find_node("primary")
    with run_recorded_workload(cluster.open_connection) as workload:
        cluster.network.set_dropped_links(cluster.list_isolating_links(primary.name))
        wait_for_successor(cluster, primary)
        workload.wait_for_progress()
        cluster.kill_processes(primary.name)
        with cluster.network.drop_links(
            cluster.list_isolating_links(primary.name, reachable_hosts)
        ):
            cluster.start_process(primary.name)
            cluster.check_never_primary(primary.name)
        cluster.promote_node(primary.name)


@pytest.mark.parametrize("fault", ["cut", "pause"])
def test_evicted_standby_is_never_promoted(networked_cluster, fault):
    cluster = networked_cluster
    primary, standby, spare = map(cluster.find_node, ["primary", "standby", "spare"])
    with run_recorded_workload(cluster.open_connection, Allowances(session_loss=True)) as workload:
        with ExitStack() as faults:
            faults.enter_context(
                cut_node(cluster, standby.name, cluster.hosts, "two-way")
                if fault == "cut"
                else cluster.pause_processes(standby.name)
            )
            wait_until(lambda: cluster.fetch_node_status(spare.name).get("role") == "standby")
            workload.wait_for_progress()
            cluster.kill_processes(primary.name, spare.name)
        # The only survivor lacks acknowledged commits, and has not heard of its eviction.
        cluster.check_never_primary(standby.name)
        cluster.start_processes()


def test_booking_load_loses_no_transaction_across_consecutive_cuts(networked_cluster):
    cluster = networked_cluster
    with cluster.network.enter_host(GATEWAYS[1]):
        bookings = BookingWorkload(cluster, service_count=10)
        with bookings.run_pgbench(client_count=32, think_ms=5), cluster.network.enter_router():
            with run_recorded_workload(cluster.open_connection) as workload:
                for direction in DIRECTIONS:
                    primary = cluster.find_node("primary")
                    with cut_node(cluster, primary.name, cluster.hosts, direction):
                        wait_for_successor(cluster, primary)
                        workload.wait_for_progress()
                    cluster.wait_until_all_nodes_follow()
        bookings.check_invariants()
