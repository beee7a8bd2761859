"""Privileges, policies, limits and notifications, which need several sessions."""

import psycopg
import pytest
from holdfast_tools.cluster import REPOSITORY_ROOT
from postgres_tools import query_column, query_value, receive_payloads
from psycopg import errors


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(buffer_pool="32MB")


@pytest.fixture
def admin(cluster):
    with cluster.open_connection() as connection:
        connection.execute(
            """CREATE USER app PASSWORD 'app password';
            CREATE TABLE notes (id int PRIMARY KEY, tenant text);
            INSERT INTO notes VALUES (0, 'other'), (1, 'app')"""
        )
        yield connection


@pytest.fixture
def app(cluster, admin):
    with cluster.open_connection(user="app", password="app password") as connection:
        yield connection


def check_refusal(connection, statement):
    with pytest.raises(errors.InsufficientPrivilege):
        connection.execute(statement)


def test_documented_example(admin):
    page = (REPOSITORY_ROOT / "docs/routines.md").read_text()
    payloads = []
    admin.add_notify_handler(lambda notification: payloads.append(notification.payload))
    admin.execute(page.split("```")[1].removeprefix("sql"))
    assert payloads == ["1"]


def test_function_has_the_privileges_of_its_caller_or_definer(admin, app):
    admin.execute(
        """CREATE FUNCTION count_notes() RETURNS int LANGUAGE plpgsql
        AS 'BEGIN RETURN count(*) FROM notes; END'"""
    )
    assert query_value(admin, "SELECT count_notes()") == 2
    check_refusal(app, "SELECT count_notes()")
    check_refusal(app, "ALTER FUNCTION count_notes SECURITY DEFINER")
    check_refusal(app, "DO 'BEGIN DROP TABLE notes; END'")
    admin.execute("ALTER FUNCTION count_notes SECURITY DEFINER")
    assert query_value(app, "SELECT count_notes()") == 2
    check_refusal(app, "DO 'BEGIN PERFORM count_notes(); PERFORM FROM notes; END'")
    admin.execute("REVOKE EXECUTE ON FUNCTION count_notes FROM PUBLIC")
    check_refusal(app, "SELECT count_notes()")


def test_policy_restricts_reads_and_writes(admin, app):
    admin.execute("GRANT ALL ON notes TO app; ALTER TABLE notes ENABLE ROW LEVEL SECURITY")
    query = "SELECT id FROM notes ORDER BY id"
    assert query_column(app, query) == []
    admin.execute("CREATE POLICY own ON notes USING (tenant = current_user)")
    for _ in range(3):
        assert (query_column(admin, query), query_column(app, query)) == ([0, 1], [1])
    assert query_column(app, "SELECT id FROM notes WHERE 1 / id = 1") == [1]
    assert query_column(app, "SELECT id FROM notes WHERE id IN (0, 1) FOR UPDATE") == [1]
    assert query_column(app, "UPDATE notes SET id = 2 WHERE 1 / id = 1 RETURNING id") == [2]
    with app.cursor().copy("COPY notes TO STDOUT") as copy:
        assert list(copy.rows()) == [("2", "app")]
    check_refusal(app, "INSERT INTO notes VALUES (0, 'other')")
    check_refusal(app, "UPDATE notes SET tenant = 'other'")
    check_refusal(
        app, "INSERT INTO notes VALUES (0, 'app') ON CONFLICT (id) DO UPDATE SET tenant = 'app'"
    )
    assert app.execute("DELETE FROM notes").rowcount == 1


@pytest.mark.parametrize(
    "body",
    ["LOOP END LOOP;", "LOOP BEGIN PERFORM 1 / 0; EXCEPTION WHEN OTHERS THEN END; END LOOP;"],
)
def test_timeout_ends_an_endless_loop(admin, body):
    admin.execute("SET statement_timeout = 200")
    with pytest.raises(errors.QueryCanceled):
        admin.execute(f"DO 'BEGIN {body} END'")


