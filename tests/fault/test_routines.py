"""Routines, triggers and notifications across three consecutive kills of the primary."""

import pytest
from postgres_tools import query_column, query_value, receive_payloads, start_call

KILL_COUNT = 3
SCHEMA = """
CREATE TABLE seats (seat int PRIMARY KEY, sale_count int DEFAULT 0);
INSERT INTO seats SELECT generate_series(0, 3);
CREATE TABLE audit (id serial, entry text);
CREATE FUNCTION audit_change() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    INSERT INTO audit (entry) VALUES (TG_NAME || NEW.seat);
    RETURN NEW;
END $$;
CREATE TRIGGER immediate AFTER INSERT OR UPDATE ON seats
    FOR EACH ROW EXECUTE FUNCTION audit_change();
CREATE CONSTRAINT TRIGGER deferred AFTER UPDATE ON seats INITIALLY DEFERRED
    FOR EACH ROW EXECUTE FUNCTION audit_change();
CREATE FUNCTION sell_seat(number int) RETURNS void LANGUAGE plpgsql AS $$
BEGIN
    BEGIN
        INSERT INTO audit (entry) VALUES ('rolled back');
        NOTIFY sales, 'rolled back';
        PERFORM 1 / 0;
    EXCEPTION WHEN division_by_zero THEN
        RAISE NOTICE '%', number;
    END;
    UPDATE seats SET sale_count = sale_count + 1 WHERE seat = number;
    PERFORM pg_notify('sales', number::text);
END $$;
CREATE PROCEDURE sell_seats(commits bool, INOUT total int) LANGUAGE plpgsql AS $$
DECLARE item record;
BEGIN
    FOR item IN SELECT generate_series(0, 3) AS seat LOOP
        PERFORM sell_seat(item.seat);
        total := total + 1;
        IF commits THEN COMMIT; END IF;
    END LOOP;
END $$;
"""


def replace_primary(cluster):
    cluster.kill_node("primary")
    cluster.start_processes()
    cluster.wait_until_in_sync()


@pytest.mark.parametrize(
    "isolation, commits",
    [("serializable", False), ("serializable", True), ("read committed", True)],
)
def test_call_waits_for_a_lock_during_each_takeover(cluster, isolation, commits):
    caller, listener = cluster.open_connection(), cluster.open_connection()
    caller.execute(SCHEMA)
    caller.execute(f"SET default_transaction_isolation = '{isolation}'")
    notices = []
    caller.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    listener.execute("LISTEN sales")
    blockers = [cluster.open_connection() for _ in range(KILL_COUNT)]
    for seat, blocker in enumerate(blockers, 1):
        blocker.execute(f"BEGIN; SELECT FROM seats WHERE seat = {seat} FOR UPDATE")
    call = start_call(query_value, caller, f"CALL sell_seats({commits}, 10)")
    for blocker in blockers:
        cluster.wait_for_lock_waiters(1)
        replace_primary(cluster)
        blocker.execute("COMMIT")

    assert call.result(timeout=30) == 14
    assert notices == receive_payloads(listener, "3") == list("0123")
    assert query_column(caller, "SELECT sale_count FROM seats") == [1] * 4
    entries = query_column(caller, "SELECT entry FROM audit ORDER BY entry")
    assert entries == [name + seat for name in ("deferred", "immediate") for seat in "0123"]


def test_notifications_arrive_once_and_in_commit_order(cluster):
    listener = cluster.open_connection()
    listener.execute("CREATE TABLE counter AS SELECT 0 AS total; LISTEN totals")
    is_running = True

    def send_totals(connection):
        while is_running:
            connection.execute(
                "UPDATE counter SET total = total + 1 RETURNING pg_notify('totals', total::text)"
            )

    received = start_call(receive_payloads, listener, "end")
    senders = [start_call(send_totals, cluster.open_connection()) for _ in range(3)]
    for _ in range(KILL_COUNT):
        replace_primary(cluster)
    is_running = False
    for sender in senders:
        sender.result(timeout=30)
    connection = cluster.open_connection()
    connection.execute("NOTIFY totals, 'end'")
    total = query_value(connection, "TABLE counter")
    assert received.result(timeout=30) == [*map(str, range(1, total + 1)), "end"]


def test_copy_fires_each_trigger_once(cluster):
    connection = cluster.open_connection()
    connection.execute(SCHEMA)
    piece_size = 500
    with connection.cursor().copy("COPY seats (seat) FROM STDIN") as copy:
        for piece in range(1, KILL_COUNT + 1):
            seats = range(piece * piece_size, (piece + 1) * piece_size)
            copy.write("".join(f"{seat:3000}\n" for seat in seats))
            replace_primary(cluster)
    counts = connection.execute("SELECT count(*), count(DISTINCT entry) FROM audit").fetchone()
    assert counts == (KILL_COUNT * piece_size,) * 2
