"""Brief faults that fail one node of a pair at a time, so that every session must survive."""

import json
import os
import random
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from promise_checker.local_cluster import COMMAND_TIMEOUT, kill_processes


class Cluster:
    def __init__(self, binary: Path, directory: Path, seed: int) -> None:
        self.binary = binary
        self.directory = directory
        self.random = random.Random(seed)

    def run_command(self, *arguments: str, check: bool = True) -> str:
        command = [str(self.binary), *arguments, "--data-dir", str(self.directory)]
        return subprocess.run(
            command, stdout=subprocess.PIPE, text=True, timeout=COMMAND_TIMEOUT, check=check
        ).stdout

    def wait_for_pairs(self) -> Any:
        """Returns the status of each pair once all are in sync."""
        self.run_command("status", "--wait", "50s")
        return json.loads(self.run_command("cluster", "status", "--json"))["pairs"]

    def choose_members(self) -> list[Any]:
        """Returns one member each of some pairs, and mostly the primary."""
        pairs = self.wait_for_pairs()
        members = []
        for pair in self.random.sample(pairs, self.random.randint(1, len(pairs))):
            role = "primary" if self.random.random() < 0.75 else "standby"
            members += [node for node in pair["nodes"] if node["role"] == role][:1]
        return members


def kill_members(cluster: Cluster) -> None:
    kill_processes([node["pid"] for node in cluster.choose_members()])
    cluster.run_command("cluster", "start")


def pause_members(cluster: Cluster) -> None:
    members = cluster.choose_members()
    for node in members:
        os.kill(node["pid"], signal.SIGSTOP)
    time.sleep(cluster.random.uniform(0.02, 0.8))
    for node in members:
        os.kill(node["pid"], signal.SIGCONT)


def switch_members(cluster: Cluster) -> None:
    pair = cluster.random.choice(cluster.wait_for_pairs())
    # The command fails if the pair has meanwhile started another role change.
    cluster.run_command("switchover", "--pair", pair["name"], check=False)


FAULTS: dict[str, Callable[[Cluster], None]] = {
    "kill": kill_members,
    "pause": pause_members,
    "switchover": switch_members,
}
