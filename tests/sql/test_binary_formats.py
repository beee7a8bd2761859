"""Holdfast reads and writes the same binary values as PostgreSQL."""

import struct

import psycopg
import pytest
from psycopg.pq import Format

TEXTS_BY_TYPE = {
    "int4range": "(1,5]",
    "numrange": "empty",
    "tstzrange": "[2027-01-01Z,)",
    "datemultirange": "{[2027-01-01,2027-02-01),[2028-01-01,infinity]}",
    "int8range[]": '{"(,3)",NULL}',
    "inet": "10.0.0.1/8",
    "cidr": "2001:db8::/32",
    "macaddr": "08:00:2b:01:02:03",
    "varbit": "101010101",
    "timetz": "10:00:00.5-03:30",
    "tsvector": "b:1A,2 ab",
    "tsquery": "a:*B & !(b | c) <2> d",
    "jsonpath": "strict $.a[0] ? (@ > 1)",
}


@pytest.mark.parametrize("type_name, text", TEXTS_BY_TYPE.items())
def test_binary_value_matches_postgres(server_uris, type_name, text):
    with psycopg.connect(server_uris[0]) as postgres, psycopg.connect(server_uris[1]) as holdfast:
        query = f"SELECT $1::{type_name}, $1::{type_name}::text".encode()
        expected = postgres.pgconn.exec_params(query, [text.encode()], result_format=Format.BINARY)
        actual = holdfast.pgconn.exec_params(
            query, [expected.get_value(0, 0)], None, [Format.BINARY], Format.BINARY
        )
        assert (expected.ntuples, actual.error_message) == (1, b"")
        for column_index in range(2):
            assert actual.get_value(0, column_index) == expected.get_value(0, column_index)


@pytest.mark.parametrize("fields", [(2**63 - 1, 2**31 - 1), (-(2**63), -(2**31))])
def test_infinite_interval_is_refused(server_uris, fields):
    microseconds, days_and_months = fields
    value = struct.pack("!qii", microseconds, days_and_months, days_and_months)
    with psycopg.connect(server_uris[1]) as connection:
        result = connection.pgconn.exec_params(b"SELECT $1::interval", [value], None, [1])
    assert result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) == b"0A000"


def test_copy_reads_an_array_of_intervals_by_its_fields(server_uris):
    with psycopg.connect(server_uris[1]) as connection:
        connection.execute("CREATE TEMP TABLE passes (validities interval day[])")
        with connection.cursor().copy("COPY passes FROM STDIN") as copy:
            copy.write("{5}\n")
        assert connection.execute("SELECT validities::text FROM passes").fetchall() == [
            ('{"5 days"}',)
        ]
