"""Open differences from PostgreSQL. A fixed one moves to scripts/."""

import pytest
from sql_oracle.comparison import EXACT_ORDER

SCRIPTS_BY_CAUSE = {
    "a cursor resolves a computed name with the search path of its DECLARE": [
        "CREATE TABLE names AS SELECT 'names' AS name FROM generate_series(1, 2)",
        "BEGIN; DECLARE c CURSOR FOR SELECT to_regclass(name) IS NULL FROM names; FETCH c",
        "SET LOCAL search_path = pg_catalog; FETCH c",
        "ROLLBACK",
    ],
    "a cursor cannot pause with a join that reads a locking WITH query on both sides": [
        "CREATE TABLE seats AS SELECT id, false AS is_taken FROM generate_series(1, 9) id",
        "BEGIN ISOLATION LEVEL READ COMMITTED; DECLARE c CURSOR FOR"
        " WITH free AS (SELECT * FROM seats ORDER BY id FOR UPDATE)"
        " SELECT * FROM free first, free second",
        "FETCH c",
        "UPDATE seats SET is_taken = true WHERE id = 2; FETCH 2 c",
        "ROLLBACK",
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
