"""Transactions across pairs while nodes, gateways and etcd fail."""

import shutil
import time

import pytest
from distributed_database import fetch_owners, sell_seat
from holdfast_tools.cluster import run_holdfast, wait_until
from node_tools import kill_nodes
from postgres_tools import query_value, start_call
from psycopg import errors

PREPARED_COUNT = "SELECT count(*) FROM pg_prepared_xacts"


def start_journey(database):
    """Return a connection whose commit the second pair will coordinate."""
    connection = database.open_connection()
    connection.execute("BEGIN")
    for key in database.keys:
        sell_seat(connection, key, "Ada")
    return connection


def test_open_journey_survives_the_death_of_every_primary(create_database):
    database = create_database(2)
    with start_journey(database) as connection, database.open_connection() as waiter:
        query = f"SELECT seat FROM seats WHERE service_id = {database.keys[0]} ORDER BY seat"
        connection.execute(f"DECLARE seat_map CURSOR FOR {query}")
        assert query_value(connection, "FETCH seat_map") == 1
        report = start_call(query_value, waiter, "SELECT count(owner) FROM seats")
        for pair_index in (0, 1):
            database.cluster.kill_node("primary", pair_index)
        assert fetch_owners(connection, database.keys) == ["Ada", "Ada"]
        assert query_value(connection, "FETCH seat_map") == 2
        connection.execute("COMMIT")
        assert report.result(timeout=10) == 2


@pytest.mark.parametrize(("role", "pair_index"), [("standby", 0), ("standby", 1), ("both", 0)])
def test_commit_is_refused_unless_every_pair_is_in_sync(create_database, role, pair_index):
    database = create_database(2, spares=0)
    with start_journey(database) as connection:
        nodes = database.cluster.fetch_pair(pair_index).nodes
        kill_nodes(database.cluster, [node for node in nodes if role in ("both", node.role)])
        start_time = time.monotonic()
        with pytest.raises(errors.TransactionRollback) as failure:
            connection.execute("COMMIT")
        assert failure.value.sqlstate == "40000" and 4.5 < time.monotonic() - start_time < 8
        database.cluster.start_processes()
        database.wait_until_unlocked()
        assert fetch_owners(connection, database.keys) == [None, None]


def test_branch_in_doubt_keeps_its_locks_until_its_coordinator_returns(create_database):
    database = create_database(2, spares=0, has_tls=True)
    cluster = database.cluster
    connection = start_journey(database)
    cluster.kill_node("standby", 1)
    commit = start_call(connection.execute, "COMMIT")
    wait_until(lambda: database.query_pair(0, PREPARED_COUNT) == 1)
    cluster.kill_gateway()
    cluster.kill_node("primary", 1)
    assert commit.exception(timeout=10)

    primary = cluster.find_node("primary")
    wait_until(lambda: primary.fetch_status()["engine"]["in_doubt_transaction_count"] == 1)
    assert primary.fetch_status()["engine"]["lock_count"] > 0
    assert "in doubt" in run_holdfast("status", "--data-dir", cluster.directory).stdout
    kill_nodes(cluster, cluster.fetch_pair(0).nodes)
    cluster.start_processes()
    database.wait_until_unlocked()
    assert database.query_each_pair("SELECT count(owner) FROM seats") == [0, 0]


def test_database_returns_to_an_empty_etcd(create_database):
    database = create_database(2, spares=0)
    cluster, uris = database.cluster, database.cluster.uris
    cluster.stop_processes()
    shutil.rmtree(cluster.directory / "data/etcd")
    wait_until(lambda: cluster.start_processes() or cluster.uris == uris)
    with start_journey(database) as connection:
        connection.execute("COMMIT")
    assert database.query_each_pair("SELECT count(owner) FROM seats") == [1, 1]


def test_only_new_pairs_can_form_a_database(create_cluster):
    cluster = create_cluster(pairs=3, spares=0, buffer_pool="64MB")
    password_path = cluster.directory / "secrets/password"

    def create_database(name, *pair_names):
        options = ["--data-dir", cluster.directory, "--password-file", password_path]
        return run_holdfast("database", "create", name, *options, "--pairs", *pair_names)

    with cluster.open_connection(2) as connection:
        connection.execute("CREATE TABLE seats (id int)")
        with pytest.raises(errors.ObjectNotInPrerequisiteState, match="not distributed"):
            connection.execute("SELECT create_distributed_table('seats', 'id')")
    earlier_connection = cluster.open_connection()
    assert "objects have been created" in create_database("rail", "pair1", "pair3").stderr
    assert "listed twice" in create_database("rail", "pair1", "pair1").stderr
    assert "already exists" in create_database("pair3", "pair1").stderr
    for _ in range(2):
        assert create_database("rail", "pair1", "pair2").returncode == 0
    assert "another database" in create_database("bus", "pair1").stderr
    with pytest.raises(errors.OperationalError):
        earlier_connection.execute("CREATE TABLE seats (id int)")
    listing = run_holdfast("database", "list", "--data-dir", cluster.directory).stdout
    assert listing.split()[3:] == ["rail", "1", "pair1", "rail", "2", "pair2"]
