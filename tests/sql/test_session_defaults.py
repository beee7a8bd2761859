"""ALTER ROLE and ALTER DATABASE with SET, and default privileges. PostgreSQL must pass too."""

from contextlib import ExitStack

import psycopg
import pytest
from postgres_server import run_postgres
from postgres_tools import query_column, query_value
from psycopg import errors

CREATE_ROLES = (
    "CREATE USER app PASSWORD 'app password'; CREATE USER other PASSWORD 'other password'"
)
SHOW_LEVEL = "SHOW transaction_isolation"


@pytest.fixture(params=["holdfast", "postgres"])
def uri(request, create_cluster):
    with ExitStack() as stack:
        if request.param == "postgres":
            yield stack.enter_context(run_postgres())
        else:
            yield create_cluster(spares=0, buffer_pool="32MB").uri


@pytest.fixture
def admin(uri):
    with psycopg.connect(uri, autocommit=True) as connection:
        connection.execute(CREATE_ROLES)
        yield connection


def log_in(uri, user="app", **parameters):
    return psycopg.connect(
        uri, user=user, password=f"{user} password", autocommit=True, **parameters
    )


def query_after_login(uri, statement, **parameters):
    with log_in(uri, **parameters) as connection:
        return query_value(connection, statement)


def test_precedence(uri, admin):
    database = admin.info.dbname
    targets = ["ROLE ALL", f"DATABASE {database}", "ROLE app", f"USER app IN DATABASE {database}"]
    for seconds, target in reversed(list(enumerate(targets, 1))):
        admin.execute(f"ALTER {target} SET lock_timeout = '{seconds}s'")
    assert query_value(admin, "SHOW lock_timeout") == "0"
    assert query_after_login(uri, "SHOW lock_timeout", user="other") == "2s"
    assert query_after_login(uri, "SHOW lock_timeout", options="-c lock_timeout=9s") == "9s"
    for seconds, target in reversed(list(enumerate(targets, 1))):
        assert query_after_login(uri, "SHOW lock_timeout") == f"{seconds}s"
        admin.execute(f"ALTER {target} RESET lock_timeout")
    assert query_after_login(uri, "SHOW lock_timeout") == "0"
    assert query_value(admin, "SELECT count(*) FROM pg_db_role_setting") == 0


def test_defaults_apply_at_login_and_reset(uri, admin):
    admin.execute(
        """
        CREATE SCHEMA "Sales"; GRANT USAGE ON SCHEMA "Sales" TO app;
        ALTER ROLE app SET default_transaction_isolation = 'read committed';
        ALTER ROLE app SET search_path = "Sales", public;
        SET TIME ZONE 'Asia/Tokyo'; ALTER ROLE app SET timezone FROM CURRENT"""
    )
    admin.execute("BEGIN; ALTER ROLE app RESET ALL; ROLLBACK")
    with log_in(uri) as app:
        assert app.info.parameter_status("TimeZone") == "Asia/Tokyo"
        app.execute("SET default_transaction_isolation = serializable; SET search_path = public")
        app.execute("DISCARD ALL")
        assert query_value(app, SHOW_LEVEL) == "read committed"
        assert query_value(app, "SELECT current_schema") == "Sales"
    assert set(query_value(admin, "SELECT rolconfig FROM pg_roles WHERE rolname = 'app'")) == {
        "default_transaction_isolation=read committed",
        'search_path="Sales", public',
        "TimeZone=Asia/Tokyo",
    }
    admin.execute('DROP SCHEMA "Sales"; DROP ROLE app')
    assert query_value(admin, "SELECT count(*) FROM pg_db_role_setting") == 0


def test_role_changes_only_its_own_defaults(uri, admin):
    admin.execute("ALTER ROLE app SET log_min_duration_statement = '1min'")
    with log_in(uri) as app:
        app.execute("ALTER ROLE CURRENT_USER SET lock_timeout = 5")
        assert query_after_login(uri, "SHOW lock_timeout") == "5ms"
        for statement in [
            "ALTER ROLE other SET lock_timeout = 5",
            "ALTER ROLE ALL SET lock_timeout = 5",
            f"ALTER DATABASE {admin.info.dbname} RESET ALL",
            "ALTER ROLE app SET tenant.id = 5",
            "ALTER ROLE app RESET log_min_duration_statement",
            "SET log_min_duration_statement = -1",
            "SELECT set_config('log_min_duration_statement', '0', true)",
            "ALTER DEFAULT PRIVILEGES FOR ROLE other GRANT SELECT ON TABLES TO app",
        ]:
            with pytest.raises(errors.InsufficientPrivilege):
                app.execute(statement)
        app.execute("ALTER ROLE app RESET ALL")
    assert query_value(admin, "SELECT setconfig FROM pg_db_role_setting") == [
        "log_min_duration_statement=1min"
    ]
    with pytest.raises(psycopg.OperationalError, match="permission denied to set parameter"):
        log_in(uri, options="-c log_min_duration_statement=-1")


