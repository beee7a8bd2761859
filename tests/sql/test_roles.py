"""Roles, passwords and privileges, as docs/security.md states them."""

import psycopg
import pytest
from postgres_tools import query_column, query_value, start_call
from psycopg.errors import InsufficientPrivilege

SCHEMA = """
CREATE TABLE trains (train_id int PRIMARY KEY);
CREATE TABLE seats (
    seat serial PRIMARY KEY,
    train_id int REFERENCES trains ON DELETE CASCADE,
    passenger text
);
CREATE VIEW free_seats AS SELECT seat FROM seats WHERE passenger IS NULL;
CREATE SEQUENCE ticket_numbers;
INSERT INTO trains VALUES (1);
INSERT INTO seats (train_id) VALUES (1), (1);
CREATE USER app PASSWORD 'app password';
"""

# Each statement succeeds with all of its grants, and fails if one is missing.
GRANTS_BY_STATEMENT = {
    "SELECT count(*) FROM seats": ["SELECT ON seats"],
    "EXPLAIN SELECT * FROM seats": ["SELECT ON seats"],
    "SELECT 1 WHERE EXISTS (SELECT FROM trains JOIN seats USING (train_id))": [
        "SELECT ON seats",
        "SELECT ON trains",
    ],
    "SELECT * FROM free_seats": ["SELECT ON free_seats"],
    "SELECT * FROM free_seats, seats": ["SELECT ON free_seats", "SELECT ON seats"],
    "SELECT * FROM free_seats FOR SHARE": ["SELECT ON free_seats", "UPDATE ON free_seats"],
    "LOCK TABLE free_seats, trains IN ACCESS SHARE MODE": [
        "SELECT ON free_seats",
        "SELECT ON trains",
    ],
    "INSERT INTO trains VALUES (1) ON CONFLICT DO NOTHING": ["INSERT ON trains"],
    "INSERT INTO trains VALUES (1) ON CONFLICT (train_id) DO NOTHING": [
        "INSERT ON trains",
        "SELECT ON trains",
    ],
    "SELECT * FROM seats FOR UPDATE": ["SELECT ON seats", "UPDATE ON seats"],
    "DECLARE c CURSOR FOR SELECT * FROM seats; FETCH c": ["SELECT ON seats"],
    "PREPARE p AS TABLE seats; EXECUTE p": ["SELECT ON seats"],
    "INSERT INTO seats (train_id) VALUES (1)": ["INSERT ON seats"],
    "INSERT INTO trains VALUES (2) RETURNING *": ["INSERT ON trains", "SELECT ON trains"],
    "INSERT INTO seats VALUES (1) ON CONFLICT (seat) DO UPDATE SET passenger = 'a'": [
        "INSERT ON seats",
        "UPDATE ON seats",
        "SELECT ON seats",
    ],
    "UPDATE seats SET passenger = 'a'": ["UPDATE ON seats", "SELECT ON seats"],
    "WITH d AS (DELETE FROM trains) SELECT 1": ["DELETE ON trains", "SELECT ON trains"],
    "WITH unused AS (TABLE trains FOR UPDATE) TABLE seats": ["SELECT ON seats"],
    "WITH t AS (TABLE trains), unused AS (TABLE t), s AS (TABLE seats), u AS (TABLE s) TABLE u": [
        "SELECT ON seats"
    ],
    "WITH t AS (TABLE trains), d AS (DELETE FROM seats USING t) SELECT 1": [
        "SELECT ON trains",
        "DELETE ON seats",
        "SELECT ON seats",
    ],
    "WITH t AS (TABLE trains) SELECT (WITH s AS (SELECT FROM seats, t) SELECT count(*) FROM s)": [
        "SELECT ON trains",
        "SELECT ON seats",
    ],
    "SELECT (WITH unused AS (SELECT seat FROM trains) SELECT 1) FROM seats": ["SELECT ON seats"],
    "WITH RECURSIVE r AS (TABLE trains UNION TABLE r) TABLE r": ["SELECT ON trains"],
    "TRUNCATE seats": ["TRUNCATE ON seats"],
    "LOCK TABLE seats": ["UPDATE ON seats"],
    "SELECT nextval('ticket_numbers')": ["USAGE ON SEQUENCE ticket_numbers"],
    "SELECT setval('ticket_numbers', 5)": ["UPDATE ON SEQUENCE ticket_numbers"],
}
OWNER_STATEMENTS = [
    "CREATE TABLE copied AS TABLE seats",
    "CREATE INDEX ON seats (passenger)",
    "CREATE OR REPLACE VIEW free_seats AS SELECT seat FROM seats",
    "ALTER TABLE seats ADD note text",
    "ALTER SEQUENCE ticket_numbers RESTART",
    "COMMENT ON TABLE seats IS 'a'",
    "TRUNCATE trains CASCADE",
    "GRANT SELECT ON seats TO PUBLIC",
    "DROP TABLE seats CASCADE",
]
ADMINISTRATOR_STATEMENTS = [
    "CREATE ROLE other",
    "ALTER ROLE app SUPERUSER",
    "ALTER ROLE CURRENT_USER PASSWORD 'a' VALID UNTIL 'infinity'",
    "DROP ROLE IF EXISTS other",
    "ALTER SCHEMA public OWNER TO app",
]


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(buffer_pool="32MB")


