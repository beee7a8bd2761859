"""LISTEN, UNLISTEN and NOTIFY take effect with their transaction, wherever it continues."""

import pytest
from distributed_database import sell_seat
from postgres_tools import receive_payloads


def prepare_sale(database, connection):
    """Let a connection that prepares its statements send the next sale directly to pair 2."""
    sell_seat(connection, database.keys[1], "Ada")
    sell_seat(connection, database.keys[0], "Ada")


@pytest.mark.parametrize("ending", ["COMMIT", "ROLLBACK"])
def test_leading_notify_follows_its_transaction(database, connection, ending):
    with database.open_connection() as listener:
        listener.execute("LISTEN sales")
        prepare_sale(database, connection)
        connection.execute("BEGIN; NOTIFY sales, 'first'", prepare=False)
        sell_seat(connection, database.keys[1], "Bob")
        connection.execute(ending)
        connection.execute("NOTIFY sales, 'last'")
        assert receive_payloads(listener, "last") == ["first"] * (ending == "COMMIT") + ["last"]


@pytest.mark.parametrize(
    "statement",
    ["SELECT FROM seats WHERE service_id = {}", "DELETE FROM seats WHERE service_id = {}"],
)
def test_script_starts_with_listen_or_notify(database, statement):
    statement = statement.format(database.keys[1])
    with database.open_connection() as listener, database.open_connection() as sender:
        listener.execute(f"LISTEN sales; {statement}")
        sender.execute(f"NOTIFY sales, 'first'; {statement}")
        sender.execute("NOTIFY sales, 'last'")
        assert receive_payloads(listener, "last") == ["first", "last"]


@pytest.mark.parametrize(
    "committed_text, start_text, end_text",
    [
        ("LISTEN sales", "BEGIN; UNLISTEN sales", "ROLLBACK"),
        ("LISTEN sales", "BEGIN; SAVEPOINT a; UNLISTEN *", "ROLLBACK TO a; COMMIT"),
        ("SELECT", "BEGIN; LISTEN sales; SAVEPOINT a; UNLISTEN *", "ROLLBACK TO a; COMMIT"),
    ],
    ids=["transaction", "savepoint", "new_channel"],
)
def test_undone_unlisten_has_no_effect(database, connection, committed_text, start_text, end_text):
    prepare_sale(database, connection)
    connection.execute(committed_text, prepare=False)
    connection.execute(start_text, prepare=False)
    sell_seat(connection, database.keys[1], "Bob")
    connection.execute(end_text, prepare=False)
    with database.open_connection() as sender:
        sender.execute("NOTIFY sales, 'last'")
    assert receive_payloads(connection, "last") == ["last"]


def test_listening_starts_at_a_commit_on_another_pair(database, connection):
    with database.open_connection() as sender:
        connection.execute("BEGIN; LISTEN sales", prepare=False)
        sender.execute("NOTIFY sales, 'early'")
        sell_seat(connection, database.keys[1], "Bob")
        connection.execute("COMMIT")
        sender.execute("NOTIFY sales, 'last'")
    assert receive_payloads(connection, "last") == ["last"]


def test_commit_with_a_session_and_a_transaction_lock_on_one_key(database, connection):
    connection.execute("SELECT pg_advisory_lock(1)")
    with connection.transaction():
        connection.execute("SELECT pg_advisory_xact_lock(1)")
        sell_seat(connection, database.keys[1], "Bob")
    with database.open_connection() as observer:
        statement = "SELECT pg_try_advisory_xact_lock(1)"
        assert observer.execute(statement).fetchone() == (False,)
        connection.execute("SELECT pg_advisory_unlock(1)")
        assert observer.execute(statement).fetchone() == (True,)
