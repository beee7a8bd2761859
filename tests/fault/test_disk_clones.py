"""Block-level clones of every voter start in another network with the same addresses."""

import shutil
import signal
import time
from contextlib import suppress

import psycopg
import pytest
from holdfast_tools.cluster import wait_until
from network_namespaces import list_two_way_links
from networked_cluster import ETCD_MEMBERS, GATEWAYS, OBSERVATION_S


def start_clones(cluster, has_other_hardware):
    """Restart every voter as it would start from a clone of its disk."""
    cluster.power_off(*cluster.node_names, *cluster.arbiter_names)
    for name in cluster.arbiter_names:
        cluster.start_process(name)
    for name in cluster.node_names:
        if has_other_hardware:
            cluster.get_hardware_id_path(name).write_text(f"clone-of-{name}")
        cluster.start_process(name)


@pytest.mark.parametrize(
    "has_other_hardware",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(
                raises=AssertionError, reason="an exact clone cannot be told from a reboot"
            ),
        ),
    ],
)
def test_clones_do_not_commit_although_their_originals_are_silent(
    create_networked_cluster, has_other_hardware
):
    """To the clones, stopped originals look like originals that commit in another network."""
    cluster = create_networked_cluster(spares=0)
    cluster.open_connection().execute("CREATE TABLE sales (seat int PRIMARY KEY)")
    start_clones(cluster, has_other_hardware)
    has_committed = False
    with suppress(psycopg.OperationalError), cluster.open_connection(
        connect_timeout=5
    ) as connection:
        connection.execute("INSERT INTO sales VALUES (1)")
        has_committed = True
    assert not has_committed
    assert cluster.fetch_node_status(cluster.node_names[0])["needs_operator"]


def start_copy(cluster, name):
    """Start a copy of the node's data directory on the host of a gateway. Return its process."""
    index = cluster.process_names.index(name)
    copy_name = f"{name}.copy"
    shutil.copytree(cluster.directory / "data" / name, cluster.directory / "data" / copy_name)
    ports = enumerate(
        ["peer", "status"] + ["client"] * (name in cluster.node_names), 7451 + 3 * index
    )
    options = [f"--{kind}-address={cluster.get_address(GATEWAYS[1], port)}" for port, kind in ports]
    cluster.start_process(copy_name, f"--name={name.replace('.', '-')}", *options, host=GATEWAYS[1])
    return cluster.processes[copy_name]


def test_copies_that_register_first_do_not_stop_the_originals(create_networked_cluster):
    cluster = create_networked_cluster(spares=0)
    connection = cluster.open_connection()
    connection.execute("BEGIN; CREATE TABLE sales (seat int PRIMARY KEY)")
    epoch = cluster.fetch_pair().epoch
    with cluster.network.drop_links(
        list_two_way_links(cluster.node_names, [*ETCD_MEMBERS, GATEWAYS[1]])
    ):
        copies = [start_copy(cluster, name) for name in cluster.node_names]
        copy_host = cluster.network.get_address(GATEWAYS[1])
        wait_until(
            lambda: cluster.run_admin_command("pair", "list", "--json").stdout.count(copy_host) == 2
        )
        time.sleep(OBSERVATION_S)
        assert cluster.run_admin_command("pair", "list").stdout.count("spare") == 2
    assert [process.wait(30) for process in copies] == [1, 1]
    assert cluster.fetch_pair().epoch == epoch
    connection.execute("COMMIT")


def wait_for_registration(cluster, copy_count):
    copy_host = cluster.network.get_address(GATEWAYS[1])
    wait_until(
        lambda: cluster.run_admin_command("pair", "list", "--json").stdout.count(copy_host)
        == copy_count
    )


def test_copy_that_learns_of_an_eviction_first_does_not_stop_the_original(create_networked_cluster):
    cluster = create_networked_cluster(spares=0)
    primary, standby = (cluster.find_node(role).name for role in ("primary", "standby"))
    epoch = cluster.fetch_pair().epoch
    primary_links = list_two_way_links([primary], [GATEWAYS[1]])
    with cluster.network.drop_links(
        primary_links + list_two_way_links([standby], [primary, *ETCD_MEMBERS, GATEWAYS[1]])
    ):
        copy = start_copy(cluster, standby)
        wait_for_registration(cluster, 1)
        wait_until(lambda: cluster.fetch_node_status(primary)["epoch"] > epoch)
        time.sleep(OBSERVATION_S)
        # The original reaches etcd and its copy again, but no voter.
        for name in cluster.arbiter_names:
            cluster.processes[name].send_signal(signal.SIGSTOP)
        cluster.network.set_dropped_links(primary_links + list_two_way_links([standby], [primary]))
        wait_until(lambda: copy.poll() is not None or not cluster.is_running(standby))
        for name in cluster.arbiter_names:
            cluster.processes[name].send_signal(signal.SIGCONT)
    assert cluster.is_running(standby)
    cluster.open_connection().execute("CREATE TABLE sales (seat int PRIMARY KEY)")


def test_primary_keeps_the_address_of_a_voter_whose_copy_has_registered(create_networked_cluster):
    cluster = create_networked_cluster(spares=0, voter_count=3)
    primary, standby = (cluster.find_node(role) for role in ("primary", "standby"))
    log_size = len(cluster.get_log_path(primary).read_text())
    with cluster.network.drop_links(
        list_two_way_links([standby.name], [*ETCD_MEMBERS, GATEWAYS[1]])
    ):
        start_copy(cluster, standby.name)
        wait_for_registration(cluster, 1)
        time.sleep(5 + OBSERVATION_S)  # A primary reads the directory every 5 s.
        assert "changing the voters" not in cluster.get_log_path(primary).read_text()[log_size:]


def test_copy_that_registers_first_does_not_stop_an_arbiter(create_networked_cluster):
    cluster = create_networked_cluster(spares=0, voter_count=3)
    [arbiter] = cluster.arbiter_names
    cluster.kill_processes(ETCD_MEMBERS[0])
    hosts = [*cluster.node_names, ETCD_MEMBERS[0]]
    with cluster.network.drop_links(list_two_way_links(hosts, [*ETCD_MEMBERS[1:], GATEWAYS[1]])):
        copy = start_copy(cluster, arbiter)
        wait_until(lambda: "voting" in (cluster.directory / f"logs/{arbiter}.copy.log").read_text())
    assert copy.wait(30) == 1
    assert cluster.fetch_node_status(arbiter)["ready"]