@pytest.fixture
def admin(cluster):
    with cluster.open_connection() as connection:
        connection.execute(SCHEMA)
        yield connection


def log_in(cluster, user="app", password="app password"):
    return cluster.open_connection(user=user, password=password, prepare_threshold=None)


@pytest.fixture
def app(cluster, admin):
    with log_in(cluster) as connection:
        yield connection


def is_permitted(connection, statement):
    """Leaves no change behind."""
    try:
        with connection.transaction(force_rollback=True):
            connection.execute(statement)
    except InsufficientPrivilege:
        return False
    finally:
        connection.execute("DEALLOCATE ALL")
    return True


def check_login_fails(cluster, user, password, message="password authentication failed"):
    with pytest.raises(psycopg.OperationalError, match=message):
        log_in(cluster, user, password)


def test_statement_needs_exactly_its_privileges(admin, app):
    def set_grants(grants):
        for kind in ["TABLES", "SEQUENCES"]:
            admin.execute(f"REVOKE ALL ON ALL {kind} IN SCHEMA public FROM app")
        for grant in grants:
            admin.execute(f"GRANT {grant} TO app")

    for statement, grants in GRANTS_BY_STATEMENT.items():
        # The administrator's plan is cached first.
        assert is_permitted(admin, statement)
        set_grants(grants)
        assert is_permitted(app, statement), statement
        for missing_grant in grants:
            set_grants([grant for grant in grants if grant != missing_grant])
            assert not is_permitted(app, statement), (statement, missing_grant)


def test_only_the_owner_has_grant_options(admin, app):
    query = "SELECT has_table_privilege(%s, 'select with grant option')"
    admin.execute("GRANT ALL ON seats TO app")
    assert app.execute(query, ["seats"]).fetchone() == (False,)
    admin.execute("ALTER SCHEMA public OWNER TO app")
    assert app.execute(query, ["seats"]).fetchone() == (True,)
    assert app.execute(query, ["pg_class"]).fetchone() == (False,)


def test_copy_needs_privileges(admin, app):
    def copy_in():
        with app.cursor().copy("COPY trains FROM STDIN") as copy:
            copy.write_row([7])

    def copy_out():
        with app.cursor().copy("COPY trains TO STDOUT") as copy:
            assert list(copy.rows()) == [("1",), ("7",)]

    for privilege, run_copy in [("INSERT", copy_in), ("SELECT", copy_out)]:
        with pytest.raises(InsufficientPrivilege, match="permission denied for table trains"):
            run_copy()
        admin.execute(f"GRANT {privilege} ON trains TO PUBLIC")
        run_copy()


def test_violation_in_a_cascade_shows_values_only_to_a_role_that_can_read_them(admin, app):
    admin.execute(
        """
        CREATE TABLE crew (train_id int NOT NULL REFERENCES trains ON DELETE SET NULL, name text);
        INSERT INTO crew VALUES (1, 'Ada');
        GRANT SELECT, DELETE ON trains TO app
        """
    )
    for connection, expected_detail in [(admin, "Failing row contains (null, Ada)."), (app, None)]:
        with pytest.raises(psycopg.errors.NotNullViolation) as error:
            connection.execute("DELETE FROM trains")
        assert error.value.diag.message_detail == expected_detail


