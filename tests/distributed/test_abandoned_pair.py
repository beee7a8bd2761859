"""An abandoned pair acknowledges no commit, even to a gateway that never learns of its removal."""

import os
import signal
from contextlib import contextmanager

import pytest
from distributed_database import sell_seat
from node_tools import kill_nodes
from postgres_tools import query_value
from psycopg import errors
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
