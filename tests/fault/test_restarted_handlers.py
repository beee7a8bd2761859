"""The EXCEPTION blocks of a statement that a takeover restarts keep and release the right locks."""

import pytest
from holdfast_tools.cluster import wait_until
from postgres_tools import query_column, query_value, start_call
from psycopg import errors

SCHEMA = """
CREATE TABLE seats (id int PRIMARY KEY, holder text);
INSERT INTO seats SELECT generate_series(1, 3);
CREATE FUNCTION take_seat(name text) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    BEGIN
        INSERT INTO seats VALUES (9), (3);
    EXCEPTION WHEN unique_violation THEN PERFORM pg_sleep(0.3);
    END;
    INSERT INTO seats VALUES (4, name);
    UPDATE seats SET holder = name WHERE id = 1 AND holder IS NULL;
END $$;
CREATE FUNCTION lock_seats() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    LOOP
        BEGIN
            FOR seat IN 1..3 LOOP PERFORM FROM seats WHERE id = seat FOR UPDATE; END LOOP;
            RETURN;
        EXCEPTION WHEN deadlock_detected THEN PERFORM pg_sleep(0.05);
        END;
    END LOOP;
END $$"""


def open_connections(cluster, count):
    connections = [cluster.open_connection() for _ in range(count)]
    connections[0].execute(SCHEMA)
    for connection in connections:
        connection.execute("SET default_transaction_isolation = 'read committed'")
    return connections


def start_waiter(cluster, connection, statement, waiter_count):
    call = start_call(connection.execute, statement)
    cluster.wait_for_lock_waiters(waiter_count)
    return call


def replace_primary(cluster):
    cluster.kill_node("primary")
    cluster.start_processes()
    cluster.wait_until_in_sync()


def test_routine_keeps_its_key_and_its_queue_position(cluster):
    holder, first, updater, inserter = open_connections(cluster, 4)
    holder.execute("BEGIN; SELECT FROM seats WHERE id = 1 FOR UPDATE")
    call = start_waiter(cluster, first, "SELECT take_seat('first')", 1)
    update = start_waiter(
        cluster, updater, "UPDATE seats SET holder = 'later' WHERE id = 1 AND holder IS NULL", 2
    )
    insert = start_waiter(cluster, inserter, "INSERT INTO seats VALUES (4, 'later')", 3)
    replace_primary(cluster)
    holder.execute("COMMIT")

    call.result(timeout=30), update.result(timeout=30)
    with pytest.raises(errors.UniqueViolation):
        insert.result(timeout=30)
    holders = query_column(holder, "SELECT holder FROM seats WHERE id IN (1, 4)")
    assert holders == ["first", "first"]


def test_deadlock_handler_releases_the_locks_of_its_block(cluster):
    holder, caller, opponent = open_connections(cluster, 3)
    holder.execute("BEGIN; SELECT FROM seats WHERE id = 2 FOR UPDATE")
    opponent.execute("BEGIN; SELECT FROM seats WHERE id = 3 FOR UPDATE")
    call = start_waiter(cluster, caller, "SELECT lock_seats()", 1)
    replace_primary(cluster)
    request = start_waiter(cluster, opponent, "SELECT FROM seats WHERE id = 1 FOR UPDATE", 2)
    holder.execute("COMMIT")

    request.result(timeout=20)
    opponent.execute("COMMIT")
    call.result(timeout=20)


@pytest.mark.parametrize("value", ["now()", "clock_timestamp()"])
def test_routine_that_locks_in_order_meets_no_deadlock(cluster, value):
    holder, first, second = open_connections(cluster, 3)
    statement = f"DO 'BEGIN PERFORM {value}; PERFORM FROM seats ORDER BY id FOR UPDATE; END'"
    holder.execute("BEGIN; SELECT FROM seats WHERE id = 2 FOR UPDATE")
    calls = [start_waiter(cluster, first, statement, 1)]
    second.execute("INSERT INTO seats VALUES (0)")
    calls.append(start_waiter(cluster, second, statement, 2))
    replace_primary(cluster)
    holder.execute("COMMIT")
    assert [call.exception(timeout=30) for call in calls] == [None, None]