def test_invalid_statements(admin):
    for statement, expected_sqlstate in {
        "ALTER ROLE missing SET lock_timeout = 1": "42704",
        "ALTER ROLE app SET missing = 1": "42704",
        "ALTER ROLE app SET lock_timeout = soon": "22023",
        "ALTER ROLE app SET server_version = 1": "55P02",
        "ALTER ROLE app SET is_superuser = on": "55P02",
        "ALTER ROLE app IN DATABASE missing SET lock_timeout = 1": "3D000",
        "ALTER DATABASE missing RESET ALL": "3D000",
        "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO missing": "42704",
        "ALTER DEFAULT PRIVILEGES FOR ROLE missing GRANT SELECT ON TABLES TO app": "42704",
        "ALTER DEFAULT PRIVILEGES IN SCHEMA missing GRANT SELECT ON TABLES TO app": "3F000",
        "ALTER DEFAULT PRIVILEGES GRANT INSERT ON SEQUENCES TO app": "0LP01",
        "ALTER DEFAULT PRIVILEGES IN SCHEMA public GRANT USAGE ON SCHEMAS TO app": "0LP01",
    }.items():
        with pytest.raises(errors.lookup(expected_sqlstate)):
            admin.execute(statement)


def test_default_privileges(uri, admin):
    admin.execute(
        """
        CREATE TABLE earlier ();
        ALTER DEFAULT PRIVILEGES GRANT SELECT, DELETE ON TABLES TO app;
        ALTER DEFAULT PRIVILEGES REVOKE DELETE ON TABLES FROM app;
        ALTER DEFAULT PRIVILEGES IN SCHEMA public GRANT INSERT ON TABLES TO app;
        ALTER DEFAULT PRIVILEGES IN SCHEMA public REVOKE SELECT ON TABLES FROM app;
        ALTER DEFAULT PRIVILEGES FOR ROLE other GRANT ALL ON TABLES TO app;
        ALTER DEFAULT PRIVILEGES GRANT USAGE ON SEQUENCES TO PUBLIC;
        ALTER DEFAULT PRIVILEGES GRANT USAGE ON SCHEMAS TO app;
        CREATE TABLE seats (id serial);
        CREATE VIEW all_seats AS TABLE seats;
        CREATE SCHEMA sales;
        CREATE TABLE sales.fares AS SELECT 7 AS fare"""
    )
    for relation, expected_privileges in {
        "earlier": [],
        "seats": ["INSERT", "SELECT"],
        "all_seats": ["INSERT", "SELECT"],
        "sales.fares": ["SELECT"],
    }.items():
        statement = (
            "SELECT p FROM unnest(ARRAY['SELECT', 'INSERT', 'UPDATE', 'DELETE']) p"
            f" WHERE has_table_privilege('app', '{relation}', p) ORDER BY 1"
        )
        assert query_column(admin, statement) == expected_privileges
    assert query_after_login(uri, "SELECT fare + nextval('seats_id_seq') FROM sales.fares") == 8

    count_entries = "SELECT count(*) FROM pg_default_acl"
    admin.execute("ALTER DEFAULT PRIVILEGES IN SCHEMA sales GRANT ALL ON TABLES TO app")
    assert query_value(admin, count_entries) == 6
    admin.execute(
        "DROP SCHEMA sales CASCADE; ALTER DEFAULT PRIVILEGES REVOKE ALL ON TABLES FROM app"
    )
    assert query_value(admin, count_entries) == 4


def test_defaults_survive_a_takeover_and_a_restart_but_not_their_role(create_cluster):
    cluster = create_cluster(buffer_pool="32MB")
    with cluster.open_connection() as admin:
        admin.execute(
            f"""{CREATE_ROLES};
            ALTER DATABASE {admin.info.dbname} SET default_transaction_isolation = 'read committed';
            ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO app, other;
            ALTER DEFAULT PRIVILEGES FOR ROLE other GRANT SELECT ON TABLES TO app;
            DROP ROLE other; CREATE ROLE other"""
        )
        assert query_value(admin, SHOW_LEVEL) == "serializable"
    with log_in(cluster.uri) as app:
        cluster.kill_node("primary")
        app.execute("RESET ALL")
        assert query_value(app, SHOW_LEVEL) == "read committed"
    cluster.stop_processes()
    cluster.start_processes()
    with cluster.open_connection() as admin:
        assert query_value(admin, SHOW_LEVEL) == "read committed"
        admin.execute("CREATE TABLE seats AS SELECT 1")
        assert query_column(admin, "SELECT defaclacl::text FROM pg_default_acl") == [
            "{holdfast=arwdDxt/holdfast,app=r/holdfast}"
        ]
    assert query_after_login(cluster.uri, "TABLE seats") == 1
