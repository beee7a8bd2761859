"""Compares the messages of pgoutput with those of PostgreSQL."""

import psycopg
from change_stream import ChangeStream, run_lines

STREAM_OPTIONS = [
    {"publications": "everything"},
    {"publications": "finish,inserts"},
    {"publications": "finish,filtered,small"},
    {"publications": "finish,filtered,odd_days", "binary": "true"},
    {"publications": "finish,roots,odd_days,inserts"},
]


def record_streams(uri):
    """The streams start after all changes, so they lag behind all DDL."""
    with psycopg.connect(uri, autocommit=True) as connection:
        assert run_lines(connection, "published_schema.sql") == []
        for index in range(len(STREAM_OPTIONS)):
            connection.execute(f"SELECT pg_create_logical_replication_slot('s{index}', 'pgoutput')")
        record = run_lines(connection, "published_changes.sql")
        assert len(record) == 4, record
    for index, options in enumerate(STREAM_OPTIONS):
        with ChangeStream(uri, f"s{index}", **options) as stream:
            while (changes := stream.read_transaction())[0][1][0] != ("public", "finish"):
                record.append((options, changes))
    return record


def test_streams_equal_those_of_postgresql(cluster, postgres_uri):
    expected_record = record_streams(postgres_uri)
    for actual, expected in zip(record_streams(cluster.uri), expected_record, strict=True):
        assert actual == expected
