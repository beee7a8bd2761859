"""PostgreSQL is the oracle for generated scripts. ORACLE_SEEDS=100:500 selects other seeds."""

import os

import pytest
from sql_oracle.scripts import SCRIPT_MAKERS, run_scripts

SEEDS = range(*map(int, os.environ.get("ORACLE_SEEDS", "0:1").split(":")))


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("make_script", SCRIPT_MAKERS)
def test_scripts_match_postgres(servers, make_script, seed):
    statements = run_scripts(servers, make_script, seed, script_count=50)
    assert not servers.differences, ";\n".join(statements + servers.differences)
