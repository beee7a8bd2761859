"""A connection's transaction and state follow it from pair to pair."""

import time

import psycopg
import pytest
from distributed_database import fetch_owners, sell_seat
from postgres_tools import query_column, query_value, start_call
from psycopg import errors


@pytest.mark.parametrize(("command", "expected_owner"), [("COMMIT", "Ada"), ("ROLLBACK", None)])
def test_transaction_ends_on_every_pair(database, connection, command, expected_owner):
    for seat in range(1, 4):
        connection.execute("BEGIN")
        for key in database.keys * 2:
            sell_seat(connection, key, "Ada", seat)
        assert fetch_owners(connection, database.keys, seat) == ["Ada"] * 3
        connection.execute(command)
        assert fetch_owners(connection, database.keys, seat) == [expected_owner] * 3


def test_error_and_disconnect_release_the_locks_of_every_pair(database, connection):
    for end in (
        lambda: pytest.raises(errors.DivisionByZero, connection.execute, "SELECT 1/0"),
        connection.close,
    ):
        connection.execute("ROLLBACK")
        connection.execute("BEGIN")
        for key in database.keys:
            sell_seat(connection, key, "Ada")
        end()
        database.wait_until_unlocked()
    assert database.query_each_pair("SELECT count(owner) FROM seats") == [0, 0, 0]


def test_savepoints_apply_to_every_pair(database, connection):
    first, second, third = database.keys
    with connection.transaction():
        sell_seat(connection, first, "kept")
        with connection.transaction():
            sell_seat(connection, second, "released")
        with connection.transaction(force_rollback=True):
            for key in database.keys:
                sell_seat(connection, key, "undone")
        with pytest.raises(errors.UniqueViolation), connection.transaction():
            connection.execute(
                f"INSERT INTO seats VALUES ({first}, 9), ({second}, 9), ({third}, 1)"
            )
        assert fetch_owners(connection, [first]) == ["kept"]
    assert fetch_owners(connection, database.keys) == ["kept", "released", None]
    assert database.query_each_pair("SELECT max(seat) FROM seats") == [5, 5, 5]


def test_script_and_pipeline_continue_on_each_pair(database):
    updates = [f"UPDATE seats SET owner = 'Ada' WHERE service_id = {key}" for key in database.keys]
    with database.open_connection() as connection:
        with pytest.raises(errors.UndefinedColumn) as failure:
            connection.execute(script := "; ".join([*updates, "SELECT typo"]))
        assert int(failure.value.diag.statement_position) == script.index("typo") + 1
        assert fetch_owners(connection, database.keys) == [None] * 3
        connection.execute("; ".join(["BEGIN", *updates, "COMMIT", *updates]))
        with connection.pipeline():
            for owner in ("Bo", "Cy"):
                connection.execute("BEGIN")
                for key in database.keys:
                    connection.execute(
                        "UPDATE seats SET owner = owner || %s WHERE service_id = %s", [owner, key]
                    )
                connection.execute("COMMIT")
        assert fetch_owners(connection, database.keys) == ["AdaBoCy"] * 3


def test_settings_statements_and_sequence_values_follow_the_connection(database):
    with database.open_connection(application_name="kiosk") as connection:
        connection.execute(
            """CREATE SEQUENCE numbers OWNED BY seats.seat;
               SET TimeZone = 'Asia/Tokyo';
               PREPARE describe_session (int) AS
               SELECT current_setting('TimeZone'), current_setting('application_name'),
                      current_setting('lock_timeout'), currval('numbers'), current_database()
               FROM seats WHERE service_id = $1 AND seat = 1"""
        )
        number = query_value(connection, "SELECT nextval('numbers')")
        for start, lock_timeout in [("BEGIN; SET LOCAL lock_timeout = '7s'", "7s"), ("END", "0")]:
            connection.execute(start)
            for key in database.keys:
                row = connection.execute(f"EXECUTE describe_session({key})").fetchone()
                assert row == ("Asia/Tokyo", "kiosk", lock_timeout, number, "rail")
        # This connection gets the sessions that the first one has left in the pool.
        with database.open_connection() as other_connection:
            for key in database.keys:
                row = other_connection.execute(
                    f"""SELECT current_setting('TimeZone'), current_setting('application_name'),
                               (SELECT count(*) FROM pg_prepared_statements)
                        FROM seats WHERE service_id = {key}"""
                ).fetchone()
                assert row == ("UTC", "", 0)
                with pytest.raises(errors.ObjectNotInPrerequisiteState):
                    other_connection.execute("SELECT lastval()")


