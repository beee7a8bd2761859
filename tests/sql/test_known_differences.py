"""Open differences from PostgreSQL. A fixed one moves to scripts/."""

import pytest
from sql_oracle.comparison import EXACT_ORDER

SCRIPTS_BY_CAUSE = {}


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
