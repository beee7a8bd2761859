"""What a primary stores in etcd when it exits."""

import json
import signal
from base64 import b64decode, b64encode

from holdfast_tools.cluster import wait_until
from network_namespaces import list_two_way_links
from networked_cluster import ETCD_MEMBERS
from recovery_tools import commit_sale, find_nodes, list_sales


def fetch_witnessed_commit(cluster, pair_id):
    key = b64encode(f"/holdfast/witnesses/{pair_id}".encode()).decode()
    reply = wait_until(lambda: cluster.call_etcd(ETCD_MEMBERS[0], "/v3/kv/range", {"key": key}))
    return json.loads(b64decode(reply["kvs"][0]["value"]))["last_commit"]


def test_primary_stores_a_position_of_its_log_after_later_epochs(networked_cluster):
    """The standby reaches no spare, so the primary takes its role back until shutdown_timeout."""
    cluster = networked_cluster
    cluster.kill_processes(*cluster.node_names)
    for name in cluster.node_names:
        cluster.start_process(name, "--shutdown-timeout=4s")
    cluster.wait_until_all_nodes_follow()
    commit_sale(cluster, 1)
    primary, standby, spare = find_nodes(cluster)
    initial_status = primary.fetch_status()

    with cluster.network.drop_links(list_two_way_links([standby.name], [spare.name])):
        primary.send_signal(signal.SIGTERM)
        cluster.processes[primary.name].wait()
        epoch, lsn = fetch_witnessed_commit(cluster, initial_status["pair_id"])
        epoch_starts = standby.fetch_status()["log"]["epoch_starts"]
    assert len(epoch_starts) > len(initial_status["log"]["epoch_starts"])
    assert epoch == max(start_epoch for start_epoch, start_lsn in epoch_starts if start_lsn <= lsn)

    cluster.start_processes()
    commit_sale(cluster, 2)
    assert list_sales(cluster) == [1, 2]
