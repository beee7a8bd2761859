"""Changes that a publisher can commit, and that exceed the limits of a statement for each row."""

import pytest
from holdfast_tools.cluster import wait_until
from postgres_tools import query_column, query_value
from subscription_link import LAST_ERROR, Link

REMOVE_KEY = "ALTER TABLE items DROP CONSTRAINT items_pkey; CREATE INDEX ON items (id)"


def check_applied(link, condition):
    """Wait until a row of `items` meets `condition`, or the worker reports an error."""
    query = f"SELECT EXISTS (SELECT FROM items WHERE {condition})"
    subscriber = link.subscriber
    wait_until(lambda: query_value(subscriber, LAST_ERROR) or query_value(subscriber, query), 120)
    assert query_value(subscriber, LAST_ERROR) == ""


@pytest.fixture
def small_link(create_cluster, postgres_uri):
    cluster = create_cluster(spares=0)
    cluster.restart_with_node_options(transaction_memory_limit="16MB", total_memory_limit="64MB")
    return Link(postgres_uri, cluster)


@pytest.mark.parametrize(
    "statement",
    ["UPDATE items SET state = 1", "UPDATE items SET id = -id", "DELETE FROM items WHERE id > 9"],
)
def test_bulk_write_fits_the_transaction_memory(small_link, statement):
    small_link.execute_on_both(
        """CREATE TABLE items (id int PRIMARY KEY, state int);
           INSERT INTO items SELECT generate_series(1, 60000), 0"""
    )
    small_link.subscribe_to_all("WITH (copy_data = false)")
    small_link.publisher.execute(statement)
    small_link.publisher.execute("INSERT INTO items VALUES (0)")
    check_applied(small_link, "id = 0")
    small_link.check_tables("items")


@pytest.mark.parametrize("has_local_key", [True, False])
@pytest.mark.parametrize("options", ["disable_on_error", "binary"])
def test_bulk_writes_have_the_result_of_their_order(link, options, has_local_key):
    link.execute_on_both(
        """CREATE DOMAIN code AS varchar(4) NOT NULL;
           CREATE TYPE class AS ENUM ('first', 'second');
           CREATE TABLE items (
             id int, column1 char(3), code code, class class, bits bit(3), fares numeric(5, 2)[],
             plan json, rank int UNIQUE, PRIMARY KEY (column1, id));
           INSERT INTO items
           SELECT id, 'a', 'b ', 'first', '101', '{1.5}', '{}', id
           FROM generate_series(1, 3000) id"""
    )
    if not has_local_key:
        link.subscriber.execute(REMOVE_KEY)
    link.subscribe_to_all(f"WITH (copy_data = false, {options})")
    for statement in [
        "UPDATE items SET code = 'c  ', class = 'second', bits = '011', fares = NULL, plan = '[ ]'",
        """DO $$BEGIN FOR n IN 1..3000 LOOP
             UPDATE items SET code = n WHERE id = n % 7; END LOOP; END$$""",
        """DO $$BEGIN FOR n IN 1..3000 LOOP
             UPDATE items SET id = n - 1 WHERE id = n; END LOOP; END$$""",
        """DO $$BEGIN FOR n IN REVERSE 3000..1 LOOP
             UPDATE items SET rank = n + 1 WHERE rank = n; END LOOP; END$$""",
        "DELETE FROM items WHERE id % 3 > 0",
        "INSERT INTO items VALUES (-1, 'a', 'd')",
    ]:
        link.publisher.execute(statement)
    check_applied(link, "id = -1")
    query = "SELECT items::text FROM items ORDER BY id"
    assert query_column(link.subscriber, query) == query_column(link.publisher, query)


def test_row_whose_text_exceeds_a_request_is_applied(link):
    link.execute_on_both("CREATE TABLE items (id int, images bytea[], notes text[])")
    link.execute_on_both("ALTER TABLE items REPLICA IDENTITY FULL")
    link.subscribe_to_all()
    query = "SELECT concat(id, md5(images[1]), notes) FROM items"
    for row_id, statement in enumerate(
        [
            "INSERT INTO items SELECT 0, ARRAY[repeat('x', 34000000)::bytea], ARRAY[E'\\t\\n']",
            "UPDATE items SET id = 1, images = ARRAY[repeat('y', 34000000)::bytea]",
        ]
    ):
        link.publisher.execute(statement)
        check_applied(link, f"id = {row_id}")
        assert query_column(link.subscriber, query) == query_column(link.publisher, query)


