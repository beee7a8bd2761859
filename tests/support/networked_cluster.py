"""A pair, two gateways and three hosts of etcd members and arbiters, on a Network."""

import json
import secrets
import shutil
import signal
import subprocess
import tempfile
import time
from contextlib import closing, contextmanager, suppress
from pathlib import Path

import psycopg
from holdfast_tools.cluster import (
    HOLDFAST_PROGRAM,
    Cluster,
    Node,
    Pair,
    create_http_connection,
    run_holdfast,
    wait_until,
)
from network_namespaces import Network, list_two_way_links

ETCD_MEMBERS = ["etcd1", "etcd2", "etcd3"]
ARBITERS = [f"{host}.arbiter" for host in ETCD_MEMBERS]
GATEWAYS = ["gateway1", "gateway2"]
PAIR_NAME = "bookings"
# Every host has its own ports.
ETCD_CLIENT_PORT, ETCD_PEER_PORT, GATEWAY_PORT = 2379, 2380, 5432
CLIENT_PORT, PEER_PORT, STATUS_PORT = 7441, 7442, 7443
STATUS_TIMEOUT_S = 0.5
# How long a test observes that something does not happen: eight times failure_timeout.
OBSERVATION_S = 2


def get_host(process_name):
    return process_name.partition(".")[0]


