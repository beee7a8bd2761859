"""An abandoned pair acknowledges no commit, even to a gateway that never learns of its removal."""

import os
import signal
import time
from concurrent.futures import wait
from contextlib import ExitStack, contextmanager

import pytest
from blocked_commit import create_scans, start_blocked_commit
from distributed_database import fetch_owners, sell_seat
from holdfast_tools.cluster import (
    find_serving_process,
    kill_serving_process,
    run_holdfast,
    wait_until,
)
from node_tools import kill_nodes
from postgres_tools import query_value, start_call
from psycopg import errors
from psycopg.conninfo import make_conninfo
from recovery_tools import run_nodes

INSERT = "INSERT INTO seats VALUES (%s, 99, 'Ada')"
ABANDONMENT = "SELECT holdfast_abandon_pair(2)"


@contextmanager
def abandon_second_pair(database, pair_state):
    """The gateway gets no further directory. The pair's nodes run again within the block."""
    cluster = database.cluster
    nodes = cluster.fetch_pair(1).nodes
    etcd_pid = cluster.fetch_status()["etcd"]["pid"]
    with database.open_connection() as administrator:
        sell_seat(administrator, database.keys[0], "Bob")  # Its session moves to the first pair.
        administrator.execute("SET holdfast.compare_catalogs = off")
        if pair_state == "killed":
            kill_nodes(cluster, nodes)
        os.kill(etcd_pid, signal.SIGKILL)
        paused_nodes = nodes if pair_state == "paused" else []
        for node in paused_nodes:
            node.send_signal(signal.SIGSTOP)
        try:
            administrator.execute(ABANDONMENT)
        finally:
            for node in paused_nodes:
                node.send_signal(signal.SIGCONT)
    with run_nodes(cluster, nodes if pair_state == "killed" else []):
        yield


def insert_seat(connection, key):
    connection.execute(INSERT, [key], prepare=True)


@pytest.mark.parametrize("pair_state", ["running", "paused", "killed"])
def test_acknowledged_insert_is_on_the_first_pair(create_database, pair_state):
    database = create_database(2, spares=0)
    key = database.keys[1]
    with database.open_connection() as connection:
        # The gateway then sends this statement to the second pair, without asking the first.
        insert_seat(connection, key)
        connection.execute("DELETE FROM seats WHERE service_id = %s AND seat = 99", [key])
        sell_seat(connection, database.keys[0], "Bob")
        with abandon_second_pair(database, pair_state):
            for _ in range(20):
                try:
                    insert_seat(connection, key)
                    break
                except errors.TransactionRollback:
                    pass
            assert database.query_pair(0, "SELECT count(*) FROM seats WHERE seat = 99") == 1


@pytest.mark.parametrize("pair_state", ["running", "paused"])
def test_open_transaction_does_not_commit(create_database, pair_state):
    database = create_database(2, spares=0)
    with database.open_connection() as connection:
        connection.execute("BEGIN")
        insert_seat(connection, database.keys[1])
        with abandon_second_pair(database, pair_state):
            with pytest.raises(errors.TransactionRollback, match="abandoned"):
                connection.execute("COMMIT")


def test_pair_commits_after_a_rolled_back_abandonment(create_database):
    database = create_database(2, spares=0)
    with database.open_connection() as connection:
        connection.execute("SET holdfast.compare_catalogs = off")
        with connection.transaction(force_rollback=True):
            connection.execute(ABANDONMENT)
        insert_seat(connection, database.keys[1])
        assert query_value(connection, "SELECT count(*) FROM seats WHERE seat = 99") == 1
    assert database.query_pair(1, "SELECT count(*) FROM seats WHERE seat = 99") == 1


@contextmanager
def pause_processes(process_ids):
    for process_id in process_ids:
        os.kill(process_id, signal.SIGSTOP)
    try:
        yield
    finally:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the pair cannot tell this from an outage"
)
def test_pair_that_cannot_reach_the_first_acknowledges_no_lost_insert(create_database):
    database = create_database(2, spares=0)
    cluster, key = database.cluster, database.keys[1]
    first_pids = [node.pid for node in cluster.fetch_pair(0).nodes]
    nodes = cluster.fetch_pair(1).nodes
    connection, administrator = database.open_connection(), database.open_connection()
    sell_seat(administrator, database.keys[0], "Bob")
    administrator.execute("SET holdfast.compare_catalogs = off")
    connection.execute("BEGIN")
    insert_seat(connection, key)
    with ExitStack() as first_pause:
        with pause_processes([node.pid for node in nodes]):
            os.kill(cluster.fetch_status()["etcd"]["pid"], signal.SIGKILL)
            administrator.execute(ABANDONMENT)
            first_pause.enter_context(pause_processes(first_pids))
        commit = start_call(connection.execute, "COMMIT")
        wait([commit], timeout=20)
    assert commit.exception(timeout=60) is not None


