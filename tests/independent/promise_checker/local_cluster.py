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
FAULT_DURATIONS = {FaultKind.PAUSE: 4.0, FaultKind.NO_ETCD: 4.0, FaultKind.NO_STANDBY: 7.0}
RESTART_DELAY = 0.5
POWER_FAILURE_ROLES = ["primary", "standby", "spare", "arbiter1", "arbiter2"]

# A fault and the roles that it hits. The first seven cover every kind, for short runs.
FAULT_SCHEDULE = [
    (FaultKind.KILL, ["primary"]),
    (FaultKind.PAUSE, ["primary"]),
    (FaultKind.EMPTY_DISK, ["primary"]),
    (FaultKind.NO_STANDBY, ["spare", "standby"]),
    (FaultKind.ALL_NODES, ["primary", "standby", "spare"]),
    (FaultKind.OLD_DISK, ["primary"]),
    (FaultKind.NO_ETCD, ["primary"]),
    (FaultKind.ALL_NODES, POWER_FAILURE_ROLES),
    (FaultKind.KILL, ["arbiter1", "primary"]),
    (FaultKind.OLD_DISK, ["standby"]),
    (FaultKind.OLD_DISK, ["arbiter2"]),
    (FaultKind.NO_ETCD, ["standby"]),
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
    def __init__(self, binary: Path, directory: Path, tmpfs_directory: Path, port: int) -> None:
        self._binary = binary
        self._directory = directory
        self._tmpfs_directory = tmpfs_directory
        self._port = port

    def create_cluster(self) -> None:
        """Leaves a stopped cluster. Each voter has a snapshot, and its own runtime_directory."""
        self.start_processes()
        voters = self._wait_until_in_sync().values()
        self.stop_processes()
        for voter in voters:
            shutil.copytree(voter["data_directory"], voter["data_directory"] + ".snapshot")
            runtime_directory = self._tmpfs_directory / voter["name"]
            runtime_directory.mkdir()
            with (self._directory / f"config/{voter['name']}.toml").open("a") as config_file:
                print(f'runtime_directory = "{runtime_directory}"', file=config_file)

    def start_processes(self) -> None:
        self._run_command("start", "--port", str(self._port), "--buffer-pool", "32MB")

    def stop_processes(self) -> None:
        self._run_command("stop")

    def get_address(self) -> ClusterAddress:
        [pair] = self._get_cluster_status()["pairs"]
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
        etcd_process_id = self._get_cluster_status()["etcd"]["pid"]
        start_time = get_time()
        if kind == FaultKind.NO_ETCD:
            kill_processes([etcd_process_id])
            shutil.rmtree(self._directory / "data/etcd")
        if kind == FaultKind.PAUSE:
            os.kill(nodes[0]["pid"], signal.SIGSTOP)
        else:
            kill_processes([node["pid"] for node in nodes])
        down_time = get_time()
        data_directory = nodes[0]["data_directory"]
        if kind in (FaultKind.EMPTY_DISK, FaultKind.OLD_DISK):
            shutil.rmtree(data_directory)
        if kind == FaultKind.OLD_DISK:
            shutil.copytree(data_directory + ".snapshot", data_directory)
        if kind == FaultKind.OLD_DISK or roles == POWER_FAILURE_ROLES:
            self._erase_tmpfs(nodes)
        time.sleep(FAULT_DURATIONS.get(kind, RESTART_DELAY))
        up_time = get_time()
        if kind == FaultKind.PAUSE:
            os.kill(nodes[0]["pid"], signal.SIGCONT)
        else:
            self.start_processes()
        self._wait_until_in_sync()
        target = ", ".join(f"{node['role']} {node['name']}" for node in nodes)
        return Fault(kind, target, start_time, down_time, up_time, get_time())

    def _erase_tmpfs(self, nodes: list[Any]) -> None:
        for node in nodes:
            [path] = (self._tmpfs_directory / node["name"]).iterdir()
            shutil.rmtree(path)

    def _wait_until_in_sync(self) -> dict[str, Any]:
        """Returns the status of each data node by its role, and of each arbiter by its name."""
        deadline = get_time() + COMMAND_TIMEOUT
        while True:
            status = self._get_cluster_status()
            [pair] = status["pairs"]
            nodes_by_role = {node["role"]: node for node in pair["nodes"]}
            if pair["in_sync"] and set(nodes_by_role) == {"primary", "standby", "spare"}:
                return nodes_by_role | {arbiter["name"]: arbiter for arbiter in status["arbiters"]}
            if get_time() > deadline:
                raise TimeoutError(f"not in sync after {COMMAND_TIMEOUT} s: {pair['nodes']}")
            time.sleep(0.05)

    def _get_cluster_status(self) -> Any:
        return json.loads(self._run_command("status", "--json"))

    def _run_command(self, *arguments: str) -> str:
        command = [str(self._binary), "cluster", *arguments, "--data-dir", str(self._directory)]
        return subprocess.check_output(command, text=True, timeout=COMMAND_TIMEOUT)
