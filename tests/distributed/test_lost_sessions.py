"""What a connection gets and keeps after it has lost its session on one pair."""

import select
import signal
import time
from contextlib import closing

import pytest
from distributed_database import sell_seat
from node_tools import kill_nodes
from postgres_tools import start_call
from psycopg import errors, pq


def restart_pair(database, pair_index):
    kill_nodes(database.cluster, database.cluster.fetch_pair(pair_index).nodes)
    database.cluster.start_processes()


def test_idle_timeout_frees_the_locks_of_a_transaction_that_has_lost_a_pair(create_database):
    database = create_database(2, spares=0)
    with closing(database.open_connection()) as holder:
        holder.execute("SET idle_in_transaction_session_timeout = '5s'; BEGIN")
        for key in database.keys:
            sell_seat(holder, key, "Ada")
        restart_pair(database, 1)
        with database.open_connection() as rival:
            rival.execute("SET lock_timeout = '10s'")
            sell_seat(rival, database.keys[0], "Bob")


def test_takeover_postpones_the_idle_timeout(create_database):
    database = create_database(2)
    primaries = [database.cluster.find_node("primary", pair_index) for pair_index in range(2)]
    with closing(database.open_connection()) as holder:
        holder.execute("SET idle_in_transaction_session_timeout = '3s'; BEGIN")
        sell_seat(holder, database.keys[0], "Ada")
        start_time = time.monotonic()
        sell_seat(holder, database.keys[1], "Ada")
        time.sleep(2)
        for node in primaries:
            node.send_signal(signal.SIGKILL)
        assert select.select([holder], [], [], 30)[0]
        # The timeout starts again, or else it ends no session in the 2 s after a later takeover.
        assert time.monotonic() - start_time > 4.9
        with pytest.raises(errors.Error, match="idle-in-transaction timeout"):
            holder.execute("COMMIT")


def test_idle_timeout_spares_a_transaction_that_runs_statements(database):
    with database.open_connection() as connection:
        connection.execute("SET idle_in_transaction_session_timeout = '1s'; BEGIN")
        for key in database.keys:
            sell_seat(connection, key, "Ada")
        connection.execute("SELECT pg_sleep(2.2)")
        assert connection.execute("COMMIT").statusmessage == "COMMIT"


@pytest.mark.parametrize("ending", ["ROLLBACK", "SELECT 1 / 0", "SELECT count(*) FROM seats"])
def test_no_result_follows_the_loss_of_an_advisory_lock(create_database, ending):
    database = create_database(3, spares=0)
    with closing(database.open_connection()) as holder:
        holder.execute("SELECT pg_advisory_lock(7)")
        holder.execute("BEGIN")
        for key in database.keys[1:]:
            sell_seat(holder, key, "Ada")
        restart_pair(database, 0)
        query = f"SELECT seat FROM seats WHERE service_id = {database.keys[2]}; {ending}"
        holder.pgconn.send_query(query.encode())
        result = holder.pgconn.get_result()
        assert result.status == pq.ExecStatus.FATAL_ERROR


def test_results_reach_the_holder_of_an_advisory_lock(database, connection):
    connection.execute("SELECT pg_advisory_lock(7)")
    keyed_query = f"SELECT count(*) FROM seats WHERE service_id = {database.keys[2]}"
    for ending in "ROLLBACK", "COMMIT":
        connection.execute("BEGIN")
        for key in database.keys[1:]:
            sell_seat(connection, key, "Ada")
        script = f"{keyed_query}; SELECT count(*) FROM seats; {keyed_query}; {ending}"
        cursor = connection.execute(script, prepare=False)
        for count in 5, 300, 5:
            assert cursor.fetchall() == [(count,)] and cursor.nextset()
        assert cursor.statusmessage == ending
    with pytest.raises(errors.DivisionByZero):
        connection.execute(f"{keyed_query}; SELECT 1 / 0 FROM seats", prepare=False)
    assert connection.execute("SELECT pg_advisory_unlock(7)").fetchall() == [(True,)]


def test_write_in_a_transaction_does_not_wait_for_the_first_pair(create_database):
    database = create_database(2, spares=0)
    nodes = database.cluster.fetch_pair(0).nodes
    with database.open_connection() as holder:
        holder.execute("SELECT pg_advisory_lock(7)")
        sell_seat(holder, database.keys[1], "Ada")
        try:
            for node in nodes:
                node.send_signal(signal.SIGSTOP)
            start_call(holder.execute, "BEGIN").result(timeout=10)
            start_call(sell_seat, holder, database.keys[1], "Bob").result(timeout=10)
        finally:
            for node in nodes:
                node.send_signal(signal.SIGCONT)
        holder.execute("COMMIT")
