"""An etcd that answers but cannot take writes is reported, and does not stop a pair that works."""

import shutil
import time

import pytest
from holdfast_tools.cluster import wait_until
from networked_cluster import ETCD_MEMBERS
from recorded_workload import run_recorded_workload


def call_etcd(cluster, path, body):
    response = cluster.call_etcd(cluster.find_etcd_leader(), path, body)
    assert response and "error" not in response, response
    return response


def set_space_alarm(cluster, action):
    member_id = call_etcd(cluster, "/v3/cluster/member/list", {})["members"][0]["ID"]
    alarm = {"action": action, "memberID": member_id, "alarm": "NOSPACE"}
    call_etcd(cluster, "/v3/maintenance/alarm", alarm)


def raise_space_alarm(cluster):
    set_space_alarm(cluster, "ACTIVATE")


def enable_authentication(cluster):
    call_etcd(cluster, "/v3/auth/user/add", {"name": "root", "options": {"no_password": True}})
    call_etcd(cluster, "/v3/auth/user/grant", {"user": "root", "role": "root"})
    call_etcd(cluster, "/v3/auth/enable", {})


def erase_data(cluster):
    cluster.kill_processes(*ETCD_MEMBERS)
    for member in ETCD_MEMBERS:
        shutil.rmtree(cluster.directory / "data" / member)
        cluster.start_process(member)
    cluster.find_etcd_leader()


def wait_for_reports(cluster, is_writable):
    def do_all_nodes_agree():
        statuses = [cluster.fetch_node_status(name) for name in cluster.node_names]
        return all(
            status.get("etcd_writable") == status.get("ready") == is_writable for status in statuses
        )

    wait_until(do_all_nodes_agree)


@pytest.mark.parametrize("break_etcd", [raise_space_alarm, enable_authentication, erase_data])
def test_pair_continues_after_a_pause_and_is_not_ready(networked_cluster, break_etcd):
    cluster = networked_cluster
    members = [cluster.find_node(role).name for role in ("primary", "standby")]
    with run_recorded_workload(cluster.open_connection) as workload:
        break_etcd(cluster)
        for name in members:
            with cluster.pause_processes(name):
                time.sleep(0.6)
            workload.wait_for_progress()
    wait_for_reports(cluster, is_writable=False)


def test_takeover_works_again_once_the_alarm_is_cleared(networked_cluster):
    cluster = networked_cluster
    raise_space_alarm(cluster)
    wait_for_reports(cluster, is_writable=False)
    set_space_alarm(cluster, "DEACTIVATE")
    wait_for_reports(cluster, is_writable=True)
    with run_recorded_workload(cluster.open_connection):
        cluster.kill_processes(cluster.find_node("primary").name)
