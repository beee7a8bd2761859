"""Each pair runs the foreign key actions of a copied table in turn with the origin's triggers."""

import random
from collections import Counter

import psycopg
import pytest
from postgres_tools import query_value, start_call

NEW_BOOKINGS = """INSERT INTO fares VALUES (1) ON CONFLICT DO NOTHING;
    INSERT INTO bookings SELECT generate_series(21, 32), 1"""
RESTORED_BOOKINGS = """INSERT INTO fares VALUES (1) ON CONFLICT DO NOTHING;
    INSERT INTO bookings SELECT generate_series(1, 12), 1;
    INSERT INTO meals SELECT generate_series(1, 12), 2"""
BODIES = [
    NEW_BOOKINGS,
    RESTORED_BOOKINGS,
    "INSERT INTO fares VALUES (0), (2) ON CONFLICT DO NOTHING",
    "INSERT INTO fares VALUES (2) ON CONFLICT DO NOTHING;"
    "INSERT INTO bookings SELECT generate_series(41, 52), 2",
    "INSERT INTO routes VALUES (1, 3) ON CONFLICT DO NOTHING;"
    "INSERT INTO stops SELECT generate_series(21, 32), 1",
    "INSERT INTO routes VALUES (2, 3) ON CONFLICT DO NOTHING;"
    "INSERT INTO stops SELECT generate_series(41, 52), 2",
    "UPDATE fares SET id = 7 WHERE id = 5",
    "UPDATE fares SET id = 9 WHERE id = 0",
    "UPDATE fares SET id = 1 WHERE id = 5",
    "DELETE FROM fares WHERE id = 5",
    "DELETE FROM routes WHERE id = 2",
]
ACTIONS = ["CASCADE"] * 5 + ["SET NULL", "SET DEFAULT", "NO ACTION"]
STATEMENTS = [
    "DELETE FROM fares WHERE id = 1",
    "DELETE FROM fares WHERE id IN (1, 2)",
    "UPDATE fares SET id = 5 WHERE id = 1",
    "UPDATE fares SET id = id + 4 WHERE id IN (1, 2)",
    "WITH deleted AS (DELETE FROM fares WHERE id IN (1, 2) RETURNING id)"
    "INSERT INTO fares SELECT id + 10 FROM deleted",
]
TABLES = ["fares", "routes", "bookings", "meals", "stops"]
# The action, the trigger's body, the statement, and the count of each fare in the bookings.
CASES = {
    "delete": ("CASCADE", NEW_BOOKINGS, STATEMENTS[0], {1: 12, 2: 12}),
    "delete_two_rows": ("CASCADE", NEW_BOOKINGS, STATEMENTS[1], {1: 12}),
    "update": ("CASCADE", NEW_BOOKINGS, STATEMENTS[2], {1: 12, 2: 12, 5: 12}),
    "set_null": ("SET NULL", NEW_BOOKINGS, STATEMENTS[1], {1: 12, None: 24}),
    "update_twice": (
        "CASCADE",
        "UPDATE fares SET id = 7 WHERE id = 5",
        STATEMENTS[3],
        {6: 12, 7: 12},
    ),
    # The action of the second row follows the trigger of the first.
    "later_action": (
        "CASCADE",
        "INSERT INTO fares VALUES (2); INSERT INTO bookings SELECT generate_series(41, 52), 2",
        STATEMENTS[1],
        {},
    ),
}


def format_reference(table, action, deferral=""):
    return f"DEFAULT 0 REFERENCES {table} ON UPDATE {action} ON DELETE {action} {deferral}"


def format_schema(action, deferral="", is_partitioned=False, are_routes_first=False):
    """The bookings, meals and stops can be distributed. Only the fares and routes have triggers."""
    bookings = f"""CREATE TABLE bookings (
        id int PRIMARY KEY, fare int {format_reference("fares", action, deferral)})"""
    if is_partitioned:
        bookings += """ PARTITION BY RANGE (id);
            CREATE TABLE early_bookings PARTITION OF bookings FOR VALUES FROM (0) TO (25);
            CREATE TABLE late_bookings PARTITION OF bookings DEFAULT"""
    routes = f"""CREATE TABLE routes (
        id int PRIMARY KEY, fare int {format_reference("fares", "CASCADE")})"""
    return f"""CREATE SCHEMA action_order; SET LOCAL search_path = action_order;
        CREATE TABLE fares (id int PRIMARY KEY);
        {f"{routes}; {bookings}" if are_routes_first else f"{bookings}; {routes}"};
        CREATE TABLE meals (id int, course int, PRIMARY KEY (id, course));
        CREATE TABLE stops (
            id int PRIMARY KEY, route int {format_reference("routes", "CASCADE")})"""


