"""PostgreSQL is the oracle for generated SQL. ORACLE_SEEDS=100:500 selects other seeds."""

import os

import pytest
from sql_oracle.evaluations import run_evaluation_steps
from sql_oracle.scenario import Scenario
from sql_oracle.templates import VERSION_18_TEMPLATES

SEEDS = range(*map(int, os.environ.get("ORACLE_SEEDS", "0:12").split(":")))


@pytest.mark.parametrize("seed", SEEDS)
def test_scalar_expressions_match_postgres(servers, seed):
    Scenario(servers, seed).run_scalar_steps(step_count=200)
    assert not servers.differences, "\n".join(servers.differences)


def test_integer_casts_and_powers_match_postgres_18(servers_18):
    for seed in SEEDS[:3]:
        Scenario(servers_18, seed).run_scalar_steps(step_count=200, templates=VERSION_18_TEMPLATES)
    assert not servers_18.differences, "\n".join(servers_18.differences)


@pytest.mark.parametrize("seed", SEEDS)
def test_queries_writes_and_ddl_match_postgres(servers, seed):
    scenario = Scenario(servers, seed)
    scenario.run_table_steps(step_count=100)
    assert not servers.differences, ";\n".join(scenario.ddl_statements + servers.differences[:1])


@pytest.mark.parametrize("seed", SEEDS[: len(SEEDS) // 4])
def test_paused_queries_match_postgres(servers, seed):
    Scenario(servers, seed).run_paused_steps(step_count=100)
    assert not servers.differences, "\n".join(servers.differences[:1])


@pytest.mark.parametrize("seed", SEEDS[:3])
def test_expressions_are_evaluated_as_often_as_in_postgres(servers, seed):
    run_evaluation_steps(servers, seed, step_count=200)
    assert not servers.differences, "\n".join(servers.differences)
