"""What a driver is told when its session is lost in the middle of a request."""

import psycopg
import pytest
from history import LOST_SESSION_SQLSTATE
from node_tools import kill_nodes
from postgres_tools import query_value


@pytest.mark.parametrize(
    "script, expected_sqlstate, expected_row_count",
    [
        ("BEGIN; INSERT INTO seats VALUES (1); COMMIT", "08007", 1),
        ("BEGIN; INSERT INTO seats VALUES (1)", LOST_SESSION_SQLSTATE, 0),
    ],
)
def test_query_reports_a_rollback_only_without_a_commit(
    cluster, script, expected_sqlstate, expected_row_count
):
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE seats (seat int)")
    # The end of the COPY is a later request for the node, but the same query for the driver.
    driver = connection.pgconn
    driver.send_query(f"{script}; COPY seats FROM STDIN".encode())
    while driver.get_result().status != psycopg.pq.ExecStatus.COPY_IN:
        pass
    kill_nodes(cluster, [cluster.find_node(role) for role in ["primary", "standby", "spare"]])
    cluster.start_processes()
    driver.put_copy_end()
    sqlstate = driver.get_result().error_field(psycopg.pq.DiagnosticField.SQLSTATE)
    assert sqlstate.decode() == expected_sqlstate
    assert (
        query_value(cluster.open_connection(), "SELECT count(*) FROM seats") == expected_row_count
    )
