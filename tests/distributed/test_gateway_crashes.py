"""Sessions of a distributed database outlive the gateway's serving process."""

import os
import random
import signal
import threading
import time

from distributed_database import fetch_owners, sell_seat
from holdfast_tools.cluster import kill_serving_process
from postgres_tools import query_value, start_call

APPEND = """UPDATE seats SET owner = coalesce(owner, '') || 'x'
            WHERE service_id = %s AND seat = %s RETURNING length(owner)"""


def test_transactions_across_pairs_run_once_through_kills_and_an_upgrade(create_database):
    database = create_database(3, spares=0)
    supervisor = database.cluster.fetch_status()["gateways"][0]["pid"]
    stop_event = threading.Event()

    def update_seats(connection, seat):
        generator, lengths = random.Random(seat), dict.fromkeys(database.keys, 0)
        connection.execute(f"SET application_name = 'seat{seat}'")
        while not stop_event.is_set():
            with connection.transaction():
                for key in generator.sample(database.keys, generator.randint(1, 3)):
                    lengths[key] += 1
                    assert connection.execute(APPEND, [key, seat]).fetchone() == (lengths[key],)
            owners = fetch_owners(connection, database.keys, seat)
            assert [len(owner or "") for owner in owners] == list(lengths.values())
            assert query_value(connection, "SHOW application_name") == f"seat{seat}"
        return sum(lengths.values())

    calls = [start_call(update_seats, database.open_connection(), seat) for seat in range(1, 6)]
    generator = random.Random(1)
    try:
        for kill_index in range(int(os.environ.get("HOLDFAST_GATEWAY_KILL_COUNT", "100"))):
            time.sleep(generator.uniform(0, 0.1))
            kill_serving_process(supervisor)
            if kill_index == 50:
                database.open_connection().close()
                os.kill(supervisor, signal.SIGUSR2)
                time.sleep(1)
    finally:
        stop_event.set()
    assert all(call.result(timeout=25) > 0 for call in calls)


def test_lock_wait_can_be_cancelled_after_a_kill(create_database):
    database = create_database(2, spares=0)
    holder, waiter = database.open_connection(), database.open_connection()
    holder.execute("BEGIN")
    for key in database.keys:
        sell_seat(holder, key, "Ada")
    update = start_call(sell_seat, waiter, database.keys[1], "Grace")
    database.wait_for_waiters(1, 1)
    kill_serving_process(database.cluster.fetch_status()["gateways"][0]["pid"])
    holder.execute("SELECT 1")
    waiter.cancel()
    assert update.exception(timeout=10).sqlstate == "57014"
    holder.execute("COMMIT")
    assert fetch_owners(waiter, database.keys) == ["Ada", "Ada"]
