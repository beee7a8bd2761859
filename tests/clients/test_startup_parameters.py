"""Startup parameters that belong to the protocol instead of naming a setting."""

import psycopg
import pytest


def test_replication_parameter_may_be_false(cluster):
    with cluster.open_connection(replication="false") as connection:
        assert connection.execute("SELECT 1").fetchone() == (1,)
    for value, expected_error in [
        ("true", "a replication connection is not supported"),
        ("database", "a replication connection is not supported"),
        ("physical", 'invalid value for parameter "replication"'),
    ]:
        with pytest.raises(psycopg.OperationalError, match=expected_error):
            cluster.open_connection(replication=value)
