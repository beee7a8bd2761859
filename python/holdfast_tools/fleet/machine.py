"""Starts and signals the processes of one machine. Each has a log and a record of its identity."""

import json
import os
import signal
import socket
import subprocess
import time
from contextlib import closing
from dataclasses import asdict, dataclass
from http.client import HTTPSConnection
from pathlib import Path
from typing import Any

from holdfast_tools.cluster import HOLDFAST_PROGRAM, load_tls_context
from holdfast_tools.fleet.settings import (
    ETCD_CLIENT_PORT,
    ETCD_PEER_PORT,
    ETCD_PROXY_PORT,
    FIRST_NODE_PORT,
    GATEWAY_PORT,
    FleetSettings,
)

ETCD_HEARTBEAT_MS = 50
ETCD_ELECTION_TIMEOUT_MS = 500
STATUS_TIMEOUT_S = 5


def read_start_ticks(pid: int) -> int | None:
    """Return the start time of a process, or None if it has exited."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except (FileNotFoundError, ProcessLookupError):
        return None
    return None if fields[0] == "Z" else int(fields[19])


@dataclass(frozen=True)
class Process:
    name: str
    kind: str
    address: str  # Where a node or an etcd member reports its role.
    pid: int
    start_ticks: int | None

    def is_running(self) -> bool:
        return self.start_ticks is not None and read_start_ticks(self.pid) == self.start_ticks


class Machine:
    """The start_ methods skip the processes that are running."""

    def __init__(self, settings: FleetSettings, log_directory: Path) -> None:
        self.settings = settings
        self.log_directory = log_directory
        log_directory.mkdir(parents=True, exist_ok=True)

    def list_processes(self) -> list[Process]:
        paths = sorted(self.log_directory.glob("*.process"))
        processes = [Process(**json.loads(path.read_text())) for path in paths]
        return [process for process in processes if process.is_running()]

    def start_process(self, name: str, kind: str, address: str, command: list[object]) -> None:
        if any(process.name == name for process in self.list_processes()):
            return
        with (self.log_directory / f"{name}.log").open("ab") as log:
            pid = subprocess.Popen(
                list(map(str, command)),
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            ).pid
        record = self.log_directory / f"{name}.new"
        record.write_text(
            json.dumps(asdict(Process(name, kind, address, pid, read_start_ticks(pid))))
        )
        record.rename(self.log_directory / f"{name}.process")

    def start_etcd(self, host: str, data_directory: Path) -> None:
        """Start an etcd member, and the proxy through which gateways read it."""
        format_address = self.settings.format_address
        tls_directory = self.settings.get_tls_directory("etcd-fleet")
        members = [
            f"{name}=https://{format_address(name, ETCD_PEER_PORT)}"
            for name in self.settings.etcd_hosts
        ]
        address = format_address(host, ETCD_CLIENT_PORT)
        listen_host = socket.gethostbyname(host)
        command: list[object] = [
            "etcd",
            f"--name={host}",
            f"--data-dir={data_directory / f'etcd-{host}'}",
            f"--listen-client-urls=https://{format_address(listen_host, ETCD_CLIENT_PORT)}",
            f"--advertise-client-urls=https://{address}",
            f"--listen-peer-urls=https://{format_address(listen_host, ETCD_PEER_PORT)}",
            f"--initial-advertise-peer-urls=https://{format_address(host, ETCD_PEER_PORT)}",
            f"--initial-cluster={','.join(members)}",
            f"--heartbeat-interval={ETCD_HEARTBEAT_MS}",
            f"--election-timeout={ETCD_ELECTION_TIMEOUT_MS}",
            "--pre-vote",
            "--auto-compaction-retention=1h",
            "--logger=zap",
        ]
        for prefix in ["--", "--peer-"]:
            command += [
                f"{prefix}client-cert-auth",
                f"{prefix}trusted-ca-file={tls_directory / 'ca.crt'}",
                f"{prefix}cert-file={tls_directory / 'tls.crt'}",
                f"{prefix}key-file={tls_directory / 'tls.key'}",
            ]
        self.start_process(f"etcd-{host}", "etcd", address, command)
        command = [
            HOLDFAST_PROGRAM,
            "etcd-proxy",
            f"--listen-address={format_address(host, ETCD_PROXY_PORT)}",
            f"--etcd-endpoint={address}",
            f"--tls-directory={self.settings.get_tls_directory('node-fleet')}",
        ]
        self.start_process(f"etcd-proxy-{host}", "etcd-proxy", "", command)

    def start_nodes(self, host: str, data_directory: Path, count: int, flags: list[str]) -> None:
        for index in range(count):
            name = f"{host.replace('.', '-')}_{index + 1}"
            client_address, peer_address, status_address = (
                self.settings.format_address(host, FIRST_NODE_PORT + 3 * index + offset)
                for offset in range(3)
            )
            command: list[object] = [
                HOLDFAST_PROGRAM,
                "node",
                *self.settings.list_flags("node-fleet"),
                f"--name={name}",
                f"--machine={host}",
                f"--data-dir={data_directory / name}",
                f"--client-address={client_address}",
                f"--peer-address={peer_address}",
                f"--status-address={status_address}",
                f"--password-file={self.settings.directory / 'password'}",
                *flags,
            ]
            self.start_process(name, "node", status_address, command)

    def start_gateway(self, flags: list[str]) -> None:
        command: list[object] = [
            HOLDFAST_PROGRAM,
            "gateway",
            *self.settings.list_flags("gateway-fleet", ETCD_PROXY_PORT),
            f"--listen-address={self.settings.format_address('127.0.0.1', GATEWAY_PORT)}",
            *flags,
        ]
        self.start_process("gateway", "gateway", "", command)

    def fetch_json(self, process: Process, method: str, path: str) -> Any:
        # The nodes share one certificate, which names no host.
        context = load_tls_context(self.settings.get_tls_directory("administrator-fleet"))
        context.check_hostname = False
        connection = HTTPSConnection(process.address, timeout=STATUS_TIMEOUT_S, context=context)
        with closing(connection):
            connection.request(method, path)
            return json.load(connection.getresponse())

    def fetch_labels(self, process: Process) -> set[str]:
        """Return the values of --targets that select `process`."""
        if process.kind == "node":
            status = self.fetch_json(process, "GET", "/status")
            return {status["role"], f"{status['pair']}:{status['role']}"}
        if process.kind == "etcd":
            status = self.fetch_json(process, "POST", "/v3/maintenance/status")
            if status["leader"] == status["header"]["member_id"]:
                return {"etcd-leader"}
        return set()

    def inject_fault(self, targets: set[str], unix_time: float, pause_s: float | None) -> None:
        """At `unix_time`, kill the processes that `targets` selects, or pause them."""
        time.sleep(max(0, unix_time - STATUS_TIMEOUT_S - time.time()))
        processes = [item for item in self.list_processes() if targets & self.fetch_labels(item)]
        if not processes:
            return
        time.sleep(max(0, unix_time - time.time()))
        if pause_s is None:
            send_signal(processes, signal.SIGKILL)
            return
        try:
            send_signal(processes, signal.SIGSTOP)
            time.sleep(pause_s)
        finally:
            send_signal(processes, signal.SIGCONT)


def send_signal(processes: list[Process], signal_number: signal.Signals) -> None:
    running_processes = [process for process in processes if process.is_running()]
    if not running_processes:
        return
    send_time = time.time()
    for process in running_processes:
        os.kill(process.pid, signal_number)
    names = " ".join(process.name for process in running_processes)
    print(f"{send_time:.3f} {signal_number.name} {names}", flush=True)
