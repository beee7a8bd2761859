"""Crashes a primary inside the request that it is running."""

import ctypes

from holdfast_tools.cluster import wait_until
from node_tools import wait_until_busy


def crash_busy_primary(cluster, signal_number):
    """A signal that arrives between two time slices finds no running request. The next primary then
    continues the statement, and gets the next signal.
    """
    for _ in range(10):
        cluster.start_processes()
        primary = cluster.find_node("primary")
        log_path = cluster.directory / "logs" / f"{primary.name}.log"
        # The kernel sends the signal of a fault to the thread that caused it.
        assert ctypes.CDLL(None).tgkill(primary.pid, wait_until_busy(primary), signal_number) == 0
        wait_until(lambda: cluster.find_node("primary").name != primary.name)
        if "fatal signal while running a request" in log_path.read_text():
            return
    raise AssertionError("no signal arrived while the request was running")
