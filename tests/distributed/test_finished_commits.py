"""The reply to COMMIT or ROLLBACK is true of every pair."""

import signal
import time

import pytest
from distributed_database import fetch_owners, sell_seat
from node_tools import kill_nodes
from postgres_tools import query_column, query_value, start_call
from psycopg import OperationalError, errors

ROUND_COUNT = 20


@pytest.mark.parametrize("command", ["COMMIT", "ROLLBACK"])
def test_no_lock_outlasts_the_reply(database, command):
    with database.open_connection() as connection, database.open_connection() as observer:
        for _ in range(ROUND_COUNT):
            connection.execute("BEGIN; SELECT pg_advisory_xact_lock(7)")
            for key in database.keys:
                sell_seat(connection, key, "Ada")
            connection.execute(command)
            assert query_value(observer, "SELECT pg_try_advisory_xact_lock(7)")
            for key, policy in zip(database.keys, ["SKIP LOCKED", "NOWAIT", "NOWAIT"]):
                query = f"SELECT seat FROM seats WHERE service_id = {key} AND seat = 1"
                assert query_column(observer, f"{query} FOR UPDATE {policy}") == [1]


def test_validation_sees_the_preceding_correction(database):
    with database.open_connection() as connection:
        for _ in range(ROUND_COUNT):
            connection.execute("UPDATE seats SET owner = 'Ada' WHERE seat = 1")
            connection.execute("ALTER TABLE seats ADD CONSTRAINT free CHECK (owner = '') NOT VALID")
            connection.execute("UPDATE seats SET owner = NULL WHERE seat = 1")
            connection.execute("ALTER TABLE seats VALIDATE CONSTRAINT free")
            connection.execute("ALTER TABLE seats DROP CONSTRAINT free")


@pytest.mark.parametrize("form", ["query", "cursor"])
def test_writes_of_a_query_commit_on_all_pairs_or_none(database, form):
    first_key, second_key, third_key = database.keys
    with database.open_connection() as connection:
        connection.execute(
            f"""DROP TABLE IF EXISTS reads;
            CREATE TABLE reads (service_id int NOT NULL, UNIQUE (service_id) INITIALLY DEFERRED);
            SELECT create_distributed_table('reads', 'service_id');
            INSERT INTO reads VALUES ({third_key});
            CREATE OR REPLACE FUNCTION insert_read(key int) RETURNS bool LANGUAGE plpgsql
                AS 'BEGIN INSERT INTO reads VALUES (key); RETURN true; END';
            CREATE OR REPLACE FUNCTION log_read(key int, seat int) RETURNS bool STABLE
                LANGUAGE plpgsql AS 'BEGIN
                    RETURN CASE WHEN key IN ({second_key}, {third_key}) AND seat = 1
                                THEN insert_read(key) END;
                END'"""
        )
        query = "SELECT seat FROM seats WHERE log_read(service_id, seat)"
        connection.execute("BEGIN")
        for key in (second_key, third_key) if form == "cursor" else ():
            connection.execute(
                f"DECLARE c{key} CURSOR WITH HOLD FOR {query} AND service_id = {key}"
            )
        fetch_owners(connection, [first_key])
        if form == "query":
            connection.execute(query)
        with pytest.raises(errors.UniqueViolation):
            connection.execute("COMMIT")
    with database.open_connection() as connection:
        assert query_column(connection, "SELECT service_id FROM reads") == [third_key]


def test_read_locks_last_until_every_held_cursor_has_its_rows(database):
    read_key, cursor_key, last_key = database.keys
    with database.open_connection() as reader, database.open_connection() as writer:
        reader.execute("BEGIN")
        assert fetch_owners(reader, [read_key]) == [None]
        reader.execute(
            f"""DECLARE owners CURSOR WITH HOLD
                FOR SELECT owner FROM seats WHERE service_id = {cursor_key} AND seat = 1"""
        )
        fetch_owners(reader, [last_key])
        writer.execute("BEGIN")
        sell_seat(writer, cursor_key, "Ada")
        sale = start_call(sell_seat, writer, read_key, "Ada")
        database.wait_for_waiters(0, 1)
        commit = start_call(reader.execute, "COMMIT")
        assert isinstance(sale.exception(timeout=30), errors.DeadlockDetected)
        commit.result(timeout=30)
        assert query_value(reader, "FETCH owners") is None


def test_reader_commits_after_a_takeover_of_its_branch(create_database):
    database = create_database(2)
    with database.open_connection() as reader:
        reader.execute("BEGIN")
        fetch_owners(reader, database.keys)
        database.cluster.kill_node("primary", 0)
        reader.execute("COMMIT")


