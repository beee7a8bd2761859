"""A local cluster, controlled through `holdfast cluster` and signals."""

import functools
import http.client
import json
import os
import select
import signal
import ssl
import subprocess
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

import psycopg

from holdfast_tools.ports import PORT_RANGE, reserve_ports

REPOSITORY_ROOT = Path(__file__).resolve().parents[2]
HOLDFAST_PROGRAM = Path(os.environ.get("HOLDFAST_PROGRAM", REPOSITORY_ROOT / "build/holdfast"))
# How many times slower than an optimized build the program may be. scripts/sanitize sets it.
SLOWDOWN_FACTOR = int(os.environ.get("HOLDFAST_SLOWDOWN_FACTOR", 1))

Connection = psycopg.Connection[tuple[Any, ...]]
Result = TypeVar("Result")


def wait_until(get_result: Callable[[], Result | None], timeout_s: float = 30) -> Result:
    """Poll `get_result`, and return its first true result."""
    deadline = time.monotonic() + timeout_s
    while not (result := get_result()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"{get_result.__qualname__} is still false after {timeout_s} s")
        time.sleep(0.01)
    return result


def find_serving_process(gateway_pid: int) -> int:
    """Return the id of the newest child of a gateway's supervisor."""
    path = Path(f"/proc/{gateway_pid}/task/{gateway_pid}/children")
    return int(wait_until(path.read_text).split()[-1])


def kill_serving_process(gateway_pid: int) -> None:
    process_id = find_serving_process(gateway_pid)
    os.kill(process_id, signal.SIGKILL)
    while Path(f"/proc/{process_id}").exists():
        time.sleep(0.001)


def kill_gateway(gateway_pid: int) -> None:
    """Kill a supervisor, and wait for its serving process, which outlives it briefly."""
    descriptors = [os.pidfd_open(pid) for pid in (gateway_pid, find_serving_process(gateway_pid))]
    os.kill(gateway_pid, signal.SIGKILL)
    for descriptor in descriptors:
        poller = select.poll()
        poller.register(descriptor, select.POLLIN)
        poller.poll()
        os.close(descriptor)