def test_cursors_stay_on_their_pairs(database, connection):
    with connection.transaction():
        for key in database.keys:
            query = (
                f"SELECT service_id * 10 + seat FROM seats WHERE service_id = {key} ORDER BY seat"
            )
            connection.execute(f"DECLARE held{key} CURSOR WITH HOLD FOR {query}")
            connection.execute(f"DECLARE plain{key} CURSOR FOR {query}")
        for name in ("held", "plain"):
            for key in database.keys:
                assert query_value(connection, f"FETCH {name}{key}") == key * 10 + 1
    assert query_value(connection, "SELECT count(*) FROM pg_cursors") == 3
    for key in database.keys:
        assert query_column(connection, f"FETCH 2 FROM held{key}") == [key * 10 + 2, key * 10 + 3]
    connection.execute("CLOSE ALL")
    for key in database.keys:
        fetch_owners(connection, [key])
        with pytest.raises(errors.InvalidCursorName):
            connection.execute(f"FETCH held{key}")


@pytest.mark.parametrize("release", ["SELECT pg_advisory_unlock(7)", "DISCARD ALL"])
def test_advisory_lock_holds_for_the_whole_database(database, release):
    with database.open_connection() as holder, database.open_connection() as contender:
        fetch_owners(holder, database.keys)
        holder.execute("SELECT pg_advisory_lock(7)")
        for key in database.keys:
            sell_seat(holder, key, "Ada")
            sell_seat(contender, key, "Bo")
            assert not query_value(contender, "SELECT pg_try_advisory_xact_lock(7)")
        holder.execute(release)
        assert query_value(contender, "SELECT pg_try_advisory_xact_lock(7)")


def test_inactive_branch_has_no_idle_timeout(database):
    with database.open_connection() as connection:
        connection.execute("BEGIN; SET LOCAL idle_in_transaction_session_timeout = '1s'")
        sell_seat(connection, database.keys[0], "Ada")
        sell_seat(connection, database.keys[1], "Ada")
        connection.execute("SELECT pg_sleep(1.2)")
        sell_seat(connection, database.keys[0], "Ada")
        time.sleep(1.5)
        with pytest.raises((errors.IdleInTransactionSessionTimeout, psycopg.OperationalError)):
            connection.execute("COMMIT")
    assert database.query_each_pair("SELECT count(owner) FROM seats") == [0, 0, 0]


@pytest.mark.parametrize("condition", ["service_id = {key}", "seat = 1"])
def test_cancel_reaches_the_waiting_pair(database, condition):
    key = database.keys[2]
    with database.open_connection() as holder, database.open_connection() as waiter:
        holder.execute("BEGIN")
        sell_seat(holder, key, "Ada")
        call = start_call(waiter.execute, "DELETE FROM seats WHERE " + condition.format(key=key))
        database.wait_for_waiters(2, 1)
        waiter.cancel()
        with pytest.raises(errors.QueryCanceled):
            call.result(timeout=10)
        assert fetch_owners(waiter, database.keys[:2]) == [None, None]


@pytest.mark.parametrize("length", [2, 3])
def test_deadlock_across_pairs_fails_the_latest_transaction(database, length):
    connections = [database.open_connection() for _ in range(length)]
    for connection, key in zip(connections, database.keys):
        connection.execute("BEGIN")
        sell_seat(connection, key, "Ada")

    def finish_journey(index):
        with connections[index] as connection:
            sell_seat(connection, database.keys[(index + 1) % length], "Bo")
            connection.execute("COMMIT")

    calls = [start_call(finish_journey, index) for index in range(length)]
    failures = [type(call.exception(timeout=20)) for call in calls]
    assert failures == [type(None)] * (length - 1) + [errors.DeadlockDetected]


def test_cycle_through_a_queue_fails_nobody(database):
    first, second, _ = database.keys
    with (
        database.open_connection() as reader,
        database.open_connection() as writer,
        database.open_connection() as late_reader,
    ):
        reader.execute("BEGIN")
        late_reader.execute("BEGIN")
        fetch_owners(reader, [first])
        sell_seat(late_reader, second, "Ada")
        write = start_call(sell_seat, writer, first, "Bo")
        database.wait_for_waiters(0, 1)
        read = start_call(fetch_owners, reader, [second])
        assert fetch_owners(late_reader, [first]) == [None]
        late_reader.execute("COMMIT")
        assert read.result(timeout=10) == ["Ada"]
        reader.execute("COMMIT")
        write.result(timeout=10)


def test_long_query_string_visits_every_pair(database):
    statements = [
        f"UPDATE seats SET owner = 'é{index}' WHERE service_id = {1 + index % 60} AND seat = 1"
        + ("; COMMIT; BEGIN" if index % 500 == 499 else "")
        for index in range(1200)
    ]
    with database.open_connection() as connection:
        for failing_index in (130, 299):
            script = ";".join(
                [*statements[:failing_index], "SELECT typo", *statements[failing_index:300]]
            )
            with pytest.raises(errors.UndefinedColumn) as failure:
                connection.execute(script)
            assert failure.value.diag.statement_position == str(script.index("typo") + 1)
            assert query_value(connection, "SELECT count(owner) FROM seats") == 0
        connection.execute(";".join(["BEGIN", *statements, "COMMIT"]))
        assert fetch_owners(connection, range(1, 61)) == [
            f"é{index}" for index in range(1140, 1200)
        ]
