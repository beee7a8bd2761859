"""An abandonment rolls back no COMMIT that may have succeeded, unless the administrator agrees."""

import signal
import time

import pytest
from blocked_commit import create_scans, start_blocked_commit
from distributed_database import fetch_owners, sell_seat
from holdfast_tools.cluster import wait_until
from node_tools import kill_nodes
from postgres_tools import query_value, start_call
from psycopg import errors
from recovery_tools import run_nodes

ABANDONMENT = "SELECT holdfast_abandon_pair(3)"
PREPARED_COUNT_QUERY = "SELECT count(*) FROM pg_prepared_xacts"


def start_blocked_sale(database, participant_index, connection, blocker):
    """Return a COMMIT that has the vote of its one participant. The third pair coordinates it."""
    key = database.keys[2]
    blocker.execute(f"BEGIN; SELECT FROM seats WHERE service_id = {key} FOR UPDATE")
    connection.execute("BEGIN")
    sell_seat(connection, database.keys[participant_index], "Ada")
    connection.execute(f"INSERT INTO scans VALUES ({key}, 1)")
    commit = start_call(connection.execute, "COMMIT")
    database.wait_for_waiters(2, 1)
    return commit


def open_administrator_connection(database):
    connection = database.open_connection()
    connection.execute("SET holdfast.compare_catalogs = off")
    return connection


@pytest.mark.parametrize("participant_index, is_coordinator_lost", [(0, False), (1, True)])
def test_commit_without_a_participant_is_kept(
    create_database, participant_index, is_coordinator_lost
):
    database = create_database(3, spares=0)
    cluster, blocker = database.cluster, database.open_connection()
    create_scans(database)
    participant_nodes = cluster.fetch_pair(participant_index).nodes
    coordinator_nodes = cluster.fetch_pair(2).nodes
    commit = start_blocked_sale(database, participant_index, database.open_connection(), blocker)
    kill_nodes(cluster, participant_nodes)
    blocker.execute("COMMIT")
    commit.result(timeout=60)
    kill_nodes(cluster, coordinator_nodes)
    with run_nodes(cluster, participant_nodes):
        with database.open_pair_connection(participant_index) as pair_connection:
            name = query_value(pair_connection, "SELECT gid FROM pg_prepared_xacts")
            administrator = open_administrator_connection(database)
            with pytest.raises(errors.ObjectNotInPrerequisiteState, match=name):
                administrator.execute(ABANDONMENT)
            if is_coordinator_lost:
                pair_connection.execute(f"COMMIT PREPARED '{name}'")
        with run_nodes(cluster, [] if is_coordinator_lost else coordinator_nodes):
            administrator.execute(ABANDONMENT)
            assert fetch_owners(administrator, [database.keys[participant_index]]) == ["Ada"]


def test_abandonment_waits_for_the_decision_of_a_running_coordinator(create_database):
    database = create_database(3, spares=0)
    connection, blocker = database.open_connection(), database.open_connection()
    create_scans(database)
    commit = start_blocked_sale(database, 1, connection, blocker)
    administrator = open_administrator_connection(database)
    sell_seat(administrator, database.keys[0], "Bob")  # Its session moves to the first pair.
    abandonment = start_call(administrator.execute, ABANDONMENT)
    with pytest.raises(TimeoutError):
        abandonment.result(timeout=6)
    connection.cancel()
    abandonment.result(timeout=60)
    assert isinstance(commit.exception(timeout=60), errors.QueryCanceled)
    assert fetch_owners(administrator, [database.keys[1]]) == [None]


def test_evidence_of_a_commit_outlasts_the_other_participant(create_database):
    database = create_database(3, spares=0)
    cluster = database.cluster
    create_scans(database)
    connection, blocker = database.open_connection(), database.open_connection()
    second_nodes, coordinator_nodes = (cluster.fetch_pair(index).nodes for index in (1, 2))
    commit = start_blocked_commit(database, connection, blocker)
    kill_nodes(cluster, second_nodes)
    blocker.execute("COMMIT")
    commit.result(timeout=60)
    kill_nodes(cluster, coordinator_nodes)
    with run_nodes(cluster, second_nodes):
        assert database.query_pair(1, PREPARED_COUNT_QUERY) == 1
        administrator = open_administrator_connection(database)
        administrator.execute("SET holdfast.roll_back_in_doubt = on")
        administrator.execute(ABANDONMENT)
    time.sleep(12)  # The first pair compacts its ledger every 10 s.
    with run_nodes(cluster, second_nodes):
        wait_until(lambda: database.query_pair(1, PREPARED_COUNT_QUERY) == 0)
        assert fetch_owners(database.open_connection(), database.keys[:2]) == ["Ada", "Ada"]