def run_holdfast(*arguments: object, timeout_s: float = 120) -> subprocess.CompletedProcess[str]:
    command = [str(argument) for argument in (HOLDFAST_PROGRAM, *arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=timeout_s)


@functools.cache
def load_tls_context(tls_directory: Path) -> ssl.SSLContext:
    """Return a client context with the credentials in `tls_directory`."""
    context = ssl.create_default_context(cafile=tls_directory / "ca.crt")
    context.load_cert_chain(tls_directory / "tls.crt", tls_directory / "tls.key")
    return context


def create_http_connection(
    address: str, tls_directory: Path | None, timeout_s: float
) -> http.client.HTTPConnection:
    if tls_directory is None:
        return http.client.HTTPConnection(address, timeout=timeout_s)
    context = load_tls_context(tls_directory)
    return http.client.HTTPSConnection(address, timeout=timeout_s, context=context)


@dataclass(frozen=True)
class Node:
    """A node as one `holdfast cluster status` described it."""

    name: str
    role: str
    pid: int | None
    data_directory: str
    client_address: str
    status_address: str
    # An administrator's credentials, if the node uses TLS.
    tls_directory: Path | None = None

    def send_signal(self, signal_number: signal.Signals) -> None:
        if self.pid is None:
            raise RuntimeError(f"cannot send {signal_number.name} to {self.name}: it is down")
        os.kill(self.pid, signal_number)

    def fetch_status(self) -> Any:
        """Return the document of the node's status endpoint."""
        connection = create_http_connection(self.status_address, self.tls_directory, timeout_s=10)
        with closing(connection):
            connection.request("GET", "/status")
            return json.load(connection.getresponse())


@dataclass(frozen=True)
class Pair:
    name: str
    uri: str
    epoch: int
    in_sync: bool
    nodes: list[Node]


class Cluster:
    """Methods without a `pair_index` parameter refer to the first pair."""

    def __init__(self, directory: Path, port: int) -> None:
        self.directory = directory
        self.port = port
        self.uris: list[str] = []
        self.has_tls = False

    @property
    def uri(self) -> str:
        return self.uris[0]

    def get_tls_directory(self, role: str) -> Path:
        return self.directory / f"secrets/tls/{role}-local"

    def run_command(self, name: str, *arguments: object) -> str:
        result = run_holdfast("cluster", name, "--data-dir", self.directory, *arguments)
        if result.returncode != 0:
            raise RuntimeError(f"holdfast cluster {name} failed: {result.stderr}")
        return result.stdout

    def start_processes(self, *arguments: object) -> None:
        """Start whatever is down, and wait until every pair is in sync."""
        self.uris = self.run_command("start", "--port", self.port, *arguments).split()

    def stop_processes(self) -> None:
        self.run_command("stop")

    def fetch_status(self) -> Any:
        return json.loads(self.run_command("status", "--json"))

    def fetch_pair(self, pair_index: int = 0) -> Pair:
        fields = self.fetch_status()["pairs"][pair_index]
        return Pair(**fields | {"nodes": self.make_nodes(fields["nodes"])})

    def make_nodes(self, documents: list[dict[str, Any]]) -> list[Node]:
        tls_directory = self.get_tls_directory("administrator") if self.has_tls else None
        return [Node(**fields, tls_directory=tls_directory) for fields in documents]

    def list_arbiters(self) -> list[Node]:
        return self.make_nodes(self.fetch_status()["arbiters"])

    def find_node(self, role: str, pair_index: int = 0) -> Node:
        """Wait until a node has `role`, and return it."""

        def find_node_with_role() -> Node | None:
            nodes = self.fetch_pair(pair_index).nodes
            return next((node for node in nodes if node.role == role), None)

        return wait_until(find_node_with_role)

    def get_log_path(self, node: Node) -> Path:
        return self.directory / f"logs/{node.name}.log"

    def restart_with_node_options(self, **options: str) -> None:
        """Add `options` to the configuration file of every node, and restart the cluster."""
        self.stop_processes()
        for path in self.directory.glob("config/*node*.toml"):
            with path.open("a") as file:
                file.writelines(f'{key} = "{value}"\n' for key, value in options.items())
        self.start_processes()

    def kill_node(self, role: str, pair_index: int = 0) -> Node:
        node = self.find_node(role, pair_index)
        node.send_signal(signal.SIGKILL)
        return node

    def kill_gateway(self) -> None:
        kill_gateway(self.fetch_status()["gateways"][0]["pid"])

    @contextmanager
    def pause_node(self, role: str) -> Iterator[Node]:
        node = self.find_node(role)
        node.send_signal(signal.SIGSTOP)
        try:
            yield node
        finally:
            node.send_signal(signal.SIGCONT)

    def wait_until_in_sync(self) -> None:
        wait_until(lambda: self.fetch_pair().in_sync)

    def wait_for_lock_waiters(self, waiter_count: int) -> None:
        primary = self.find_node("primary")
        wait_until(lambda: int(primary.fetch_status()["engine"]["waiter_count"]) == waiter_count)

    def open_connection(self, pair_index: int = 0, **parameters: Any) -> Connection:
        """Connect in autocommit mode, in which a transaction needs an explicit BEGIN."""
        return psycopg.connect(self.uris[pair_index], autocommit=True, **parameters)


@contextmanager
def run_cluster(
    directory: Path,
    pairs: int = 1,
    spares: int = 1,
    gateways: int = 1,
    buffer_pool: str = "256MB",
    has_tls: bool = False,
    backups: Sequence[Path] = (),
    pool_nodes: int = 0,
    arguments: Sequence[str] = (),
    port_range: range = PORT_RANGE,
) -> Iterator[Cluster]:
    """Create a cluster on free ports, and stop it afterwards."""
    with reserve_ports(3 + 3 * (pairs * (2 + spares) + pool_nodes), port_range) as port:
        cluster = Cluster(directory, port)
        cluster.has_tls = has_tls
        try:
            cluster.start_processes(
                f"--pairs={pairs}",
                f"--spares={spares}",
                f"--gateways={gateways}",
                f"--pool-nodes={pool_nodes}",
                f"--buffer-pool={buffer_pool}",
                *(["--tls"] if has_tls else []),
                *(f"--restore={path}" for path in backups),
                *arguments,
            )
            yield cluster
        finally:
            if (directory / "cluster.json").exists():
                cluster.stop_processes()