def test_timeout_does_not_report_an_error_that_has_a_handler(admin):
    """The timeout often expires while the write thread raises the other error."""
    block = """DO 'BEGIN LOOP
        BEGIN INSERT INTO codes VALUES (1); EXCEPTION WHEN unique_violation THEN END;
    END LOOP; END'"""
    admin.execute("CREATE TEMPORARY TABLE codes (id int PRIMARY KEY); INSERT INTO codes VALUES (1)")
    for _ in range(600):
        with pytest.raises(errors.QueryCanceled):
            admin.execute(f"SET LOCAL statement_timeout = 3; {block}")


def test_block_ends_transactions_only_outside_a_transaction_block(admin):
    block = """DO 'BEGIN FOR number IN 2..5 LOOP
        INSERT INTO notes VALUES (number);
        IF mod(number, 2) = 0 THEN COMMIT; ELSE ROLLBACK; END IF;
    END LOOP; PERFORM 1 / 0; END'"""
    with pytest.raises(errors.InvalidTransactionTermination), admin.transaction():
        admin.execute(block)
    with pytest.raises(errors.DivisionByZero):
        admin.execute(block)
    assert query_column(admin, "SELECT id FROM notes ORDER BY id") == [0, 1, 2, 4]


def test_notifications_follow_their_transaction(admin, app):
    admin.execute("NOTIFY news, 'early'")
    app.execute("LISTEN news; LISTEN other; UNLISTEN other")
    with admin.transaction():
        admin.execute("NOTIFY news, 'first'; NOTIFY other; NOTIFY news, 'first'")
        with admin.transaction():
            admin.execute("NOTIFY news, 'rolled back'")
            raise psycopg.Rollback
        app.execute("SELECT 1")  # This would consume a notification that came too early.
        admin.execute("SELECT pg_notify('news', 'last')")
    assert receive_payloads(app, "last") == ["first", "last"]


def test_function_keeps_the_snapshot_of_a_large_serializable_read(cluster, admin):
    admin.execute(
        """CREATE TABLE numbers AS SELECT generate_series(1, 30000) AS number;
        CREATE FUNCTION count_notes() RETURNS int LANGUAGE sql AS 'SELECT count(*) FROM notes'"""
    )
    admin.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT sum(number) FROM numbers")
    with cluster.open_connection() as writer:
        writer.execute("SET lock_timeout = '5s'; INSERT INTO numbers VALUES (0); DELETE FROM notes")
    assert query_value(admin, "SELECT count_notes()") == 2


@pytest.mark.parametrize("mode", ["ISOLATION LEVEL REPEATABLE READ", "READ ONLY"])
def test_snapshot_does_not_evade_later_policies(admin, app, mode):
    admin.execute("GRANT SELECT ON notes TO app")
    app.execute(f"BEGIN {mode}; SELECT 1")
    admin.execute("ALTER TABLE notes ENABLE ROW LEVEL SECURITY")
    with pytest.raises(errors.SerializationFailure):
        app.execute("TABLE notes")


def test_locking_read_needs_the_update_policy(admin, app):
    admin.execute(
        """GRANT ALL ON notes TO app; ALTER TABLE notes ENABLE ROW LEVEL SECURITY;
        INSERT INTO notes VALUES (2, 'app');
        CREATE POLICY readable ON notes FOR SELECT USING (lower(tenant) = current_user);
        CREATE POLICY writable ON notes FOR UPDATE USING (id IN (SELECT generate_series(0, 1)))"""
    )
    assert query_column(app, "SELECT id FROM notes WHERE 2 / id > 0 FOR UPDATE") == [1]
    app.execute("BEGIN; SELECT FROM notes FOR UPDATE")
    with pytest.raises(errors.LockNotAvailable):
        admin.execute("SELECT FROM notes WHERE id = 1 FOR UPDATE NOWAIT")


def test_serializable_block_binds_a_call_with_a_literal_and_a_parameter(admin):
    admin.execute("CREATE FUNCTION echo_text(text) RETURNS text LANGUAGE sql AS 'SELECT $1'")
    admin.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT 1")
    for prepare in (False, True):
        cursor = admin.execute("SELECT echo_text(format('%%s', %s::int))", [1], prepare=prepare)
        assert cursor.fetchall() == [("1",)]
