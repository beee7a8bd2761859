"""Backups and restores that are interrupted, and the syncs that a power failure needs."""

import re
import shutil
import signal
import subprocess

import pytest
from archive_tools import Archive
from holdfast_tools.cluster import HOLDFAST_PROGRAM, Cluster, run_holdfast, wait_until
from holdfast_tools.ports import reserve_ports
from large_table import LargeTable
from recovery_tools import commit_sale, list_sales, run_command

needs_strace = pytest.mark.skipif(not shutil.which("strace"), reason="strace is not installed")
RENAMES = "rename,renameat2"  # The files of a node are renamed with renameat.


def run_until_renamed(path, *arguments):
    """Run holdfast, and kill it as it is about to rename `path`."""
    options = ["-f", "-o/dev/null", "-P", path, f"-einject={RENAMES}:error=EIO:signal=KILL"]
    command = ["strace", *options, HOLDFAST_PROGRAM, *map(str, arguments)]
    assert subprocess.run(command, check=False, timeout=60).returncode != 0


def trace_synced_paths(trace_path, *arguments):
    """Run holdfast, and return the paths that it has synced, without its children."""
    # LeakSanitizer cannot run in a traced process.
    options = ["-y", "-o", trace_path, "-etrace=fsync", "-ELSAN_OPTIONS=detect_leaks=0"]
    subprocess.run(["strace", *options, HOLDFAST_PROGRAM, *map(str, arguments)], check=True)
    return re.findall(r"fsync\(\d+<(.*?)>\)", trace_path.read_text())


@pytest.fixture
def backup_path(cluster, tmp_path):
    commit_sale(cluster, 1)
    run_command(cluster, "backup", "--output", tmp_path / "backup")
    return tmp_path / "backup"


@pytest.fixture
def new_cluster(tmp_path):
    with reserve_ports(12) as port:
        yield Cluster(tmp_path / "new", port)
        run_holdfast("cluster", "stop", "--data-dir", tmp_path / "new")


@needs_strace
@pytest.mark.parametrize("is_repeated", [True, False])
def test_interrupted_restore_is_completed(backup_path, new_cluster, is_repeated):
    options = ["--buffer-pool=32MB", f"--restore={backup_path}"]
    directory = new_cluster.directory
    start = ["cluster", "start", "--data-dir", directory, "--port", new_cluster.port]
    run_until_renamed(directory / "restore.partial/pair1", *start, *options)
    assert "creates a new cluster" in run_holdfast(*start, "--restore=other").stderr
    new_cluster.start_processes(*options[: 1 + is_repeated])
    assert list_sales(new_cluster) == [1]
    assert "creates a new cluster" in run_holdfast(*start, *options).stderr


@needs_strace
def test_interrupted_restore_keeps_the_voter_files(cluster, backup_path, tmp_path):
    cluster.stop_processes()
    directory, partial_directory = tmp_path / "node", tmp_path / "node.partial"
    shutil.copytree(cluster.directory / "data/arbiter1", directory)
    votes = {path: path.read_bytes() for path in directory.glob("voter-*")}
    arguments = ["restore", "--input", backup_path, "--node-dir", directory]
    run_until_renamed(partial_directory, *arguments)
    shutil.rmtree(partial_directory)
    run_holdfast(*arguments).check_returncode()
    assert votes and votes == {path: path.read_bytes() for path in directory.glob("voter-*")}
    assert not partial_directory.exists()


@needs_strace
def test_replica_syncs_its_certificates(cluster, new_cluster, tmp_path):
    arguments = ["cluster", "start", "--data-dir", new_cluster.directory, "--buffer-pool=32MB"]
    arguments += ["--port", new_cluster.port, "--replica-of", cluster.directory]
    synced_paths = trace_synced_paths(tmp_path / "trace", *arguments)
    assert set(map(str, new_cluster.directory.glob("secrets/tls/**/*"))) <= set(synced_paths)


@needs_strace
def test_expiry_syncs_the_removal_of_a_base_before_that_of_its_log(cluster, tmp_path):
    archive = Archive(tmp_path / "archive")
    archive.enable_for(cluster, "--retention=6s")
    wait_until(lambda: len(archive.list_objects("base")) > 1)
    archive.enable_for(cluster)
    for _ in range(2):
        archive.wait_until_current()
    cluster.stop_processes()
    arguments = ["archive", "expire", "--url", archive.url, "--retention=1ms"]
    kinds = re.findall(
        r"-\w+/(base|log)\b", " ".join(trace_synced_paths(tmp_path / "trace", *arguments))
    )
    assert kinds[0] == "base" and kinds[-1] == "log"


def test_backup_leaves_a_node_that_stops_answering(cluster, tmp_path):
    LargeTable(cluster, size_mib=40)
    path = tmp_path / "backup"
    spare = cluster.find_node("spare")
    arguments = [HOLDFAST_PROGRAM, "backup", "--data-dir", cluster.directory, "--output", path]
    with subprocess.Popen(arguments) as command:
        while not path.with_suffix(".partial").exists() and command.poll() is None:
            pass
        spare.send_signal(signal.SIGSTOP)
        try:
            assert command.wait(120) == 0
        finally:
            spare.send_signal(signal.SIGCONT)


def test_start_replaces_the_data_of_an_etcd_that_never_served(tmp_path):
    with reserve_ports(12) as port:
        cluster = Cluster(tmp_path / "cluster", port)
        arguments = ["cluster", "start", "--data-dir", cluster.directory, f"--port={port}"]
        result = subprocess.run(
            [HOLDFAST_PROGRAM, *arguments], env={"PATH": "/absent"}, capture_output=True, text=True
        )
        assert "install etcd" in result.stderr
        wal_directory = cluster.directory / "data/etcd/member/wal"
        wal_directory.mkdir(parents=True)
        (wal_directory / "0000000000000000-0000000000000000.wal").touch()
        try:
            cluster.start_processes()
            commit_sale(cluster, 1)
        finally:
            cluster.stop_processes()
