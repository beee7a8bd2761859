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


@pytest.mark.parametrize("limit", ["", "LIMIT 200"])
def test_unread_cte_that_locks_the_nullable_side_of_a_join(create_database, limit):
    """Only the planner refuses such a lock, and it never sees this query."""
    with create_database(2).open_connection() as connection:
        query = f"""WITH unread AS (
                SELECT FROM (SELECT * FROM seats WHERE service_id < 7) early
                FULL JOIN seats USING (service_id, seat) {limit} FOR UPDATE SKIP LOCKED)
            SELECT 1"""
        assert query_value(connection, query) == 1
