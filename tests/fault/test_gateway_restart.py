"""The gateway's listeners: a Unix socket, TCP keepalive, and restarts that refuse no connection."""

import os
import signal
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import psycopg
import pytest
from holdfast_tools.cluster import HOLDFAST_PROGRAM, run_holdfast, wait_until
from postgres_tools import BookingWorkload, query_value, run_psql


def get_socket_directory(cluster):
    return str(cluster.directory / "run/gateway1")


def get_gateway_pid(cluster):
    return cluster.fetch_status()["gateways"][0]["pid"]


def is_running(pid):
    try:
        return bool(Path(f"/proc/{pid}/cmdline").read_bytes())
    except OSError:
        return False


def open_transaction(cluster):
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE IF NOT EXISTS sales (sale_id int)")
    connection.execute("BEGIN; INSERT INTO sales VALUES (7)")
    return connection


@contextmanager
def run_logins(cluster):
    """Log in continuously on both listeners. Yields a function that waits for further logins."""
    hosts = ["127.0.0.1", get_socket_directory(cluster)]
    login_counts = dict.fromkeys(hosts, 0)
    stop_event = threading.Event()

    def repeat_login(host):
        while not stop_event.is_set():
            with cluster.open_connection(host=host, connect_timeout=20) as connection:
                login_counts[host] += query_value(connection, "SELECT 1")

    def wait_for_logins():
        for host, future in zip(hosts, futures):
            expected_count = login_counts[host] + 10
            wait_until(lambda: login_counts[host] >= expected_count or future.done())

    with ThreadPoolExecutor() as pool:
        futures = [pool.submit(repeat_login, host) for host in hosts]
        try:
            yield wait_for_logins
            wait_for_logins()
        finally:
            stop_event.set()
    for future in futures:
        future.result()


def test_unix_socket_serves_psql_drivers_and_bench(create_cluster):
    cluster = create_cluster(has_tls=True)
    BookingWorkload(cluster, service_count=10)
    uri = f"{cluster.uri}&host={get_socket_directory(cluster)}"
    assert run_psql(uri, "--command=SELECT 1") == "1\n"
    with psycopg.connect(uri) as connection:
        assert connection.info.host == get_socket_directory(cluster)
        assert query_value(connection, "SELECT 1") == 1
    result = run_holdfast("bench", f"--uri={uri}", "--duration=500ms")
    assert result.returncode == 0, result.stderr
    cluster.stop_processes()
    assert os.listdir(get_socket_directory(cluster)) == []


def test_application_sockets_have_keepalive(cluster):
    command = ["ss", "-tnoH", "state", "established", f"sport = :{cluster.port}"]
    with cluster.open_connection():
        wait_until(lambda: b"keepalive" in subprocess.check_output(command), timeout_s=5)


@pytest.mark.parametrize("gateway_count", [1, 2])
def test_successor_starts_beside_a_draining_gateway(create_cluster, gateway_count):
    cluster = create_cluster(gateways=gateway_count)
    with run_logins(cluster) as wait_for_logins:
        for _ in range(2):
            connection = cluster.open_connection(host=get_socket_directory(cluster))
            connection.execute("BEGIN")
            pid = get_gateway_pid(cluster)
            os.kill(pid, signal.SIGTERM)
            wait_for_logins()
            cluster.start_processes()
            assert get_gateway_pid(cluster) != pid
            wait_for_logins()
            connection.execute("COMMIT")
            wait_until(lambda: not is_running(pid))


def test_gateway_without_sessions_listens_while_its_successor_starts(cluster):
    pid = get_gateway_pid(cluster)
    start_time = time.monotonic()
    os.kill(pid, signal.SIGTERM)
    wait_until((cluster.directory / "run/gateway1.ready").read_text, timeout_s=5)
    try:
        while True:
            socket.create_connection(("127.0.0.1", cluster.port)).close()
            assert time.monotonic() - start_time < 20
            time.sleep(0.05)
    except ConnectionError:
        assert time.monotonic() - start_time >= 3
    wait_until(lambda: not is_running(pid))


