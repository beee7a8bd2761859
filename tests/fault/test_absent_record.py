"""The lease of a pair whose spare is down, while etcd lacks the pair's record."""

import base64
import shutil
import time

import pytest
from holdfast_tools.cluster import wait_until
from networked_cluster import ETCD_MEMBERS, PAIR_NAME

# A lease lasts 2.5 s, and a primary reports its expiry 1 s later.
LEASE_REPORT_DELAY_S = 5


def has_lease(cluster, primary):
    status = wait_until(lambda: cluster.fetch_node_status(primary))
    return "holds all replies" not in status["activity"]


def restart_etcd(cluster, is_emptied):
    cluster.kill_processes(*ETCD_MEMBERS)
    for name in ETCD_MEMBERS:
        if is_emptied:
            shutil.rmtree(cluster.directory / "data" / name)
        cluster.start_process(name)
    cluster.find_etcd_leader()


@pytest.mark.xfail(raises=AssertionError, reason="another etcd may have a promotion")
def test_pair_serves_when_its_spare_fails_after_etcd_has_lost_its_data(networked_cluster):
    cluster = networked_cluster
    primary, spare = (cluster.find_node(role).name for role in ("primary", "spare"))
    connection = cluster.open_connection()
    connection.execute("BEGIN; CREATE TABLE sales (sale_id int)")
    # The nodes see a higher raft_term than the emptied etcd will have.
    restart_etcd(cluster, is_emptied=False)
    time.sleep(2)
    restart_etcd(cluster, is_emptied=True)
    cluster.kill_processes(spare)
    time.sleep(LEASE_REPORT_DELAY_S)
    assert has_lease(cluster, primary)
    connection.execute("COMMIT")


@pytest.mark.xfail(raises=AssertionError, reason="the lost data may have had a promotion")
def test_pair_whose_lease_has_expired_resumes_with_an_emptied_etcd(networked_cluster):
    cluster = networked_cluster
    primary, spare = (cluster.find_node(role).name for role in ("primary", "spare"))
    cluster.kill_processes(spare, *ETCD_MEMBERS)
    wait_until(lambda: not has_lease(cluster, primary))
    restart_etcd(cluster, is_emptied=True)
    time.sleep(LEASE_REPORT_DELAY_S)
    assert has_lease(cluster, primary)


def test_record_that_has_moved_to_another_name_renews_no_lease(networked_cluster):
    cluster = networked_cluster
    primary, spare = (cluster.find_node(role).name for role in ("primary", "spare"))
    cluster.kill_processes(spare)
    old_key, new_key = (
        base64.b64encode(f"/holdfast/pairs/{name}".encode()).decode()
        for name in (PAIR_NAME, "sales")
    )

    def call_etcd(operation, **body):
        return wait_until(lambda: cluster.call_etcd(ETCD_MEMBERS[0], f"/v3/kv/{operation}", body))

    call_etcd("put", key=new_key, value=call_etcd("range", key=old_key)["kvs"][0]["value"])
    call_etcd("deleterange", key=old_key)
    time.sleep(LEASE_REPORT_DELAY_S)
    assert not has_lease(cluster, primary)
    assert "its record in etcd" in cluster.fetch_node_status(primary)["activity"]
