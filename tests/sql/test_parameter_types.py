"""Open differences from PostgreSQL in the types and values of parameters."""

import pytest

SCHEMA = """
CREATE DOMAIN station_code AS varchar(3);
CREATE DOMAIN day_count AS interval day;
CREATE TYPE amount AS (cents int, currency text);
CREATE TABLE tickets (seat int, state text, price amount);
CREATE UNIQUE INDEX ON tickets (seat) WHERE state = 'held';
"""


def make_case(statement, value, reason):
    mark = pytest.mark.xfail(raises=AssertionError, reason=reason)
    return pytest.param(statement, value, marks=mark)


@pytest.mark.parametrize(
    "statement, value",
    [
        ("SELECT $1::station_code::text", b"YRK"),
        make_case("SELECT $1::station_code::text", b"YORK", "a parameter has only a base type"),
        make_case("SELECT $1::day_count::text", b"5", "a parameter has only a base type"),
        make_case(
            "INSERT INTO tickets (price) VALUES (ROW($1, 'EUR'))",
            b"150",
            "the constructor makes an untyped parameter text",
        ),
        make_case(
            "INSERT INTO tickets VALUES (1) ON CONFLICT (seat) WHERE state = $1 DO NOTHING",
            b"held",
            "the index is chosen without the values of parameters",
        ),
    ],
)
def test_parameter_is_treated_as_in_postgres(servers_18, statement, value):
    servers_18.compare_statement(SCHEMA)
    servers_18.compare_request(
        statement, lambda connection: connection.exec_params(statement.encode(), [value])
    )
    assert not servers_18.differences, "\n".join(servers_18.differences)
