"""Queries of docs/known-issues.md, with the results of PostgreSQL 18."""

import pytest

RESULTS_BY_QUERY = {
    "SELECT g AS a, g AS b FROM generate_series(1, 1) g GROUP BY b, ROLLUP (a) ORDER BY a": [
        1,
        None,
    ],
    "SELECT count(*) OVER (ORDER BY x RANGE BETWEEN UNBOUNDED PRECEDING AND 'inf' PRECEDING)"
    " FROM unnest('{0, inf}'::float8[]) x ORDER BY x": [0, 2],
}


@pytest.mark.xfail(strict=False, reason="docs/known-issues.md")
@pytest.mark.parametrize("query", RESULTS_BY_QUERY, ids=["rollup", "frame"])
def test_query_has_the_result_of_postgresql(create_cluster, query):
    connection = create_cluster(spares=0, buffer_pool="16MB").open_connection()
    assert [row[0] for row in connection.execute(query)] == RESULTS_BY_QUERY[query]
