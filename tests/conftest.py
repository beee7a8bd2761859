"""Fixtures for every test that runs real processes."""

import faulthandler
import functools
import os
import shutil
import signal
import sys
import threading
from contextlib import ExitStack

import pytest
from holdfast_tools.cluster import run_cluster
from network_namespaces import can_create_namespaces
from networked_cluster import run_networked_cluster

TEST_TIMEOUT_S = 600
LOG_TAIL_LINE_COUNT = 40
CORES_PER_WORKER = 3


def pytest_xdist_auto_num_workers():
    """A test runs a whole cluster and checks time bounds, but spends most of its time waiting."""
    return max(2, len(os.sched_getaffinity(0)) // CORES_PER_WORKER)


def pytest_collection_modifyitems(items):
    """A worker keeps its shared_cluster until it exits, so the tests that use one come last."""
    items.sort(key=lambda item: "shared_cluster" in item.fixturenames)
    items.sort(key=lambda item: item.get_closest_marker("long_running") is None)


@pytest.fixture(autouse=True)
def enforce_timeout():
    """Fail a test that hangs, so that its cluster is still stopped."""
    if threading.current_thread() is not threading.main_thread():
        # An xdist worker that starts under load may run in a thread that cannot handle signals.
        faulthandler.dump_traceback_later(TEST_TIMEOUT_S, exit=True, file=sys.__stderr__)
        yield
        faulthandler.cancel_dump_traceback_later()
        return

    def raise_timeout(signal_number, frame):
        faulthandler.dump_traceback()
        raise TimeoutError(f"the test ran for {TEST_TIMEOUT_S} s")

    signal.signal(signal.SIGALRM, raise_timeout)
    signal.alarm(TEST_TIMEOUT_S)
    yield
    signal.alarm(0)


def remove_cluster_data(directory):
    """Print the end of each log, which pytest shows for a failed test, and free the disk."""
    for path in sorted(set(directory.glob("logs/*.log")) - {directory / "logs/etcd.log"}):
        lines = path.read_text(errors="replace").splitlines()
        print(f"--- {path}", *lines[-LOG_TAIL_LINE_COUNT:], sep="\n")
    shutil.rmtree(directory / "data", ignore_errors=True)


@pytest.fixture
def create_cluster(tmp_path_factory):
    """A function that calls `run` with a new directory and `options`, and returns the Cluster."""
    with ExitStack() as clusters:

        def start_new_cluster(run=run_cluster, **options):
            directory = tmp_path_factory.mktemp("cluster")
            clusters.callback(remove_cluster_data, directory)
            return clusters.enter_context(run(directory, **options))

        yield start_new_cluster


@pytest.fixture
def cluster(create_cluster):
    """One pair with a spare."""
    return create_cluster()


@pytest.fixture
def create_networked_cluster(create_cluster):
    """Like create_cluster, for one cluster whose network can be cut."""
    if not can_create_namespaces():
        pytest.skip("creating network namespaces requires CAP_SYS_ADMIN; run the tests as root")
    return functools.partial(create_cluster, run_networked_cluster)


@pytest.fixture
def networked_cluster(create_networked_cluster):
    return create_networked_cluster()
