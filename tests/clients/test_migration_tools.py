"""Each program migrates twice with rows in place, and asserts that a further diff is empty.

It prints the schema that its tool reflects, which must be the same as on PostgreSQL.
"""

import subprocess
from pathlib import Path

import pytest
from conda_environment import install_conda_packages
from holdfast_tools.ports import reserve_ports
from postgres_server import run_postgres
from postgres_tools import run_psql

DIRECTORY = Path(__file__).parent


@pytest.fixture
def postgres_uri():
    with reserve_ports(1) as port, run_postgres(port=port) as uri:
        run_psql(uri, "--command=CREATE USER trusted SUPERUSER", "--command=CREATE DATABASE pair1")
        yield f"postgresql://trusted@127.0.0.1:{port}/pair1"


@pytest.fixture
def compare_program(postgres_uri, cluster, tmp_path_factory):
    def run_program(command, uri):
        directory = tmp_path_factory.mktemp("project")
        return subprocess.check_output([*command, uri], cwd=directory, text=True).splitlines()

    def compare_output(*command):
        expected_lines = run_program(command, postgres_uri)
        assert any("email" in line for line in expected_lines)
        assert run_program(command, cluster.uri) == expected_lines

    return compare_output


@pytest.mark.parametrize("tool_name", ["drizzle", "knex", "sequelize", "typeorm"])
def test_node_tool_migrates_and_reflects(compare_program, node_directory, tool_name):
    compare_program("node", node_directory / f"{tool_name}.js")


def test_active_record_migrates_and_reflects(compare_program):
    compare_program("ruby", DIRECTORY / "ruby/migrate.rb")


def test_alembic_on_sqlalchemy_2_migrates_and_reflects(compare_program):
    packages = ["python=3.12", "alembic=1.18", "sqlalchemy=2.1", "psycopg2=2.9"]
    binary_directory = install_conda_packages("sqlalchemy-2", packages)
    compare_program(binary_directory / "python", DIRECTORY / "alembic_project/autogenerate.py")
