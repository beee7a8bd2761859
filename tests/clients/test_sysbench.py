"""sysbench's oltp_read_write runs unmodified, also through a killed primary."""

import re

import pytest
from holdfast_tools.cluster import wait_until
from postgres_tools import query_value, run_tool, start_call
from psycopg.conninfo import conninfo_to_dict

ROW_COUNT = 5000
THREAD_COUNT = 4
TRANSACTION_COUNT = 1000


def run_sysbench(cluster, command, *options):
    parameters = conninfo_to_dict(cluster.uri)
    return run_tool(
        "sysbench",
        "oltp_read_write",
        "--db-driver=pgsql",
        *(f"--pgsql-{name}={parameters[name]}" for name in ["host", "port", "user", "password"]),
        f"--pgsql-db={parameters['dbname']}",
        f"--table-size={ROW_COUNT}",
        *options,
        command,
    )


@pytest.mark.parametrize(
    "isolation_level, prepare_mode", [("serializable", "auto"), (r"read\ committed", "disable")]
)
def test_runs_through_a_killed_primary(cluster, monkeypatch, isolation_level, prepare_mode):
    monkeypatch.setenv("PGOPTIONS", f"-c default_transaction_isolation={isolation_level}")
    run_sysbench(cluster, "prepare")
    with cluster.open_connection() as connection:
        checksum_query = "SELECT sum(k) FROM sbtest1"
        initial_checksum = query_value(connection, checksum_query)
        run = start_call(
            run_sysbench,
            cluster,
            "run",
            f"--threads={THREAD_COUNT}",
            "--time=0",
            f"--events={TRANSACTION_COUNT}",
            "--rand-type=uniform",
            f"--db-ps-mode={prepare_mode}",
        )
        wait_until(lambda: query_value(connection, checksum_query) != initial_checksum)
        # Every sysbench connection is in a transaction at the kill.
        connection.execute("BEGIN; LOCK TABLE sbtest1")
        cluster.wait_for_lock_waiters(THREAD_COUNT)
        cluster.kill_node("primary")
        connection.execute("COMMIT")

        output = run.result()
        assert re.search(rf"transactions: +{TRANSACTION_COUNT} ", output), output
        assert re.search(r"reconnects: +0 ", output), output
        # Each transaction deletes a row and inserts it again.
        assert query_value(connection, "SELECT count(*) FROM sbtest1") == ROW_COUNT

        run_sysbench(cluster, "cleanup")
        assert query_value(connection, "SELECT to_regclass('sbtest1')") is None