def lose_coordinator(database, participant_index, statement):
    """Leave a transaction in doubt that has run `statement` on one of its participants."""
    cluster, connection = database.cluster, database.open_connection()
    connection.execute("BEGIN")
    sell_seat(connection, database.keys[participant_index], "Ada")
    connection.execute(statement)
    sell_seat(connection, database.keys[2], "Ada")
    primary = cluster.find_node("primary", 2)
    kill_nodes(cluster, [cluster.find_node("standby", 2)])  # The decision waits for a standby.
    start_call(connection.execute, "COMMIT")
    wait_until(lambda: all(database.query_pair(index, PREPARED_COUNT_QUERY) for index in (0, 1)))
    primary.send_signal(signal.SIGKILL)


@pytest.mark.parametrize(
    "participant_index, statement",
    [
        (0, "INSERT INTO stations VALUES ('KGX')"),
        (1, "SELECT count(*) FROM seats WHERE owner = 'Bob'"),
    ],
)
def test_branch_of_all_pairs_does_not_block_the_abandonment(
    create_database, participant_index, statement
):
    database = create_database(3, spares=0)
    lose_coordinator(database, participant_index, statement)
    administrator = open_administrator_connection(database)
    administrator.execute("SET holdfast.roll_back_in_doubt = on; SET lock_timeout = '10s'")
    administrator.execute(ABANDONMENT)
    assert fetch_owners(administrator, database.keys[:2]) == [None, None]


def test_waiter_for_a_branch_does_not_block_the_abandonment(create_database):
    database = create_database(3, spares=0)
    waiter, administrator = database.open_connection(), open_administrator_connection(database)
    sell_seat(waiter, database.keys[0], "Bob", seat=2)  # Its next statement begins on this pair.
    statement = f"UPDATE seats SET owner = 'Ada' WHERE service_id = {database.keys[1]} AND seat = 1"
    lose_coordinator(database, 0, statement)
    update = start_call(waiter.execute, "UPDATE seats SET owner = 'Eve' WHERE seat = 1")
    database.wait_for_waiters(0, 1)
    administrator.execute("SET holdfast.roll_back_in_doubt = on; SET lock_timeout = '10s'")
    administrator.execute(ABANDONMENT)
    owner = None if update.exception(timeout=60) else "Eve"
    assert fetch_owners(administrator, database.keys[:2]) == [owner, owner]


def test_open_ddl_does_not_commit_after_the_abandonment(create_database):
    database = create_database(3, spares=0)
    create_scans(database)
    migration, buyer, blocker = (database.open_connection() for _ in range(3))
    administrator = open_administrator_connection(database)
    migration.execute(f"BEGIN; INSERT INTO seats VALUES ({database.keys[2]}, 103)")
    migration.execute("CREATE ROLE agent")
    migration.execute(f"INSERT INTO seats VALUES ({database.keys[0]}, 101)")
    key = database.keys[2]
    blocker.execute(f"BEGIN; SELECT FROM seats WHERE service_id = {key} AND seat = 1 FOR UPDATE")
    buyer.execute("BEGIN; INSERT INTO stations VALUES ('KGX')")
    buyer.execute(f"INSERT INTO scans VALUES ({key}, 1)")
    start_call(buyer.execute, "COMMIT")
    database.wait_for_waiters(2, 1)
    administrator.execute("SET holdfast.roll_back_in_doubt = on; SET lock_timeout = '10s'")
    administrator.execute(ABANDONMENT)
    with pytest.raises(errors.OperationalError):
        migration.execute("COMMIT")
    assert query_value(administrator, "SELECT count(*) FROM seats WHERE seat > 100") == 0


@pytest.mark.parametrize(
    "statement", ["SELECT create_distributed_table('refunds', 'id')", "CREATE SEQUENCE numbers"]
)
def test_branch_that_changes_the_catalog_is_named(create_database, statement):
    database = create_database(3, spares=0)
    database.open_connection().execute("CREATE TABLE refunds (id int PRIMARY KEY)")
    lose_coordinator(database, 0, statement)
    administrator = open_administrator_connection(database)
    administrator.execute("SET holdfast.roll_back_in_doubt = on; SET lock_timeout = '10s'")
    name = database.query_pair(0, "SELECT gid FROM pg_prepared_xacts")
    with pytest.raises(errors.ObjectNotInPrerequisiteState, match=name):
        administrator.execute(ABANDONMENT)
    for pair_index in 0, 1:
        database.open_pair_connection(pair_index).execute(f"ROLLBACK PREPARED '{name}'")
    administrator.execute(ABANDONMENT)
