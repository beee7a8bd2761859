"""Overlapping faults at random times cost time, but never a right answer. Those of one node at a
time end no session, refuse no commit, and stall no statement for 3 s.

HOLDFAST_FAULT_SEED_COUNT selects a longer run. A seed fixes the faults, but not the timing.
"""

import os
import random
import time
from contextlib import ExitStack

import pytest
from history_checker import Allowances
from network_namespaces import list_one_way_links, list_two_way_links
from networked_cluster import ETCD_MEMBERS, GATEWAYS
from recorded_workload import run_recorded_workload

SEED_COUNT = int(os.environ.get("HOLDFAST_FAULT_SEED_COUNT", 2))
STEP_COUNT = 20
FAILURE_COUNT = 4
# Around failure_timeout, so that many faults start or end during a role change.
STEP_DURATIONS_S = [0.05, 0.2, 0.25, 0.3, 0.5, 1.2]


def choose_links(cluster, generator, node_names):
    links = []
    for name in node_names:
        groups = [GATEWAYS, ETCD_MEMBERS, *[[node] for node in cluster.node_names]]
        for group in generator.sample(groups, generator.randint(1, len(groups))):
            links += generator.choice(
                [
                    list_one_way_links([name], group),
                    list_one_way_links(group, [name]),
                    list_two_way_links([name], group),
                ]
            )
    return links


def run_step(cluster, generator, process_name):
    with ExitStack() as faults:
        match generator.choice(["none", "none", "pause", "restart"]):
            case "pause":
                faults.enter_context(cluster.pause_processes(process_name))
            case "restart":
                cluster.kill_processes(process_name)
                cluster.start_process(process_name)
        time.sleep(generator.choice(STEP_DURATIONS_S))


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_history_is_correct_under_random_faults(networked_cluster, seed):
    cluster, generator = networked_cluster, random.Random(seed)
    with run_recorded_workload(cluster.open_connection, Allowances(session_loss=True)) as workload:
        for _ in range(STEP_COUNT):
            names = generator.sample(cluster.node_names, generator.randint(0, 2))
            cluster.network.set_dropped_links(choose_links(cluster, generator, names))
            run_step(cluster, generator, generator.choice(cluster.node_names + ETCD_MEMBERS[:1]))
            if generator.random() < 0.25:
                cluster.network.heal_links()
                workload.wait_for_progress(round_count=1)
        cluster.network.heal_links()
        cluster.wait_until_all_nodes_follow()
        assert all(map(cluster.is_running, cluster.hosts))


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_random_faults_of_one_node_need_no_allowance(networked_cluster, seed):
    cluster, generator = networked_cluster, random.Random(seed)
    with run_recorded_workload(cluster.open_connection) as workload:
        for _ in range(FAILURE_COUNT):
            cluster.wait_until_all_nodes_follow()
            name = cluster.find_node(generator.choice(["primary", "primary", "standby"])).name
            links = []
            for _ in range(STEP_COUNT // FAILURE_COUNT):
                links += choose_links(cluster, generator, [name])
                cluster.network.set_dropped_links(links)
                run_step(cluster, generator, name)
            # With the links still cut, so that healing them does not end a stall.
            workload.wait_for_progress(round_count=1)
            cluster.network.heal_links()
        cluster.wait_until_all_nodes_follow()
        assert all(map(cluster.is_running, cluster.hosts))