def test_only_the_owner_changes_the_schema_and_only_administrators_change_roles(admin, app):
    def list_permitted_statements():
        statements = OWNER_STATEMENTS + ADMINISTRATOR_STATEMENTS
        return [statement for statement in statements if is_permitted(app, statement)]

    admin.execute("GRANT ALL ON ALL TABLES IN SCHEMA public TO app")
    assert list_permitted_statements() == []
    admin.execute("ALTER SCHEMA public OWNER TO app")
    assert list_permitted_statements() == OWNER_STATEMENTS
    assert query_value(app, "SELECT tableowner FROM pg_tables WHERE tablename = 'seats'") == "app"
    assert not query_value(app, "SELECT holdfast_is_administrator()")
    admin.execute("ALTER ROLE app SUPERUSER")
    assert list_permitted_statements() == OWNER_STATEMENTS + ADMINISTRATOR_STATEMENTS
    assert query_value(app, "SELECT holdfast_is_administrator()")


def test_revocation_applies_when_it_commits_also_to_an_open_transaction(admin, app):
    admin.execute("GRANT SELECT ON seats TO app")
    app.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE seats")
    with admin.transaction():
        admin.execute("REVOKE SELECT ON seats FROM app")
        assert not query_value(admin, "SELECT has_table_privilege('app', 'seats', 'SELECT')")
        assert query_value(app, "SELECT count(*) FROM seats") == 2
    assert not is_permitted(app, "TABLE seats")


@pytest.mark.parametrize("isolation_level", ["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"])
@pytest.mark.parametrize("locking_clause", ["", "FOR UPDATE"])
def test_cursor_keeps_the_privileges_of_its_declaration(
    admin, app, isolation_level, locking_clause
):
    admin.execute("GRANT SELECT, UPDATE ON seats TO app")
    declaration = f"CURSOR FOR SELECT seat FROM seats ORDER BY seat {locking_clause}"
    app.execute(f"BEGIN ISOLATION LEVEL {isolation_level}; DECLARE early {declaration}")
    admin.execute("REVOKE ALL ON seats FROM app")
    assert [query_value(app, "FETCH early") for _ in range(2)] == [1, 2]
    assert not is_permitted(app, f"DECLARE late {declaration}")


def test_session_of_a_dropped_role_gains_nothing_from_its_successor(cluster, admin, app):
    admin.execute("GRANT SELECT ON seats TO PUBLIC; DROP ROLE app")
    check_login_fails(cluster, "app", "app password")
    admin.execute("CREATE USER app SUPERUSER")
    assert not is_permitted(app, "TABLE seats")


def test_login_needs_the_committed_password_and_the_login_attribute(cluster, admin):
    check_login_fails(cluster, "app", "wrong")
    check_login_fails(cluster, "x" * 5000, "wrong")
    with admin.transaction(force_rollback=True):
        admin.execute("ALTER ROLE app PASSWORD 'uncommitted'")
        check_login_fails(cluster, "app", "uncommitted")
        log_in(cluster).close()

    verifier = admin.pgconn.encrypt_password("pässword".encode(), b"app", b"scram-sha-256")
    admin.execute(f"ALTER USER app PASSWORD '{verifier.decode()}'")
    check_login_fails(cluster, "app", verifier.decode())
    log_in(cluster, password="pässword").close()
    admin.execute("ALTER ROLE app NOLOGIN")
    check_login_fails(cluster, "app", "pässword", "is not permitted to log in")
    admin.execute("ALTER ROLE app LOGIN PASSWORD NULL")
    check_login_fails(cluster, "app", "pässword")


def test_role_signals_only_its_own_sessions(cluster, admin, app):
    for function in ["pg_cancel_backend", "pg_terminate_backend"]:
        assert not is_permitted(app, f"SELECT {function}({admin.info.backend_pid})")
    for sender in [app, admin]:
        target = log_in(cluster)
        assert query_value(sender, f"SELECT pg_terminate_backend({target.info.backend_pid})")
        with pytest.raises(psycopg.OperationalError):
            target.execute("SELECT 1")


