"""A statement has the same text, timeout and definitions on every pair that it uses."""

import itertools
from concurrent.futures import wait

import psycopg
import pytest
from blocked_commit import create_scans
from distributed_database import SEAT_COUNT, fetch_owners
from holdfast_tools.cluster import wait_until
from node_tools import kill_nodes
from postgres_tools import query_column, query_value, start_call
from psycopg import errors


def create_trigger(connection, body, kind="TRIGGER audit BEFORE UPDATE ON seats"):
    connection.execute(
        f"""CREATE OR REPLACE FUNCTION audit_seat() RETURNS trigger LANGUAGE plpgsql
            AS $$ BEGIN {body}; RETURN NEW; END $$;
        CREATE {kind} FOR EACH ROW EXECUTE FUNCTION audit_seat()""",
        prepare=False,
    )


def test_current_query_is_the_same_on_every_pair(database, connection):
    create_trigger(connection, "NEW.owner := current_query()")
    statement = f"UPDATE seats SET owner = '{'x' * 5000}' WHERE seat = 1"
    connection.execute(statement)
    assert query_column(connection, "SELECT DISTINCT owner FROM seats WHERE seat = 1") == [
        statement
    ]
    query = "SELECT DISTINCT current_query() || left(seat::text, 0) FROM seats"
    assert query_column(connection, query) == [query]


def test_deferred_trigger_of_a_vote_has_the_current_query(database, connection):
    create_trigger(
        connection,
        "RAISE NOTICE '%', current_query()",
        "CONSTRAINT TRIGGER audit AFTER UPDATE ON seats INITIALLY DEFERRED",
    )
    messages = []
    connection.add_notice_handler(lambda notice: messages.append(notice.message_primary))
    statement = "UPDATE seats SET owner = 'Ada' WHERE seat = 1"
    connection.execute(statement)
    assert messages == [statement] * 60


def run_script(database, connection, select_list, comment_size=0):
    """Run 200 queries that change the pair. Return the script, and the value of each query."""
    script = f"/* {'x' * comment_size} */" + "".join(
        f"SELECT {select_list} FROM seats WHERE seat = 1 AND service_id = {key};"
        for key in itertools.islice(itertools.cycle(database.keys), 200)
    )
    cursor = connection.execute(script, prepare=False)
    values = [cursor.fetchone()[0]]
    while cursor.nextset():
        values.append(cursor.fetchone()[0])
    return script, values


def test_current_query_has_all_of_a_redirected_script(database):
    with database.open_connection() as connection:
        script, values = run_script(database, connection, "current_query()")
        assert set(values) == {script}


def test_trigger_on_every_pair_has_all_of_a_redirected_script(database):
    with database.open_connection() as connection:
        create_trigger(connection, "NEW.owner := current_query()")
        connection.execute(f"SELECT FROM seats WHERE service_id = {database.keys[1]}")
        script = "SELECT 1;" * 70 + "UPDATE seats SET owner = '' WHERE seat = 1"
        connection.execute(script, prepare=False)
        query = "SELECT DISTINCT owner FROM seats WHERE seat = 1"
        assert query_column(connection, query) == [script]


def test_redirected_script_keeps_its_text_across_a_takeover(create_database):
    database = create_database(2)
    with database.open_connection() as connection, database.open_connection() as blocker:
        first_key, second_key = database.keys
        blocker.execute(f"BEGIN; SELECT FROM seats WHERE service_id = {second_key} FOR UPDATE")
        connection.execute(f"SELECT FROM seats WHERE service_id = {first_key}")
        statement = f"UPDATE seats SET owner = current_query() WHERE service_id = {second_key};"
        script = "SELECT 1;" * 10 + statement * 70
        call = start_call(lambda: connection.execute(script, prepare=False))
        database.wait_for_waiters(1, 1)
        database.cluster.kill_node("primary", 1)
        blocker.execute("COMMIT")
        call.result(timeout=30)
        assert fetch_owners(connection, [second_key]) == [script]


