"""Prepared transactions and transaction ids through restarts, rejoins, backups and promotions."""

import shutil

import psycopg
import pytest
from holdfast_tools.cluster import run_holdfast, wait_until
from large_table import LargeTable
from node_tools import kill_nodes, promote_node, start_without_waiting
from postgres_tools import query_column, query_value
from recovery_tools import find_nodes, wait_for_last_commit, wait_for_promotion

CONFLICTING_STATEMENTS = [
    "DELETE FROM seats WHERE id = 1",
    "INSERT INTO seats VALUES (15)",
    "TRUNCATE seats",
    "SELECT pg_advisory_xact_lock(7)",
]


def begin_transaction(connection):
    connection.execute("BEGIN")
    return query_value(connection, "SELECT txid_current()")


def prepare_sale(cluster):
    """Return the id of the prepared transaction."""
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE seats (id int PRIMARY KEY, owner text)")
        connection.execute("INSERT INTO seats VALUES (1)")
        transaction_id = begin_transaction(connection)
        connection.execute(
            """UPDATE seats SET owner = 'Ada' WHERE id = 1;
               SELECT FROM seats WHERE id BETWEEN 10 AND 20;
               SELECT pg_advisory_xact_lock(7);
               PREPARE TRANSACTION 'sale'"""
        )
    return transaction_id


def fetch_status(cluster, transaction_id):
    with cluster.open_connection() as connection:
        return query_value(connection, f"SELECT txid_status({transaction_id})")


def check_and_commit_sale(cluster, transaction_id):
    assert fetch_status(cluster, transaction_id) == "in progress"
    with cluster.open_connection() as connection:
        connection.execute("SET lock_timeout = '20ms'")
        for statement in CONFLICTING_STATEMENTS:
            with pytest.raises(psycopg.errors.LockNotAvailable):
                connection.execute(statement)
        assert query_value(connection, "SELECT owner FROM seats") is None
        connection.execute("COMMIT PREPARED 'sale'")
        assert query_value(connection, "SELECT owner FROM seats") == "Ada"
        connection.execute("; ".join(CONFLICTING_STATEMENTS))
    assert fetch_status(cluster, transaction_id) == "committed"


def restart_all_nodes(cluster):
    kill_nodes(cluster, find_nodes(cluster))
    cluster.start_processes()


def test_restart_of_every_node_keeps_locks_and_outcomes(cluster):
    prepared_id = prepare_sale(cluster)
    last_id = prepared_id
    for _ in range(2):
        connection = cluster.open_connection()
        lost_id = begin_transaction(connection)
        assert lost_id > last_id
        restart_all_nodes(cluster)
        assert fetch_status(cluster, lost_id) == "aborted"
        last_id = lost_id
    # The standby has the locks only from an image.
    cluster.kill_node("primary")
    check_and_commit_sale(cluster, prepared_id)


def test_node_with_an_empty_disk_gets_the_transaction_from_a_checkpoint(create_cluster):
    cluster = create_cluster(buffer_pool="16MB")
    cluster.restart_with_node_options(checkpoint_wal_size="8MB")
    prepared_id = prepare_sale(cluster)
    primary, _, spare = find_nodes(cluster)
    prepared_lsn = primary.fetch_status()["stream"]["published_lsn"]
    LargeTable(cluster, size_mib=20)
    wait_until(lambda: primary.fetch_status()["stream"]["checkpoint_lsn"] > prepared_lsn)
    kill_nodes(cluster, [spare])
    shutil.rmtree(spare.data_directory)
    cluster.start_processes()
    promote_node(cluster, spare)
    restart_all_nodes(cluster)
    promote_node(cluster, spare)
    check_and_commit_sale(cluster, prepared_id)


def test_restore_keeps_the_transaction_and_reuses_no_id(create_cluster, tmp_path):
    cluster = create_cluster()
    prepared_id = prepare_sale(cluster)
    connection = cluster.open_connection()
    open_id = begin_transaction(connection)
    cluster.open_connection().execute("CREATE TABLE trains ()")
    path = tmp_path / "pair1.backup"
    assert run_holdfast("backup", "--data-dir", cluster.directory, "--output", path).returncode == 0
    connection.execute("COMMIT")
    later_id = query_value(connection, "SELECT txid_current()")

    restored = create_cluster(backups=[path])
    check_and_commit_sale(restored, prepared_id)
    assert query_value(restored.open_connection(), "SELECT txid_current()") > later_id
    assert [fetch_status(restored, open_id), fetch_status(restored, later_id)] == [None, None]


def test_forced_promotion_does_not_call_a_lost_commit_aborted(cluster):
    connection = cluster.open_connection()
    open_id = begin_transaction(connection)
    prepared_id = prepare_sale(cluster)
    primary, standby, spare = find_nodes(cluster)
    wait_for_last_commit(cluster, spare)
    kill_nodes(cluster, [spare])
    connection.execute("COMMIT")
    later_id = query_value(connection, "SELECT txid_current()")
    kill_nodes(cluster, [primary, standby])
    for node in primary, standby:
        shutil.rmtree(node.data_directory)
    with start_without_waiting(cluster) as start_command:
        wait_for_promotion(cluster)
        assert start_command.wait(30) == 0

    check_and_commit_sale(cluster, prepared_id)
    assert query_value(cluster.open_connection(), "SELECT txid_current()") > later_id
    assert [fetch_status(cluster, open_id), fetch_status(cluster, later_id)] == [None, None]


def test_only_the_owner_or_an_administrator_decides(cluster):
    administrator = cluster.open_connection()
    administrator.execute("CREATE USER agent PASSWORD 'a'; CREATE USER guest PASSWORD 'g'")
    agent = cluster.open_connection(user="agent", password="a")
    for name in "first", "second":
        agent.execute(f"BEGIN; PREPARE TRANSACTION '{name}'")
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        cluster.open_connection(user="guest", password="g").execute("COMMIT PREPARED 'first'")
    agent.execute("COMMIT PREPARED 'first'")
    agent.close()
    assert query_column(administrator, "SELECT owner FROM pg_prepared_xacts") == ["agent"]
    administrator.execute("DROP USER agent")
    assert query_column(administrator, "SELECT owner FROM pg_prepared_xacts") == [None]
    administrator.execute("ROLLBACK PREPARED 'second'")
