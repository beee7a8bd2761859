"""DDL uses the catalog as it is after its lock waits, and locks each partition that it concerns."""

from contextlib import ExitStack

import psycopg
import pytest
from holdfast_tools.cluster import run_cluster, wait_until
from postgres_tools import query_column, query_value, start_call

SCHEMA = """
    CREATE TYPE class AS ENUM ('first', 'second');
    CREATE TABLE runs (id int, day int, note text, PRIMARY KEY (id, day)) PARTITION BY RANGE (day);
    CREATE INDEX run_notes ON runs (note);
    CREATE TABLE early_runs PARTITION OF runs FOR VALUES FROM (0) TO (10) PARTITION BY LIST (day);
    CREATE TABLE first_runs PARTITION OF early_runs FOR VALUES IN (1);
    CREATE TABLE tickets (run_id int, day int);
    CREATE TABLE agents (id int, region int);
    INSERT INTO runs VALUES (1, 1);
    INSERT INTO tickets VALUES (1, 1)"""
ADD_SUBPARTITION = """CREATE TABLE second_runs PARTITION OF early_runs FOR VALUES IN (2);
    INSERT INTO second_runs VALUES (2, 2, 'late')"""
ADD_FOREIGN_KEY = "ALTER TABLE tickets ADD FOREIGN KEY (run_id, day) REFERENCES runs"
DROP_HAS_ITS_LOCK = "SELECT count(*) FROM pg_locks WHERE mode = 'ShareUpdateExclusiveLock'"
KEY_REMOVALS = ["DELETE FROM first_runs", "UPDATE first_runs SET id = 7", "DELETE FROM early_runs"]


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), spares=0) as cluster:
        yield cluster


@pytest.fixture
def sessions(cluster):
    with ExitStack() as stack:
        connections = [stack.enter_context(cluster.open_connection()) for _ in range(2)]
        connections[0].execute("CREATE SCHEMA rail")
        for connection in connections:
            connection.execute("SET search_path = rail")
        connections[0].execute(SCHEMA)
        yield connections
        for connection in connections:
            connection.execute("ROLLBACK")
        connections[0].execute("DROP SCHEMA rail CASCADE")


def get_sqlstate(connection, statement):
    try:
        connection.execute(statement)
    except psycopg.Error as error:
        return error.sqlstate
    return None


def run_beside(sessions, open_statement, waiting_statement):
    """Return the SQLSTATE of `waiting_statement`, which starts before `open_statement` commits."""
    holder, waiter = sessions
    holder.execute(f"BEGIN ISOLATION LEVEL READ COMMITTED; {open_statement}")
    future = start_call(get_sqlstate, waiter, waiting_statement)
    count_waiters = "SELECT count(*) FROM pg_locks WHERE NOT granted"
    wait_until(lambda: future.done() or query_value(holder, count_waiters))
    holder.execute("COMMIT")
    return future.result()


@pytest.mark.parametrize(
    "statement, query, expected",
    [
        ("ALTER TABLE runs RENAME note TO remark", "SELECT remark FROM second_runs", ["late"]),
        ("TRUNCATE runs", "SELECT id FROM runs", []),
        ("REINDEX INDEX run_notes", "SELECT holdfast_check_table('second_runs')", [1]),
    ],
)
def test_ddl_includes_a_new_subpartition(sessions, statement, query, expected):
    assert run_beside(sessions, ADD_SUBPARTITION, statement) is None
    assert query_column(sessions[0], query) == expected


def test_new_partition_checks_a_new_subpartition_of_the_default(sessions):
    sessions[0].execute("CREATE TABLE other_runs PARTITION OF runs DEFAULT PARTITION BY LIST (id)")
    sessions[0].execute(
        "CREATE TABLE odd_runs PARTITION OF other_runs DEFAULT PARTITION BY LIST (day)"
    )
    add_rows = "CREATE TABLE last_runs PARTITION OF odd_runs DEFAULT;"
    add_rows += "INSERT INTO last_runs VALUES (1, 15)"
    add_sibling = "CREATE TABLE late_runs PARTITION OF runs FOR VALUES FROM (10) TO (20)"
    assert run_beside(sessions, add_rows, add_sibling) == "23514"


REGION_DEFINITIONS = [
    "CREATE POLICY own ON tickets USING (day IN (SELECT region FROM agents))",
    "CREATE POLICY own ON tickets WITH CHECK (day IN (SELECT region FROM agents))",
    "CREATE FUNCTION get_region() RETURNS int BEGIN ATOMIC SELECT region + 1 FROM agents; END",
    "ALTER TABLE tickets ADD CHECK (('(1,2)'::agents).region > day)",
    "ALTER TABLE tickets ALTER day SET DEFAULT ('(1,2)'::agents).region + 1",
    "CREATE INDEX ON tickets ((('(1,2)'::agents).region + day))",
]