def test_redirected_script_that_is_not_sent_fails_only_current_query(database):
    with database.open_connection() as connection:
        assert run_script(database, connection, "seat", comment_size=1 << 20)[1] == [1] * 200
        with pytest.raises(errors.ProgramLimitExceeded, match="current_query"):
            run_script(database, connection, "length(current_query())", comment_size=1 << 20)


def test_query_that_is_not_sent_fails_only_current_query(database, connection):
    statement = f"UPDATE seats SET owner = NULL /* {'x' * (9 << 20)} */"
    assert connection.execute(statement).rowcount == SEAT_COUNT
    create_trigger(connection, "NEW.owner := left(current_query(), 6)")
    with pytest.raises(errors.ProgramLimitExceeded, match="current_query"):
        connection.execute(statement)


@pytest.mark.parametrize("function_name", ["pg_backend_pid", "txid_current"])
def test_local_function_is_refused_on_another_pair(database, connection, function_name):
    create_trigger(connection, f"NEW.owner := {function_name}()")
    with pytest.raises(errors.FeatureNotSupported, match=function_name):
        connection.execute(f"UPDATE seats SET owner = '' WHERE service_id + 0 = {database.keys[1]}")


def test_statement_timeout_includes_the_time_on_the_first_pair(database, connection):
    keys = ", ".join(map(str, database.keys[:2]))
    create_trigger(connection, "PERFORM pg_sleep(0.6)")
    connection.execute("SET statement_timeout = 1000")
    with pytest.raises(errors.QueryCanceled, match="statement timeout"):
        connection.execute(
            f"UPDATE seats SET owner = 'Ada' WHERE service_id + 0 IN ({keys}) AND seat = 1"
        )


def test_statement_timeout_includes_the_time_before_a_redirect(database, connection):
    # The block sleeps on the first pair, and again after its redirect.
    connection.execute(f"SELECT FROM seats WHERE service_id = {database.keys[0]}")
    connection.execute("SET statement_timeout = 1000")
    with pytest.raises(errors.QueryCanceled, match="statement timeout"):
        connection.execute(
            f"""DO $$ BEGIN PERFORM pg_sleep(0.6);
                PERFORM FROM seats WHERE service_id = {database.keys[1]}; END $$"""
        )


def create_seat_function(connection):
    connection.execute(
        """CREATE FUNCTION list_seats(key int) RETURNS SETOF seats LANGUAGE sql STABLE
           AS 'SELECT * FROM seats WHERE service_id = key'"""
    )


def fetch_seat_keys(connection, key, **options):
    with connection.cursor("page", **options) as cursor:
        cursor.execute("SELECT service_id FROM list_seats(%s)", [key])
        return [row[0] for row in cursor.fetchmany(2) + cursor.fetchall()]


def test_cursor_follows_its_function_to_another_pair(database, connection):
    create_seat_function(connection)
    for key in database.keys:
        with connection.transaction():
            assert fetch_seat_keys(connection, key) == [key] * 5
    with connection.transaction():
        for key in database.keys:
            assert fetch_seat_keys(connection, key) == [key] * 5


def declare_remote_cursor(database, connection, before_declare=""):
    """Open the cursor `page` on the first pair, for a function that needs the second."""
    create_seat_function(connection)
    connection.execute(f"SELECT FROM seats WHERE service_id = {database.keys[0]}")
    connection.execute(
        f"""BEGIN; {before_declare}; DECLARE page CURSOR FOR
            SELECT extract(month FROM date '01/02/2020') FROM list_seats({database.keys[1]})"""
    )


@pytest.mark.parametrize(
    ("before_declare", "before_fetch"),
    [
        ("", "SET datestyle = dmy"),
        ("", "SET LOCAL search_path = pg_catalog, public"),
        ("SET ROLE cursor_reader", "RESET ROLE"),
    ],
)
def test_cursor_is_not_bound_again_with_other_settings(database, before_declare, before_fetch):
    with database.open_connection() as connection:
        connection.execute("CREATE ROLE cursor_reader; GRANT SELECT ON seats TO cursor_reader")
        try:
            declare_remote_cursor(database, connection, before_declare)
            connection.execute(before_fetch)
            with pytest.raises(errors.FeatureNotSupported):
                connection.execute("FETCH ALL FROM page")
        finally:
            connection.execute("ROLLBACK")
            connection.execute("REVOKE ALL ON seats FROM cursor_reader; DROP ROLE cursor_reader")


