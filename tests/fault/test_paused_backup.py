"""A backup survives a pause that outlasts the node's handshake timeout."""

import subprocess

from holdfast_tools.cluster import HOLDFAST_PROGRAM

PAUSE_US = 2_600_000


def test_backup_is_paused_after_its_last_connect(cluster, tmp_path):
    def trace_backup(name, *options):
        trace_path = tmp_path / f"{name}.trace"
        tracer = ["strace", "--trace=connect", f"--output={trace_path}", *options]
        tracer.append("--env=LSAN_OPTIONS=detect_leaks=0")  # It cannot run in a traced process.
        arguments = ["backup", "--data-dir", cluster.directory, "--output", tmp_path / name]
        result = subprocess.run([*tracer, HOLDFAST_PROGRAM, *arguments], capture_output=True)
        assert result.returncode == 0, result.stderr
        return trace_path.read_text()

    connect_count = trace_backup("first").count("connect(")
    trace_backup("paused", f"--inject=connect:delay_exit={PAUSE_US}:when={connect_count}")
