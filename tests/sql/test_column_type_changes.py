"""ALTER COLUMN TYPE gives PostgreSQL's values, and rewrites a table only where PostgreSQL does."""

import psycopg
import pytest
from postgres_tools import query_column, query_value

STORAGE_QUERY = "SELECT relfilenode FROM pg_class WHERE relname = 'fares'"


def change_column_type(uri, old_type, new_type, literal):
    """Returns whether the table was rewritten, and the values inserted before and after."""
    with psycopg.connect(uri) as connection, connection.transaction(force_rollback=True):
        connection.execute(f"CREATE TABLE fares (id int PRIMARY KEY, value {old_type})")
        connection.execute("ALTER TABLE fares ADD CHECK (value IS NOT NULL)")
        connection.execute("CREATE INDEX ON fares (value)")
        connection.execute(f"INSERT INTO fares VALUES (1, '{literal}')")
        old_storage_id = query_value(connection, STORAGE_QUERY)
        connection.execute(f"ALTER TABLE fares ALTER value TYPE {new_type}")
        connection.execute(f"INSERT INTO fares VALUES (2, '{literal}')")
        return (
            query_value(connection, STORAGE_QUERY) != old_storage_id,
            query_column(connection, "SELECT value::text FROM fares ORDER BY id"),
            query_column(connection, f"SELECT id FROM fares WHERE value = '{literal}' ORDER BY 1"),
        )


@pytest.mark.parametrize(
    "old_type, new_type, literal",
    [
        ("numeric(6, 2)", "numeric(30, 2)", "12.345"),
        ("numeric(6, 2)", "numeric", "12.345"),
        ("numeric(6, 2)", "numeric(9, 3)", "12.345"),
        ("numeric(6, 2)", "numeric(9, 1)", "12.345"),
        ("numeric(6, 2)", "numeric(4, 2)", "12.3"),
        ("numeric(3, -1)", "numeric(4, -1)", "120"),
        ("numeric", "numeric(9, 2)", "12.345"),
        ("varchar(3)", "varchar(4)", "abc"),
        ("varchar(3)", "text", "abc"),
        ("text", "varchar(3)", "abc  "),
        ("char(3)", "char(5)", "a"),
        ("char(3)", "bpchar", "a"),
        ("time(1)", "time(3)", "10:00:00.126"),
        ("timestamp(1)", "timestamp", "2027-01-01 10:00:00.126"),
        ("timestamp(3)", "timestamp(1)", "2027-01-01 10:00:00.126"),
    ],
)
def test_type_change_matches_postgres(server_uris, old_type, new_type, literal):
    expected, actual = (change_column_type(uri, old_type, new_type, literal) for uri in server_uris)
    assert actual == expected


def test_type_change_does_not_repeat_nested_operands(server_uris):
    condition = "(" * 30 + "(value > 0)" + " BETWEEN false AND true)" * 30
    with psycopg.connect(server_uris[1]) as connection, connection.transaction(force_rollback=True):
        connection.execute(f"CREATE TABLE fares (value int CHECK {condition})")
        connection.execute("ALTER TABLE fares ALTER value TYPE bigint")
        [(text,)] = connection.execute(
            "SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'fares'::regclass"
        )
        assert len(text) < 2 * len(condition)
