"""A routine's DDL cannot change a table that a running statement or a pending event uses."""

import psycopg
import pytest
from postgres_tools import query_column, query_value

SCHEMA = """
    CREATE TYPE class AS ENUM ('first', 'second');
    CREATE DOMAIN amount AS int;
    CREATE TABLE trains (id int PRIMARY KEY);
    CREATE TABLE sales (id int, day int, train_id int REFERENCES trains ON DELETE CASCADE,
        class class, price amount, seat int, PRIMARY KEY (id, day)) PARTITION BY LIST (day);
    CREATE UNIQUE INDEX sold_seats ON sales (seat, day);
    CREATE TABLE early_sales PARTITION OF sales FOR VALUES IN (0);
    CREATE TABLE other_sales PARTITION OF sales DEFAULT;
    CREATE TABLE late_sales (LIKE sales);
    INSERT INTO trains VALUES (1), (2);
    INSERT INTO sales VALUES (1, 1, 1, 'second', 30, 11), (2, 1, 2, 'second', 40, 12);
    CREATE FUNCTION run_ddl() RETURNS int LANGUAGE plpgsql AS $$
    DECLARE statement text := current_setting('test.statement');
    BEGIN
        PERFORM set_config('test.statement', 'SELECT', true);
        EXECUTE statement;
        RETURN 3;
    END $$;
    CREATE FUNCTION fire_ddl() RETURNS trigger LANGUAGE plpgsql AS
        $$ BEGIN PERFORM run_ddl(); RETURN coalesce(NEW, OLD); END $$;
    CREATE FUNCTION do_nothing() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN NULL; END $$"""
COPY = "COPY sales (id, day) FROM STDIN"
# Each list writes or alters other_sales, and calls run_ddl() in its last statement.
RUNNING_STATEMENTS = {
    "insert_into_parent": ["INSERT INTO sales (id, day) VALUES (run_ddl(), 1)"],
    "insert_into_partition": ["INSERT INTO other_sales (id, day) VALUES (run_ddl(), 1)"],
    "update": ["UPDATE other_sales SET seat = seat + run_ddl()"],
    "delete": ["DELETE FROM other_sales WHERE id < run_ddl()"],
    "merge": [
        "MERGE INTO other_sales USING trains ON trains.id = train_id"
        " WHEN MATCHED THEN UPDATE SET seat = seat + run_ddl()"
    ],
    "writing_cte": [
        "WITH sold AS (INSERT INTO other_sales (id, day) VALUES (9, 1)) SELECT run_ddl()"
    ],
    "statement_trigger": [
        "CREATE TRIGGER ddl BEFORE INSERT ON other_sales EXECUTE FUNCTION fire_ddl()",
        "INSERT INTO other_sales (id, day) VALUES (3, 1)",
    ],
    "copy_default": ["ALTER TABLE sales ALTER seat SET DEFAULT run_ddl()", COPY],
    "copy_trigger": ["CREATE TRIGGER ddl BEFORE INSERT ON sales EXECUTE FUNCTION fire_ddl()", COPY],
    "trigger_of_cascade": [
        "CREATE TRIGGER ddl BEFORE DELETE ON sales FOR EACH ROW EXECUTE FUNCTION fire_ddl()",
        "DELETE FROM trains",
    ],
    "trigger_after_cascade": [
        "CREATE TRIGGER ddl AFTER DELETE ON trains FOR EACH ROW EXECUTE FUNCTION fire_ddl()",
        "CREATE TRIGGER log AFTER DELETE ON sales FOR EACH ROW EXECUTE FUNCTION do_nothing()",
        "DELETE FROM trains",
    ],
    "new_column": ["ALTER TABLE sales ADD number int DEFAULT run_ddl()"],
    "conversion": ["ALTER TABLE sales ALTER seat TYPE bigint USING seat + run_ddl()"],
    "new_check": ["ALTER TABLE other_sales ADD CHECK (run_ddl() > 0)"],
    "domain_check": ["ALTER DOMAIN amount ADD CHECK (run_ddl() > 0)"],
    "truncate": [
        "CREATE TRIGGER ddl BEFORE TRUNCATE ON other_sales EXECUTE FUNCTION fire_ddl()",
        "TRUNCATE other_sales",
    ],
}
ROW_FORMAT_CHANGES = [
    "ALTER TABLE sales ADD note text",
    "ALTER TABLE sales ADD token uuid DEFAULT gen_random_uuid()",
    "ALTER TABLE sales DROP class",
    "ALTER TABLE sales ALTER price TYPE text",
    "ALTER TABLE sales DROP CONSTRAINT sales_pkey",
    "ALTER TABLE sales DETACH PARTITION other_sales",
    "ALTER TYPE class RENAME VALUE 'first' TO 'business'",
    "DROP TYPE class CASCADE",
    "TRUNCATE sales",
    "DROP TABLE sales",
]
OTHER_REFUSED_STATEMENTS = [
    "ALTER TABLE sales ALTER day SET NOT NULL, ADD CHECK (day > 0)",
    "ALTER TABLE sales ADD FOREIGN KEY (id) REFERENCES trains NOT VALID",
    "ALTER TABLE sales ATTACH PARTITION late_sales FOR VALUES IN (9)",
    "CREATE TABLE new_sales PARTITION OF sales FOR VALUES IN (9)",
    "CREATE INDEX ON sales (price)",
    "CREATE INDEX ON other_sales (price)",
    "DROP INDEX sold_seats",
    "REINDEX TABLE sales",
    "REINDEX INDEX sold_seats",
]
HARMLESS_STATEMENTS = [
    "ALTER TABLE late_sales ADD note text",
    "ALTER TYPE class ADD VALUE 'sleeper'",
    "CREATE TABLE sales_copy (LIKE other_sales)",
    "CREATE VIEW sold AS SELECT id FROM late_sales",
]