@contextmanager
def resume_abandoned_pair_without_the_first(database):
    """The gateway learns of the last pair's abandonment, and that pair does not."""
    cluster, pair_count = database.cluster, len(database.keys)
    first_pids = [node.pid for node in cluster.fetch_pair(0).nodes]
    administrator = database.open_connection()
    sell_seat(administrator, database.keys[0], "Bob")
    administrator.execute("SET holdfast.compare_catalogs = off")
    with ExitStack() as first_pause:
        last_nodes = cluster.fetch_pair(pair_count - 1).nodes
        with pause_processes([node.pid for node in last_nodes if node.pid]):
            administrator.execute(f"SELECT holdfast_abandon_pair({pair_count})")
            wait_until(
                lambda: f"pair{pair_count}"
                not in run_holdfast("database", "list", "--data-dir", cluster.directory).stdout
            )
            time.sleep(3)  # The gateway reads the directory.
            first_pause.enter_context(pause_processes(first_pids))
        yield


@pytest.mark.parametrize(
    "writer", ["insert", "query", "call", "do", "savepoint", "restarted_gateway"]
)
def test_gateway_with_etcd_acknowledges_no_commit_of_an_abandoned_pair(create_database, writer):
    database = create_database(2, spares=0)
    insert = INSERT % database.keys[1]
    connection = database.open_connection()
    connection.execute(f"CREATE PROCEDURE add_seat() LANGUAGE sql AS $${insert}$$")
    sell_seat(connection, database.keys[1], "Bob")  # Its session moves to the second pair.
    statements = {
        "query": f"WITH sale AS ({insert}) SELECT",
        "call": "CALL add_seat()",
        "do": f"DO $$BEGIN {insert}; END$$",
    }
    connection.execute("BEGIN")
    connection.execute(statements.get(writer, insert))
    if writer == "restarted_gateway":
        kill_serving_process(database.cluster.fetch_status()["gateways"][0]["pid"])
    commit = "SAVEPOINT sale; ROLLBACK TO sale; COMMIT" if writer == "savepoint" else "COMMIT"
    with resume_abandoned_pair_without_the_first(database):
        error = start_call(connection.execute, commit).exception(timeout=60)
    assert "pair 2 has left the database" in str(error)


def start_commit_and_sleep(database, connection):
    """Returns once the second pair has committed. The request ends with a cancel."""
    key = database.keys[1]
    sell_seat(connection, key, "Bob")  # Its session moves to the second pair.
    script = f"BEGIN; {INSERT % key}; COMMIT; SELECT pg_sleep(100)"
    request = start_call(connection.execute, script)
    wait_until(lambda: database.query_pair(1, "SELECT count(*) FROM seats WHERE owner = 'Ada'"))
    return request


@pytest.mark.parametrize("has_takeover", [False, True])
@pytest.mark.parametrize("removal", ["drain", "abandonment"])
def test_removal_after_the_commit_of_a_running_request(create_database, removal, has_takeover):
    database = create_database(2, spares=int(has_takeover))
    cluster = database.cluster
    connection = database.open_connection()
    request = start_commit_and_sleep(database, connection)
    if has_takeover:
        cluster.find_node("primary", 1).send_signal(signal.SIGKILL)
        sell_seat(database.open_connection(), database.keys[1], "Bob", seat=2)  # Needs a standby.
    if removal == "drain":
        options = ["--pair=pair2", f"--password-file={cluster.directory / 'secrets/password'}"]
        run_holdfast("database", "drain-pair", "rail", *options, "--data-dir", cluster.directory)
        time.sleep(3)  # The gateway reads the directory.
        connection.cancel()
        assert isinstance(request.exception(timeout=60), errors.QueryCanceled)
        assert query_value(connection, "SELECT count(*) FROM seats WHERE owner = 'Ada'") == 1
    else:
        with resume_abandoned_pair_without_the_first(database):
            connection.cancel()
            assert "pair 2 has left the database" in str(request.exception(timeout=60))


def test_coordinator_refuses_an_abandoned_participant(create_database):
    database = create_database(3, spares=0)
    connection = database.open_connection()
    connection.execute("BEGIN")
    for key in database.keys[2], database.keys[1]:  # The second pair coordinates.
        sell_seat(connection, key, "Ada")
    with resume_abandoned_pair_without_the_first(database):
        with pytest.raises(errors.TransactionRollback, match="abandoned"):
            connection.execute("COMMIT")
    assert fetch_owners(connection, [database.keys[1]]) == [None]


