"""The drivers' two-phase commit through takeovers, and the manual's examples for it and for ids."""

import os
import subprocess
import sys
from pathlib import Path

import psycopg
import psycopg2
import pytest
from doc_examples import read_example
from postgres_tools import query_column, query_value

JAVA_SOURCE_PATH = Path(__file__).with_name("java") / "XaTests.java"


def list_sold_seats(uri):
    with psycopg.connect(uri, autocommit=True) as connection:
        return query_column(connection, "SELECT seat FROM seats WHERE passenger > '' ORDER BY 1")


def replace_primary(cluster):
    cluster.start_processes()
    cluster.kill_node("primary")


@pytest.mark.parametrize("driver", [psycopg, psycopg2], ids=lambda driver: driver.__name__)
def test_tpc_calls_survive_takeovers(cluster, booking_uri, driver):
    connection = driver.connect(booking_uri)
    for seat, finish_transaction in (1, connection.tpc_rollback), (2, connection.tpc_commit):
        connection.tpc_begin(connection.xid(1, f"sale's {seat}", "seats"))
        connection.cursor().execute("UPDATE seats SET passenger = 'Ada' WHERE seat = %s", [seat])
        replace_primary(cluster)
        connection.tpc_prepare()
        replace_primary(cluster)
        [prepared] = driver.connect(booking_uri).tpc_recover()
        assert (prepared.gtrid, prepared.owner) == (f"sale's {seat}", connection.info.user)
        assert list_sold_seats(booking_uri) == []
        finish_transaction()
    assert list_sold_seats(booking_uri) == [2]


def test_xa_survives_takeovers(cluster, booking_uri, java_class_path):
    command = ["java", "-cp", java_class_path, JAVA_SOURCE_PATH, booking_uri]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        for _ in range(2):
            assert process.stdout.readline() == b"ready\n"
            replace_primary(cluster)
            process.stdin.write(b"\n")
            process.stdin.flush()
    assert process.returncode == 0
    assert list_sold_seats(booking_uri) == [1, 3]


@pytest.mark.parametrize("page_name", ["prepared-transactions.md", "transaction-ids.md"])
def test_example_books_a_seat(booking_uri, page_name):
    command = [sys.executable, "-c", read_example(page_name, "python")]
    output = subprocess.check_output(command, env=os.environ | {"DATABASE_URL": booking_uri})
    assert output == b"7 Ada\n"
    assert list_sold_seats(booking_uri) == [7]


def test_example_finds_a_forgotten_transaction(cluster):
    with cluster.open_connection() as connection:
        connection.execute("BEGIN; SELECT pg_advisory_xact_lock(1); PREPARE TRANSACTION 'old'")
        [row] = connection.execute(read_example("prepared-transactions.md", "sql"))
    # The advisory lock, and that of the transaction itself.
    assert (row[0], row[3]) == ("old", 2)


def test_example_resolves_the_transactions_of_a_dead_gateway(cluster, booking_uri, monkeypatch):
    monkeypatch.setenv("DATABASE_URL", booking_uri)
    example = {}
    exec(read_example("transaction-ids.md", "python"), example)
    open_id = query_value(example["connection"], "SELECT pg_current_xact_id()")
    cluster.kill_gateway()
    with pytest.raises(psycopg.OperationalError):
        example["connection"].commit()
    cluster.start_processes()
    assert example["fetch_outcome"](example["transaction_id"]) == "committed"
    assert example["fetch_outcome"](open_id) == "aborted"