@pytest.fixture
def connection(server_uris):
    with psycopg.connect(server_uris[1]) as connection:
        connection.execute(SCHEMA)
        yield connection
        connection.rollback()


def get_sqlstate(connection, statements, nested_statement="SELECT"):
    connection.execute("SAVEPOINT unchanged")
    try:
        for statement in statements:
            connection.execute("SELECT set_config('test.statement', %s, true)", [nested_statement])
            if statement == COPY:
                with connection.cursor().copy(statement) as copy:
                    copy.write("3\t1\n")
            else:
                connection.execute(statement)
        connection.execute("SELECT holdfast_check_table('other_sales')")
        return None
    except psycopg.Error as error:
        return error.sqlstate
    finally:
        connection.execute("ROLLBACK TO unchanged")


@pytest.mark.parametrize("statements", RUNNING_STATEMENTS.values(), ids=RUNNING_STATEMENTS)
def test_ddl_is_refused_during_a_statement_on_its_table(connection, statements):
    expected = dict.fromkeys(ROW_FORMAT_CHANGES + OTHER_REFUSED_STATEMENTS, "55006")
    expected |= dict.fromkeys(HARMLESS_STATEMENTS)
    assert {text: get_sqlstate(connection, statements, text) for text in expected} == expected


@pytest.mark.parametrize(
    "statement",
    [
        "ALTER TABLE other_sales RENAME TO renamed_sales",
        "CREATE TRIGGER log AFTER UPDATE ON other_sales EXECUTE FUNCTION do_nothing()",
        "CREATE TABLE refunds (id int, day int, FOREIGN KEY (id, day) REFERENCES other_sales)",
    ],
)
def test_statement_does_not_undo_the_ddl_of_its_function(connection, statement):
    assert get_sqlstate(connection, RUNNING_STATEMENTS["new_check"], statement) == "55006"


@pytest.mark.parametrize(
    "statement",
    [
        "CREATE TABLE long_trains () INHERITS (trains)",
        "CREATE TABLE coaches (train_id int REFERENCES trains)",
        "COMMENT ON TABLE trains IS 'in use'",
        "CREATE TRIGGER log AFTER UPDATE ON trains EXECUTE FUNCTION do_nothing()",
    ],
)
def test_ddl_that_keeps_the_rows_valid_is_accepted(connection, statement):
    assert get_sqlstate(connection, ["INSERT INTO trains VALUES (run_ddl())"], statement) is None


def test_event_trigger_alters_the_table_of_its_command(connection):
    connection.execute(
        """CREATE FUNCTION add_column() RETURNS event_trigger LANGUAGE plpgsql AS
            $$ BEGIN ALTER TABLE coaches ADD created date; END $$;
        CREATE EVENT TRIGGER add_column ON ddl_command_end WHEN TAG IN ('CREATE TABLE')
            EXECUTE FUNCTION add_column();
        CREATE TABLE coaches (id int)"""
    )
    assert query_column(connection, "SELECT created FROM coaches") == []