@pytest.mark.parametrize(
    "statement",
    ["PERFORM FROM seats WHERE id = 3 FOR UPDATE", "UPDATE seats SET holder = '' WHERE id = 3"],
    ids=["lock", "update"],
)
def test_wait_of_the_earlier_attempt_closes_no_cycle(cluster, statement):
    holder, caller, other = open_connections(cluster, 3)
    holder.execute("CREATE TABLE pauses (id int); CREATE SEQUENCE attempts")
    holder.execute("BEGIN; SELECT FROM seats WHERE id = 1 FOR UPDATE")
    call = start_waiter(
        cluster,
        caller,
        f"""DO $$ BEGIN
            PERFORM clock_timestamp();
            BEGIN
                {statement};
                PERFORM nextval('attempts');
                WHILE EXISTS (SELECT FROM pauses) LOOP PERFORM pg_sleep(0.01); END LOOP;
                RAISE 'undo';
            EXCEPTION WHEN raise_exception THEN NULL;
            END;
            PERFORM FROM seats WHERE id = 1 FOR UPDATE;
        END $$""",
        1,
    )
    other.execute("INSERT INTO pauses VALUES (1)")
    replace_primary(cluster)
    # The restart has row 3 again, and still has the earlier attempt's queue entry for row 1.
    wait_until(lambda: query_value(other, "SELECT last_value FROM attempts") > 1)
    request = start_call(holder.execute, "SELECT FROM seats WHERE id = 3 FOR UPDATE; COMMIT")
    blockers = f"SELECT cardinality(pg_blocking_pids({holder.info.backend_pid}))"
    wait_until(lambda: request.done() or query_value(other, blockers) > 0)
    other.execute("DELETE FROM pauses")
    assert [request.exception(timeout=30), call.exception(timeout=30)] == [None, None]


def test_trigger_of_copy_that_locks_in_order_meets_no_deadlock(cluster):
    holder, loader, other = open_connections(cluster, 3)
    holder.execute(
        """CREATE TABLE sales (id int);
        CREATE FUNCTION check_sale() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN PERFORM FROM seats ORDER BY id FOR UPDATE; RETURN NEW; END';
        CREATE TRIGGER sale BEFORE INSERT ON sales FOR EACH ROW EXECUTE FUNCTION check_sale()"""
    )

    def copy_sale():
        with loader.cursor().copy("COPY sales FROM STDIN") as copy:
            copy.write_row([1])

    holder.execute("BEGIN; SELECT FROM seats WHERE id = 2 FOR UPDATE")
    calls = [start_call(copy_sale)]
    cluster.wait_for_lock_waiters(1)
    other.execute("INSERT INTO seats VALUES (0)")
    calls.append(start_waiter(cluster, other, "SELECT FROM seats ORDER BY id FOR UPDATE", 2))
    replace_primary(cluster)
    holder.execute("COMMIT")
    assert [call.exception(timeout=30) for call in calls] == [None, None]
    assert query_column(holder, "SELECT id FROM sales") == [1]


@pytest.mark.parametrize(
    "value",
    [
        "now()",
        pytest.param(
            "clock_timestamp()",
            marks=pytest.mark.xfail(
                raises=errors.SerializationFailure, reason="the clock is not replayed"
            ),
        ),
    ],
)
def test_routine_that_has_released_an_advisory_lock_continues(cluster, value):
    holder, caller, other = open_connections(cluster, 3)
    holder.execute("BEGIN; SELECT FROM seats WHERE id = 1 FOR UPDATE")
    call = start_waiter(
        cluster,
        caller,
        f"""DO $$ BEGIN
            PERFORM pg_advisory_lock(1); PERFORM {value}; PERFORM FROM seats;
            PERFORM pg_advisory_unlock(1);
            UPDATE seats SET holder = 'caller' WHERE id = 1;
        END $$""",
        1,
    )
    other.execute("INSERT INTO seats VALUES (0)")
    replace_primary(cluster)
    holder.execute("COMMIT")
    call.result(timeout=30)