@pytest.mark.parametrize("statement", REGION_DEFINITIONS)
def test_definition_is_resolved_after_a_type_change(sessions, statement):
    assert run_beside(sessions, "ALTER TABLE agents ALTER region TYPE text", statement) == "42883"


@pytest.mark.parametrize(
    "statement",
    [
        "CREATE VIEW classes AS SELECT 'first'::class",
        "ALTER TABLE tickets ADD class class DEFAULT 'first'",
        "CREATE POLICY own ON tickets USING ('first'::class IS NULL)",
    ],
)
def test_definition_is_resolved_after_a_label_is_renamed(sessions, statement):
    rename = "ALTER TYPE class RENAME VALUE 'first' TO 'business'"
    assert run_beside(sessions, rename, statement) == "22P02"


@pytest.mark.parametrize("removal", KEY_REMOVALS)
def test_new_foreign_key_waits_for_the_writer_of_a_partition(sessions, removal):
    assert run_beside(sessions, removal, ADD_FOREIGN_KEY) == "23503"


@pytest.mark.parametrize("removal", KEY_REMOVALS)
def test_writer_of_a_partition_waits_for_a_new_foreign_key(sessions, removal):
    assert run_beside(sessions, ADD_FOREIGN_KEY, removal) == "23503"


def test_truncation_of_a_partition_waits_for_a_new_foreign_key(sessions):
    assert run_beside(sessions, ADD_FOREIGN_KEY, "TRUNCATE first_runs") == "0A000"


@pytest.mark.parametrize("action, expected", [("NO ACTION", ("23503", 1)), ("CASCADE", (None, 0))])
def test_writer_of_a_partition_waits_for_a_new_referencing_partition(sessions, action, expected):
    sessions[0].execute(
        f"""CREATE TABLE sales (run_id int, day int,
            FOREIGN KEY (run_id, day) REFERENCES runs ON DELETE {action}) PARTITION BY LIST (day)"""
    )
    attach = "ALTER TABLE sales ATTACH PARTITION tickets DEFAULT"
    sqlstate = run_beside(sessions, attach, "DELETE FROM first_runs")
    assert (sqlstate, query_value(sessions[0], "SELECT count(*) FROM sales")) == expected


@pytest.mark.parametrize("removal", KEY_REMOVALS)
def test_snapshot_writer_of_a_partition_fails_after_a_new_foreign_key(sessions, removal):
    admin, writer = sessions
    writer.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    admin.execute(ADD_FOREIGN_KEY)
    assert get_sqlstate(writer, removal) == "40001"


@pytest.mark.parametrize(
    "write, statement",
    [
        ("INSERT INTO tickets VALUES (404, 1)", ADD_FOREIGN_KEY),
        ("DELETE FROM runs", ADD_FOREIGN_KEY),
        (
            f"{ADD_FOREIGN_KEY}; {ADD_SUBPARTITION}; INSERT INTO tickets VALUES (2, 2)",
            "ALTER TABLE early_runs DETACH PARTITION second_runs",
        ),
    ],
)
def test_routine_validates_the_latest_rows_after_a_large_read(sessions, write, statement):
    writer, migration = sessions
    writer.execute("INSERT INTO agents SELECT generate_series(1, 30000)")
    writer.execute(
        f"CREATE FUNCTION migrate() RETURNS void LANGUAGE plpgsql AS $$ BEGIN {statement}; END $$"
    )
    migration.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
    migration.execute("SELECT sum(id) FROM agents")
    writer.execute(write)
    assert get_sqlstate(migration, "SELECT migrate()") in ("23503", "40001")


def test_function_that_waits_for_a_rename_stores_the_new_label(sessions):
    sessions[0].execute(
        """ALTER TABLE agents ADD class class;
        CREATE FUNCTION add_agent(class class) RETURNS void LANGUAGE plpgsql AS
            $$ BEGIN INSERT INTO agents VALUES (1, 1, class); END $$"""
    )
    rename = "ALTER TYPE class RENAME VALUE 'first' TO 'business'"
    assert run_beside(sessions, rename, "SELECT add_agent('first')") is None
    assert query_column(sessions[0], "SELECT class::text FROM agents") == ["business"]


