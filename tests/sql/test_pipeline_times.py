"""Each message of a pipeline has its own statement time."""

from postgres_messages import encode_message, exchange_messages
from postgres_tools import query_value


def run_pipeline(connection, statements):
    # One write, so that the statements arrive in one request whatever the scheduling.
    messages = b"".join(
        encode_message(b"P", "", statement, suffix=bytes(2))
        + encode_message(b"B", "", "", suffix=bytes(6))
        + encode_message(b"E", "", suffix=bytes(4))
        for statement in statements
    )
    assert b"E" not in exchange_messages(connection, messages)


def test_pipelined_statement_starts_after_the_previous_one(create_cluster):
    connection = create_cluster(spares=0).open_connection()
    connection.execute("CREATE TABLE events (id serial, recorded timestamptz)")
    insertion = "INSERT INTO events (recorded) SELECT {}"
    statements = [
        "BEGIN",
        insertion.format("now()"),
        insertion.format("clock_timestamp() FROM pg_sleep(0.05)"),
        insertion.format("statement_timestamp()"),
        insertion.format("now()"),
        "COMMIT",
        insertion.format("now()"),
    ]
    run_pipeline(connection, statements)
    start, after_sleep, next_statement, same_start, next_start = query_value(
        connection, "SELECT array_agg(recorded ORDER BY id) FROM events"
    )
    assert start == same_start < after_sleep <= next_statement <= next_start
