"""The temporary objects of a role do not run as the owner in a foreign key action."""

import psycopg
import pytest
from postgres_tools import query_column, query_value

ROUTINE_USES = {
    "check": "ALTER TABLE seats ADD CHECK (read_limit(train_id) > 0)",
    "domain": "ALTER DOMAIN train_number ADD CHECK (read_limit(VALUE) > 0)",
    "trigger": "CREATE TRIGGER audit AFTER UPDATE ON seats EXECUTE FUNCTION run_audit()",
    "deferred trigger": """CREATE CONSTRAINT TRIGGER audit AFTER UPDATE ON seats
        INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION run_audit()""",
}
CREATE_HIDING_VIEW = "CREATE TEMP VIEW limits AS SELECT max_id FROM public.private_limits"


@pytest.fixture
def connection(server_uris):
    with psycopg.connect(server_uris[1]) as connection:
        connection.execute(
            """CREATE ROLE dispatcher;
            CREATE DOMAIN train_number AS int;
            CREATE TABLE trains (id int PRIMARY KEY);
            CREATE TABLE seats (train_id train_number REFERENCES trains ON UPDATE CASCADE);
            CREATE TABLE limits AS SELECT 100 AS max_id;
            CREATE TABLE private_limits AS SELECT 200 AS max_id;
            INSERT INTO trains VALUES (1);
            INSERT INTO seats VALUES (1);
            GRANT ALL ON trains TO dispatcher;
            CREATE FUNCTION read_limit(id int) RETURNS int LANGUAGE sql
                AS 'SELECT max_id - id FROM limits';
            CREATE FUNCTION run_audit() RETURNS trigger LANGUAGE plpgsql
                AS 'BEGIN PERFORM read_limit(0); RETURN NULL; END'"""
        )
        yield connection
        connection.rollback()


def define_audit(connection, statement):
    connection.execute(
        f"""CREATE OR REPLACE FUNCTION run_audit() RETURNS trigger LANGUAGE plpgsql
            AS $$ BEGIN {statement}; RETURN NULL; END $$; {ROUTINE_USES["trigger"]}"""
    )


def run_cascade(connection):
    connection.execute("UPDATE public.trains SET id = id + 1; SET CONSTRAINTS ALL IMMEDIATE")


@pytest.mark.parametrize("use", ROUTINE_USES)
@pytest.mark.parametrize("search_path", ["public", "pg_temp, public"])
def test_temporary_view_does_not_run_as_the_owner(connection, use, search_path):
    connection.execute(ROUTINE_USES[use])
    connection.execute(f"SET ROLE dispatcher; SET search_path = {search_path}")
    connection.execute("CREATE TEMP TABLE notes (id int)")
    run_cascade(connection)
    connection.execute(CREATE_HIDING_VIEW)
    with pytest.raises(psycopg.errors.InsufficientPrivilege, match="temporary object limits"):
        run_cascade(connection)


def test_view_is_created_after_the_deferred_event(connection):
    connection.execute(ROUTINE_USES["deferred trigger"])
    connection.execute(f"SET ROLE dispatcher; UPDATE trains SET id = 2; {CREATE_HIDING_VIEW}")
    with pytest.raises(psycopg.errors.InsufficientPrivilege, match="temporary object limits"):
        connection.execute("SET CONSTRAINTS ALL IMMEDIATE")


@pytest.mark.parametrize(
    "statement",
    [
        "INSERT INTO limits VALUES (1)",
        "EXECUTE 'SELECT * FROM limits'",
        "PERFORM NULL::limits",
        "DECLARE item limits%ROWTYPE; BEGIN NULL; END",
        "CREATE TABLE copied_limits AS SELECT * FROM limits",
    ],
)
def test_action_does_not_use_a_plan_of_the_caller(connection, statement):
    define_audit(connection, statement)
    connection.execute("GRANT ALL ON seats TO dispatcher; SET ROLE dispatcher")
    connection.execute("CREATE TEMP TABLE limits (max_id int)")
    if not statement.startswith("CREATE"):
        connection.execute("UPDATE seats SET train_id = 1")
    with pytest.raises(psycopg.errors.InsufficientPrivilege, match="temporary object limits"):
        connection.execute("DO 'BEGIN UPDATE trains SET id = 2; END'")


def test_routine_names_the_temporary_schema(connection):
    define_audit(connection, "INSERT INTO pg_temp.limits SELECT max_id FROM public.limits")
    connection.execute("SET ROLE dispatcher; CREATE TEMP TABLE limits (max_id int)")
    run_cascade(connection)
    assert query_column(connection, "TABLE limits") == [100]


def test_owner_uses_its_temporary_objects(connection):
    define_audit(connection, "INSERT INTO limits VALUES (5)")
    connection.execute("CREATE TEMP TABLE limits (max_id int)")
    run_cascade(connection)
    assert query_value(connection, "TABLE limits") == 5


def test_security_definer_trigger_uses_a_temporary_table(connection):
    define_audit(connection, "INSERT INTO notes VALUES (5)")
    connection.execute("ALTER FUNCTION run_audit SECURITY DEFINER")
    connection.execute("SET ROLE dispatcher; CREATE TEMP TABLE notes (id int)")
    run_cascade(connection)
    assert query_value(connection, "TABLE notes") == 5
