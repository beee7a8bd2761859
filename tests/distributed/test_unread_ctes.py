"""A query that pairs compute in parts may define a CTE that it never reads."""

import pytest
from postgres_tools import query_value


@pytest.mark.parametrize(
    "query",
    [
        """SELECT count(*) FROM seats s
           WHERE EXISTS (WITH unread AS (SELECT s.seat * 2) SELECT WHERE s.seat > 3)""",
        """SELECT count(*) FROM seats s, LATERAL (
               WITH first AS (SELECT s.seat), second AS (SELECT *, s.owner FROM first)
               SELECT WHERE s.seat > 3) matches""",
    ],
)
def test_unread_cte_with_an_outer_column(connection, query):
    assert query_value(connection, query) == 120