def test_concurrent_creations_of_one_role_leave_one(cluster, admin):
    with cluster.open_connection() as other:
        with admin.transaction():
            admin.execute("CREATE ROLE clerk")
            creation = start_call(other.execute, "CREATE ROLE clerk SUPERUSER")
            cluster.wait_for_lock_waiters(1)
        with pytest.raises(psycopg.errors.DuplicateObject):
            creation.result()
    assert query_column(admin, "SELECT rolname FROM pg_roles WHERE rolsuper") == ["holdfast"]


def test_roles_survive_takeover_and_restart(cluster, admin, app):
    admin.execute("GRANT SELECT ON seats TO app")
    admin.execute("BEGIN; CREATE USER auditor SUPERUSER PASSWORD 'auditor password'")
    cluster.kill_node("primary")
    admin.execute("COMMIT")
    assert is_permitted(app, "TABLE seats") and not is_permitted(app, "TABLE trains")

    cluster.stop_processes()
    cluster.start_processes()
    with log_in(cluster) as app, log_in(cluster, "auditor", "auditor password") as auditor:
        for connection, expected_row in [(app, ("app", "off")), (auditor, ("auditor", "on"))]:
            cursor = connection.execute("SELECT current_user, current_setting('is_superuser')")
            assert cursor.fetchone() == expected_row
        assert is_permitted(app, "TABLE seats") and not is_permitted(app, "TABLE trains")
        assert is_permitted(auditor, "TABLE trains")


def test_invalid_role_statement_names_its_cause(admin):
    admin.execute("CREATE ROLE migrations; ALTER SCHEMA public OWNER TO migrations")
    admin.execute("GRANT CONNECT ON DATABASE pair1 TO app; GRANT USAGE ON SCHEMA public TO app")
    for statement, expected_sqlstate, expected_text in [
        ("CREATE ROLE holdfast", "42710", "already exists"),
        ("CREATE ROLE pg_app", "42939", "is reserved"),
        ("ALTER ROLE holdfast PASSWORD 'a'", "42939", "password_file"),
        ("ALTER ROLE absent LOGIN", "42704", "does not exist"),
        ("ALTER ROLE app LOGIN NOLOGIN", "42601", "conflicting"),
        ("ALTER ROLE app PASSWORD 'SCRAM-SHA-256$1'", "22023", "malformed"),
        (f"ALTER ROLE app PASSWORD 'md5{'0' * 32}'", "0A000", "MD5"),
        (f"ALTER ROLE app PASSWORD '{'a' * 1025}'", "54000", "1024 bytes"),
        ("ALTER ROLE app CREATEROLE", "0A000", "CREATEROLE"),
        ("DROP ROLE holdfast", "55006", "current user"),
        ("DROP ROLE migrations", "2BP01", "owns schema public"),
        ("GRANT SELECT ON absent TO app", "42P01", "does not exist"),
        ("GRANT USAGE ON seats TO app", "0LP01", "invalid privilege type"),
        ("GRANT CREATE ON SCHEMA public TO app", "0A000", "owner of schema public"),
        ("REVOKE CONNECT ON DATABASE pair1 FROM app", "0A000", "Every role has CONNECT"),
    ]:
        with pytest.raises(psycopg.Error, match=expected_text) as error:
            admin.execute(statement)
        assert error.value.sqlstate == expected_sqlstate, statement


def test_sequence_function_checks_before_it_locks(admin, app):
    app.execute("BEGIN; ALTER ROLE app SET lock_timeout = '1s'; SAVEPOINT start")
    for call in ["currval('seats')", "nextval('ticket_numbers')", "setval('ticket_numbers', 1)"]:
        with pytest.raises((InsufficientPrivilege, psycopg.errors.WrongObjectType)):
            app.execute(f"SELECT {call}")
        app.execute("ROLLBACK TO start")
    admin.execute("SET lock_timeout = '1s'; DROP SEQUENCE ticket_numbers; TRUNCATE seats")


def test_share_lock_needs_select(admin, app):
    admin.execute("GRANT INSERT ON trains TO app")
    assert not is_permitted(app, "LOCK trains IN ACCESS SHARE MODE")


