"""Startup parameters that belong to the protocol instead of naming a setting."""

import psycopg
import pytest


def test_replication_parameter_may_be_false(cluster):
    with cluster.open_connection(replication="false") as connection:
        assert connection.execute("SELECT 1").fetchone() == (1,)
    for value, expected_error in [
        ("true", "a physical replication connection is not supported"),
        ("physical", 'invalid value for parameter "replication"'),
    ]:
        with pytest.raises(psycopg.OperationalError, match=expected_error):
            cluster.open_connection(replication=value)


def test_date_style_parameter_keeps_the_field_order_of_options(cluster, monkeypatch):
    monkeypatch.setenv("PGDATESTYLE", "ISO")
    with cluster.open_connection(options="-c DateStyle=ISO,DMY") as connection:
        assert connection.execute("SHOW DateStyle").fetchone() == ("ISO, DMY",)
