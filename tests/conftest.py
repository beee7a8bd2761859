"""Fixtures for every test that runs real processes."""

import faulthandler
import shutil
import signal
from contextlib import ExitStack

import pytest
from holdfast_tools.cluster import run_cluster

TEST_TIMEOUT_S = 600
LOG_TAIL_LINE_COUNT = 40


@pytest.fixture(autouse=True)
def enforce_timeout():
    """Fail a test that hangs, so that its cluster is still stopped."""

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
    """A function that takes the options of run_cluster and returns a running Cluster."""
    with ExitStack() as clusters:

        def start_new_cluster(**options):
            directory = tmp_path_factory.mktemp("cluster")
            clusters.callback(remove_cluster_data, directory)
            return clusters.enter_context(run_cluster(directory, **options))

        yield start_new_cluster


@pytest.fixture
def cluster(create_cluster):
    """One pair with a spare."""
    return create_cluster()
