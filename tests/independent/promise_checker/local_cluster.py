"""A cluster on this machine, managed with `holdfast cluster`, and the faults to inject into it."""

import json
import os
import random
import select
import shutil
import signal
import subprocess
import time
import urllib.parse
from pathlib import Path
from typing import Any

from promise_checker.history import Fault, FaultKind, get_time
from promise_checker.pair_client import ClusterAddress

COMMAND_TIMEOUT = 60
FAULT_DURATIONS = {FaultKind.PAUSE: 4.0, FaultKind.NO_STANDBY: 7.0}
RESTART_DELAY = 0.5

# A fault and the roles that it hits. The first five cover every kind, for short runs.
FAULT_SCHEDULE = [
    (FaultKind.KILL, ["primary"]),
    (FaultKind.PAUSE, ["primary"]),
    (FaultKind.EMPTY_DISK, ["primary"]),
    (FaultKind.NO_STANDBY, ["spare", "standby"]),
    (FaultKind.ALL_NODES, ["primary", "standby", "spare"]),
    (FaultKind.KILL, ["standby"]),
    (FaultKind.PAUSE, ["standby"]),
    (FaultKind.EMPTY_DISK, ["standby"]),
    (FaultKind.NO_STANDBY, ["spare", "primary"]),
    (FaultKind.KILL, ["primary"]),
    (FaultKind.PAUSE, ["primary"]),
]


def create_address(uri: str, node_addresses: list[str], secret_path: Path) -> ClusterAddress:
    parts = urllib.parse.urlsplit(uri)
    user, password = (urllib.parse.unquote(part or "") for part in (parts.username, parts.password))
    secret = secret_path.read_text().strip()
    return ClusterAddress(uri, node_addresses, parts.path.lstrip("/"), user, password, secret)


def kill_processes(process_ids: list[int]) -> None:
    """Sends SIGKILL to all of `process_ids`, and then waits for them to exit."""
    descriptors = [os.pidfd_open(process_id) for process_id in process_ids]
    for descriptor in descriptors:
        signal.pidfd_send_signal(descriptor, signal.SIGKILL)
    for descriptor in descriptors:
        select.select([descriptor], [], [], COMMAND_TIMEOUT)
        os.close(descriptor)


class LocalCluster:
    def __init__(self, binary: Path, directory: Path, port: int) -> None:
        self._binary = binary
        self._directory = directory
        self._port = port

    def start_processes(self) -> None:
        self._run_command("start", "--port", str(self._port), "--buffer-pool", "32MB")

    def stop_processes(self) -> None:
        self._run_command("stop")

    def get_address(self) -> ClusterAddress:
        pair = self._get_pair_status()
        node_addresses = [node["client_address"] for node in pair["nodes"]]
        return create_address(
            pair["uri"], node_addresses, self._directory / "secrets/cluster_secret"
        )

    def inject_faults(
        self, kinds: list[FaultKind], seed: int, end_time: float, faults: list[Fault]
    ) -> None:
        """Injects one fault at a time until `end_time`, and appends each to `faults`."""
        generator = random.Random(seed)
        schedule = [entry for entry in FAULT_SCHEDULE if entry[0] in kinds]
        while schedule:
            for kind, roles in schedule:
                time.sleep(generator.uniform(1, 2.5))
                if get_time() >= end_time:
                    return
                faults.append(self._inject_fault(kind, roles))
            generator.shuffle(schedule)

    def _inject_fault(self, kind: FaultKind, roles: list[str]) -> Fault:
        nodes_by_role = self._wait_until_in_sync()
        nodes = [nodes_by_role[role] for role in roles]
        start_time = get_time()
        if kind == FaultKind.PAUSE:
            os.kill(nodes[0]["pid"], signal.SIGSTOP)
        else:
            kill_processes([node["pid"] for node in nodes])
        down_time = get_time()
        if kind == FaultKind.EMPTY_DISK:
            shutil.rmtree(nodes[0]["data_directory"])
        time.sleep(FAULT_DURATIONS.get(kind, RESTART_DELAY))
        up_time = get_time()
        if kind == FaultKind.PAUSE:
            os.kill(nodes[0]["pid"], signal.SIGCONT)
        else:
            self.start_processes()
        self._wait_until_in_sync()
        target = ", ".join(f"{node['role']} {node['name']}" for node in nodes)
        return Fault(kind, target, start_time, down_time, up_time, get_time())

    def _wait_until_in_sync(self) -> dict[str, Any]:
        """Returns the status of each node by its role."""
        deadline = get_time() + COMMAND_TIMEOUT
        while True:
            pair = self._get_pair_status()
            nodes_by_role = {node["role"]: node for node in pair["nodes"]}
            if pair["in_sync"] and set(nodes_by_role) == {"primary", "standby", "spare"}:
                return nodes_by_role
            if get_time() > deadline:
                raise TimeoutError(f"not in sync after {COMMAND_TIMEOUT} s: {pair['nodes']}")
            time.sleep(0.05)

    def _get_pair_status(self) -> Any:
        return json.loads(self._run_command("status", "--json"))["pairs"][0]

    def _run_command(self, *arguments: str) -> str:
        command = [str(self._binary), "cluster", *arguments, "--data-dir", str(self._directory)]
        return subprocess.check_output(command, text=True, timeout=COMMAND_TIMEOUT)
