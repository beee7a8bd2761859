"""An idle listener learns that its session is lost."""

import psycopg
import pytest
from node_tools import kill_nodes
from postgres_tools import receive_payloads


def test_connection_closes_after_a_restart_of_all_nodes(cluster):
    listener = cluster.open_connection()
    listener.execute("LISTEN sales")
    cluster.open_connection().execute("NOTIFY sales, 'first'")
    assert receive_payloads(listener, "first") == ["first"]
    kill_nodes(cluster, [cluster.find_node(role) for role in ["primary", "standby", "spare"]])
    cluster.start_processes()
    with pytest.raises(psycopg.OperationalError):
        receive_payloads(listener, "second")
