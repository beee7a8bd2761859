"""A prepared statement keeps the scale of its parameter's domain in a takeover."""

import signal

from postgres_tools import query_value


def test_scale_survives_a_takeover(cluster):
    connection = cluster.open_connection()
    connection.execute("CREATE DOMAIN rate AS numeric(6, 2)")
    connection.execute("PREPARE echo (rate) AS SELECT $1::text")
    cluster.find_node("primary").send_signal(signal.SIGKILL)
    assert query_value(connection, "EXECUTE echo(1.256)") == "1.26"