@pytest.mark.parametrize("has_standby", [True, False])
def test_late_decision_of_an_abandoned_coordinator_is_refused(create_database, has_standby):
    """Without its standby, the second pair is still prepared when the decision arrives."""
    database = create_database(3, spares=0, gateways=2)
    cluster = database.cluster
    create_scans(database)
    cluster.restart_with_node_options(session_grace_period="120s")
    first_host, second_host = (str(cluster.directory / f"run/gateway{number}") for number in (1, 2))
    connection = database.open_connection(host=first_host)
    blocker, administrator = (database.open_connection(host=second_host) for _ in range(2))
    database.pair_uris = [make_conninfo(uri, host=second_host) for uri in database.pair_uris]
    sell_seat(administrator, database.keys[0], "Bob", seat=2)
    administrator.execute("SET holdfast.compare_catalogs = off")
    administrator.execute("SET holdfast.roll_back_in_doubt = on")
    gateway_pid = cluster.fetch_status()["gateways"][0]["pid"]
    node_pids = [[node.pid for node in cluster.fetch_pair(index).nodes] for index in range(3)]
    commit = start_blocked_commit(database, connection, blocker)
    with pause_processes([gateway_pid, find_serving_process(gateway_pid)]), ExitStack() as stack:
        with pause_processes(node_pids[0] + node_pids[1]):
            time.sleep(0.2)  # The coordinator answers the participants' last queries.
            blocker.execute("COMMIT")
            wait_until(lambda: database.query_pair(2, "SELECT count(*) FROM scans") == 1)
            stack.enter_context(pause_processes(node_pids[2]))
        second_standby = cluster.find_node("standby", 1)
        administrator.execute("SELECT holdfast_abandon_pair(3)")
        if not has_standby:
            second_standby.send_signal(signal.SIGKILL)
        wait_until(lambda: database.query_pair(0, "SELECT count(*) FROM pg_prepared_xacts") == 0)
    wait([commit], timeout=8)  # The second pair's attempt to roll back expires within that time.
    cluster.start_processes()
    assert fetch_owners(administrator, database.keys[:2]) == [None, None]
    with pytest.raises(errors.OperationalError, match="abandoned while it coordinated"):
        commit.result(timeout=30)


def test_restarted_pair_does_not_report_its_last_commit(create_database):
    database = create_database(2, spares=0)
    cluster = database.cluster
    nodes = cluster.fetch_pair(1).nodes
    connection, administrator = database.open_connection(), database.open_connection()
    sell_seat(administrator, database.keys[0], "Bob")
    administrator.execute("SET holdfast.compare_catalogs = off")
    connection.execute("BEGIN")
    insert_seat(connection, database.keys[1])
    cluster.find_node("standby", 1).send_signal(signal.SIGSTOP)
    commit = start_call(connection.execute, "COMMIT")
    time.sleep(0.05)  # The primary writes the commit record, and cannot publish it.
    kill_nodes(cluster, nodes)
    os.kill(cluster.fetch_status()["etcd"]["pid"], signal.SIGKILL)
    administrator.execute(ABANDONMENT)
    with run_nodes(cluster, nodes):
        assert isinstance(commit.exception(timeout=60), errors.OperationalError)


def test_commit_with_an_earlier_vote_fails_after_the_abandonment(create_database):
    database = create_database(2, spares=0)
    first_key, second_key = database.keys
    create_scans(database)
    administrator, buyer, blocker = (database.open_connection() for _ in range(3))
    sell_seat(administrator, first_key, "Bob", seat=2)  # Its session moves to the first pair.
    administrator.execute("SET holdfast.compare_catalogs = off")
    blocker.execute("BEGIN")
    blocker.execute(f"SELECT FROM seats WHERE service_id = {first_key} AND seat = 1 FOR UPDATE")
    buyer.execute("BEGIN")
    buyer.execute(INSERT, [second_key])
    buyer.execute(f"INSERT INTO scans VALUES ({first_key}, 1)")  # Its deferred check waits.
    commit = start_call(buyer.execute, "COMMIT")
    database.wait_for_waiters(0, 1)
    start_call(administrator.execute, ABANDONMENT).result(timeout=60)
    blocker.execute("ROLLBACK")
    assert isinstance(commit.exception(timeout=60), errors.TransactionRollback)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the abandonment gate exempts DDL")
def test_transaction_with_ddl_does_not_commit_during_the_abandonment(create_database):
    database = create_database(2, spares=0)
    administrator, migration = database.open_connection(), database.open_connection()
    sell_seat(administrator, database.keys[0], "Bob")  # Its session moves to the first pair.
    administrator.execute("SET holdfast.compare_catalogs = off")
    migration.execute("BEGIN")
    migration.execute(INSERT, [database.keys[1]])
    migration.execute("CREATE TABLE refunds (id int)")
    abandonment = start_call(administrator.execute, ABANDONMENT)
    time.sleep(3)  # The pair stops committing within the 5 s of the abandonment.
    error = start_call(migration.execute, "COMMIT").exception(timeout=60)
    abandonment.result(timeout=60)
    assert isinstance(error, errors.TransactionRollback)
