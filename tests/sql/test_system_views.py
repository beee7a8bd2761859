"""The views that pools and applications read, and those that are absent."""

import datetime

import psycopg
import pytest
from postgres_tools import query_value


def test_prepared_statements_survive_a_takeover(cluster):
    with cluster.open_connection() as connection:
        connection.execute("PREPARE first AS SELECT 1")
        connection.pgconn.prepare(b"second", b"SELECT 2")
        cluster.kill_node("primary")
        assert connection.execute("TABLE pg_prepared_statements").fetchall() == [
            ("first", "PREPARE first AS SELECT 1", True),
            ("second", "SELECT 2", False),
        ]


def test_zone_names_and_absent_relations(cluster):
    with cluster.open_connection() as connection:
        query = "SELECT * FROM pg_timezone_names WHERE name IN ('Asia/Tokyo', 'Asia/Nowhere')"
        expected_row = ("Asia/Tokyo", "JST", datetime.timedelta(hours=9), False)
        assert connection.execute(query).fetchall() == [expected_row]
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="pg_stat_slru"):
            connection.execute("TABLE pg_stat_slru")
        with pytest.raises(psycopg.errors.UndefinedTable):
            connection.execute("TABLE public.pg_stat_slru")
        assert query_value(connection, "SELECT to_regclass('pg_stat_slru')") is None


def test_only_administrators_read_verifiers(cluster):
    query = "SELECT passwd FROM pg_shadow WHERE usename = 'pooled'"
    with cluster.open_connection() as connection:
        connection.execute("CREATE USER pooled PASSWORD 'secret'")
        assert query_value(connection, query).startswith("SCRAM-SHA-256$")
    with cluster.open_connection(user="pooled", password="secret") as connection:
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            connection.execute(query)
