"""`holdfast status`, the metrics and the health endpoints report what the processes do."""

import http.client
import json
import os
import re
import shutil
import signal
import subprocess
import time
from contextlib import closing

import psycopg
import pytest
from holdfast_tools.cluster import HOLDFAST_PROGRAM, REPOSITORY_ROOT, run_holdfast, wait_until
from holdfast_tools.ports import reserve_ports
from node_tools import wait_until_settled
from postgres_tools import start_call
from prometheus_client.parser import text_string_to_metric_families


def fetch_page(address, path):
    with closing(http.client.HTTPConnection(address, timeout=10)) as connection:
        connection.request("GET", path)
        response = connection.getresponse()
        return response.status, response.read().decode()


def fetch_metrics(address):
    """Return the values by name. Those of one name are summed over their labels."""
    values = {}
    for family in text_string_to_metric_families(fetch_page(address, "/metrics")[1]):
        for sample in family.samples:
            values[sample.name] = values.get(sample.name, 0) + sample.value
    return values


def list_documented_metrics():
    section = (REPOSITORY_ROOT / "docs/monitoring.md").read_text().partition("## Metrics")[2]
    table = "".join(re.findall(r"^\|.*", section, re.MULTILINE))
    return {f"holdfast_{name}" for name in re.findall(r"`(\w+)`", table)}


def run_status(cluster, *arguments):
    result = run_holdfast("status", "--data-dir", cluster.directory, *arguments)
    assert (result.returncode, result.stderr) == (0, "")
    return result.stdout


def fetch_nodes_by_role(cluster):
    (pair,) = json.loads(run_status(cluster, "--json"))["pairs"]
    return {node["role"]: node for node in pair["nodes"]}


def test_status_shows_roles_locks_and_a_paused_node(cluster):
    holder, waiter = cluster.open_connection(), cluster.open_connection()
    holder.execute("CREATE TABLE seats (seat int PRIMARY KEY); INSERT INTO seats VALUES (1)")
    holder.execute("BEGIN; DELETE FROM seats WHERE seat = 1")
    deletion = start_call(waiter.execute, "DELETE FROM seats WHERE seat = 1")
    wait_until(lambda: all(node["waiter_count"] for node in fetch_nodes_by_role(cluster).values()))

    nodes = fetch_nodes_by_role(cluster)
    for role in "primary", "standby", "spare":
        node = nodes[role]
        assert (node["name"], node["ready"]) == (cluster.find_node(role).name, True)
        assert (node["session_count"], node["waiter_count"]) == (2, 1)
        assert node["lock_count"] == nodes["primary"]["lock_count"] > 0
        assert (node["lag_size"] is None) == (role == "primary")
        assert node["cache_warmth"] > 0.5
    header, *rows, summary = run_status(cluster).splitlines()
    assert (header.split()[0], len(rows), summary) == ("PAIR", 3, "1 of 1 pairs in sync")

    with cluster.pause_node("spare") as spare:
        start_time = time.monotonic()
        assert fetch_nodes_by_role(cluster)["unreachable"]["name"] == spare.name
        assert time.monotonic() - start_time < 1
    holder.execute("COMMIT")
    deletion.result(timeout=10)


def test_status_fails_while_a_pair_cannot_commit(create_cluster):
    cluster = create_cluster(pairs=2, spares=0)
    cluster.kill_node("standby", pair_index=1)
    wait_until(lambda: not cluster.fetch_pair(1).in_sync)
    result = run_holdfast("status", "--data-dir", cluster.directory)
    assert (result.returncode, result.stderr) == (1, "holdfast: these pairs cannot commit: pair2\n")
    assert result.stdout.endswith("1 of 2 pairs in sync\n")


def test_status_reaches_the_pair_and_the_pool_through_tls(create_cluster):
    cluster = create_cluster(spares=0, pool_nodes=1, has_tls=True)
    fleet = json.loads(run_status(cluster, "--json"))
    assert [pair["in_sync"] for pair in fleet["pairs"]] == [True]
    assert [node["role"] for node in fleet["pool"]] == ["unassigned"]


def test_watch_prints_a_line_of_json_for_each_refresh(cluster):
    arguments = [HOLDFAST_PROGRAM, "status", "--data-dir", cluster.directory, "--watch", "--json"]
    with subprocess.Popen(arguments, stdout=subprocess.PIPE) as command:
        try:
            epochs = (json.loads(line)["pairs"][0]["epoch"] for line in command.stdout)
            initial_epoch = next(epochs)
            cluster.kill_node("primary")
            assert any(epoch > initial_epoch for epoch in epochs)
        finally:
            command.kill()


