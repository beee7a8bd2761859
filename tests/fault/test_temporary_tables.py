"""Temporary tables, MERGE and SET ROLE across takeovers and sessions."""

import psycopg
import pytest
from holdfast_tools.cluster import wait_until
from postgres_tools import query_value, start_call
from psycopg import errors

SCHEMA = """
CREATE TABLE totals (id int PRIMARY KEY, amount int);
INSERT INTO totals VALUES (1, 0)"""
MERGE = """
MERGE INTO totals USING basket ON totals.id = basket.id
WHEN MATCHED AND amount >= 100 THEN DELETE
WHEN MATCHED THEN UPDATE SET amount = amount + 1
WHEN NOT MATCHED THEN INSERT VALUES (basket.id, 1)"""
TEMPORARY_COUNT = "SELECT count(*) FROM pg_class WHERE relpersistence = 't'"


def test_transaction_survives_three_takeovers(cluster):
    connection = cluster.open_connection()
    connection.execute(f"{SCHEMA}; CREATE ROLE clerk; GRANT ALL ON totals TO clerk")
    connection.execute("SET ROLE clerk; CREATE TEMP TABLE basket (id int) ON COMMIT DELETE ROWS")
    connection.execute("CREATE TEMP TABLE preserved AS SELECT 7")
    connection.execute("BEGIN; CREATE TEMP TABLE dropped (id int) ON COMMIT DROP")
    for number in (1, 2, 3):
        connection.execute(f"INSERT INTO basket VALUES ({number}); {MERGE}")
        cluster.kill_node("primary")
        cluster.start_processes()
        cluster.wait_until_in_sync()
    assert query_value(connection, "SELECT count(*) FROM basket") == 3
    connection.execute("COMMIT")
    assert sorted(connection.execute("TABLE totals")) == [(1, 3), (2, 2), (3, 1)]
    assert connection.execute(
        "SELECT current_user, (TABLE basket), (TABLE preserved), to_regclass('dropped')"
    ).fetchall() == [("clerk", None, 7, None)]

    observer = cluster.open_connection()
    assert query_value(observer, TEMPORARY_COUNT) == 2
    with pytest.raises(errors.UndefinedTable):
        observer.execute("SELECT count(*) FROM basket")
    name = query_value(observer, "SELECT oid::regclass FROM pg_class WHERE relname = 'preserved'")
    with pytest.raises(errors.FeatureNotSupported):
        observer.execute(f"TABLE {name}")
    connection.close()
    wait_until(lambda: query_value(observer, TEMPORARY_COUNT) == 0)
    observer.execute("DROP TABLE totals; DROP ROLE clerk")


@pytest.mark.parametrize(
    ("change", "expected_rows"),
    [
        ("UPDATE totals SET amount = 5", [(1, 6)]),
        ("UPDATE totals SET amount = 100", []),
        ("DELETE FROM totals", [(1, 1)]),
    ],
)
def test_merge_selects_its_action_after_a_lock_wait(cluster, change, expected_rows):
    writer, merger = cluster.open_connection(), cluster.open_connection()
    writer.execute(SCHEMA)
    merger.execute("CREATE TEMP TABLE basket AS SELECT 1 AS id")
    writer.execute(f"BEGIN ISOLATION LEVEL READ COMMITTED; {change}")
    call = start_call(merger.execute, f"BEGIN ISOLATION LEVEL READ COMMITTED; {MERGE}; COMMIT")
    query = "SELECT count(*) FROM pg_locks WHERE NOT granted"
    wait_until(lambda: query_value(writer, query) > 0)
    writer.execute("COMMIT")
    call.result(timeout=10)
    assert writer.execute("TABLE totals").fetchall() == expected_rows


def test_expired_password_is_refused(cluster):
    connection = cluster.open_connection()
    connection.execute("CREATE USER visitor PASSWORD 'secret' VALID UNTIL '2001-01-01'")
    with pytest.raises(psycopg.OperationalError, match="password"):
        psycopg.connect(cluster.uri, user="visitor", password="secret")
    connection.execute("ALTER USER visitor VALID UNTIL 'infinity'")
    psycopg.connect(cluster.uri, user="visitor", password="secret").close()


def test_trigger_at_commit_may_change_only_local_settings(cluster):
    connection = cluster.open_connection()
    connection.execute(
        """CREATE TABLE commands (command text);
        CREATE FUNCTION run_command() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN EXECUTE NEW.command; RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER run_command AFTER INSERT ON commands INITIALLY DEFERRED
          FOR EACH ROW EXECUTE FUNCTION run_command();
        INSERT INTO commands VALUES ('SET LOCAL app.mode = 1')"""
    )
    for command in ["SET app.mode = 1", "LISTEN sales", "CREATE TEMP TABLE basket ()"]:
        with pytest.raises(errors.FeatureNotSupported):
            connection.execute("INSERT INTO commands VALUES (%s)", (command,))
    assert query_value(connection, "SELECT count(*) FROM commands") == 1
