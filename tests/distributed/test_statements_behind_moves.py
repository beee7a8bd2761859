"""A move of shards only delays the statements that meet it."""

import pytest
from distributed_database import SEAT_COUNT, sell_seat
from holdfast_tools.cluster import wait_until
from postgres_tools import query_value, start_call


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
