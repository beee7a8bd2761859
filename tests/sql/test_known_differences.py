"""Open differences from PostgreSQL. A fixed one moves to scripts/."""

import pytest
from sql_oracle.comparison import EXACT_ORDER


def make_cursor_script(query):
    return [
        "CREATE TABLE cabin AS SELECT generate_series(1, 3) AS id",
        "CREATE TABLE trip AS SELECT id, to_timestamp(0) AS time FROM generate_series(1, 3) id",
        f"BEGIN; SET LOCAL TimeZone = 'UTC'; DECLARE cabins CURSOR FOR {query}; FETCH cabins",
        "SET LOCAL TimeZone = 'Asia/Tokyo'; FETCH ALL cabins",
        "ROLLBACK; DROP TABLE IF EXISTS cabin, trip",
    ]


SCRIPTS_BY_CAUSE = {
    "a later fetch builds a small hash table again": make_cursor_script(
        "SELECT id, label FROM (TABLE cabin FOR UPDATE) locked"
        " LEFT JOIN (SELECT id, time::text AS label FROM trip OFFSET 0) labels USING (id)"
    ),
    "a later fetch computes a large subquery result again": make_cursor_script(
        "SELECT id, right((SELECT repeat('x', 300000) || max(time)::text FROM trip), id + 20)"
        " FROM cabin FOR UPDATE"
    ),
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