def create_trigger(link, timing_and_event, body="RETURN NEW", attributes=""):
    link.subscriber.execute(
        f"""CREATE FUNCTION run_trigger() RETURNS trigger {attributes} LANGUAGE plpgsql
                AS 'BEGIN {body}; END';
            CREATE TRIGGER replica {timing_and_event} ON items
                FOR EACH ROW EXECUTE FUNCTION run_trigger();
            ALTER TABLE items ENABLE ALWAYS TRIGGER replica"""
    )


@pytest.mark.parametrize("timing_and_event", ["BEFORE INSERT", "AFTER UPDATE OR DELETE"])
def test_bulk_insert_beside_a_trigger_fits_the_memory(small_link, timing_and_event):
    small_link.execute_on_both("CREATE TABLE items (id int PRIMARY KEY)")
    create_trigger(small_link, timing_and_event)
    small_link.subscribe_to_all()
    small_link.publisher.execute("INSERT INTO items SELECT generate_series(1, 60000)")
    check_applied(small_link, "true")


@pytest.mark.parametrize(
    "timing_and_event",
    [
        "AFTER INSERT",
        pytest.param(
            "BEFORE UPDATE",
            marks=pytest.mark.xfail(
                raises=AssertionError, reason="each row is a statement, which keeps memory"
            ),
        ),
    ],
)
def test_bulk_update_beside_routines_fits_the_memory(small_link, timing_and_event):
    small_link.execute_on_both(
        """CREATE FUNCTION is_valid(int) RETURNS bool IMMUTABLE LANGUAGE sql AS 'SELECT $1 < 9';
           CREATE TABLE items (id int PRIMARY KEY, state int CHECK (is_valid(state)));
           INSERT INTO items SELECT generate_series(1, 60000), 0"""
    )
    create_trigger(small_link, timing_and_event)
    small_link.subscribe_to_all("WITH (copy_data = false)")
    small_link.publisher.execute("UPDATE items SET state = 1")
    check_applied(small_link, "state = 1")


BY_ROW = pytest.mark.xfail(
    raises=AssertionError, reason="each row is a statement, which keeps memory"
)
ADD_VOLATILE_CHECK = """
    CREATE FUNCTION is_valid(int) RETURNS bool LANGUAGE plpgsql AS 'BEGIN RETURN true; END';
    ALTER TABLE items ADD CHECK (is_valid(state))"""


@pytest.mark.parametrize(
    "statement",
    [
        pytest.param(REMOVE_KEY, id="no_key"),
        pytest.param(ADD_VOLATILE_CHECK, id="volatile_routine", marks=BY_ROW),
    ],
)
def test_bulk_update_of_an_altered_table_fits_the_memory(small_link, statement):
    small_link.execute_on_both(
        """CREATE TABLE items (id int PRIMARY KEY, state int);
           INSERT INTO items SELECT generate_series(1, 60000), 0"""
    )
    small_link.subscriber.execute(statement)
    small_link.subscribe_to_all("WITH (copy_data = false)")
    small_link.publisher.execute("UPDATE items SET state = 1")
    check_applied(small_link, "state = 1")


@pytest.mark.parametrize(
    "timing, attributes, expected_offset",
    [("BEFORE", "", 1), ("BEFORE", "STABLE", 1), ("AFTER", "", 0)],
)
def test_trigger_of_a_bulk_insert_sees_exactly_the_earlier_rows(
    link, timing, attributes, expected_offset
):
    link.execute_on_both("CREATE TABLE items (id int PRIMARY KEY)")
    body = f"""IF (SELECT coalesce(max(id), 0) FROM public.items) <> NEW.id - {expected_offset} THEN
                 RAISE division_by_zero;
               END IF; RETURN NEW"""
    create_trigger(link, f"{timing} INSERT", body, attributes)
    link.subscribe_to_all()
    link.publisher.execute("INSERT INTO items SELECT generate_series(1, 3000)")
    check_applied(link, "id = 3000")


