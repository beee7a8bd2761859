"""A slot, prepared transactions and an archive, together under the recorded workload's faults."""

import itertools
import time
from collections import defaultdict

import pytest
from archive_tools import Archive
from change_stream import ChangeStream
from history_checker import Allowances, check_history
from holdfast_tools.cluster import wait_until
from node_tools import kill_and_restart, kill_nodes, wait_until_settled
from postgres_tools import query_column, query_value, start_call
from recorded_workload import run_recorded_workload
from recovery_tools import find_nodes

KEY_SIZES_BY_TABLE = {
    "recorded_lists": 1,
    "recorded_ranges": 2,
    "recorded_seats": 1,
    "recorded_versions": 1,
    "recorded_queue": 1,
    "payments": 1,
}
PENDING_ID, LAST_ID = -1, -2
LIST_PREPARED = "SELECT gid FROM pg_prepared_xacts"


def read_tables(connection):
    """Return each table's rows by key, with the text of each value, as a stream has it."""
    tables = {}
    for name, key_size in KEY_SIZES_BY_TABLE.items():
        result = connection.execute(f"SELECT * FROM {name}").pgresult
        rows = [
            tuple(
                value if (value := result.get_value(row, column)) is None else value.decode()
                for column in range(result.nfields)
            )
            for row in range(result.ntuples)
        ]
        tables[name] = {row[:key_size]: row for row in rows}
    return tables


def apply_stream(stream):
    """Return what read_tables() would, at the commit of LAST_ID."""
    tables = defaultdict(dict)
    while (str(LAST_ID),) not in tables["payments"]:
        for kind, ((_, name), _, _), tuples in stream.read_transaction():
            key = tuples["N"][: KEY_SIZES_BY_TABLE[name]]
            assert kind == ("U" if key in tables[name] else "I"), (name, key)
            tables[name][key] = tuples["N"]
    return tables


def prepare_payment(connection, payment_id):
    connection.execute(f"BEGIN; INSERT INTO payments VALUES ({payment_id})")
    connection.execute(f"PREPARE TRANSACTION '{payment_id}'")


def decide_payments(cluster, stop_event):
    """Return the ids that have committed. Several transactions are prepared at any time."""
    connection = cluster.open_connection()
    committed_ids = []

    def decide_payment(payment_id):
        if payment_id % 3 == 0:
            return connection.execute(f"ROLLBACK PREPARED '{payment_id}'")
        connection.execute(f"COMMIT PREPARED '{payment_id}'")
        committed_ids.append(payment_id)

    prepared_ids = []
    for payment_id in itertools.takewhile(lambda _: not stop_event.wait(0.01), itertools.count()):
        prepare_payment(connection, payment_id)
        prepared_ids.append(payment_id)
        if len(prepared_ids) > 3:
            decide_payment(prepared_ids.pop(0))
    for payment_id in prepared_ids:
        decide_payment(payment_id)
    return committed_ids


def wait_for_checkpoints(cluster):
    """Wait until each node has a checkpoint with every commit so far."""
    lsn = cluster.find_node("primary").fetch_status()["stream"]["published_lsn"]
    for node in find_nodes(cluster):
        wait_until(lambda: node.fetch_status()["stream"]["checkpoint_lsn"] >= lsn)


@pytest.mark.parametrize("stop_mode", ["kill", "orderly"])
def test_restore_and_stream_equal_the_tables(cluster, tmp_path, stop_mode):
    cluster.restart_with_node_options(checkpoint_interval="500ms")
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE payments (id int PRIMARY KEY)")
    connection.execute("CREATE PUBLICATION feed FOR ALL TABLES")
    connection.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
    prepare_payment(connection, PENDING_ID)
    archive = Archive(tmp_path / "archive")

    with run_recorded_workload(cluster.open_connection) as workload:
        payer = start_call(decide_payments, cluster, workload.stop_event)
        archive.enable_for(cluster)
        for role in "primary", "spare", "standby", "primary":
            wait_until_settled(cluster)
            kill_and_restart(cluster, role)
            workload.wait_for_progress(round_count=1)
        wait_until_settled(cluster)
        with cluster.pause_node("primary"):
            time.sleep(1)
    committed_ids = payer.result()

    wait_until_settled(cluster)
    wait_for_checkpoints(cluster)
    if stop_mode == "kill":
        kill_nodes(cluster, find_nodes(cluster))
    else:
        cluster.stop_processes()
    cluster.start_processes()
    workload.read_final_state()
    check_history(workload.history, Allowances())
    connection = cluster.open_connection()
    assert query_column(connection, LIST_PREPARED) == [str(PENDING_ID)]
    assert query_column(connection, "SELECT id FROM payments ORDER BY id") == committed_ids
    pending_tables = read_tables(connection)
    pending_lsn = query_value(connection, "SELECT pg_current_wal_lsn()::text")
    connection.execute(f"COMMIT PREPARED '{PENDING_ID}'")
    connection.execute(f"INSERT INTO payments VALUES ({LAST_ID})")
    final_tables = read_tables(connection)
    with ChangeStream(cluster.uri) as stream:
        assert apply_stream(stream) == final_tables

    cluster.stop_processes()
    for arguments, tables, prepared_ids in [
        ([f"--target-lsn={pending_lsn}"], pending_tables, [str(PENDING_ID)]),
        ([], final_tables, []),
    ]:
        with archive.run_restored_cluster(arguments=arguments) as restored:
            assert read_tables(restored.open_connection()) == tables
            assert query_column(restored.open_connection(), LIST_PREPARED) == prepared_ids
