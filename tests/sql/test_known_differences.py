"""Open differences from PostgreSQL. A fixed one moves to scripts/."""

import pytest
from sql_oracle.comparison import EXACT_ORDER

SCRIPTS_BY_CAUSE = {
    "a zero-based array sorts after the one-based array of its elements": [
        "SELECT '7 8'::int2vector::int2[] < '{7,8}'::int2[]",
    ],
    "PM before a zone offset is a meridiem, not a POSIX zone name": [
        "SELECT timestamptz '2024-05-01 10:00 PM-05:30' AT TIME ZONE 'UTC'",
    ],
    "a type change keeps a redundant array cast that has a modifier": [
        "CREATE TABLE prices (amount numeric(6,1))",
        "CREATE UNIQUE INDEX ON prices ((ARRAY[amount]::numeric(6,1)[]))",
        "ALTER TABLE prices ALTER amount TYPE numeric(8,3)",
        "INSERT INTO prices VALUES (1.01), (1.02)",
    ],
    "the operand of IN gets the cast of its first comparison only": [
        "CREATE TABLE codes (code varchar(4), padded char(4), plain text,"
        " CHECK (code IN (padded, plain)))",
        "ALTER TABLE codes ALTER code TYPE text",
        "INSERT INTO codes VALUES ('a ', 'b', 'a')",
        "INSERT INTO codes VALUES ('a ', 'b', 'a ')",
        "INSERT INTO codes VALUES ('a ', 'a', 'b')",
    ],
}


@pytest.mark.parametrize(
    "statements",
    [
        pytest.param(script, id=cause, marks=pytest.mark.xfail(raises=AssertionError, reason=cause))
        for cause, script in SCRIPTS_BY_CAUSE.items()
    ],
)
def test_statements_match_postgres(servers, statements):
    for statement in statements:
        servers.compare_statement(statement, EXACT_ORDER)
    assert not servers.differences, "\n".join(servers.differences)
