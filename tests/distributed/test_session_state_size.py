"""The state that follows a connection from pair to pair is bounded on the pairs and the gateway."""

from contextlib import suppress

import psycopg
import pytest
from gateway_tools import read_gateway_log, set_gateway_options, upgrade_gateway
from postgres_tools import query_value
from psycopg import errors


def prepare_statements(connection, first_number, count, text_size):
    for number in range(first_number, first_number + count):
        connection.execute(f"PREPARE p{number} AS SELECT {number} /* {'x' * text_size} */ + 1")


@pytest.mark.parametrize("setting_count", [100, 10])
def test_savepoint_is_refused_before_the_state_is_too_large_to_move(database, setting_count):
    with database.open_connection() as connection:
        settings = "".join(
            f"SET LOCAL app.v{index} = '{'x' * 60_000}';" for index in range(setting_count)
        )
        connection.execute("BEGIN;" + settings)
        with pytest.raises(errors.ProgramLimitExceeded, match="can move between pairs"):
            connection.execute("SAVEPOINT a;" * (1500 // setting_count))
        connection.execute("ROLLBACK TO a")
        assert query_value(connection, "SELECT count(*) FROM seats") > 0
        connection.execute("ROLLBACK")


def test_statement_is_refused_before_the_state_is_too_large_to_move(database):
    with database.open_connection() as connection:
        with pytest.raises(errors.ProgramLimitExceeded, match="can move between pairs"):
            prepare_statements(connection, 0, 5, 15_000_000)
        assert query_value(connection, "SELECT count(*) FROM seats") > 0
        connection.execute("DEALLOCATE p0")
        prepare_statements(connection, 0, 1, 10_000_000)


def test_largest_accepted_state_follows_its_connection(database):
    with database.open_connection() as connection:
        prepare_statements(connection, 0, 4, 15_000_000)
        with pytest.raises(errors.ProgramLimitExceeded, match="can move between pairs"):
            prepare_statements(connection, 4, 15, 500_000)
        for key in database.keys:
            connection.execute(f"SELECT FROM seats WHERE service_id = {key}")
            assert query_value(connection, "EXECUTE p3") == 4


def test_gateway_counts_the_statements_of_its_connections(create_database):
    database = create_database(2)
    set_gateway_options(database.cluster, memory_limit='"16MB"')
    upgrade_gateway(database.cluster)
    connections = [database.open_connection() for _ in range(12)]
    for index, connection in enumerate(connections):
        with suppress(psycopg.OperationalError):
            prepare_statements(connection, 3 * index, 3, 1_000_000)
    assert "buffers exceed memory_limit" in read_gateway_log(database.cluster)
    assert query_value(connections[-1], "SELECT 1") == 1


@pytest.mark.parametrize("comment_size", [0, 15_000_000])
def test_statements_of_57_mib_follow_their_connection(database, comment_size):
    with database.open_connection() as connection:
        prepare_statements(connection, 0, 4, 15_000_000)
        comment = f"/* {'x' * comment_size} */"
        for key in database.keys:
            connection.execute(f"SELECT FROM seats {comment} WHERE service_id = {key}")
            assert query_value(connection, "EXECUTE p3") == 4
        assert query_value(connection, "SELECT count(*) FROM seats") > 0


def test_connection_outlasts_large_settings_from_set_config(create_database):
    database = create_database(2, spares=0)
    statement = """SELECT count(set_config('app.v' || n, repeat(%s, 60000), false))
        FROM generate_series(1, %s) n"""
    with database.open_connection() as connection:
        connection.execute(statement, ["x", 500])
        # The transaction keeps the settings of its start beside the new ones.
        with connection.transaction():
            connection.execute(statement, ["y", 500])
            for key in 2 * database.keys:
                connection.execute(f"SELECT FROM seats WHERE service_id = {key}")
        assert query_value(connection, "SHOW app.v500") == "y" * 60000


def test_set_config_counts_the_settings_twice_only_in_a_transaction_block(database):
    statement = """SELECT count(set_config('app.v' || n, repeat(%s, 60000), false))
        FROM generate_series(1, 600) n"""
    with database.open_connection() as connection:
        connection.prepare_threshold = None
        for letter in "xy":
            connection.execute(statement, [letter])
        with pytest.raises(errors.ProgramLimitExceeded, match="can move between pairs"):
            with connection.transaction():
                connection.execute(statement, ["z"])
        for key in database.keys:
            query = f"SELECT max(current_setting('app.v600')) FROM seats WHERE service_id = {key}"
            assert query_value(connection, query) == "y" * 60000


@pytest.mark.xfail(
    raises=psycopg.OperationalError,
    reason="only a transaction block counts the settings of its start",
    strict=True,
)
def test_connection_outlasts_large_settings_in_an_implicit_transaction(create_database):
    database = create_database(3)
    updates = [f"UPDATE seats SET owner = 'a' WHERE service_id = {key}" for key in database.keys]
    with database.open_connection(prepare_threshold=None) as connection:
        connection.execute(
            """SELECT count(set_config('app.v' || n, repeat('x', 60000), false))
            FROM generate_series(1, 600) n"""
        )
        with suppress(errors.ProgramLimitExceeded):
            connection.execute(";".join(["SELECT set_config('app.v1', 'y', false)", *2 * updates]))
        assert query_value(connection, "SELECT 1") == 1
