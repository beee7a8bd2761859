"""A move of shards only delays the statements that meet it."""

import threading
from concurrent.futures import wait
from contextlib import suppress

import pytest
from distributed_database import SEAT_COUNT, sell_seat
from holdfast_tools.cluster import wait_until
from postgres_tools import query_value, start_call
from psycopg import errors


def format_move(key, pair_number):
    shard = f"holdfast_key_shard({key})"
    return f"SELECT holdfast_move_shards({shard}, {shard}, {pair_number})"


@pytest.mark.parametrize("policy", ["SKIP LOCKED", "NOWAIT"])
def test_query_of_all_pairs_waits_for_a_move(database, connection, policy):
    key = database.keys[0]
    with database.open_connection() as mover:
        mover.execute(f"BEGIN; {format_move(key, 2)}")
        query = start_call(connection.execute, f"SELECT FROM seats FOR UPDATE {policy}")
        waiter_query = "SELECT count(*) FROM pg_locks WHERE NOT granted"
        wait_until(lambda: query.done() or any(database.query_each_pair(waiter_query)))
        mover.execute("COMMIT")
        try:
            assert query.result(timeout=30).rowcount == SEAT_COUNT
        finally:
            mover.execute(format_move(key, 1))


def test_insert_follows_its_shard_with_its_deferred_trigger(database, connection):
    key = database.keys[0]
    with database.open_connection() as mover:
        mover.execute(
            """CREATE OR REPLACE FUNCTION check_capacity() RETURNS trigger LANGUAGE plpgsql AS $$
                BEGIN PERFORM FROM seats WHERE service_id = NEW.service_id; RETURN NULL; END $$;
            CREATE CONSTRAINT TRIGGER capacity AFTER INSERT ON seats INITIALLY DEFERRED
                FOR EACH ROW EXECUTE FUNCTION check_capacity()"""
        )
        sell_seat(connection, key, "Ada")
        mover.execute(f"BEGIN; {format_move(key, 2)}")
        insertion = start_call(connection.execute, f"INSERT INTO seats VALUES ({key}, 6)")
        database.wait_for_waiters(0, 1)
        mover.execute("COMMIT")
        try:
            insertion.result(timeout=30)
        finally:
            mover.execute(format_move(key, 1))
        assert query_value(mover, "SELECT count(*) FROM seats") == SEAT_COUNT + 1


def test_insert_that_an_outdated_map_has_routed_follows_its_shard(database, connection):
    key = database.keys[0]
    with database.open_connection() as mover, database.open_connection() as blocker:
        mover.execute(
            f"""CREATE OR REPLACE FUNCTION check_capacity() RETURNS trigger LANGUAGE plpgsql AS $$
                BEGIN PERFORM FROM seats WHERE service_id = NEW.service_id; RETURN NULL; END $$;
            CREATE CONSTRAINT TRIGGER capacity AFTER INSERT ON seats INITIALLY DEFERRED
                FOR EACH ROW EXECUTE FUNCTION check_capacity();
            CREATE OR REPLACE FUNCTION choose_key() RETURNS int STABLE LANGUAGE plpgsql
                AS 'BEGIN PERFORM FROM stations; RETURN {key}; END'"""
        )
        # The third pair reads its map, and then waits in choose_key() while the shard moves.
        blocker.execute("BEGIN; INSERT INTO stations VALUES ('Bern')")
        connection.execute("BEGIN")
        sell_seat(connection, database.keys[2], "Ada")
        insertion = start_call(connection.execute, "INSERT INTO seats VALUES (choose_key(), 6)")
        database.wait_for_waiters(2, 1)
        mover.execute(format_move(key, 2))
        blocker.execute("ROLLBACK")
        try:
            insertion.result(timeout=30)
            connection.execute("COMMIT")
        finally:
            connection.rollback()
            mover.execute(format_move(key, 1))
        assert query_value(mover, "SELECT count(*) FROM seats") == SEAT_COUNT + 1


@pytest.mark.parametrize("literal_count", [1, 3000])
def test_query_with_string_literals_finds_its_row_beside_moves(database, literal_count):
    """Bind analyzes such a statement again. More literals lengthen the time until Execute."""
    key = database.keys[0]
    literals = ", ".join(f"'owner{index}'" for index in range(literal_count))
    query = f"""SELECT FROM seats
        WHERE service_id = %s AND seat = 1 AND coalesce(owner, 'owner0') IN ({literals})"""
    is_finished = threading.Event()

    def repeat_query(prepare_threshold):
        with database.open_connection(prepare_threshold=prepare_threshold) as reader:
            while not is_finished.is_set():
                assert reader.execute(query, [key]).rowcount == 1

    readers = [start_call(repeat_query, threshold) for threshold in (None, None, 0, 0)]
    with database.open_connection() as mover:
        try:
            for pair_number in [2, 1] * 60:
                with suppress(errors.DeadlockDetected):  # A move is the victim of its deadlocks.
                    mover.execute(format_move(key, pair_number))
        finally:
            is_finished.set()
            wait(readers, timeout=30)
            mover.execute(format_move(key, 1))
    for reader in readers:
        reader.result(timeout=0)
