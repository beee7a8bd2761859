"""A second Execute of a finished portal gets the answer that PostgreSQL gives."""

import psycopg
from postgres_messages import encode_execution, encode_message, exchange_messages
from postgres_tools import query_value

STATEMENTS = [
    "COPY seats TO STDOUT",
    "COPY (SELECT generate_series(1, 100000)) TO STDOUT",
    "COPY (INSERT INTO seats SELECT generate_series(1, 100000) RETURNING id) TO STDOUT",
    "COPY seats FROM STDIN",
    "INSERT INTO seats VALUES (1)",
    "INSERT INTO seats VALUES (1) RETURNING id",
    "EXECUTE insertion",
    "CALL insert_seat()",
    "DO 'BEGIN CALL insert_seat(); END'",
    "EXPLAIN INSERT INTO seats VALUES (1)",
    "CREATE TABLE IF NOT EXISTS copies AS TABLE seats",
    "TRUNCATE seats",
    "NOTIFY seats",
    "SET lock_timeout = 0",
    "SHOW lock_timeout",
]


def execute_twice(connection, statement, is_described):
    """Return the types of the answers to the second Execute."""
    execute = encode_message(b"E", "portal", suffix=bytes(4))
    copy_end = encode_message(b"c") if statement.endswith("STDIN") else b""
    messages = encode_execution(statement, "portal")
    if is_described:
        # A message between Bind and Execute makes the server store the portal first.
        messages = messages.removesuffix(execute) + encode_message(b"D", "S") + execute
    connection.execute("BEGIN")
    assert b"E" not in exchange_messages(connection, messages + copy_end)
    types = exchange_messages(connection, execute + copy_end)
    connection.execute("ROLLBACK")
    return types


def test_second_execute_matches_postgres(server_uris):
    answers = []
    for uri in server_uris:
        with psycopg.connect(uri, autocommit=True, sslmode="disable") as connection:
            connection.prepare_threshold = None
            connection.execute(
                """CREATE TABLE seats AS SELECT 1 AS id;
                CREATE PROCEDURE insert_seat() LANGUAGE sql AS 'INSERT INTO seats VALUES (1)';
                PREPARE insertion AS INSERT INTO seats VALUES (1)"""
            )
            answers.append(
                {
                    (statement, is_described): execute_twice(connection, statement, is_described)
                    for statement in STATEMENTS
                    for is_described in (False, True)
                }
            )
            assert query_value(connection, "SELECT count(*) FROM seats") == 1
    assert answers[1] == answers[0]