class NetworkedCluster(Cluster):
    """A process's name starts with that of its host. All connections between hosts use TLS."""

    def __init__(self, directory, spares, voter_count, runtime_directory):
        super().__init__(directory, GATEWAY_PORT)
        self.node_names = [f"node{number}" for number in range(1, 3 + spares)]
        self.hosts = ETCD_MEMBERS + self.node_names + GATEWAYS
        self.network = Network(self.hosts)
        self.arbiter_names = ARBITERS[: voter_count - len(self.node_names)]
        self.process_names = ETCD_MEMBERS + self.arbiter_names + self.node_names + GATEWAYS
        self.runtime_directory = runtime_directory
        self.buffer_pool = "32MB"
        self.processes = {}
        self.has_pair = False
        # Read whenever a process starts, so that a test can insert a proxy.
        self.etcd_endpoints = [self.get_address(name, ETCD_CLIENT_PORT) for name in ETCD_MEMBERS]
        for name in ["data", "logs", "secrets"]:
            (directory / name).mkdir(mode=0o700)
        for name in self.node_names:
            self.get_hardware_id_path(name).write_text(name)
        self.create_certificates()
        self.write_secret("cluster_secret")
        password = self.write_secret("password")
        self.uris = [f"postgresql://holdfast:{password}@127.0.0.1:{GATEWAY_PORT}/{PAIR_NAME}"]

    def add_gateway_processes(self, count):
        """They share the host and the port of the first gateway, for more open files."""
        self.process_names += [f"{GATEWAYS[0]}.{number}" for number in range(2, 2 + count)]

    def create_certificates(self):
        options = [f"--output-directory={self.directory}/secrets/tls", "--administrators=local"]
        flags = {
            "nodes": self.node_names + ETCD_MEMBERS,
            "gateways": GATEWAYS,
            "etcd-members": ETCD_MEMBERS,
        }
        for flag, names in flags.items():
            options += [
                f"--{flag}={name}={self.network.get_address(name)},127.0.0.1" for name in names
            ]
        run_holdfast("certificates", "create", *options).check_returncode()

    def request_json(self, address, method, path, body=None):
        """Return None if the server does not answer within STATUS_TIMEOUT_S."""
        tls_directory = self.get_tls_directory("administrator")
        connection = create_http_connection(address, tls_directory, STATUS_TIMEOUT_S)
        with suppress(OSError), closing(connection):
            connection.request(method, path, body)
            return json.load(connection.getresponse())

    def write_secret(self, name):
        path, secret = self.directory / "secrets" / name, secrets.token_hex(16)
        path.touch(mode=0o600)
        path.write_text(secret)
        return secret

    def get_hardware_id_path(self, host):
        return self.directory / f"data/{host}.uuid"

    def get_address(self, host, port):
        return f"{self.network.get_address(host)}:{port}"

    def build_etcd_command(self, name):
        client_url = f"https://{self.get_address(name, ETCD_CLIENT_PORT)}"
        peer_urls = {
            member: f"https://{self.get_address(member, ETCD_PEER_PORT)}" for member in ETCD_MEMBERS
        }
        tls_options = [
            "client-cert-auth",
            f"cert-file=secrets/tls/etcd-{name}/tls.crt",
            f"key-file=secrets/tls/etcd-{name}/tls.key",
            f"trusted-ca-file=secrets/tls/etcd-{name}/ca.crt",
        ]
        return [
            "etcd",
            *[prefix + option for prefix in ["--", "--peer-"] for option in tls_options],
            f"--name={name}",
            f"--data-dir=data/{name}",
            f"--listen-client-urls={client_url}",
            f"--advertise-client-urls={client_url}",
            f"--listen-peer-urls={peer_urls[name]}",
            f"--initial-advertise-peer-urls={peer_urls[name]}",
            "--initial-cluster=" + ",".join(map("=".join, peer_urls.items())),
            "--heartbeat-interval=50",
            "--election-timeout=500",
            "--logger=zap",
        ]

    def list_common_options(self, identity):
        return [
            f"--tls-directory=secrets/tls/{identity}",
            "--cluster-secret-file=secrets/cluster_secret",
            *[f"--etcd-endpoints={endpoint}" for endpoint in self.etcd_endpoints],
        ]

    def build_command(self, name):
        if name in ETCD_MEMBERS:
            return self.build_etcd_command(name)
        host = get_host(name)
        options = self.list_common_options(f"{'gateway' if host in GATEWAYS else 'node'}-{host}")
        if host in GATEWAYS:
            options += [
                f"--directory-cache-file=data/{name}.json",
                f"--ready-file=data/{name}.ready",
            ]
            options.append(f"--etcd-tls-directory=secrets/tls/node-{self.node_names[0]}")
            return [HOLDFAST_PROGRAM, "gateway", *options]
        (self.runtime_directory / name).mkdir(exist_ok=True)
        options += [
            f"--name={name.replace('.', '-')}",
            f"--machine={host}",
            f"--data-dir=data/{name}",
            f"--runtime-directory={self.runtime_directory / name}",
            f"--peer-address={self.get_address(host, PEER_PORT)}",
            f"--status-address={self.get_address(host, STATUS_PORT)}",
        ]
        if host in ETCD_MEMBERS:
            return [HOLDFAST_PROGRAM, "arbiter", *options]
        return [
            HOLDFAST_PROGRAM,
            "node",
            *options,
            f"--client-address={self.get_address(host, CLIENT_PORT)}",
            f"--hardware-id-file={self.get_hardware_id_path(host)}",
            "--password-file=secrets/password",
            f"--buffer-pool={self.buffer_pool}",
        ]

    def is_running(self, name):
        return name in self.processes and self.processes[name].poll() is None

    def start_process(self, name, *options, host=None):
        """Each of `options` replaces the default one with its name."""
        replaced_flags = {option.partition("=")[0] for option in options}
        command = [
            item
            for item in self.build_command(name)
            if str(item).partition("=")[0] not in replaced_flags
        ]
        if (boot_id_path := self.directory / f"data/{name}.boot_id").exists():
            script = 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"'
            command = ["unshare", "--mount", "sh", "-c", script, boot_id_path, *command]
        ready_path = self.directory / f"data/{name}.ready"
        ready_path.unlink(missing_ok=True)
        log_name = "etcd" if name in ETCD_MEMBERS else name
        with (self.directory / f"logs/{log_name}.log").open("a") as log:
            with self.network.enter_host(host or get_host(name)):
                self.processes[name] = subprocess.Popen(
                    command + list(options),
                    cwd=self.directory,
                    stdout=log,
                    stderr=log,
                )
        if get_host(name) in GATEWAYS:
            self.wait_for_ready_file(name, ready_path)

    def wait_for_ready_file(self, name, ready_path):
        with suppress(TimeoutError):
            wait_until(lambda: ready_path.exists() or not self.is_running(name))
        if not ready_path.exists():
            raise RuntimeError(
                f"{name} did not create {ready_path}: exit status {self.processes[name].poll()},"
                f" {shutil.disk_usage(self.directory).free >> 20} MiB free, log:\n"
                + (self.directory / f"logs/{name}.log").read_text()
            )

    def kill_processes(self, *names):
        for name in names:
            self.processes[name].kill()
        for name in names:
            self.processes[name].wait()

    def power_off(self, *names):
        """Kill the processes, erase their tmpfs, and give them another boot id."""
        with self.pause_processes(*names):
            self.kill_processes(*names)
        for name in names:
            shutil.rmtree(self.runtime_directory / name, ignore_errors=True)
            (self.directory / f"data/{name}.boot_id").write_text(secrets.token_hex(16))

    @contextmanager
    def pause_processes(self, *names):
        for name in names:
            self.processes[name].send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            for name in names:
                self.processes[name].send_signal(signal.SIGCONT)

    def start_processes(self):
        for name in self.process_names:
            if not self.is_running(name):
                self.start_process(name)
        if not self.has_pair:
            self.create_pair()
        self.wait_until_all_nodes_follow()

    def create_pair(self):
        for name in self.node_names:
            wait_until(lambda name=name: "pool" in self.fetch_node_status(name).get("activity", ""))
        for name in self.arbiter_names:
            wait_until(lambda name=name: self.fetch_node_status(name).get("activity") == "voting")
        spare_option = f"--spares={len(self.node_names) - 2}"
        self.run_admin_command("pair", "create", PAIR_NAME, spare_option).check_returncode()
        self.has_pair = True

    def run_admin_command(self, *arguments):
        command = [HOLDFAST_PROGRAM, *arguments, *self.list_common_options("administrator-local")]
        with self.network.enter_host(GATEWAYS[0]):
            result = subprocess.run(
                command, cwd=self.directory, capture_output=True, text=True, timeout=90
            )
        print(result.stdout, result.stderr)
        return result

    def stop_processes(self):
        self.kill_processes(*self.processes)

    def fetch_node_status(self, name):
        """Return an empty document if the node does not answer."""
        return (
            self.request_json(self.get_address(get_host(name), STATUS_PORT), "GET", "/status") or {}
        )

    def fetch_pair(self, pair_index=0):
        """A node that is cut off may report a role from an old epoch, which counts as spare."""
        statuses = {name: self.fetch_node_status(name) for name in self.node_names}
        epoch = max(status.get("epoch", 0) for status in statuses.values())
        nodes, in_sync_count = [], 0
        for name, status in statuses.items():
            pid = self.processes[name].pid if self.is_running(name) else None
            if not status:
                role = "unreachable" if pid else "down"
            elif status["epoch"] < epoch:
                role = "spare"
            else:
                role = status["role"]
                in_sync_count += status["in_sync"]
            addresses = [self.get_address(name, port) for port in [CLIENT_PORT, STATUS_PORT]]
            data_directory = str(self.directory / "data" / name)
            tls_directory = self.get_tls_directory("administrator")
            nodes.append(Node(name, role, pid, data_directory, *addresses, tls_directory))
        return Pair(PAIR_NAME, self.uri, epoch, in_sync_count == 2, nodes)

    def wait_until_all_nodes_follow(self):
        """Wait until the pair is in sync, and its spare could become the standby at once."""

        def do_all_nodes_follow():
            status = self.fetch_node_status(self.find_node("primary").name)
            if any(
                voter["reachable"] and not voter["continuous"] for voter in status.get("voters", [])
            ):
                return False
            followers = status.get("followers", [])
            follower_count = sum(follower["has_volatile_state"] for follower in followers)
            return follower_count == len(self.node_names) - 1 and self.fetch_pair().in_sync

        wait_until(do_all_nodes_follow)

    def check_never_primary(self, name):
        wait_until(lambda: self.fetch_node_status(name))
        end_time = time.monotonic() + OBSERVATION_S
        while time.monotonic() < end_time:
            assert wait_until(lambda: self.fetch_node_status(name))["role"] != "primary"
            time.sleep(0.01)

    def promote_node(self, name):
        """Kill primaries until the node takes over, so that later reads check its data."""
        self.wait_until_all_nodes_follow()
        while (primary := self.find_node("primary")).name != name:
            self.kill_processes(primary.name)
            self.start_processes()

    def call_etcd(self, name, path, body):
        address = self.get_address(name, ETCD_CLIENT_PORT)
        return self.request_json(address, "POST", path, json.dumps(body)) or {}

    def find_etcd_leader(self):
        def find_member_that_leads():
            for name in ETCD_MEMBERS:
                status = self.call_etcd(name, "/v3/maintenance/status", {})
                if "leader" in status and status["leader"] == status["header"]["member_id"]:
                    return name

        return wait_until(find_member_that_leads)

    def list_isolating_links(self, name, reachable_hosts=()):
        return list_two_way_links([name], set(self.hosts) - set(reachable_hosts))

    def open_connection(self, gateway=GATEWAYS[0], **parameters):
        with self.network.enter_host(gateway):
            return psycopg.connect(self.uri, autocommit=True, **parameters)

    def cancel_statement(self, connection, gateway=GATEWAYS[0]):
        """The gateways have equal loopback addresses, so any of them can take the cancel."""
        with self.network.enter_host(gateway):
            connection.cancel()


@contextmanager
def run_networked_cluster(directory, spares=1, is_started=True, voter_count=5):
    runtime_directory = tempfile.TemporaryDirectory(prefix="holdfast-test-", dir="/dev/shm")
    cluster = NetworkedCluster(directory, spares, voter_count, Path(runtime_directory.name))
    with runtime_directory, cluster.network:
        try:
            if is_started:
                cluster.start_processes()
            yield cluster
        finally:
            cluster.stop_processes()