@pytest.mark.parametrize(
    "setup, open_statement, statement",
    [
        ("SELECT", "TABLE runs", "CREATE INDEX ON runs (day)"),
        (
            "SELECT",
            "TABLE runs",
            "ALTER TABLE runs ADD FOREIGN KEY (id) REFERENCES tickets (run_id)",
        ),
        (
            "ALTER TABLE runs ADD CONSTRAINT is_valid CHECK (id > 0) NOT VALID",
            "INSERT INTO runs VALUES (2, 1)",
            "ALTER TABLE runs VALIDATE CONSTRAINT is_valid",
        ),
        (
            "CREATE TABLE sales (run_id int REFERENCES tickets (run_id))",
            "TABLE sales",
            "DROP INDEX CONCURRENTLY ticket_days",
        ),
        (
            "CREATE TABLE old_tickets () INHERITS (tickets)",
            "TABLE old_tickets",
            "DROP INDEX CONCURRENTLY ticket_days",
        ),
        (
            "CREATE TABLE old_tickets () INHERITS (tickets)",
            "TABLE old_tickets",
            "CREATE INDEX CONCURRENTLY ON tickets (run_id, day)",
        ),
    ],
)
def test_ddl_does_not_wait_for_the_user_of_a_related_table(
    sessions, setup, open_statement, statement
):
    user, admin = sessions
    admin.execute("ALTER TABLE tickets ADD UNIQUE (run_id)")
    admin.execute(f"CREATE INDEX ticket_days ON tickets (day); {setup}; SET lock_timeout = '5s'")
    user.execute(f"BEGIN ISOLATION LEVEL READ COMMITTED; {open_statement}")
    admin.execute(statement)


def test_cascade_outlasts_the_drop_of_an_index_in_a_large_transaction(cluster, sessions):
    admin, deleter = sessions
    admin.execute(
        """CREATE TABLE legs (id int PRIMARY KEY,
            previous_id int REFERENCES legs ON DELETE CASCADE);
        INSERT INTO legs VALUES (1, NULL), (2, 1), (3, 2), (4, 3);
        CREATE TABLE seats (leg_id int REFERENCES legs ON DELETE CASCADE);
        CREATE INDEX seat_legs ON seats (leg_id);
        CREATE FUNCTION log_ddl() RETURNS event_trigger LANGUAGE plpgsql AS
            $$ BEGIN FOR id IN 1..40 LOOP INSERT INTO rail.agents VALUES (id); END LOOP; END $$;
        CREATE EVENT TRIGGER log_ddl ON ddl_command_end WHEN TAG IN ('DROP INDEX')
            EXECUTE FUNCTION log_ddl()"""
    )
    count_waiters = "SELECT count(*) FROM pg_locks WHERE NOT granted"
    with cluster.open_connection() as reader, cluster.open_connection() as dropper:
        reader.execute("BEGIN ISOLATION LEVEL READ COMMITTED; TABLE rail.seats")
        drop = start_call(dropper.execute, "DROP INDEX CONCURRENTLY rail.seat_legs")
        wait_until(lambda: query_value(admin, DROP_HAS_ITS_LOCK))
        admin.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
        admin.execute("SELECT FROM legs WHERE id = 3 FOR UPDATE")
        deleter.execute("BEGIN ISOLATION LEVEL READ COMMITTED")
        waiter_count = query_value(admin, count_waiters)
        deletion = start_call(deleter.execute, "DELETE FROM legs WHERE id = 1")
        wait_until(lambda: query_value(admin, count_waiters) > waiter_count)
        reader.execute("COMMIT")
        drop.result(30)
        reader.execute("INSERT INTO rail.seats VALUES (4)")
    admin.execute("COMMIT")
    deletion.result()
    assert query_column(deleter, "SELECT leg_id FROM seats") == []


@pytest.mark.parametrize("begin", ["", "BEGIN ISOLATION LEVEL READ COMMITTED;"])
def test_query_waits_for_the_first_refresh(sessions, begin):
    sessions[0].execute("CREATE MATERIALIZED VIEW days AS SELECT day FROM runs WITH NO DATA")
    sessions[1].execute("SET default_transaction_isolation = 'read committed'")
    assert run_beside(sessions, "REFRESH MATERIALIZED VIEW days", f"{begin} TABLE days") is None


@pytest.mark.parametrize(
    "statement",
    ["CREATE INDEX ON tickets (day)", "ALTER TABLE tickets ALTER day TYPE bigint", ADD_FOREIGN_KEY],
)
def test_routine_alters_a_table_with_newer_rows_after_a_large_read(sessions, statement):
    writer, migration = sessions
    writer.execute("INSERT INTO agents SELECT generate_series(1, 30000)")
    writer.execute(
        f"""CREATE FUNCTION migrate() RETURNS void LANGUAGE plpgsql AS
            $$ BEGIN {statement}; END $$"""
    )
    migration.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
    migration.execute("SELECT sum(id) FROM agents")
    writer.execute("INSERT INTO tickets VALUES (1, 1)")
    migration.execute("SELECT migrate()")
    assert query_column(migration, "SELECT run_id FROM tickets WHERE day = 1") == [1, 1]
    migration.execute("COMMIT")
