"""Block-level clones of every voter start in another network with the same addresses."""

import shutil
import time
from contextlib import suppress

import psycopg
import pytest
from networked_cluster import OBSERVATION_S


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


def test_copies_of_both_members_do_not_disturb_the_originals(create_networked_cluster):
    cluster = create_networked_cluster(spares=0)
    connection = cluster.open_connection()
    connection.execute("BEGIN; CREATE TABLE sales (seat int PRIMARY KEY)")
    epoch = cluster.fetch_pair().epoch
    addresses = []
    for name in cluster.node_names:
        shutil.copytree(
            cluster.directory / "data" / name, cluster.directory / "data" / f"{name}.copy"
        )
        options = [f"--name={name}"]
        for port, kind in enumerate(["client", "peer", "status"], 7451):
            options.append(f"--{kind}-address={cluster.get_address(name, port)}")
        addresses.append(cluster.get_address(name, port))
        # The directory would refuse a second node with this name.
        cluster.etcd_endpoints = [cluster.get_address(name, 7450)]
        cluster.start_process(f"{name}.copy", *options)
    time.sleep(2 * OBSERVATION_S)
    for address in addresses:
        assert cluster.request_json(address, "GET", "/status")["role"] == "spare"
    assert cluster.fetch_pair().epoch == epoch
    connection.execute("COMMIT")
