"""PostgreSQL 18 is the oracle for routines, triggers, partitions, domains, policies and DDL.

ORACLE_SEEDS=100:500 selects other seeds.
"""

import os

import pytest
from sql_oracle.combined_features import run_combined_script
from sql_oracle.comparison import ServerPair

SEEDS = range(*map(int, os.environ.get("ORACLE_SEEDS", "0:12").split(":")))
ORPHAN_QUERY = """SELECT id FROM seats WHERE tableoid::regclass::text <> 'low_seats'
    AND train_id NOT IN (SELECT id FROM trains)"""


@pytest.mark.parametrize("seed", SEEDS)
def test_combined_features_match_postgres(servers_18, seed):
    other_servers = ServerPair(*servers_18.uris)
    try:
        requests = run_combined_script(servers_18, other_servers, seed, request_count=250)
    finally:
        other_servers.close_connections()
    differences = servers_18.differences + other_servers.differences
    assert not differences, ";\n".join(requests + differences)
    assert servers_18.compare_statement(ORPHAN_QUERY).rows == ()
    assert servers_18.counts["refused"] < 25 and servers_18.counts["errors"] < 150
