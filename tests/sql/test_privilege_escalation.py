"""No role gains a right that it was not given, or blocks the changes of other roles."""

import pytest
from postgres_tools import query_column, query_value, start_call
from psycopg.errors import InsufficientPrivilege

SCHEMA = """
CREATE USER app PASSWORD 'app';
CREATE USER deployer PASSWORD 'deployer';
CREATE ROLE staff;
ALTER SCHEMA public OWNER TO deployer;
CREATE TABLE seats (seat int PRIMARY KEY);
INSERT INTO seats VALUES (1);
CREATE FUNCTION report_role(seat int) RETURNS int LANGUAGE plpgsql IMMUTABLE
    AS $$ BEGIN RAISE NOTICE '%', current_user; RETURN seat; END $$;
CREATE INDEX reporting_index ON seats (report_role(seat));
CREATE MATERIALIZED VIEW reports AS SELECT report_role(seat) FROM seats;
CREATE UNIQUE INDEX ON reports (report_role);
"""


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(spares=0)


@pytest.fixture
def administrator(cluster):
    with cluster.open_connection() as connection:
        connection.execute(SCHEMA)
        yield connection


def log_in(cluster, name, **parameters):
    return cluster.open_connection(user=name, password=name, **parameters)


def test_session_that_has_lost_its_role_changes_no_defaults(cluster, administrator):
    administrator.execute("GRANT staff TO app")
    with log_in(cluster, "app") as app:
        app.execute("SET ROLE staff")
        administrator.execute("REVOKE staff FROM app")
        for target in ["ROLE ALL", "DATABASE pair1"]:
            with pytest.raises(InsufficientPrivilege):
                app.execute(f"ALTER {target} SET default_transaction_read_only = on")
    assert query_value(administrator, "SELECT count(*) FROM pg_db_role_setting") == 0


def test_role_option_does_not_choose_the_current_user(cluster, administrator):
    with log_in(cluster, "app", options="-c role=deployer") as app:
        assert query_value(app, "SELECT current_user") == "app"


def test_maintenance_runs_stored_expressions_as_the_owner(administrator):
    role_names = set()
    administrator.add_notice_handler(lambda notice: role_names.add(notice.message_primary))
    own_name = query_value(administrator, "SELECT current_user")
    for statement in [
        "REFRESH MATERIALIZED VIEW reports",
        "REFRESH MATERIALIZED VIEW CONCURRENTLY reports",
        "REINDEX TABLE seats",
        "CREATE INDEX ON seats (report_role(seat + 1))",
        "CREATE INDEX CONCURRENTLY ON seats (report_role(seat + 2))",
        "ALTER TABLE seats ADD note float DEFAULT random()",
        "SELECT holdfast_check_table('seats')",
    ]:
        role_names.clear()
        administrator.execute(statement)
        assert (statement, role_names) == (statement, {"deployer"})
        assert query_value(administrator, "SELECT current_user") == own_name


def test_refresh_cannot_return_to_the_administrators_role(administrator):
    administrator.execute(
        """CREATE MATERIALIZED VIEW escapes AS SELECT set_config('role', 'none', true)
           WITH NO DATA"""
    )
    with pytest.raises(InsufficientPrivilege):
        administrator.execute("REFRESH MATERIALIZED VIEW escapes")


def test_owner_changes_only_the_casts_of_its_types(cluster, administrator):
    administrator.execute("CREATE CAST (date AS int) WITH INOUT")
    with log_in(cluster, "deployer") as deployer:
        deployer.execute(
            """CREATE TYPE pair AS (a int, b int); CREATE DOMAIN day AS date;
               CREATE FUNCTION name_day(date) RETURNS text LANGUAGE sql RETURN 'day';
               CREATE FUNCTION add_pair(pair) RETURNS int LANGUAGE sql AS 'SELECT $1.a + $1.b';
               CREATE CAST (pair AS int) WITH FUNCTION add_pair(pair)"""
        )
        for statement in [
            "CREATE CAST (date AS text) WITH FUNCTION name_day(date)",
            "CREATE CAST (day AS text) WITH FUNCTION name_day(date)",
            "DROP CAST (date AS int)",
            "ALTER FUNCTION name_day LEAKPROOF",
        ]:
            with pytest.raises(InsufficientPrivilege):
                deployer.execute(statement)


def test_open_password_change_blocks_only_its_own_role(cluster, administrator):
    administrator.execute("SET lock_timeout = '30s'")
    with log_in(cluster, "app") as app:
        app.execute("BEGIN; ALTER ROLE app PASSWORD 'changed'")
        administrator.execute("CREATE ROLE other; REVOKE ALL ON seats FROM staff")
        grant = start_call(administrator.execute, "GRANT SELECT ON seats TO app")
        app.execute("COMMIT")
        grant.result()
    with cluster.open_connection(user="app", password="changed") as app:
        assert query_column(app, "TABLE seats") == [1]


@pytest.mark.parametrize("statement", ["ALTER ROLE app PASSWORD 'reset'", "DROP ROLE app"])
def test_wait_for_a_password_change_blocks_no_other_role(cluster, administrator, statement):
    administrator.execute("CREATE ROLE team ROLE app")
    with log_in(cluster, "app") as app:
        app.execute("BEGIN; ALTER ROLE app PASSWORD 'changed'")
        change = start_call(cluster.open_connection().execute, statement)
        cluster.wait_for_lock_waiters(1)
        administrator.execute("SET lock_timeout = '5s'; CREATE ROLE other")
        app.execute("COMMIT")
        change.result(timeout=30)
    if statement.startswith("DROP"):
        administrator.execute("CREATE USER app PASSWORD 'reset'")
    cluster.open_connection(user="app", password="reset").close()


@pytest.mark.parametrize(
    "statement",
    [
        "REVOKE SELECT ON seats FROM app",
        "GRANT INSERT ON seats TO app",
        "ALTER ROLE app NOINHERIT",
        "GRANT staff TO app",
        "DROP ROLE team",
        "CREATE ROLE crew ROLE app",
        "CREATE ROLE crew ADMIN app",
    ],
)
def test_role_change_does_not_wait_for_a_password_change(cluster, administrator, statement):
    administrator.execute("CREATE ROLE team ROLE app; GRANT SELECT ON seats TO app")
    read_verifier = "SELECT passwd FROM pg_shadow WHERE usename = 'app'"
    old_verifiers = query_column(administrator, read_verifier)
    with log_in(cluster, "app") as app:
        app.execute("BEGIN; ALTER ROLE app PASSWORD 'changed'")
        administrator.execute(f"SET lock_timeout = '5s'; {statement}")
        app.execute("COMMIT")
    assert query_column(administrator, read_verifier) != old_verifiers
    cluster.open_connection(user="app", password="changed").close()


def test_password_change_keeps_the_role_changes_that_overtook_it(cluster, administrator):
    administrator.execute("GRANT SELECT ON seats TO app; GRANT staff TO app")
    with log_in(cluster, "app") as app:
        app.execute("BEGIN; ALTER ROLE app PASSWORD 'changed'")
        administrator.execute(
            """SET lock_timeout = '5s';
            ALTER ROLE app NOLOGIN; REVOKE SELECT ON seats FROM app; REVOKE staff FROM app"""
        )
        app.execute("COMMIT")
    query = """SELECT rolcanlogin, has_table_privilege('app', 'seats', 'SELECT'),
        pg_has_role('app', 'staff', 'MEMBER') FROM pg_roles WHERE rolname = 'app'"""
    assert administrator.execute(query).fetchall() == [(False, False, False)]
