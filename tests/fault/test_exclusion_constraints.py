"""Which bookings of a seat wait for each other, and what a takeover preserves."""

import random
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from threading import Event

import pytest
from postgres_tools import start_call
from psycopg.errors import DeadlockDetected, ExclusionViolation, SerializationFailure

ISOLATION_LEVELS = ["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"]
INSERT = "INSERT INTO bookings (seat, legs) VALUES (%s, int4range(%s, %s))"
COUNT_OVERLAPS = """SELECT count(*) FROM bookings a JOIN bookings b
    ON a.seat = b.seat AND a.id < b.id AND NOT isempty(a.legs * b.legs)"""


def create_bookings(cluster, constraint_options=""):
    connection = cluster.open_connection()
    connection.execute(
        f"""CREATE EXTENSION IF NOT EXISTS btree_gist;
        DROP TABLE IF EXISTS bookings;
        CREATE TABLE bookings (id serial PRIMARY KEY, seat int, legs int4range,
            EXCLUDE USING gist (seat WITH =, legs WITH &&) {constraint_options})"""
    )
    return connection


def begin_transaction(cluster, isolation_level="READ COMMITTED"):
    connection = cluster.open_connection()
    connection.execute(f"BEGIN ISOLATION LEVEL {isolation_level}")
    return connection


def kill_three_primaries(cluster):
    for _ in range(3):
        cluster.kill_node("primary")
        cluster.start_processes()
        cluster.wait_until_in_sync()


def test_bookings_of_different_legs_do_not_wait(cluster):
    for isolation_level in ISOLATION_LEVELS:
        observer = create_bookings(cluster)
        buyers = {leg: begin_transaction(cluster, isolation_level) for leg in (4, 0, 8, 2, 6)}
        for leg, buyer in buyers.items():
            buyer.execute("SET lock_timeout = '1ms'")
            buyer.execute(INSERT + " ON CONFLICT DO NOTHING" * (leg > 4), (1, leg, leg + 2))
        for buyer in buyers.values():
            buyer.execute("COMMIT")
        assert observer.execute("SELECT count(*) FROM bookings").fetchone() == (5,)


def test_waits_for_overlapping_bookings_survive_three_takeovers(cluster):
    observer = create_bookings(cluster)
    observer.execute(INSERT, (3, 0, 5))
    writers = [begin_transaction(cluster) for _ in range(3)]
    writers[0].execute(INSERT, (1, 0, 5))
    writers[1].execute(INSERT, (2, 0, 5))
    writers[2].execute("DELETE FROM bookings WHERE id = 1")
    inserts = [
        start_call(begin_transaction(cluster).execute, INSERT, (seat, 4, 900)) for seat in (1, 2, 3)
    ]
    cluster.wait_for_lock_waiters(3)
    kill_three_primaries(cluster)
    assert not any(insert.done() for insert in inserts)
    for writer, statement in zip(writers, ["COMMIT", "ROLLBACK", "COMMIT"]):
        writer.execute(statement)
    assert isinstance(inserts[0].exception(), ExclusionViolation)
    assert [insert.result().rowcount for insert in inserts[1:]] == [1, 1]


def test_deferred_checks_survive_three_takeovers(cluster):
    observer = create_bookings(cluster, "DEFERRABLE INITIALLY DEFERRED")
    buyers = [begin_transaction(cluster) for _ in range(2)]
    for seat, buyer in enumerate(buyers):
        buyer.execute(INSERT, (seat, 0, 5))
        buyer.execute(INSERT, (seat, 3, 8))
    kill_three_primaries(cluster)
    buyers[0].execute("UPDATE bookings SET legs = '[5,8)' WHERE seat = 0 AND legs @> 7")
    buyers[0].execute("COMMIT")
    with pytest.raises(ExclusionViolation):
        buyers[1].execute("COMMIT")
    assert observer.execute("SELECT seat FROM bookings").fetchall() == [(0,), (0,)]


def change_random_bookings(cluster, seed, stop_event):
    generator = random.Random(seed)
    connection = cluster.open_connection()
    while not stop_event.is_set():
        seat, start = generator.randrange(3), generator.randrange(200)
        parameters = (seat, start, start + generator.choice([1, 3, 15, 17, 60]))
        condition = "seat = %s AND legs && int4range(%s, %s)"
        statements = [
            INSERT,
            f"{INSERT} ON CONFLICT (id) DO NOTHING",
            f"UPDATE bookings SET seat = mod(seat + 1, 3) WHERE {condition}",
            f"DELETE FROM bookings WHERE {condition}",
        ]
        connection.execute(f"BEGIN ISOLATION LEVEL {generator.choice(ISOLATION_LEVELS)}")
        with suppress(DeadlockDetected, ExclusionViolation, SerializationFailure):
            connection.execute(generator.choice(statements), parameters)
            connection.execute(generator.choice(["COMMIT", "COMMIT", "ROLLBACK"]))
        connection.rollback()


@pytest.mark.parametrize("constraint_options", ["", "DEFERRABLE INITIALLY DEFERRED"])
def test_no_snapshot_has_overlapping_bookings(cluster, constraint_options):
    observer = create_bookings(cluster, constraint_options)
    observer.execute("SET default_transaction_isolation = 'read committed'")
    stop_event = Event()
    with ThreadPoolExecutor(6) as pool:
        buyers = [
            pool.submit(change_random_bookings, cluster, seed, stop_event) for seed in range(6)
        ]
        kills = start_call(kill_three_primaries, cluster)
        try:
            while not kills.done():
                assert observer.execute(COUNT_OVERLAPS).fetchone() == (0,)
        finally:
            stop_event.set()
        for call in [kills, *buyers]:
            call.result()
    index_query = "SELECT id FROM bookings WHERE seat = 1 AND legs && '[0,999)' ORDER BY id"
    scan_query = "SELECT id FROM bookings WHERE seat + 0 = 1 ORDER BY id"
    assert observer.execute(index_query).fetchall() == observer.execute(scan_query).fetchall()
