"""Transfers between accounts, for tests of logical replication in both directions."""

import random
import threading
from contextlib import contextmanager

import psycopg
from holdfast_tools.cluster import SLOWDOWN_FACTOR, wait_until
from postgres_tools import query_column, query_value, start_call

ACCOUNT_COUNT = 20_000
TIMEOUT_S = 60 * SLOWDOWN_FACTOR
CREATE_TABLES = """
CREATE TABLE accounts (id int PRIMARY KEY, balance bigint NOT NULL);
CREATE TABLE transfers (id bigserial PRIMARY KEY, source_id int REFERENCES accounts, amount int);
CREATE TABLE amounts (writer_index int, amount int);
ALTER TABLE amounts REPLICA IDENTITY FULL
"""
COUNT_TRANSFERS = "SELECT count(*) FROM transfers"


def publish_accounts(connection):
    connection.execute(CREATE_TABLES)
    connection.execute(f"INSERT INTO accounts SELECT generate_series(1, {ACCOUNT_COUNT}), 0")
    connection.execute("CREATE PUBLICATION feed FOR ALL TABLES")


def write_transfers(uri, writer_index, stop_event):
    generator = random.Random(writer_index)
    with psycopg.connect(uri, autocommit=True) as connection:
        while not stop_event.wait(0.01):
            source_id, target_id = sorted(generator.sample(range(1, ACCOUNT_COUNT + 1), 2))
            amount = generator.randrange(10)
            for statement in (
                "BEGIN ISOLATION LEVEL READ COMMITTED",
                f"UPDATE accounts SET balance = balance - {amount} WHERE id = {source_id}",
                f"INSERT INTO transfers (source_id, amount) VALUES ({source_id}, {amount})",
                f"INSERT INTO amounts VALUES ({writer_index}, nullif({amount}, 1))"
                if amount
                else f"DELETE FROM amounts WHERE writer_index = {writer_index}",
                f"UPDATE accounts SET balance = balance + {amount} WHERE id = {target_id}",
                "COMMIT" if generator.randrange(8) else "ROLLBACK",
            ):
                connection.execute(statement)


@contextmanager
def run_transfers(uri):
    stop_event = threading.Event()
    writers = [start_call(write_transfers, uri, index, stop_event) for index in range(3)]
    try:
        yield
    finally:
        stop_event.set()
    for writer in writers:
        writer.result()


def wait_until_copied(subscriber):
    states = "SELECT DISTINCT srsubstate FROM pg_subscription_rel"
    wait_until(lambda: query_column(subscriber, states) == ["r"], TIMEOUT_S)


def wait_for_new_transfers(subscriber):
    """Meanwhile, no query may see a part of a transaction."""
    expected_count = query_value(subscriber, COUNT_TRANSFERS) + 100

    def has_new_transfers():
        assert query_value(subscriber, "SELECT sum(balance) FROM accounts") == 0
        return query_value(subscriber, COUNT_TRANSFERS) >= expected_count

    wait_until(has_new_transfers, TIMEOUT_S)


def wait_until_confirmed(publisher):
    position = query_value(publisher, "SELECT pg_current_wal_lsn()")
    query = f"SELECT bool_and(confirmed_flush_lsn >= '{position}') FROM pg_replication_slots"
    wait_until(lambda: query_value(publisher, query), TIMEOUT_S)


def check_equal_tables(publisher, subscriber, tables=("accounts", "transfers", "amounts")):
    wait_until_confirmed(publisher)
    for table in tables:
        query = f"SELECT t::text FROM {table} t"
        assert sorted(query_column(subscriber, query)) == sorted(query_column(publisher, query))
