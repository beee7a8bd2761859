"""The databases of sql/ keep their schema, rows and sequence positions through dumps."""

from pathlib import Path

import pytest
from dump_tools import read_contents
from postgres_server import install_postgres_18, run_postgres
from postgres_tools import run_psql, run_tool

LOAD_OPTIONS = [f"--file={path}" for path in sorted(Path(__file__).with_name("sql").glob("*.sql"))]


@pytest.fixture(scope="session")
def source_uri(tools):
    uri = tools.create_database()
    tools.run_psql(uri, *LOAD_OPTIONS)
    return uri


@pytest.fixture
def check_round_trip(tools, source_uri, holdfast_uri, tmp_path):
    """A function that compares Holdfast, and a copy of it in PostgreSQL, with the source."""

    def compare_databases():
        dump_path = tmp_path / "return.sql"
        returned_uri = tools.copy_database(holdfast_uri, tools.create_database(), dump_path)
        expected_contents = read_contents(source_uri)
        assert read_contents(holdfast_uri) == expected_contents
        assert read_contents(returned_uri) == expected_contents
        # PostgreSQL prints some casts differently after any restore.
        reference_uri = tools.copy_database(source_uri, tools.create_database(), dump_path)
        assert tools.dump_schema(returned_uri) == tools.dump_schema(reference_uri)

    return compare_databases


@pytest.mark.parametrize("options", ["--format=plain", "--column-inserts --quote-all-identifiers"])
def test_plain_dump(tools, source_uri, holdfast_uri, tmp_path, check_round_trip, options):
    tools.copy_database(source_uri, holdfast_uri, tmp_path / "dump.sql", *options.split())
    check_round_trip()


@pytest.mark.parametrize("option", ["--single-transaction", "--jobs=4"])
def test_archive(tools, source_uri, holdfast_uri, tmp_path, check_round_trip, option):
    """PostgreSQL's archive loads into Holdfast, whose own archive then replaces the objects."""
    archive_path = tmp_path / "archive"
    for uri in (source_uri, holdfast_uri):
        tools.run_program("pg_dump", uri, "--format=custom", f"--file={archive_path}")
        options = ["--exit-on-error", "--clean", "--if-exists", option]
        tools.run_program("pg_restore", holdfast_uri, *options, archive_path)
        check_round_trip()
    returned_uri = tools.create_database()
    # With --jobs, PostgreSQL can deadlock while it attaches the indexes of subpartitions.
    tools.run_program("pg_restore", returned_uri, "--single-transaction", archive_path)
    assert read_contents(returned_uri) == read_contents(source_uri)


def test_database_created_in_holdfast(tools, source_uri, holdfast_uri, tmp_path):
    """Here the stored text of views and expressions is the user's, not PostgreSQL's."""
    tools.run_psql(holdfast_uri, *LOAD_OPTIONS)
    copy_uri = tools.copy_database(holdfast_uri, tools.create_database(), tmp_path / "dump.sql")
    assert read_contents(copy_uri) == read_contents(holdfast_uri)
    assert read_contents(copy_uri).keys() == read_contents(source_uri).keys()


def test_dump_of_older_server_loads(holdfast_uri, tmp_path):
    binary_directory = install_postgres_18()
    file_option = f"--file={tmp_path / 'dump.sql'}"
    with run_postgres() as uri:
        run_psql(uri, "-cCREATE ROLE application", *LOAD_OPTIONS)
        run_tool(binary_directory / "pg_dump", file_option, uri)
        run_tool(binary_directory / "psql", "-X", "-vON_ERROR_STOP=1", file_option, holdfast_uri)
        assert read_contents(holdfast_uri) == read_contents(uri)
