"""How a statement finds its shard keys, and when it evaluates them."""

import pytest
from postgres_tools import query_column, query_value
from psycopg import errors

KEYED_QUERY = "SELECT service_id FROM seats WHERE service_id = current_setting('app.key')::int"


@pytest.fixture
def connection(database):
    with database.open_connection() as connection:
        connection.execute(
            """CREATE SCHEMA key_tests; SET search_path = key_tests, public;
            CREATE ROLE key_user; GRANT USAGE ON SCHEMA key_tests TO key_user"""
        )
        yield connection
        connection.rollback()
        connection.execute("RESET ROLE; DROP SCHEMA key_tests CASCADE; DROP ROLE key_user")


@pytest.mark.parametrize(
    "statement",
    [
        "SELECT * FROM own_seats",
        "EXPLAIN SELECT * FROM own_seats",
        "DELETE FROM own_seats",
        "DECLARE own CURSOR WITH HOLD FOR SELECT * FROM own_seats",
        "DO $$ BEGIN PERFORM FROM own_seats; END $$",
    ],
)
def test_privileges_are_checked_before_a_key_is_evaluated(connection, statement):
    connection.execute(
        """CREATE FUNCTION get_secret() RETURNS text STABLE SECURITY DEFINER LANGUAGE plpgsql
            AS $$ BEGIN RETURN 'secret'; END $$;
        CREATE VIEW own_seats AS SELECT * FROM seats WHERE service_id = get_secret()::int;
        SET ROLE key_user"""
    )
    with pytest.raises(errors.InsufficientPrivilege):
        connection.execute(statement)


def test_handler_for_others_does_not_catch_a_refusal(connection):
    connection.execute(
        """CREATE TABLE totals (id int PRIMARY KEY, sold_count int);
        INSERT INTO totals VALUES (1, 0);
        CREATE FUNCTION count_sale() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            UPDATE totals SET sold_count = sold_count + 1; RETURN NULL;
            EXCEPTION WHEN OTHERS THEN RETURN NULL; END $$;
        CREATE TRIGGER sale AFTER UPDATE ON seats FOR EACH ROW EXECUTE FUNCTION count_sale()"""
    )
    block = "DO $$ BEGIN DELETE FROM seats; EXCEPTION WHEN {} THEN NULL; END $$"
    for statement in ("UPDATE seats SET owner = 'Ada'", block.format("OTHERS")):
        with pytest.raises(errors.FeatureNotSupported):
            connection.execute(statement)
    connection.execute(block.format("feature_not_supported"))
    assert query_value(connection, "SELECT count(owner) FROM seats") == 0


@pytest.mark.parametrize("first_key", ["own", ""])
def test_cursor_fails_once_its_key_is_on_another_pair(database, connection, first_key):
    connection.execute(f"SET app.key = '{database.keys[0] if first_key else ''}'")
    connection.execute(
        f"""BEGIN; SELECT FROM seats WHERE service_id = {database.keys[0]};
        DECLARE own CURSOR FOR SELECT * FROM seats
            WHERE service_id = nullif(current_setting('app.key'), '')::int;
        SET app.key = {database.keys[1]}"""
    )
    with pytest.raises(errors.FeatureNotSupported, match="changing a setting"):
        connection.execute("FETCH ALL FROM own")


def test_cursor_fails_if_the_key_of_its_subquery_changes(database, connection):
    connection.execute(
        f"""SET app.key = {database.keys[0]}; BEGIN;
        DECLARE own CURSOR FOR SELECT ({KEYED_QUERY} AND seat = number)
            FROM generate_series(1, 5) number"""
    )
    assert query_column(connection, "FETCH 2 FROM own") == [database.keys[0]] * 2
    connection.execute(f"SET app.key = {database.keys[1]}")
    with pytest.raises(errors.FeatureNotSupported, match="changing a setting"):
        connection.execute("FETCH ALL FROM own")


@pytest.mark.parametrize("ending", ["", "COMMIT"])
def test_started_scan_keeps_its_key(database, connection, ending):
    connection.execute(
        f"SET app.key = {database.keys[1]}; BEGIN; DECLARE own CURSOR WITH HOLD FOR {KEYED_QUERY}"
    )
    assert query_column(connection, "FETCH 2 FROM own") == [database.keys[1]] * 2
    connection.execute(ending)
    connection.execute(f"SET app.key = {database.keys[2]}")
    assert query_column(connection, "FETCH ALL FROM own") == [database.keys[1]] * 3