def test_operator_in_a_default_sees_the_earlier_rows(link):
    link.execute_on_both("CREATE TABLE items (id int PRIMARY KEY)")
    link.subscriber.execute(
        """CREATE FUNCTION get_last_id(int, int) RETURNS int STABLE LANGUAGE sql
               AS 'SELECT max(id) FROM public.items';
           CREATE OPERATOR ## (LEFTARG = int, RIGHTARG = int, FUNCTION = get_last_id);
           ALTER TABLE items ADD previous_id int DEFAULT (0 ## 0)"""
    )
    link.subscribe_to_all()
    link.publisher.execute("INSERT INTO items SELECT generate_series(1, 1100)")
    check_applied(link, "id = 1100")
    assert query_column(link.subscriber, "SELECT id FROM items WHERE previous_id <> id - 1") == []


def test_domain_of_a_cast_in_a_check_sees_the_earlier_rows(link):
    link.execute_on_both("CREATE TABLE items (id int PRIMARY KEY)")
    link.subscriber.execute(
        """CREATE FUNCTION has_previous_row(int) RETURNS bool STABLE LANGUAGE sql
                AS 'SELECT $1 = 1 OR EXISTS (SELECT FROM public.items WHERE id = $1 - 1)';
            CREATE DOMAIN next_id AS int CHECK (has_previous_row(VALUE));
            ALTER TABLE items ADD CHECK (id::next_id > 0)"""
    )
    link.subscribe_to_all()
    link.publisher.execute("INSERT INTO items SELECT generate_series(1, 1100)")
    check_applied(link, "id = 1100")


@pytest.mark.parametrize("is_partitioned", [False, True])
@pytest.mark.parametrize("statement", ["UPDATE items SET state = 1", "DELETE FROM items"])
def test_bulk_write_without_a_local_key_refuses_several_matches(link, statement, is_partitioned):
    link.publisher.execute("CREATE TABLE items (id int PRIMARY KEY, state int)")
    definition = "CREATE TABLE items (id int, state int, source int DEFAULT 0)"
    if is_partitioned:
        definition += """ PARTITION BY LIST (source);
            CREATE TABLE own_items PARTITION OF items FOR VALUES IN (0);
            CREATE TABLE other_items PARTITION OF items DEFAULT"""
    link.subscriber.execute(f"{definition}; CREATE INDEX ON items (id)")
    link.execute_on_both("INSERT INTO items SELECT generate_series(1, 3000), 0")
    link.subscriber.execute("INSERT INTO items VALUES (2000, 0, 1), (-1, 0, 1)")
    link.subscribe_to_all("WITH (copy_data = false)")
    link.publisher.execute(statement)
    assert "more than one row" in wait_until(lambda: query_value(link.subscriber, LAST_ERROR))
    unchanged_ids = "SELECT id FROM items WHERE state = 0"
    assert len(query_column(link.subscriber, unchanged_ids)) == 3002
    link.subscriber.execute("DELETE FROM items WHERE id = 2000 AND source = 1")
    wait_until(lambda: query_column(link.subscriber, unchanged_ids) == [-1])


@pytest.mark.parametrize(
    "column_type, value",
    [
        ("hop", "ROW(id)::hop"),
        ("hop[]", "ARRAY[ROW(id)::hop]"),
        ("route", "ROW(ARRAY[ROW(id)::hop])::route"),
        ("last_hop", "ROW(id)::hop"),
    ],
)
def test_domain_in_a_nested_value_sees_the_earlier_rows(link, column_type, value):
    schema = f"""CREATE TYPE hop AS (id next_id); CREATE DOMAIN last_hop AS hop;
        CREATE TABLE route (hops hop[]); ALTER TABLE items ADD value {column_type}"""
    link.execute_on_both("CREATE TABLE items (id int PRIMARY KEY)")
    link.publisher.execute(f"CREATE DOMAIN next_id AS int; {schema}")
    link.subscriber.execute(
        f"""CREATE FUNCTION has_previous_row(int) RETURNS bool STABLE LANGUAGE sql
                AS 'SELECT $1 IS NULL OR $1 = 1 OR $1 - 1 IN (SELECT id FROM public.items)';
            CREATE DOMAIN next_id AS int CHECK (has_previous_row(VALUE)); {schema}"""
    )
    link.subscribe_to_all()
    link.publisher.execute(f"INSERT INTO items SELECT id, {value} FROM generate_series(1, 1100) id")
    check_applied(link, "id = 1100")