def test_takeover_does_not_fail_a_slow_vote(create_database):
    database = create_database(2)
    first_key, second_key = database.keys
    with database.open_connection() as connection, database.open_connection() as blocker:
        connection.execute(
            """CREATE TABLE scans (service_id int NOT NULL, seat int);
            SELECT create_distributed_table('scans', 'service_id');
            ALTER TABLE scans ADD FOREIGN KEY (service_id, seat) REFERENCES seats
                INITIALLY DEFERRED"""
        )
        blocker.execute(f"BEGIN; SELECT FROM seats WHERE service_id = {second_key} FOR UPDATE")
        connection.execute("BEGIN")
        for key in (second_key, first_key):
            connection.execute(f"INSERT INTO scans VALUES ({key}, 1)")
        commit = start_call(connection.execute, "COMMIT")
        database.wait_for_waiters(1, 1)
        time.sleep(5)  # The timeout of a vote.
        standby = database.cluster.find_node("standby", 1)
        standby.send_signal(signal.SIGSTOP)
        database.cluster.find_node("primary", 1).send_signal(signal.SIGKILL)
        time.sleep(0.4)
        standby.send_signal(signal.SIGCONT)
        blocker.execute("COMMIT")
        commit.result(timeout=30)


def test_connection_commits_nothing_after_it_has_lost_its_advisory_lock(create_database):
    database = create_database(2, spares=0)
    key = database.keys[1]
    with database.open_connection() as holder:
        holder.execute("SELECT pg_advisory_lock(7)")
        sell_seat(holder, key, "Ada")
        kill_nodes(database.cluster, database.cluster.fetch_pair(0).nodes)
        database.cluster.start_processes()
        with database.open_connection() as rival:
            assert query_value(rival, "SELECT pg_try_advisory_lock(7)")
            with pytest.raises(OperationalError):
                sell_seat(holder, key, "Bob")
            assert fetch_owners(rival, [key]) == ["Ada"]


@pytest.mark.parametrize("form", ["query", "transaction", "cursor"])
def test_read_fails_after_the_connection_has_lost_its_advisory_lock(create_database, form):
    database = create_database(2, spares=0)
    statement = f"SELECT seat FROM seats WHERE service_id = {database.keys[1]} ORDER BY seat"
    with database.open_connection() as holder:
        holder.execute("SELECT pg_advisory_lock(7)")
        if form != "query":
            holder.execute("BEGIN")
        if form == "cursor":
            holder.execute(f"DECLARE seat_map CURSOR FOR {statement}")
            statement = "FETCH seat_map"
        assert query_column(holder, statement)[0] == 1
        database.cluster.kill_node("primary", 0)
        assert query_column(holder, statement)
        kill_nodes(
            database.cluster, [node for node in database.cluster.fetch_pair(0).nodes if node.pid]
        )
        database.cluster.start_processes()
        with database.open_connection() as rival:
            assert query_value(rival, "SELECT pg_try_advisory_lock(7)")
            with pytest.raises(OperationalError):
                holder.execute(statement)
            with pytest.raises(OperationalError):
                holder.execute("ROLLBACK")
                fetch_owners(holder, database.keys[1:])
        holder.close()


@pytest.mark.parametrize("policy", ["SKIP LOCKED", "NOWAIT"])
def test_commit_is_finished_on_a_participant_that_returns(create_database, policy):
    database = create_database(2, spares=0)
    cluster, key = database.cluster, database.keys[0]
    participants = cluster.fetch_pair(0).nodes
    query = f"SELECT owner FROM seats WHERE service_id = {key} AND seat = 1 FOR UPDATE {policy}"
    observer = database.open_connection()
    with database.open_connection() as connection, database.open_connection() as blocker:
        connection.execute(
            """CREATE TABLE scans (service_id int NOT NULL, seat int);
            SELECT create_distributed_table('scans', 'service_id');
            ALTER TABLE scans ADD FOREIGN KEY (service_id, seat) REFERENCES seats
                INITIALLY DEFERRED"""
        )
        assert query_column(observer, query) == [None]
        # The coordinator runs its deferred check after the votes.
        blocker.execute(
            f"BEGIN; SELECT FROM seats WHERE service_id = {database.keys[1]} FOR UPDATE"
        )
        connection.execute("BEGIN")
        sell_seat(connection, key, "Ada")
        connection.execute(f"INSERT INTO scans VALUES ({database.keys[1]}, 1)")
        commit = start_call(connection.execute, "COMMIT")
        database.wait_for_waiters(1, 1)
        observer.execute("BEGIN")
        fetch_owners(observer, [key], seat=2)
        try:
            for node in participants:
                node.send_signal(signal.SIGSTOP)
            blocker.execute("COMMIT")
            commit.result(timeout=30)
            rows = start_call(query_column, observer, query)
            time.sleep(0.1)
        finally:
            for node in participants:
                node.send_signal(signal.SIGCONT)
        assert rows.result(timeout=30) == ["Ada"]