def test_cursor_follows_its_function_after_unrelated_settings_and_a_takeover(create_database):
    database = create_database(2)
    with database.open_connection() as connection:
        declare_remote_cursor(database, connection, "SET datestyle = dmy")
        connection.execute("SET app.seat = 1; SET LOCAL statement_timeout = '1min'")
        database.cluster.kill_node("primary", 0)
        assert query_column(connection, "FETCH ALL FROM page") == [2] * 5


@pytest.mark.xfail(raises=errors.FeatureNotSupported, reason="the cursor stays on its first pair")
@pytest.mark.parametrize("is_held", [False, True], ids=["after_write", "with_hold"])
def test_held_cursor_or_cursor_of_a_writer_follows_its_function(database, is_held):
    with database.open_connection() as connection:
        create_seat_function(connection)
        with connection.transaction():
            if not is_held:
                connection.execute(f"DELETE FROM seats WHERE service_id = {database.keys[0]}")
            key = database.keys[1]
            assert fetch_seat_keys(connection, key, withhold=is_held) == [key] * 5


@pytest.mark.xfail(raises=errors.ProgramLimitExceeded, reason="each step of a COPY may move 48 MiB")
def test_copy_sends_a_large_row_to_another_pair(create_database):
    database = create_database(2, spares=0)
    key, size = database.keys[1], 50 << 20
    with database.open_connection() as connection:
        connection.execute("TRUNCATE seats")  # The connection is then on the first pair.
        with connection.cursor().copy("COPY seats FROM STDIN") as copy:
            copy.write(f"{key}\t1\t{'x' * size}\n")
        query = f"SELECT length(owner) FROM seats WHERE service_id = {key}"
        assert query_value(connection, query) == size


def test_query_waits_for_the_removal_of_the_last_other_pair(create_database):
    database = create_database(2, spares=0)
    holder, operator, reader = (database.open_connection() for _ in range(3))
    shard_query = "SELECT min(g) FROM generate_series(0, 16383) g WHERE holdfast_shard_pair(g) = 2"
    while (shard := query_value(operator, shard_query)) is not None:
        operator.execute(f"SELECT holdfast_move_shards({shard}, 16383, 1)")
    for connection in holder, reader:
        connection.execute(f"SELECT FROM seats WHERE service_id = {database.keys[0]}")
    holder.execute("BEGIN; SELECT count(*) FROM seats")
    removal = start_call(operator.execute, "SELECT holdfast_remove_pair(2)")
    database.wait_for_waiters(0, 1)
    row_count = start_call(query_value, reader, "SELECT count(*) FROM seats")
    database.wait_for_waiters(0, 2)
    holder.execute("COMMIT")
    removal.result(timeout=30)
    assert row_count.result(timeout=30) == SEAT_COUNT


