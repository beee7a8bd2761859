"""The contract of `holdfast cluster start`, `status` and `stop`."""

import os
import signal
import socket
import subprocess
import time
from pathlib import Path

import psycopg
import pytest
from holdfast_tools.cluster import Cluster, run_holdfast
from holdfast_tools.ports import HOST, reserve_ports
from postgres_tools import query_value, run_psql


def list_pids(cluster):
    status = cluster.fetch_status()
    nodes = [node for pair in status["pairs"] for node in pair["nodes"]]
    return [process["pid"] for process in [status["etcd"], *status["gateways"], *nodes]]


def list_roles(cluster):
    return sorted(node.role for node in cluster.fetch_pair().nodes)


def test_start_is_idempotent_and_restarts_only_what_is_down(cluster):
    assert list_roles(cluster) == ["primary", "spare", "standby"]
    initial_pids = list_pids(cluster)
    assert cluster.run_command("start").split() == [cluster.fetch_pair().uri]
    assert list_pids(cluster) == initial_pids

    spare = cluster.kill_node("spare")
    assert cluster.find_node("down").pid is None
    cluster.start_processes()
    assert set(initial_pids) - set(list_pids(cluster)) == {spare.pid}
    assert list_roles(cluster) == ["primary", "spare", "standby"]

    with pytest.raises(RuntimeError, match="created with --pairs 1"):
        cluster.start_processes("--pairs=2")


def test_stop_ends_paused_processes_and_keeps_the_data(cluster):
    run_psql(cluster.uri, "-c", "CREATE TABLE seats (seat int); INSERT INTO seats VALUES (7)")
    for pid in list_pids(cluster):
        os.kill(pid, signal.SIGSTOP)
    cluster.stop_processes()
    assert set(list_pids(cluster)) == {None}
    assert list_roles(cluster) == ["down"] * 3

    cluster.start_processes()
    assert query_value(cluster.open_connection(), "SELECT seat FROM seats") == 7


def test_stop_does_not_signal_a_process_that_reuses_a_pid(cluster):
    cluster.stop_processes()
    pid_path = cluster.directory / "run/etcd.pid"
    _, start_time_and_boot_id = pid_path.read_text().split("\n", 1)
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as unrelated_process:
        pid_path.write_text(f"{unrelated_process.pid}\n{start_time_and_boot_id}")
        cluster.stop_processes()
    assert unrelated_process.returncode == 0


def test_status_answers_within_a_second_with_a_paused_standby(create_cluster):
    cluster = create_cluster(spares=0)
    with cluster.pause_node("standby"):
        start_time = time.monotonic()
        pair = cluster.fetch_pair()
        assert time.monotonic() - start_time < 1
    assert sorted(node.role for node in pair.nodes) == ["primary", "unreachable"]
    assert not pair.in_sync
    cluster.wait_until_in_sync()


def test_pairs_share_nothing(create_cluster):
    cluster = create_cluster(pairs=2, spares=0)
    cluster.open_connection(0).execute("CREATE TABLE seats (seat int)")
    cluster.kill_node("standby", pair_index=0)
    second_pair = cluster.open_connection(1)
    with pytest.raises(psycopg.errors.UndefinedTable):
        second_pair.execute("SELECT * FROM seats")
    second_pair.execute("CREATE TABLE seats (seat int)")


@pytest.mark.parametrize("port_offset", [0, 1, 4])
def test_port_in_use_is_reported_and_nothing_is_created(tmp_path, port_offset):
    with reserve_ports(12) as port:
        with socket.create_server((HOST, port + port_offset), reuse_port=True):
            result = run_holdfast("cluster", "start", "--data-dir", tmp_path, "--port", port)
    assert result.returncode == 1
    assert f"{HOST}:{port + port_offset}: Address already in use" in result.stderr
    assert list(tmp_path.iterdir()) == []


def test_failed_child_is_reported_and_only_new_processes_are_stopped(cluster):
    cluster.kill_gateway()
    spare = cluster.kill_node("spare")
    remaining_pids = list_pids(cluster)
    with (cluster.directory / f"config/{spare.name}.toml").open("a") as config:
        config.write("bufer_pool = 1\n")
    with pytest.raises(RuntimeError, match=rf'{spare.name}.toml:\d+: unknown key "bufer_pool"'):
        cluster.start_processes()
    assert list_pids(cluster) == remaining_pids


def test_second_node_cannot_use_a_data_directory_or_port(cluster, tmp_path):
    run_psql(cluster.uri, "-c", "CREATE TABLE seats (seat int); INSERT INTO seats VALUES (7)")
    primary = cluster.find_node("primary")
    command = ["node", "--config", cluster.directory / f"config/{primary.name}.toml"]
    for arguments, expected_text in [
        ([], "is locked: it is in use by another process"),
        (["--data-dir", tmp_path], "Address already in use"),
    ]:
        result = run_holdfast(*command, *arguments)
        assert result.returncode == 1
        assert expected_text in result.stderr
    assert cluster.find_node("primary") == primary
    assert query_value(cluster.open_connection(), "SELECT seat FROM seats") == 7


def test_secrets_appear_in_no_log_or_command_line(cluster):
    run_psql(cluster.uri, "-c", "SELECT 1")
    paths = [Path(f"/proc/{pid}/cmdline") for pid in list_pids(cluster)]
    paths += cluster.directory.glob("logs/*")
    public_text = "".join(path.read_text() for path in paths)
    for name in ["password", "cluster_secret"]:
        secret_path = cluster.directory / "secrets" / name
        assert secret_path.stat().st_mode & 0o777 == 0o600
        assert secret_path.read_text().strip() not in public_text


def test_status_of_a_directory_without_a_cluster_is_an_error(tmp_path):
    with pytest.raises(RuntimeError, match="holds no cluster"):
        Cluster(tmp_path, port=0).fetch_status()
