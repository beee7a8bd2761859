"""An abandonment rolls back no COMMIT that may have succeeded, unless the administrator agrees."""

import pytest
from blocked_commit import create_scans
from distributed_database import fetch_owners, sell_seat
from node_tools import kill_nodes
from postgres_tools import query_value, start_call
from psycopg import errors
from recovery_tools import run_nodes

ABANDONMENT = "SELECT holdfast_abandon_pair(3)"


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
