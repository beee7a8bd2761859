"""The scoring and the answer checks of bench/compare."""

import pytest
from holdfast_tools.comparison.measurement import Comparison, Report
from holdfast_tools.comparison.servers import Server, Servers
from postgres_server import BINARY_DIRECTORY, run_postgres


@pytest.fixture
def comparison(create_cluster, tmp_path):
    cluster = create_cluster(buffer_pool="64MB")
    with run_postgres() as postgres_uri:
        holdfast = Server("Holdfast", cluster.uri, BINARY_DIRECTORY)
        postgres = Server("PostgreSQL", postgres_uri, BINARY_DIRECTORY)
        servers = Servers(holdfast, postgres, cluster, tmp_path)
        yield Comparison(
            "test", servers, Report(), scale=1, seconds=1, round_count=1, name_pattern=""
        )


def test_failures_and_wrong_answers_are_counted(comparison):
    comparison.servers.postgres.run_statements("CREATE TABLE only_in_postgres (id int)")
    comparison.compare_queries(
        {"equal": "SELECT 1", "different": "SELECT version()", "failing": "TABLE only_in_postgres"}
    )
    comparison.compare_load("miscounted", "SELECT 1;", 1, ["--transactions=5"], "SELECT 0")
    assert comparison.report.format_summary().splitlines()[:2] == [
        "4 ratios, 1 failed, 3 wrong answers",
        "worst ratio 0 (test: failing)",
    ]