def test_prepared_pair_has_the_names_and_privileges_of_a_visible_commit(create_database):
    database = create_database(2, spares=0)
    create_scans(database)
    cluster, (first_key, last_key) = database.cluster, database.keys
    connection, blocker, bystander, *readers = (database.open_connection() for _ in range(7))
    connection.execute("CREATE ROLE clerk; GRANT SELECT ON seats TO clerk")
    for reader in bystander, *readers:
        reader.execute(f"SELECT FROM seats WHERE service_id = {first_key}")
    readers[3].execute("SET ROLE clerk")
    blocker.execute(f"BEGIN; SELECT FROM seats WHERE service_id = {last_key} FOR UPDATE")
    connection.execute(
        f"""BEGIN; CREATE TABLE fares (price int); INSERT INTO fares VALUES (7);
        REVOKE SELECT ON seats FROM clerk; INSERT INTO scans VALUES ({last_key}, 1)"""
    )
    commit = start_call(connection.execute, "COMMIT")
    database.wait_for_waiters(1, 1)
    kill_nodes(cluster, [cluster.find_node("standby", 0)])  # The first pair cannot commit.
    blocker.execute("COMMIT")
    wait_until(lambda: database.query_pair(1, "SELECT to_regclass('fares') IS NOT NULL"))

    def fetch_value(reader, statement, parameters=None):
        try:
            return reader.execute(statement, parameters).fetchone()[0]
        except psycopg.Error as error:
            return error.sqlstate

    for reader in bystander, readers[0], readers[1], readers[3]:
        reader.execute("BEGIN")
    seat_query = f"SELECT count(*) FROM seats WHERE service_id = {first_key}"
    assert start_call(query_value, bystander, seat_query).result(timeout=30) == 5
    results = [
        start_call(fetch_value, readers[0], "SELECT price FROM fares"),
        start_call(fetch_value, readers[1], "SELECT price FROM fares WHERE price > %s", [0]),
        start_call(fetch_value, readers[2], "SELECT price FROM fares WHERE price > %s", [0]),
        start_call(fetch_value, readers[3], seat_query),
    ]
    wait(results, timeout=1)
    cluster.start_processes()
    assert [result.result(timeout=30) for result in results] == [7, 7, 7, "42501"]
    commit.result(timeout=30)
    for reader in bystander, *readers:
        reader.close()


@pytest.mark.parametrize(
    ("statements", "expected_value"),
    [
        ("ALTER SEQUENCE ticket_ids RESTART WITH 3", 3),
        ("DROP SEQUENCE ticket_ids; CREATE SEQUENCE ticket_ids", 1),
        ("ALTER SEQUENCE ticket_ids RESTART WITH 3; ALTER SEQUENCE ticket_ids CACHE 2", 3),
        ("ALTER SEQUENCE ticket_ids RESTART WITH 3; ALTER SEQUENCE ticket_ids MAXVALUE 900", 3),
        ("PERFORM setval('ticket_ids', 7); ALTER SEQUENCE ticket_ids MAXVALUE 900", 7),
        ("ALTER SEQUENCE ticket_ids OWNED BY seats.seat; TRUNCATE seats RESTART IDENTITY", 1),
    ],
)
def test_routine_reads_the_sequence_that_it_has_changed(database, statements, expected_value):
    with database.open_connection() as connection:
        connection.execute(
            f"""DROP SEQUENCE IF EXISTS ticket_ids; CREATE SEQUENCE ticket_ids;
            CREATE OR REPLACE FUNCTION change_sequence() RETURNS bigint LANGUAGE plpgsql
                AS $$ BEGIN {statements}; RETURN (SELECT last_value FROM ticket_ids); END $$"""
        )
        connection.execute("SELECT setval('ticket_ids', 500)")
        assert query_value(connection, "SELECT change_sequence()") == expected_value


@pytest.mark.parametrize(
    "statements",
    [
        "ALTER SEQUENCE ticket_ids MAXVALUE 900",
        "BEGIN ALTER SEQUENCE ticket_ids RESTART; RAISE 'undo'; EXCEPTION WHEN OTHERS THEN END",
    ],
)
def test_routine_that_keeps_a_position_reads_that_of_another_pair(database, statements):
    with database.open_connection() as connection:
        connection.execute(
            f"""DROP SEQUENCE IF EXISTS ticket_ids; CREATE SEQUENCE ticket_ids;
            CREATE OR REPLACE FUNCTION change_sequence() RETURNS bigint LANGUAGE plpgsql
                AS $$ BEGIN {statements}; RETURN (SELECT last_value FROM ticket_ids); END $$"""
        )
        query = f"SELECT nextval('ticket_ids') FROM seats WHERE service_id = {database.keys[1]}"
        last_value = max(query_column(connection, query))
        assert query_value(connection, "SELECT change_sequence()") == last_value


def test_statement_cannot_distribute_a_table_that_it_reads(database):
    with database.open_connection() as connection:
        connection.execute("INSERT INTO stations SELECT generate_series(1, 6)")
        with pytest.raises(errors.ObjectInUse):
            connection.execute(
                """SELECT create_distributed_table('stations', 'code'),
                          (SELECT count(*) FROM stations)"""
            )