@pytest.mark.parametrize(
    "clause", ['PASSWORD "{}"', "PASSWORD {}", "PASSWORD '{}", "SET PASSWORD '{}'"]
)
def test_syntax_error_omits_the_password(admin, clause):
    with pytest.raises(psycopg.errors.SyntaxError) as error:
        admin.execute("ALTER USER app " + clause.format("s3cret"))
    assert "s3cret" not in error.value.diag.message_primary


def test_session_of_a_demoted_administrator_cannot_change_the_statement_log(cluster, admin):
    admin.execute("ALTER USER app SUPERUSER")
    with log_in(cluster) as connection:
        connection.execute("SET log_min_duration_statement = 1000")
        admin.execute("ALTER USER app NOSUPERUSER")
        for statement in [
            "SET log_min_duration_statement = -1",
            "SELECT set_config('log_min_duration_statement', '-1', false)",
        ]:
            with pytest.raises(InsufficientPrivilege):
                connection.execute(statement)


def test_lastval_needs_a_privilege_on_the_sequence(admin, app):
    admin.execute("GRANT UPDATE ON ticket_numbers TO app")
    app.execute("SELECT nextval('ticket_numbers')")
    with pytest.raises(InsufficientPrivilege):
        app.execute("SELECT lastval()")


def test_name_of_a_serial_sequence_needs_usage_on_the_schema(admin, app):
    admin.execute("CREATE SCHEMA hidden; CREATE TABLE hidden.tickets (id serial)")
    assert not is_permitted(app, "SELECT pg_get_serial_sequence('hidden.tickets', 'id')")


def test_lock_wait_does_not_reveal_a_row_that_a_view_hides(admin, app):
    admin.execute("GRANT SELECT ON free_seats TO app")
    admin.execute("UPDATE seats SET passenger = 'Ada' WHERE seat = 1")
    app.execute("SET lock_timeout = '200ms'")

    def has_lock_wait(seat):
        try:
            with app.transaction():
                app.execute("SET TRANSACTION ISOLATION LEVEL SERIALIZABLE")
                app.execute(f"SELECT FROM free_seats WHERE seat = {seat}")
        except psycopg.errors.LockNotAvailable:
            return True
        return False

    with admin.transaction():
        admin.execute("SET TRANSACTION ISOLATION LEVEL READ COMMITTED")
        admin.execute("UPDATE seats SET passenger = 'Grace' WHERE passenger = 'Ada'")
        hidden_seat, absent_seat = 1, 3
        assert has_lock_wait(hidden_seat) == has_lock_wait(absent_seat)


REPLACE_VIEW = (
    "DROP VIEW free_seats; CREATE VIEW free_seats AS SELECT 7; GRANT SELECT ON free_seats TO app"
)
REVOKE_VIEW = "REVOKE SELECT ON free_seats FROM app"


@pytest.mark.parametrize(
    ("privilege", "migration", "is_readable"),
    [
        ("SELECT", REPLACE_VIEW, True),
        ("UPDATE", REPLACE_VIEW, False),
        ("SELECT", f"{REVOKE_VIEW}; {REPLACE_VIEW}", False),
        ("SELECT", f"{REPLACE_VIEW}; {REVOKE_VIEW}", False),
        ("SELECT", f"{REPLACE_VIEW}; REVOKE UPDATE ON trains FROM app", True),
    ],
)
def test_snapshot_reader_has_its_last_privileges_on_a_replaced_view(
    admin, app, privilege, migration, is_readable
):
    admin.execute(f"GRANT {privilege} ON free_seats TO app; GRANT SELECT ON trains TO app")
    app.execute("BEGIN READ ONLY; TABLE trains")
    admin.execute(migration)
    try:
        seats = query_column(app, "SELECT * FROM free_seats ORDER BY 1")
    except psycopg.errors.SerializationFailure:
        seats = None
    assert seats == ([1, 2] if is_readable else None)


def test_returning_without_a_column_needs_no_select(admin, app):
    admin.execute("GRANT INSERT ON trains TO app")
    assert is_permitted(app, "INSERT INTO trains VALUES (2) RETURNING 1")
    for output in [
        "*",
        "trains",
        "(SELECT train_id)",
        "(SELECT n FROM generate_series(1, train_id) n LIMIT 1)",
    ]:
        assert not is_permitted(app, f"INSERT INTO trains VALUES (3) RETURNING {output}")
