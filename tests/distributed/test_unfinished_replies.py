"""A takeover while a reply waits for the log sync after nextval changes nothing of that reply."""

import signal
import time

import pytest
from disk_faults import Operation, delay_disk_operations, preload_injector
from distributed_database import count_prepared_transactions, fetch_owners, sell_seat
from holdfast_tools.cluster import wait_until
from postgres_tools import query_value, start_call


@pytest.fixture
def database(create_database, monkeypatch):
    preload_injector(monkeypatch)
    database = create_database(2)
    with database.open_connection() as connection:
        connection.execute(
            """CREATE SEQUENCE sale_ids;
            CREATE FUNCTION sell(key int) RETURNS void LANGUAGE plpgsql AS $$ BEGIN
                PERFORM nextval('sale_ids');
                UPDATE seats SET owner = 'Ada' WHERE service_id = key AND seat = 1; END $$"""
        )
    return database


def run_with_takeover(database, connection, script):
    with delay_disk_operations(
        database.cluster.find_node("primary", 0), Operation.SYNC, 700
    ) as wait_for_sync:
        call = start_call(lambda: connection.execute(script, prepare=False))
        wait_for_sync()
        database.cluster.kill_node("primary", 0)
    return call.result(timeout=30)


@pytest.mark.parametrize("ending, owner", [("COMMIT", "Ada"), ("ROLLBACK", None)])
def test_redirect_keeps_the_transaction(database, ending, owner):
    first_key, second_key = database.keys
    with database.open_connection(prepare_threshold=0) as connection:
        sell_seat(connection, first_key, None)
        connection.execute("BEGIN")
        run_with_takeover(database, connection, f"SELECT sell({second_key})")
        sell_seat(connection, first_key, "Ada")
        connection.execute(ending)
        assert fetch_owners(connection, database.keys) == [owner, owner]


def test_script_continues_after_the_end_of_its_transaction(database):
    first_key, second_key = database.keys
    with database.open_connection() as connection:
        connection.execute("BEGIN")
        sell_seat(connection, second_key, "Ada")
        fetch_owners(connection, [first_key])
        script = "SELECT nextval('sale_ids'); ROLLBACK; SELECT count(owner) FROM seats"
        cursor = run_with_takeover(database, connection, script)
        assert cursor.nextset() and cursor.nextset() and cursor.fetchall() == [(0,)]


def test_reply_that_has_waited_for_the_sync_is_mirrored(database):
    first_key, second_key = database.keys
    primary, participant = (database.cluster.find_node("primary", index) for index in range(2))
    standby = database.cluster.find_node("standby", 0)
    with database.open_connection() as connection, database.open_pair_connection(0) as observer:
        connection.execute("BEGIN")
        sell_seat(connection, second_key, "Ada")
        script = f"SELECT sell({first_key}); COMMIT; SELECT count(owner) FROM seats"
        fetch_owners(connection, [first_key])
        # The gateway holds the reply to the COMMIT until the participant has committed.
        with delay_disk_operations(participant, Operation.SYNC, 700):
            call = start_call(lambda: connection.execute(script, prepare=False))
            wait_until(lambda: query_value(observer, "SELECT count(owner) FROM seats"))
            time.sleep(0.2)
            standby.send_signal(signal.SIGSTOP)
            try:
                primary.send_signal(signal.SIGKILL)
                # The next request then reaches the new primary as it starts.
                wait_until(lambda: not count_prepared_transactions(database.pair_uris[1]))
                time.sleep(0.2)
            finally:
                standby.send_signal(signal.SIGCONT)
            cursor = call.result(timeout=30)
        assert cursor.nextset() and cursor.nextset() and cursor.fetchall() == [(2,)]