def create_tables(connection, schema, is_distributed):
    connection.execute(schema)
    for table in TABLES[2:] if is_distributed else []:
        connection.execute(f"SELECT create_distributed_table('{table}', 'id')")
    connection.execute(
        """ALTER TABLE meals ADD FOREIGN KEY (id) REFERENCES bookings ON DELETE CASCADE;
        INSERT INTO fares VALUES (0), (1), (2), (3); INSERT INTO routes VALUES (1, 1), (2, 2);
        INSERT INTO bookings SELECT id, 1 FROM generate_series(1, 12) id
            UNION ALL SELECT id, 2 FROM generate_series(61, 72) id;
        INSERT INTO meals SELECT generate_series(1, 12), 1;
        INSERT INTO stops SELECT id, id % 2 + 1 FROM generate_series(1, 12) id"""
    )


def format_trigger(body, name="later", table="fares", timing="AFTER", row_id=1):
    """Without `row_id`, it is a statement trigger. No nested statement fires it."""
    level = f"ROW WHEN (OLD.id = {row_id})" if row_id else "STATEMENT"
    return f"""CREATE FUNCTION "{name}"() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            IF pg_trigger_depth() = 1 THEN {body}; END IF; RETURN coalesce(NEW, OLD); END $$;
        CREATE TRIGGER "{name}" {timing} UPDATE OR DELETE ON {table}
            FOR EACH {level} EXECUTE FUNCTION "{name}"()"""


def run_statements(connection, schema, statements, is_distributed):
    """Return the rows of each table, or the SQLSTATE. Commits nothing."""
    with connection.transaction(force_rollback=True):
        create_tables(connection, schema, is_distributed)
        try:
            for statement in *statements, "SET CONSTRAINTS ALL IMMEDIATE":
                connection.execute(statement)
        except psycopg.IntegrityError as error:
            return error.sqlstate
        return {
            table: connection.execute(f"SELECT * FROM {table} t ORDER BY t.id, t::text").fetchall()
            for table in TABLES
        }


@pytest.mark.parametrize("name", CASES)
def test_trigger_follows_only_the_earlier_actions(database, name):
    action, body, statement, expected = CASES[name]
    with database.open_connection(prepare_threshold=None) as connection:
        statements = [format_trigger(body), statement]
        result = run_statements(connection, format_schema(action), statements, is_distributed=True)
    if isinstance(result, dict):
        result = Counter(fare for _, fare in result["bookings"])
    assert result == expected


def test_trigger_supplies_the_default_of_another_pair(database):
    statements = [
        "DELETE FROM routes",
        "DELETE FROM fares WHERE id = 0",
        "DELETE FROM bookings WHERE holdfast_key_pair(id) = 1",
        format_trigger("INSERT INTO fares VALUES (0)"),
        STATEMENTS[0],
    ]
    with database.open_connection(prepare_threshold=None) as connection:
        schema = format_schema("SET DEFAULT")
        result = run_statements(connection, schema, statements, is_distributed=True)
    assert {fare for _, fare in result["bookings"]} == {0, 2}


def generate_trigger(generator, number):
    table = generator.choice(["fares", "routes"])
    return format_trigger(
        generator.choice(BODIES),
        # A name before "RI_" precedes the actions of its row.
        f"{generator.choice(['later', 'later', 'Earlier'])}_{number}",
        table,
        "BEFORE" if table == "routes" and generator.random() < 0.2 else "AFTER",
        generator.choice([1, 1, 2, None]),
    )


def compare_seed(connection, seed):
    generator = random.Random(seed)
    schema = format_schema(
        generator.choice(ACTIONS),
        generator.choice(["", "", "INITIALLY DEFERRED"]),
        is_partitioned=generator.random() < 0.3,
        are_routes_first=generator.random() < 0.5,
    )
    statements = [generate_trigger(generator, number) for number in range(generator.randint(1, 2))]
    statements.append(generator.choice(STATEMENTS))
    expected, actual = (
        run_statements(connection, schema, statements, is_distributed)
        for is_distributed in (False, True)
    )
    # A statement can violate two constraints, on different pairs.
    if isinstance(expected, dict) or isinstance(actual, dict):
        assert actual == expected, f"seed {seed}: {schema}; {'; '.join(statements)}"