def test_key_in_a_branch_that_is_not_taken_may_be_invalid(connection):
    query = """SELECT CASE WHEN %(key)s::text ~ '^[0-9]+$' THEN
        (SELECT max(seat) FROM seats WHERE service_id = %(key)s::text::int) END"""
    assert connection.execute(query, {"key": "x"}).fetchone() == (None,)
    assert connection.execute(query, {"key": "7"}).fetchone() == (5,)
    with pytest.raises(errors.InvalidTextRepresentation):
        connection.execute(query.replace("~", "!~"), {"key": "x"})


def test_key_may_equal_the_current_user(connection):
    connection.execute(
        """CREATE TABLE notes (tenant text PRIMARY KEY, edit_count int);
        SELECT create_distributed_table('notes', 'tenant');
        INSERT INTO notes VALUES ('key_user', 0), ('other', 0);
        GRANT ALL ON notes TO key_user; ALTER TABLE notes ENABLE ROW LEVEL SECURITY;
        CREATE POLICY own ON notes USING (tenant = current_user); SET ROLE key_user"""
    )
    statement = "UPDATE notes SET edit_count = edit_count + 1 RETURNING tenant"
    assert query_column(connection, statement) == ["key_user"]


JOB_QUERY = "SELECT service_id, seat FROM seats WHERE service_id = {0} LIMIT 2 FOR UPDATE"
UPDATE = "UPDATE seats SET owner = 'Ada'"


@pytest.mark.parametrize(
    "statement",
    [
        f"{UPDATE} WHERE (service_id, seat) IN ({JOB_QUERY})",
        f"""WITH job AS ({JOB_QUERY}) {UPDATE} FROM job
            WHERE (job.service_id, job.seat) = (seats.service_id, seats.seat)""",
        f"{UPDATE} WHERE (service_id, seat) IN (({{0}}, 1), ({{0}}, 2))",
        f"""{UPDATE} FROM (VALUES ({{0}}, 1), ({{0}}, 2)) listed (key, number)
            WHERE service_id = key AND seat = number""",
    ],
    ids=["in_subquery", "cte", "row_list", "values"],
)
def test_indirect_key_selects_its_pair(database, connection, statement):
    for key in database.keys:
        rows = query_column(connection, statement.format(key) + " RETURNING seats.service_id")
        assert rows == [key] * 2


@pytest.mark.parametrize(
    "condition",
    [
        "(service_id, seat) IN (({0}, 1), ({1}, 1), ({2}, 1))",
        "service_id = {0} AND seat = 1 OR service_id + 0 IN ({1}, {2}) AND seat = 1",
        "seat = 1 AND service_id IN (VALUES ({0}), ({1}), ({2}))",
        "seat = 1 AND service_id IN (SELECT {0} UNION SELECT {1} UNION SELECT {2})",
        "seat = 1 AND service_id + 0 IN ({0}, {1}, {2}) AND service_id NOT IN (SELECT 99)",
    ],
)
def test_indirect_keys_of_several_pairs_select_none(database, connection, condition):
    query = f"SELECT service_id FROM seats WHERE {condition.format(*database.keys)}"
    assert sorted(query_column(connection, query)) == sorted(database.keys)


def test_trigger_inserts_into_a_copied_table_without_a_primary_key(database, connection):
    connection.execute(
        """CREATE TABLE audit_log (key int);
        CREATE FUNCTION log_change() RETURNS trigger LANGUAGE plpgsql
            AS $$ BEGIN INSERT INTO audit_log VALUES (NEW.service_id); RETURN NULL; END $$;
        CREATE TRIGGER audit AFTER UPDATE ON seats FOR EACH ROW EXECUTE FUNCTION log_change()"""
    )
    keys = sorted(database.keys * 2)
    for key in keys:
        connection.execute(f"{UPDATE} WHERE service_id = {key} AND seat = 1")
    query = "SELECT array_agg(key ORDER BY key) FROM key_tests.audit_log"
    assert database.query_each_pair(query) == [keys] * 3


@pytest.mark.xfail(raises=errors.FeatureNotSupported, reason="each redirect draws another key")
def test_upsert_may_generate_its_key(connection):
    connection.execute(
        """CREATE TABLE orders (id uuid PRIMARY KEY DEFAULT gen_random_uuid());
        SELECT create_distributed_table('orders', 'id')"""
    )
    # A fifth of the statements fail, so the probability that none does is below 1e-19.
    for _ in range(200):
        connection.execute("INSERT INTO orders DEFAULT VALUES ON CONFLICT DO NOTHING")