def test_cluster_stop_also_stops_a_replaced_gateway(cluster):
    connection, pid = open_transaction(cluster), get_gateway_pid(cluster)
    os.kill(pid, signal.SIGTERM)
    wait_until((cluster.directory / "run/gateway1.ready").read_text, timeout_s=5)
    cluster.start_processes()
    cluster.stop_processes()
    assert not is_running(pid)
    connection.close()


class ServiceManager:
    """Runs a gateway with systemd's protocol for the file descriptor store."""

    def __init__(self, config_path, notify_path):
        self.config_path = config_path
        self.receiver = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
        self.receiver.bind(str(notify_path))
        self.descriptors_by_name = {}
        self.process = None

    def read_notifications(self):
        while True:
            try:
                text, descriptors, *_ = socket.recv_fds(self.receiver, 1024, 1)
            except BlockingIOError:
                return
            fields = dict(line.split("=") for line in text.decode().splitlines())
            if "FDSTORE" in fields:
                [self.descriptors_by_name[fields["FDNAME"]]] = descriptors
            elif fields["FDSTOREREMOVE"] and fields["FDNAME"] in self.descriptors_by_name:
                os.close(self.descriptors_by_name.pop(fields["FDNAME"]))

    def start_gateway(self):
        descriptors = sorted(self.descriptors_by_name.values())
        names = sorted(self.descriptors_by_name, key=self.descriptors_by_name.get)
        moves = " ".join(f"{new}<&{old}-" for new, old in enumerate(descriptors, start=3))
        script = f'LISTEN_PID=$$ exec "$0" gateway --config "$1" {moves}'
        environment = {
            "NOTIFY_SOCKET": self.receiver.getsockname(),
            "LISTEN_FDS": str(len(names)),
            "LISTEN_FDNAMES": ":".join(names),
        }
        self.process = subprocess.Popen(
            ["bash", "-c", script, HOLDFAST_PROGRAM, self.config_path],
            env=os.environ | environment,
            pass_fds=descriptors,
            stderr=subprocess.PIPE,
        )
        assert any(b"gateway listens" in line for line in self.process.stderr)
        self.read_notifications()

    def stop_service(self):
        self.process.kill()
        self.process.wait()
        self.receiver.close()
        for descriptor in self.descriptors_by_name.values():
            os.close(descriptor)


def test_service_manager_keeps_the_listeners_between_two_processes(cluster, tmp_path):
    os.kill(get_gateway_pid(cluster), signal.SIGINT)
    wait_until(lambda: get_gateway_pid(cluster) is None)
    manager = ServiceManager(cluster.directory / "config/gateway1.toml", tmp_path / "notify")
    try:
        manager.start_gateway()
        with run_logins(cluster) as wait_for_logins:
            for _ in range(2):
                connection = open_transaction(cluster)
                manager.process.terminate()
                wait_for_logins()
                connection.execute("COMMIT")
                assert manager.process.wait(timeout=20) == 0
                manager.start_gateway()
        assert query_value(cluster.open_connection(), "SELECT count(*) FROM sales") == 2
    finally:
        manager.stop_service()


def test_one_of_two_draining_gateways_keeps_listening(create_cluster):
    cluster = create_cluster(gateways=2)
    connections = []
    for name in ["gateway1", "gateway2"]:
        connections.append(cluster.open_connection(host=str(cluster.directory / "run" / name)))
        connections[-1].execute("BEGIN")
    for gateway in cluster.fetch_status()["gateways"]:
        os.kill(gateway["pid"], signal.SIGTERM)
    time.sleep(1)
    with cluster.open_connection(connect_timeout=5) as connection:
        assert query_value(connection, "SELECT 1") == 1


def test_drain_ends_a_session_that_is_idle_after_a_failed_copy(cluster):
    connection, pid = cluster.open_connection(), get_gateway_pid(cluster)
    connection.execute("CREATE TABLE sales (sale_id int)")
    with pytest.raises(psycopg.errors.InvalidTextRepresentation):
        with connection.cursor().copy("COPY sales FROM STDIN") as copy:
            copy.write("invalid\n" + "1\n" * 300_000)
    os.kill(pid, signal.SIGTERM)
    wait_until(lambda: not is_running(pid), timeout_s=15)
