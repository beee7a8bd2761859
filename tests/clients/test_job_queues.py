"""pg-boss, graphile-worker and Kysely's migrator. The assertions are in node/job_queues.js."""

import subprocess

import pytest


@pytest.mark.parametrize("name", ["runPgBoss", "runGraphileWorker", "runKyselyMigrator"])
def test_library_works_through_three_takeovers(cluster, node_directory, name):
    command = ["timeout", "90", "node", node_directory / "job_queues.js", cluster.uri, name]
    kill_count = 0
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as process:
        for line in process.stdout:
            assert line == "ready\n"
            cluster.kill_node("primary")
            cluster.start_processes()
            cluster.wait_until_in_sync()
            kill_count += 1
            print(file=process.stdin, flush=True)
    assert (process.returncode, kill_count) == (0, 3)