def test_ddl_is_refused_while_a_trigger_event_is_pending(connection):
    connection.execute(
        """CREATE CONSTRAINT TRIGGER log AFTER UPDATE ON sales INITIALLY DEFERRED
            FOR EACH ROW EXECUTE FUNCTION do_nothing();
        UPDATE sales SET seat = seat + 100"""
    )
    expected = dict.fromkeys(ROW_FORMAT_CHANGES, "55006") | dict.fromkeys(HARMLESS_STATEMENTS)
    assert {text: get_sqlstate(connection, [text]) for text in expected} == expected
    connection.execute("SET CONSTRAINTS ALL IMMEDIATE; ALTER TABLE sales DROP class")


def test_pending_event_reads_a_renamed_column(connection):
    connection.execute(
        """CREATE FUNCTION post_fare() RETURNS trigger LANGUAGE plpgsql AS
            $$ BEGIN INSERT INTO trains VALUES (NEW.fare); RETURN NULL; END $$;
        CREATE CONSTRAINT TRIGGER post AFTER UPDATE ON sales INITIALLY DEFERRED
            FOR EACH ROW EXECUTE FUNCTION post_fare();
        UPDATE sales SET seat = 99 WHERE id = 2;
        ALTER TABLE sales RENAME price TO fare;
        SET CONSTRAINTS ALL IMMEDIATE"""
    )
    assert query_value(connection, "SELECT max(id) FROM trains") == 40


@pytest.mark.parametrize(
    "write, expected_sqlstate",
    [
        ("DELETE FROM classes", "55006"),
        ("UPDATE classes SET id = 'second'", "55006"),
        ("INSERT INTO seats VALUES ('second')", "23503"),
    ],
)
def test_renamed_label_keeps_a_deferred_foreign_key_check(connection, write, expected_sqlstate):
    connection.execute(
        """CREATE TABLE classes (id class PRIMARY KEY);
        CREATE TABLE seats (class class REFERENCES classes INITIALLY DEFERRED);
        INSERT INTO classes VALUES ('first');
        INSERT INTO seats VALUES ('first');
        SET CONSTRAINTS ALL IMMEDIATE; SET CONSTRAINTS ALL DEFERRED"""
    )
    rename = "ALTER TYPE class RENAME VALUE 'first' TO 'business'"
    statements = [write, rename, "SET CONSTRAINTS ALL IMMEDIATE"]
    assert get_sqlstate(connection, statements) == expected_sqlstate


@pytest.mark.parametrize(
    "write", ["INSERT INTO other_sales (id, day) VALUES (9, 1)", "DELETE FROM other_sales"]
)
def test_rewrite_refuses_the_write_of_its_function(connection, write):
    assert get_sqlstate(connection, RUNNING_STATEMENTS["new_column"], write) == "55006"


@pytest.mark.parametrize(
    "statement",
    [
        "ALTER TABLE sales ALTER seat TYPE text USING seat + run_ddl()",
        "ALTER TABLE sales ADD note text DEFAULT run_ddl()",
    ],
)
@pytest.mark.parametrize(
    "query",
    [
        "SELECT upper(seat::text), sales::text FROM sales",
        "INSERT INTO sales (id, day) VALUES (9, 1)",
    ],
)
def test_function_cannot_use_a_partly_altered_hierarchy(connection, statement, query):
    connection.execute("INSERT INTO sales (id, day, seat) VALUES (5, 0, 1)")
    assert get_sqlstate(connection, [statement], query) == "55006"


def test_domain_validates_its_tables_in_the_order_of_creation(connection):
    connection.execute(
        """CREATE DOMAIN ordinal AS int;
        CREATE TABLE calls (id serial, value int);
        CREATE FUNCTION record_call(int) RETURNS bool LANGUAGE sql AS
            $$ INSERT INTO calls (value) VALUES ($1) RETURNING true $$"""
    )
    values = list(range(300))  # Enough for the low byte of the tables' ids to wrap.
    for value in values:
        connection.execute(f"CREATE TABLE ordinals_{value} AS SELECT {value}::ordinal AS value")
    connection.execute("ALTER DOMAIN ordinal ADD CHECK (record_call(VALUE))")
    assert query_column(connection, "SELECT value FROM calls ORDER BY id") == values
