"""Transaction modes, and commands whose result depends on the state of the transaction."""

import itertools

import psycopg
import pytest
from postgres_server import install_postgres_18, run_postgres
from postgres_tools import query_value


@pytest.fixture
def connection(cluster):
    with cluster.open_connection() as connection:
        yield connection


@pytest.mark.parametrize(
    ("script", "expected_mode"),
    [
        ("BEGIN; SAVEPOINT s; SET TRANSACTION READ ONLY; SAVEPOINT t; ROLLBACK AND CHAIN", "off"),
        ("BEGIN; SET TRANSACTION READ ONLY; SAVEPOINT s; ROLLBACK AND CHAIN", "on"),
    ],
)
def test_chained_rollback_inherits_the_mode_before_the_savepoints(
    connection, script, expected_mode
):
    connection.execute(script)
    mode = query_value(connection, "SHOW transaction_read_only")
    connection.execute("ROLLBACK")
    assert mode == expected_mode


@pytest.mark.parametrize(
    ("script", "expected_sqlstate"),
    [
        ("DELETE FROM trains; TRUNCATE trains", "55006"),
        ("INSERT INTO seats VALUES (2); TRUNCATE seats; INSERT INTO seats VALUES (2)", "55006"),
        ("DELETE FROM trains; TRUNCATE trains CASCADE; INSERT INTO seats VALUES (1)", "55006"),
        (
            "INSERT INTO seats VALUES (2); SAVEPOINT s; TRUNCATE seats;"
            " SET CONSTRAINTS ALL IMMEDIATE; ROLLBACK TO s",
            "55006",
        ),
        ("DELETE FROM trains; SAVEPOINT s; TRUNCATE seats; ROLLBACK TO s", "23503"),
    ],
)
def test_truncate_with_deferred_checks_commits_no_violation(connection, script, expected_sqlstate):
    with pytest.raises(psycopg.Error) as error:
        connection.execute(
            "CREATE TABLE trains (id int PRIMARY KEY); INSERT INTO trains VALUES (1);"
            "CREATE TABLE seats AS SELECT 1 AS train_id;"
            "ALTER TABLE seats ADD FOREIGN KEY (train_id) REFERENCES trains INITIALLY DEFERRED;"
            "COMMIT;"
            f"BEGIN; {script}; COMMIT"
        )
    assert error.value.sqlstate == expected_sqlstate


def test_copy_rejects_an_untyped_parameter(connection):
    result = connection.pgconn.prepare(b"", b"COPY (SELECT $1) TO STDOUT", [0])
    assert result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) == b"42P18"


def test_discard_all_fails_after_a_query_in_a_pipeline(connection):
    with pytest.raises(psycopg.errors.ActiveSqlTransaction), connection.pipeline():
        connection.execute("SELECT 1")
        connection.execute("DISCARD ALL")


def test_set_constraints_warns_outside_a_block(connection):
    sqlstates = []
    connection.add_notice_handler(lambda notice: sqlstates.append(notice.sqlstate))
    connection.execute("SET CONSTRAINTS ALL DEFERRED")
    assert sqlstates == ["25P01"]


def test_failed_portal_reports_the_failed_transaction(connection):
    connection.execute("BEGIN")
    connection.pgconn.exec_params(b"SELECT 1 / n FROM generate_series(0, 1) n", [])
    result = connection.pgconn.describe_portal(b"")
    connection.execute("ROLLBACK")
    assert result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) == b"25P02"


def run_pipeline(uri, statements):
    """Return the status, SQLSTATE and first value of each result, and then the warnings."""
    with psycopg.connect(uri, autocommit=True) as connection:
        warnings = []
        connection.add_notice_handler(lambda notice: warnings.append(notice.sqlstate))
        driver = connection.pgconn
        driver.enter_pipeline_mode()
        for statement in statements:
            driver.send_query_params(statement.encode(), [])
        driver.pipeline_sync()
        outcomes = []
        for _ in statements:
            [result] = iter(driver.get_result, None)
            sqlstate = result.error_field(psycopg.pq.DiagnosticField.SQLSTATE)
            outcomes.append(
                (result.command_status, sqlstate, result.ntuples and result.get_value(0, 0))
            )
        assert driver.get_result().status == psycopg.pq.ExecStatus.PIPELINE_SYNC
        driver.exit_pipeline_mode()
        return outcomes, warnings


def test_pipeline_is_a_block_after_its_first_statement(cluster):
    statements = [
        "SELECT 1",
        "LOCK TABLE piped",
        "DECLARE rows CURSOR FOR TABLE piped",
        "FETCH rows",
        "DISCARD ALL",
        "SAVEPOINT s",
        "SET LOCAL lock_timeout = 7",
        "SET TRANSACTION READ ONLY",
        "SET CONSTRAINTS ALL DEFERRED",
        "COMMIT",
        "COMMIT AND CHAIN",
        "ROLLBACK",
        "COMMIT PREPARED 'missing'",
    ]
    with run_postgres(binary_directory=install_postgres_18()) as postgres_uri:
        for uri in cluster.uri, postgres_uri:
            run_pipeline(uri, ["CREATE TABLE piped AS SELECT 1 AS id"])
        for pair in itertools.product(statements, repeat=2):
            pipeline = [*pair, "SHOW lock_timeout"]
            assert run_pipeline(cluster.uri, pipeline) == run_pipeline(postgres_uri, pipeline), pair


def test_copy_rejects_a_parameter(connection):
    result = connection.pgconn.exec_params(b"COPY (SELECT 1 / $1) TO STDOUT", [b"0"], [23])
    assert result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) == b"42P02"
