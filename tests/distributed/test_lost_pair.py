"""A lost pair can be abandoned whatever the state of the other pairs."""

import subprocess

import pytest
from distributed_database import sell_seat
from holdfast_tools.cluster import HOLDFAST_PROGRAM, run_holdfast, wait_until
from node_tools import kill_nodes
from postgres_tools import query_value
from psycopg import errors
from recovery_tools import run_command

WAITING_SESSIONS = "FROM pg_stat_activity WHERE wait_event_type = 'Lock'"
TERMINATION_QUERY = f"SELECT count(pg_terminate_backend(pid)) {WAITING_SESSIONS}"


def count_lock_waits(database, pair_index):
    return database.query_pair(pair_index, f"SELECT count(*) {WAITING_SESSIONS}")


def abandon_pairs(database, pair_numbers):
    with database.open_connection() as administrator:
        sell_seat(administrator, database.keys[0], "Bob")  # Its session moves to the first pair.
        administrator.execute("SET holdfast.compare_catalogs = off")
        for number in pair_numbers:
            administrator.execute(f"SELECT holdfast_abandon_pair({number})")
    with database.open_connection() as connection:
        connection.execute("CREATE TABLE refunds (id int PRIMARY KEY)")
        assert query_value(connection, "SELECT count(*) FROM seats WHERE owner = 'Bob'") == 1


def test_abandonment_cancels_an_unfinished_addition(create_database):
    database = create_database(2, spares=0, pool_nodes=2)
    cluster = database.cluster
    options = ["--data-dir", cluster.directory]
    password_option = f"--password-file={cluster.directory / 'secrets/password'}"
    run_command(cluster, "pair", "create", "pair3", "--spares=0")
    addition = ["database", "add-pair", "rail", "--pair=pair3", password_option, *options]
    with database.open_connection() as blocker:
        blocker.execute("BEGIN; SELECT count(*) FROM seats")
        with subprocess.Popen([HOLDFAST_PROGRAM, *addition]) as command:
            try:
                wait_until(lambda: any(count_lock_waits(database, index) for index in (0, 1)))
            finally:
                command.kill()
        for index in 0, 1:
            database.query_pair(index, TERMINATION_QUERY)
    kill_nodes(cluster, cluster.fetch_pair(1).nodes)
    abandon_pairs(database, [2])
    wait_until(lambda: "pair3" not in run_holdfast("database", "list", *options).stdout)


@pytest.mark.xfail(
    strict=True,
    raises=errors.TransactionRollback,
    reason="an abandonment sends the shard map to every other active pair",
)
def test_two_lost_pairs_are_abandoned(create_database):
    database = create_database(3, spares=0)
    cluster = database.cluster
    kill_nodes(cluster, cluster.fetch_pair(1).nodes + cluster.fetch_pair(2).nodes)
    abandon_pairs(database, [2, 3])