def test_node_counts_statements_commits_and_errors(cluster):
    address = cluster.find_node("primary").status_address
    connection = cluster.open_connection()
    initial = fetch_metrics(address)
    connection.execute("CREATE TABLE seats (seat int)")
    connection.execute("BEGIN; INSERT INTO seats VALUES (1); SELECT pg_sleep(0.2); COMMIT")
    with pytest.raises(psycopg.errors.DivisionByZero):
        connection.execute("SELECT 1 / 0")
    changes = {name: value - initial[name] for name, value in fetch_metrics(address).items()}
    assert changes["holdfast_statements_total"] == 5
    assert changes["holdfast_commits_total"] == 2
    assert changes["holdfast_errors_total"] == 1
    assert changes["holdfast_request_duration_seconds_count"] == 3
    assert changes["holdfast_request_duration_seconds_sum"] >= 0.2


def test_node_reports_the_busy_time_of_each_thread(cluster):
    cluster.restart_with_node_options(workers="1")
    address = cluster.find_node("primary").status_address

    def fetch_busy_seconds():
        return json.loads(fetch_page(address, "/status")[1])["thread_busy_s"]

    connection = cluster.open_connection()
    initial = fetch_busy_seconds()
    connection.execute("SELECT count(*) FROM generate_series(1, 100000)")
    final = fetch_busy_seconds()
    assert {name for name in final if final[name] > initial[name]} == {"write", "worker-1"}
    assert fetch_metrics(address)["holdfast_thread_busy_seconds_total"] >= sum(final.values())


def test_node_reports_disk_space_memory_and_the_oldest_transaction(cluster):
    node = cluster.find_node("standby")

    def fetch_transaction_age():
        return fetch_metrics(node.status_address)["holdfast_oldest_transaction_seconds"]

    metrics = fetch_metrics(node.status_address)
    total_size = shutil.disk_usage(node.data_directory).total
    assert 0 < metrics["holdfast_disk_available_bytes"] < total_size
    assert metrics["holdfast_disk_reserve_bytes"] == min(1 << 30, total_size // 4)
    assert metrics["holdfast_session_memory_limit_bytes"] == 4 << 30
    assert metrics["holdfast_resident_memory_bytes"] > 1 << 20
    connection = cluster.open_connection()
    connection.execute("BEGIN READ ONLY; SELECT pg_sleep(0.2)")
    wait_until(lambda: 0.2 <= fetch_transaction_age() < 60)
    connection.execute("COMMIT")
    wait_until(lambda: fetch_transaction_age() == 0)


def test_node_reports_prepared_transactions(cluster):
    def fetch_count_and_age():
        metrics = fetch_metrics(cluster.find_node("primary").status_address)
        age_s = metrics["holdfast_oldest_prepared_transaction_seconds"]
        return metrics["holdfast_prepared_transactions"], age_s

    connection = cluster.open_connection()
    connection.execute("BEGIN; PREPARE TRANSACTION 'old'; SELECT pg_sleep(0.2)")
    connection.execute("BEGIN; PREPARE TRANSACTION 'new'")
    count, age_s = fetch_count_and_age()
    assert count == 2 and 0.2 <= age_s < 60
    for name in "old", "new":
        connection.execute(f"COMMIT PREPARED '{name}'")
    assert fetch_count_and_age() == (0, 0)


def test_node_is_healthy_but_not_ready_without_a_standby(create_cluster):
    cluster = create_cluster(spares=0)
    address = cluster.find_node("primary").status_address
    assert fetch_page(address, "/ready")[0] == 200
    cluster.kill_node("standby")
    wait_until(lambda: fetch_page(address, "/ready")[0] == 503)
    assert fetch_page(address, "/health")[0] == 200
    assert fetch_metrics(address)["holdfast_in_sync"] == 0
    assert fetch_page(address, "/other")[0] == 404
    cluster.start_processes()
    wait_until_settled(cluster)
    assert fetch_page(address, "/ready")[0] == 200


def test_gateway_endpoints_and_alert_rules(cluster):
    with reserve_ports(1) as port:
        address = f"127.0.0.1:{port}"
        with (cluster.directory / "config/gateway1.toml").open("a") as file:
            file.write(f'status_address = "{address}"\nthreads = 2\n')
        cluster.stop_processes()
        cluster.start_processes()
        connection = cluster.open_connection()
        connection.execute("BEGIN")
        wait_until(lambda: fetch_metrics(address)["holdfast_gateway_pair_reachable"] == 1)
        metrics = fetch_metrics(address)
        assert metrics["holdfast_gateway_connections"] == 1
        assert fetch_page(address, "/ready")[0] == 200

        metrics |= fetch_metrics(cluster.find_node("primary").status_address)
        alert_rules = (REPOSITORY_ROOT / "packaging/prometheus/alerts.yml").read_text()
        assert set(re.findall(r"holdfast_\w+", alert_rules)) <= set(metrics)
        family_names = {re.sub(r"_(bucket|sum|count)$", "", name) for name in metrics}
        assert list_documented_metrics() == family_names

        os.kill(cluster.fetch_status()["gateways"][0]["pid"], signal.SIGTERM)
        wait_until(lambda: fetch_page(address, "/ready")[0] == 503)
        assert fetch_page(address, "/health")[0] == 200
