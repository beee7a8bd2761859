"""The log lines for slow statements and deadlocks, as docs/monitoring.md states them."""

import re

import psycopg
import pytest
from holdfast_tools.cluster import wait_until
from postgres_tools import start_call

SCHEMA = """
CREATE TABLE seats (id int PRIMARY KEY, code int UNIQUE, fare int);
CREATE TABLE trains (id int PRIMARY KEY, code int UNIQUE, fare int);
INSERT INTO seats VALUES (1, 1);
INSERT INTO trains VALUES (1, 1);
"""


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(spares=0, buffer_pool="32MB")


def read_log(cluster):
    """Returns the primary's log, with every line about an earlier statement."""
    with cluster.open_connection(options="-c log_min_duration_statement=0") as connection:
        connection.execute("SELECT 1 AS end_marker")
    path = cluster.get_log_path(cluster.find_node("primary"))
    wait_until(lambda: "end_marker" in path.read_text())
    return path.read_text()


def list_slow_statements(log):
    return re.findall(r'slow statement: [\d.]+ ms, .*, statement "(.*)"$', log, re.MULTILINE)[:-1]


def test_logs_only_the_slow_statements_of_a_request(cluster):
    options = "-c log_min_duration_statement=500ms"
    with cluster.open_connection(options=options, application_name="checkout") as connection:
        connection.execute("SELECT 1; SELECT pg_sleep(0.5) AS in_script; SELECT 2")
        with connection.pipeline():
            connection.execute("SELECT pg_sleep(%s) AS in_pipeline", [0.5])
            connection.execute("SELECT %s", [3])
        with pytest.raises(psycopg.errors.QueryCanceled):
            connection.execute("SET statement_timeout = 600; SELECT pg_sleep(60) AS cancelled")
        process_id = connection.info.backend_pid
    log = read_log(cluster)
    assert list_slow_statements(log) == [
        "SELECT pg_sleep(?) AS in_script",
        "SELECT pg_sleep($1) AS in_pipeline",
        "SELECT pg_sleep(?) AS cancelled",
    ]
    assert f'pid {process_id}, user "holdfast", application "checkout", client "127.0.0.1"' in log


def test_logs_no_value_and_no_forged_line(cluster):
    long_name = "x" * 70
    logged_texts = {
        "CREATE USER app PASSWORD 'private'": "CREATE USER app PASSWORD ?",
        r"SELECT E'\'private', $a$private$a$, U&'private', N'private'": "SELECT ?, ?, ?, N?",
        "SELECT 'a'\n'private', 7654321, 7654321.5 /* private */ -- private": "SELECT ?, ?, ?",
        f"SELECT 1 AS first_column, length('{'private' * 5000}')": "SELECT ? AS first_column, len",
        f'SELECT 1 AS "{long_name}\nforged\u2028\x1b"': rf"SELECT ? AS \"{long_name}\nforged\u2028",
    }
    with cluster.open_connection(options="-c log_min_duration_statement=0") as connection:
        for statement in logged_texts:
            connection.execute(statement)
        connection.execute("SELECT %s", ["private"])
        with pytest.raises(psycopg.errors.SyntaxError):
            connection.execute("ALTER USER app PASSWORD private")
    log = read_log(cluster)
    expected_prefixes = [*logged_texts.values(), "SELECT $1"]
    for text, prefix in zip(list_slow_statements(log), expected_prefixes, strict=True):
        assert text.startswith(prefix)
    assert not re.search("private|7654321|^forged|[\u2028\x1b]", log, re.MULTILINE)


@pytest.mark.parametrize(
    "level, statement",
    [
        ("SERIALIZABLE", "UPDATE {} SET fare = 7654321 WHERE id = 1"),
        ("SERIALIZABLE", "SELECT FROM {} WHERE code < 7654321 FOR UPDATE"),
        ("READ COMMITTED", "UPDATE {} SET fare = 7654321"),
        ("READ COMMITTED", "INSERT INTO {} VALUES (pg_backend_pid() + 1, 7654321)"),
        ("READ COMMITTED", "LOCK TABLE {}"),
    ],
)
def test_deadlock_names_its_tables(cluster, level, statement):
    with cluster.open_connection() as first, cluster.open_connection() as second:
        first.execute(SCHEMA)
        first.execute(f"BEGIN ISOLATION LEVEL {level}; " + statement.format("seats"))
        second.execute(f"BEGIN ISOLATION LEVEL {level}; " + statement.format("trains"))
        call = start_call(first.execute, statement.format("trains"))
        cluster.wait_for_lock_waiters(1)
        with pytest.raises(psycopg.errors.DeadlockDetected) as failure:
            second.execute(statement.format("seats"))
        call.result()
        first_id, second_id = first.info.backend_pid, second.info.backend_pid
    diagnostic = failure.value.diag
    assert (diagnostic.schema_name, diagnostic.table_name) == ("public", "seats")
    assert diagnostic.message_detail.splitlines() == [
        f'Process {second_id} waits for a lock on table "public.seats" held by process {first_id}.',
        f'Process {first_id} waits for a lock on table "public.trains"'
        f" held by process {second_id}.",
    ]
    log = read_log(cluster)
    assert len(re.findall(rf"deadlock: pid {second_id}, .*public\.seats.*public\.trains", log)) == 1
    assert "7654321" not in log


def test_limits_the_rate_of_deadlock_lines(cluster):
    with cluster.open_connection() as first, cluster.open_connection() as second:
        first.execute("SELECT pg_advisory_lock(1)")
        second.execute("SELECT pg_advisory_lock(2)")
        call = start_call(first.execute, "SELECT pg_advisory_lock(2)")
        cluster.wait_for_lock_waiters(1)
        for delay_s in [0] * 199 + [0.2]:
            with pytest.raises(psycopg.errors.DeadlockDetected, match="an advisory lock"):
                second.execute(f"SELECT pg_sleep({delay_s}), pg_advisory_lock(1)")
        second.execute("SELECT pg_advisory_unlock(2)")
        call.result()
    log = read_log(cluster)
    omitted_count = sum(map(int, re.findall(r"after (\d+) omitted deadlocks", log)))
    assert 0 < omitted_count == 200 - log.count("deadlock: pid")
