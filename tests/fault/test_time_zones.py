"""Nodes whose time zone databases differ."""

import shutil

import psycopg
import pytest
from postgres_tools import query_value

READ_DEPARTURE = "SELECT timestamptz '2030-01-01 00:00+00'::text"


def test_new_primary_refuses_statements_in_a_zone_that_it_lacks(
    create_cluster, monkeypatch, tmp_path
):
    shutil.copytree("/usr/share/zoneinfo/Asia", tmp_path / "Asia")
    monkeypatch.setenv("TZDIR", str(tmp_path))
    cluster = create_cluster()
    with cluster.open_connection() as connection:
        # Only the primary loads the zone before its file is removed.
        connection.execute("SELECT now() AT TIME ZONE 'Asia/Tokyo'")
    (tmp_path / "Asia/Tokyo").unlink()

    with cluster.open_connection() as connection:
        connection.execute("SET TIME ZONE 'Asia/Tokyo'")
        assert query_value(connection, READ_DEPARTURE) == "2030-01-01 09:00:00+09"
        cluster.kill_node("primary")
        with pytest.raises(psycopg.errors.InvalidParameterValue, match="Asia/Tokyo"):
            connection.execute(READ_DEPARTURE)
        connection.execute("SET TIME ZONE 'Asia/Dubai'")
        assert query_value(connection, READ_DEPARTURE) == "2030-01-01 04:00:00+04"
