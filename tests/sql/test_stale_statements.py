"""A prepared statement whose columns have changed fails before BindComplete."""

import pytest
from postgres_messages import encode_message, exchange_messages

BIND = encode_message(b"B", "", "stale", suffix=bytes(6))
DESCRIBE = encode_message(b"D", "P")
EXECUTE = encode_message(b"E", "", suffix=bytes(4))


@pytest.mark.parametrize("statement", ["TABLE seats", "INSERT INTO seats VALUES (1) RETURNING *"])
def test_error_replaces_bind_complete(create_cluster, statement):
    connection = create_cluster(spares=0).open_connection()
    connection.execute("CREATE TABLE seats (id int)")
    parse = encode_message(b"P", "stale", statement, suffix=bytes(2))
    assert exchange_messages(connection, parse + encode_message(b"D", "Sstale")) == b"1tT"
    connection.execute("ALTER TABLE seats ADD note text")
    for messages in (BIND + EXECUTE, BIND + DESCRIBE + EXECUTE):
        assert exchange_messages(connection, messages) == b"E"


def test_bind_of_a_stale_write_fails_without_an_execute(create_cluster):
    connection = create_cluster(spares=0).open_connection()
    connection.execute("CREATE TABLE seats (id int)")
    statement = "INSERT INTO seats VALUES (1) RETURNING *"
    parse = encode_message(b"P", "stale", statement, suffix=bytes(2))
    exchange_messages(connection, parse + encode_message(b"D", "Sstale"))
    connection.execute("ALTER TABLE seats ADD note text")
    bind = encode_message(b"B", "", "stale", suffix=bytes(6))
    assert exchange_messages(connection, bind) == b"E"
