"""A step of one node's wall clock changes no commit time, and expires nothing."""

import os
import struct
from contextlib import contextmanager
from datetime import timedelta

import pytest
from archive_tools import Archive
from distributed_database import make_cluster_options
from holdfast_tools.cluster import HOLDFAST_PROGRAM, wait_until
from numbered_commits import get_time, run_writers
from postgres_tools import query_value
from recovery_tools import commit_sale

INJECTOR_LIBRARY = HOLDFAST_PROGRAM.parent / "tests/fault/libclock_fault_injector.so"
STEP = timedelta(days=40)


@pytest.fixture
def advance_clock(monkeypatch, tmp_path):
    """A context manager that moves the clock of a node that was started after this fixture."""
    assert INJECTOR_LIBRARY.exists(), "build the target clock_fault_injector"
    path = tmp_path / "clock_fault"
    path.write_bytes(struct.pack("qq", 0, int(STEP.total_seconds())))
    monkeypatch.setenv("HOLDFAST_CLOCK_FAULT_FILE", str(path))
    monkeypatch.setenv("LD_PRELOAD", str(INJECTOR_LIBRARY))
    asan_options = os.environ.get("ASAN_OPTIONS", "")
    monkeypatch.setenv("ASAN_OPTIONS", f"{asan_options}:verify_asan_link_order=0")

    @contextmanager
    def advance_node_clock(node):
        with path.open("r+b", buffering=0) as file:
            os.pwrite(file.fileno(), struct.pack("q", node.pid), 0)
            try:
                yield
            finally:
                os.pwrite(file.fileno(), struct.pack("q", 0), 0)

    return advance_node_clock


def test_restores_are_exact_after_steps_of_the_primary(advance_clock, create_cluster, tmp_path):
    cluster = create_cluster(spares=0)
    archive = Archive(tmp_path / "archive")
    commit_sale(cluster, 1)
    archive.enable_for(cluster, "--retention=4s")
    wait_until(lambda: len(archive.list_objects("base")) > 1)
    archive.enable_for(cluster)
    early_time = get_time()
    primary = cluster.find_node("primary")
    with run_writers(cluster) as commits:
        for _ in range(5):
            commits.wait_for_more()
            with advance_clock(primary):
                commits.wait_for_more()
        commits.wait_for_more()
        target_time = get_time()
        commits.wait_for_more()
    assert archive.wait_until_current() < get_time()

    with archive.run_restored_cluster(target_time) as restored:
        commits.check_restore(restored, target_time, target_time)
    assert archive.restore_sales(early_time) == [1]


@pytest.mark.parametrize("pair_index", [0, 1])
def test_restore_time_ignores_one_clock(advance_clock, create_cluster, pair_index):
    cluster = create_cluster(**make_cluster_options(2, spares=0))
    connection = cluster.open_connection()
    with advance_clock(cluster.find_node("primary", pair_index)):
        restore_time = query_value(connection, "SELECT holdfast_create_restore_time()")
    assert restore_time < get_time() + STEP / 2
