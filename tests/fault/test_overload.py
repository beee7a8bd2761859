"""An overloaded primary refuses new transactions, and continues the open ones."""

from change_stream import ChangeStream
from holdfast_tools.cluster import wait_until
from postgres_tools import query_value
from psycopg.pq import DiagnosticField

INSERT = b"INSERT INTO sales SELECT count(*) FROM generate_series(1, 20000)"


def test_only_new_transactions_are_refused_and_they_have_no_effect(cluster):
    cluster.restart_with_node_options(queue_timeout="1ms", workers="1")
    open_connections = [cluster.open_connection() for _ in range(50)]
    connections = open_connections + [cluster.open_connection() for _ in range(150)]
    connections[-1].execute("CREATE TABLE sales (seat_count bigint)")
    for connection in open_connections:
        connection.execute("BEGIN")
    sqlstates = []

    def has_refused_burst():
        for connection in connections:
            connection.pgconn.send_query(INSERT)
        for connection in connections:
            [result] = iter(connection.pgconn.get_result, None)
            sqlstates.append(result.error_field(DiagnosticField.SQLSTATE))
            assert sqlstates[-1] is None or connection not in open_connections
        return any(sqlstates)

    wait_until(has_refused_burst, timeout_s=10)
    assert set(sqlstates) == {None, b"53000"}
    for connection in open_connections:
        connection.execute("COMMIT")
    assert query_value(connections[-1], "SELECT count(*) FROM sales") == sqlstates.count(None)


def test_change_feed_is_not_refused(cluster):
    with cluster.open_connection() as connection:
        connection.execute("CREATE TABLE sales (seat_count bigint)")
        connection.execute("CREATE PUBLICATION feed FOR TABLE sales")
        connection.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
    cluster.restart_with_node_options(queue_timeout="50ms", workers="1")
    connections = [cluster.open_connection() for _ in range(100)]
    with ChangeStream(cluster.uri) as stream:
        for _ in range(3):
            for connection in connections:
                connection.execute("BEGIN")
            for connection in connections:
                connection.pgconn.send_query(INSERT.replace(b"20000", b"100000") + b"; COMMIT")
            for connection in connections:
                for result in iter(connection.pgconn.get_result, None):
                    assert result.error_field(DiagnosticField.SQLSTATE) is None
            for _ in connections:
                assert stream.read_new_rows() == [("100000",)]
