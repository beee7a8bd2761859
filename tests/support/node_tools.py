"""Observes nodes and changes their roles."""

import os
import signal
import subprocess
from collections import Counter
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import pytest
from holdfast_tools.cluster import HOLDFAST_PROGRAM, Node, wait_until
from postgres_tools import CORE_COUNT

IS_FULL_SUITE = os.environ.get("HOLDFAST_FULL_FAULT_SUITE") == "1"
FULL_SUITE_ONLY = pytest.mark.skipif(not IS_FULL_SUITE, reason="needs HOLDFAST_FULL_FAULT_SUITE=1")
# The largest cases of the full suite need 8 cores for their full size.
FULL_SUITE_SCALE = min(CORE_COUNT, 8) / 8
ROLES = ["primary", "standby", "spare"]
ROTATION_STEPS = "{old}\n{new}\n", "{new}\n{old}\n", "{new}\n"
RELOAD_MESSAGE = "reloaded the secrets"


def make_case(*values, is_default):
    """Return pytest parameters that, unless `is_default`, run only in the full suite."""
    return pytest.param(*values, marks=[] if is_default else FULL_SUITE_ONLY)


def list_all_nodes(cluster):
    status = cluster.fetch_status()
    nodes = [fields for pair in status["pairs"] for fields in pair["nodes"]]
    return cluster.make_nodes(nodes + status["pool"] + status.get("arbiters", []))


def fetch_role(cluster, node):
    return next(other.role for other in list_all_nodes(cluster) if other.name == node.name)


@contextmanager
def expect_log_text(cluster, node, *texts):
    """After the block, wait until the node has logged each of `texts` since the block began."""
    path = cluster.get_log_path(node)
    initial_size = path.stat().st_size

    def are_texts_logged():
        new_output = path.read_bytes()[initial_size:].decode()
        return all(text in new_output for text in texts)

    yield
    wait_until(are_texts_logged)


def wait_until_settled(cluster):
    """Wait until the pair is in sync and every node could become a member at once."""

    def is_settled():
        pair = cluster.fetch_pair()
        if not pair.in_sync or any(node.role not in ROLES for node in pair.nodes):
            return False
        statuses = [node.fetch_status() for node in pair.nodes]
        return all(
            status["has_volatile_state"] and status["epoch"] == pair.epoch for status in statuses
        )

    wait_until(is_settled)


def get_cpu_tick_counts(node):
    """Return the user time of each thread, by thread id."""
    tick_counts = Counter()
    for path in Path(f"/proc/{node.pid}/task").iterdir():
        with suppress(FileNotFoundError, ProcessLookupError):
            fields = (path / "stat").read_text().rpartition(")")[2].split()
            tick_counts[int(path.name)] = int(fields[11])
    return tick_counts


def wait_until_busy(node):
    """Return the id of the thread that runs the statement: a worker, or the write thread."""
    start_tick_counts = get_cpu_tick_counts(node)

    def find_busy_thread():
        tick_counts = get_cpu_tick_counts(node) - start_tick_counts
        return next((thread_id for thread_id, count in tick_counts.items() if count > 20), None)

    return wait_until(find_busy_thread)


def kill_nodes(cluster, nodes):
    """Kill `nodes` so that none of them reacts to the death of another."""
    for signal_number in signal.SIGSTOP, signal.SIGKILL:
        for node in nodes:
            node.send_signal(signal_number)
    wait_until(lambda: all(fetch_role(cluster, node) == "down" for node in nodes))


def list_processes(cluster):
    gateways = cluster.fetch_status()["gateways"]
    return list_all_nodes(cluster) + [
        Node(item["name"], "", item["pid"], "", "", "") for item in gateways
    ]


def reload_processes(cluster, processes, expected_text=RELOAD_MESSAGE):
    with ExitStack() as stack:
        for process in processes:
            stack.enter_context(expect_log_text(cluster, process, expected_text))
            process.send_signal(signal.SIGHUP)


def kill_and_restart(cluster, role):
    node = cluster.kill_node(role)
    wait_until(lambda: fetch_role(cluster, node) == "down")
    cluster.start_processes()


@contextmanager
def start_without_waiting(cluster):
    """Start whatever is down, for a pair that cannot get in sync by itself. Yields the command."""
    arguments = [HOLDFAST_PROGRAM, "cluster", "start", "--data-dir", cluster.directory]
    with subprocess.Popen(arguments, stdout=subprocess.DEVNULL) as command:
        try:
            yield command
        finally:
            command.kill()


def promote_node(cluster, node):
    """Kill primaries until `node` has the role, so that the next reads come from its data."""
    for _ in ROLES:
        wait_until_settled(cluster)
        if fetch_role(cluster, node) == "primary":
            return
        kill_and_restart(cluster, "primary")
    raise AssertionError(f"{node.name} did not become the primary")


def measure_file_size(node, pattern):
    """Return the total size in bytes of the node's files whose names match `pattern`."""
    total_size = 0
    for path in Path(node.data_directory).glob(pattern):
        with suppress(FileNotFoundError):
            total_size += path.stat().st_size
    return total_size
