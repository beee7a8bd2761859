"""Expected failures: each test asserts PostgreSQL's behavior for an open bug."""

import pytest
from postgres_messages import encode_message, exchange_messages


@pytest.mark.xfail(raises=AssertionError, reason="a pipeline's transactions share its arrival time")
def test_pipelined_transaction_starts_after_the_previous_commit(create_cluster):
    connection = create_cluster(spares=0).open_connection()
    connection.execute("CREATE TABLE events (id int, recorded timestamptz)")
    statements = [
        "BEGIN",
        "INSERT INTO events SELECT 1, clock_timestamp() FROM pg_sleep(0.2)",
        "COMMIT",
        "INSERT INTO events VALUES (2, now())",
    ]
    # One write, so that the statements arrive in one request whatever the scheduling.
    messages = b"".join(
        encode_message(b"P", "", statement, suffix=bytes(2))
        + encode_message(b"B", "", "", suffix=bytes(6))
        + encode_message(b"E", "", suffix=bytes(4))
        for statement in statements
    )
    exchange_messages(connection, messages)
    (first_time,), (second_time,) = connection.execute("SELECT recorded FROM events ORDER BY id")
    assert second_time >= first_time


@pytest.mark.xfail(raises=AssertionError, reason="only Execute compares a write's result columns")
def test_bind_of_a_stale_write_fails_without_an_execute(create_cluster):
    connection = create_cluster(spares=0).open_connection()
    connection.execute("CREATE TABLE seats (id int)")
    statement = "INSERT INTO seats VALUES (1) RETURNING *"
    parse = encode_message(b"P", "stale", statement, suffix=bytes(2))
    exchange_messages(connection, parse + encode_message(b"D", "Sstale"))
    connection.execute("ALTER TABLE seats ADD note text")
    bind = encode_message(b"B", "", "stale", suffix=bytes(6))
    assert exchange_messages(connection, bind) == b"E"
