"""A statement never takes a branch that may have committed elsewhere for an open transaction."""

import signal
import time
from concurrent.futures import wait

import pytest
from blocked_commit import create_scans, start_blocked_commit
from distributed_database import fetch_owners
from holdfast_tools.cluster import wait_until
from node_tools import kill_nodes
from postgres_tools import query_column, query_value, start_call
from psycopg import errors

OVERDUE_AGE_S = 4


def format_claim(key, policy):
    return f"SELECT owner FROM seats WHERE service_id = {key} AND seat = 1 FOR UPDATE {policy}"


def find_other_key(connection, key):
    """Return another key of the same pair."""
    statement = """SELECT min(other) FROM generate_series(1, 60) other
                   WHERE other <> {0} AND holdfast_key_pair(other) = holdfast_key_pair({0})"""
    return query_value(connection, statement.format(key))


def test_nowait_finds_the_commit_on_a_participant_without_a_standby(create_database):
    database = create_database(2, spares=0)
    create_scans(database)
    cluster, key = database.cluster, database.keys[0]
    connection, blocker, observer = (database.open_connection() for _ in range(3))
    commit = start_blocked_commit(database, connection, blocker)
    fetch_owners(observer, [key], seat=2)
    primary, standby = (cluster.find_node(role, 0) for role in ("primary", "standby"))
    kill_nodes(cluster, [standby])
    primary.send_signal(signal.SIGSTOP)
    try:
        blocker.execute("COMMIT")
        commit.result(timeout=30)
    finally:
        primary.send_signal(signal.SIGCONT)
    owners = start_call(query_column, observer, format_claim(key, "NOWAIT"))
    wait([owners], timeout=5)
    cluster.start_processes()
    assert owners.result(timeout=30) == ["Ada"]


def test_branch_in_doubt_delays_only_the_claims_of_its_shard(create_database):
    database = create_database(2)
    create_scans(database)
    cluster, key = database.cluster, database.keys[0]
    connection, blocker, observer = (database.open_connection() for _ in range(3))
    other_key = find_other_key(observer, key)
    commit = start_blocked_commit(database, connection, blocker)
    fetch_owners(observer, [key], seat=2)
    coordinators = cluster.fetch_pair(1).nodes
    try:
        for node in coordinators:
            node.send_signal(signal.SIGSTOP)
        time.sleep(OVERDUE_AGE_S)
        cluster.kill_node("primary", 0)
        database.query_pair(0, "SELECT 1")  # The timeout below starts once the pair serves again.
        claim = start_call(query_column, observer, format_claim(other_key, "SKIP LOCKED"))
        assert claim.result(timeout=1.8) == [None]
        with pytest.raises(errors.LockNotAvailable, match="could not obtain"):
            observer.execute(format_claim(key, "NOWAIT"))
        observer.execute("SET lock_timeout = '200ms'")
        with pytest.raises(errors.LockNotAvailable, match="lock timeout"):
            observer.execute(format_claim(key, "SKIP LOCKED"))
    finally:
        for node in coordinators:
            node.send_signal(signal.SIGCONT)
    blocker.execute("COMMIT")
    commit.result(timeout=30)


def test_claim_skips_the_rows_of_a_long_commit(database):
    with database.open_connection() as connection:
        connection.execute("DROP TABLE IF EXISTS scans")
    create_scans(database)
    connection, blocker, observer = (database.open_connection() for _ in range(3))
    with connection, blocker, observer:
        commit = start_blocked_commit(database, connection, blocker)
        time.sleep(OVERDUE_AGE_S + 0.2)
        assert query_column(observer, format_claim(database.keys[0], "SKIP LOCKED")) == []
        blocker.execute("COMMIT")
        commit.result(timeout=30)
        connection.execute("DROP TABLE scans")


def test_function_has_its_new_body_on_a_pair_that_is_still_prepared(create_database):
    database = create_database(2, spares=0)
    create_scans(database)
    cluster = database.cluster
    definition = "CREATE OR REPLACE FUNCTION get_fare() RETURNS int LANGUAGE plpgsql STABLE AS '{}'"
    query = "SELECT get_fare() FROM seats WHERE service_id = {} AND seat = 2"
    connection, blocker, reader = (database.open_connection() for _ in range(3))
    connection.execute(definition.format("BEGIN RETURN 1; END"))
    reader.execute("BEGIN")
    assert [query_value(reader, query.format(key)) for key in database.keys] == [1, 1]
    reader.execute("COMMIT")
    last_key = database.keys[1]
    blocker.execute(f"BEGIN; SELECT FROM seats WHERE service_id = {last_key} FOR UPDATE")
    connection.execute("BEGIN")
    connection.execute(definition.format("BEGIN RETURN 2; END"))
    connection.execute(f"INSERT INTO scans VALUES ({last_key}, 1)")
    commit = start_call(connection.execute, "COMMIT")
    database.wait_for_waiters(1, 1)
    kill_nodes(cluster, [cluster.find_node("standby", 0)])  # The first pair cannot commit.
    blocker.execute("COMMIT")
    wait_until(lambda: database.query_pair(1, "SELECT get_fare()") == 2)
    reader.execute("BEGIN")
    assert query_value(reader, query.format(last_key)) == 2
    fare = start_call(query_value, reader, query.format(database.keys[0]))
    wait([fare], timeout=2)
    cluster.start_processes()
    assert fare.result(timeout=30) == 2
    reader.execute("COMMIT")
    commit.result(timeout=30)