def test_generated_statements_have_the_result_of_one_pair(database):
    with database.open_connection(prepare_threshold=None) as connection:
        for seed in range(60):
            compare_seed(connection, seed)


def test_order_survives_takeovers(create_database):
    database = create_database(2)
    options = {"options": "-c search_path=action_order", "prepare_threshold": None}
    with (
        database.open_connection(**options) as connection,
        database.open_connection(**options) as blocker,
    ):
        with connection.transaction():
            create_tables(connection, format_schema("CASCADE"), is_distributed=True)
            connection.execute(format_trigger(NEW_BOOKINGS))
        key = query_value(
            connection,
            "SELECT min(id) FROM generate_series(61, 72) id WHERE holdfast_key_pair(id) = 2",
        )
        with blocker.transaction():
            # The second pair waits in the second row's action, after the trigger's writes.
            blocker.execute(f"SELECT FROM bookings WHERE id = {key} FOR UPDATE")
            deletion = start_call(connection.execute, STATEMENTS[1])
            database.wait_for_waiters(1, 1)
            for pair_index in range(2):
                database.cluster.kill_node("primary", pair_index)
        assert deletion.result(timeout=60).rowcount == 2
        rows = connection.execute("SELECT * FROM bookings ORDER BY id").fetchall()
        assert rows == [(key, 1) for key in range(21, 33)]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="another pair checks references after the triggers"
)
def test_trigger_cannot_satisfy_an_earlier_check_of_another_pair(database):
    trigger = """CREATE FUNCTION add_fare() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN INSERT INTO fares VALUES (8); RETURN NULL; END';
        CREATE TRIGGER later AFTER INSERT ON bookings
            FOR EACH ROW WHEN (NEW.id = 93) EXECUTE FUNCTION add_fare()"""
    # The row with the missing fare precedes that of the trigger, and rows of each pair follow.
    insertion = """INSERT INTO bookings SELECT id, CASE id WHEN {} THEN 8 ELSE 1 END
        FROM generate_series(81, 110) id"""
    with database.open_connection(prepare_threshold=None) as connection:
        for key in range(81, 93):
            statements = [trigger, insertion.format(key)]
            result = run_statements(
                connection, format_schema("CASCADE"), statements, is_distributed=True
            )
            assert result == "23503"


@pytest.mark.parametrize("pair_number", [1, 2])
@pytest.mark.parametrize("statement", ["DELETE FROM fares", "UPDATE fares SET id = 2"])
def test_trigger_cannot_rewrite_the_key_of_a_queued_action(database, statement, pair_number):
    actions = "ON DELETE CASCADE ON UPDATE CASCADE"
    with (
        database.open_connection(prepare_threshold=None) as connection,
        connection.transaction(force_rollback=True),
    ):
        connection.execute(
            f"""CREATE SCHEMA action_order; SET LOCAL search_path = action_order;
            CREATE TYPE class AS ENUM ('first'); CREATE TABLE fares (id int PRIMARY KEY);
            CREATE TABLE bookings (id int, class class, fare int REFERENCES fares {actions},
                PRIMARY KEY (id, class, fare));
            CREATE TABLE meals (id int PRIMARY KEY, class class, fare int)"""
        )
        for table in "meals", "bookings":
            connection.execute(f"SELECT create_distributed_table('{table}', 'id')")
        key = query_value(
            connection,
            "SELECT min(id) FROM generate_series(1, 99) id "
            f"WHERE holdfast_key_pair(id) = {pair_number}",
        )
        connection.execute(
            f"""ALTER TABLE meals ADD FOREIGN KEY (id, class, fare) REFERENCES bookings {actions};
            INSERT INTO fares VALUES (1); INSERT INTO bookings VALUES ({key}, 'first', 1);
            INSERT INTO meals VALUES ({key}, 'first', 1)"""
        )
        rename = "ALTER TYPE class RENAME VALUE 'first' TO 'premium'"
        with pytest.raises(psycopg.errors.ObjectInUse), connection.transaction():
            connection.execute(format_trigger(rename))
            connection.execute(statement)
        # A trigger can create a table, and the end of the statement releases the others.
        connection.execute(format_trigger("CREATE TABLE refunds (id int)"))
        connection.execute(f"{statement}; {rename}")
        bookings, meals = (
            connection.execute(f"TABLE {table}").fetchall() for table in ("bookings", "meals")
        )
        assert bookings == meals == ([(key, "premium", 2)] if "UPDATE" in statement else [])
