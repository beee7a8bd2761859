"""Many idle listeners neither starve other sessions nor take the memory of small transactions."""

import select

from holdfast_tools.cluster import SLOWDOWN_FACTOR
from postgres_tools import query_value


def open_listeners(cluster, channels):
    listeners = [cluster.open_connection() for _ in channels]
    for listener, channel in zip(listeners, channels):
        listener.execute(f"LISTEN {channel}")
    return listeners


def write_until_delivered(writer, listeners, notification_count):
    """Write rows until each listener has `notification_count` payloads, which it returns."""
    payloads = {listener: [] for listener in listeners}
    poll = select.poll()
    for listener in listeners:
        poll.register(listener, select.POLLIN)
    while any(len(received) < notification_count for received in payloads.values()):
        writer.execute("INSERT INTO events VALUES (1)")
        assert poll.poll(30_000 * SLOWDOWN_FACTOR)
        for listener in listeners:
            listener.pgconn.consume_input()
            while notification := listener.pgconn.notifies():
                payloads[listener].append(int(notification.extra))
    return list(payloads.values())


def test_delivery_leaves_memory_for_small_transactions(create_cluster):
    cluster = create_cluster(spares=0)
    cluster.restart_with_node_options(total_memory_limit="32MB", failure_timeout="2s")
    writer = cluster.open_connection()
    writer.execute("CREATE TABLE events (id int)")
    listeners = open_listeners(cluster, ["news"] * 400)
    query_value(
        writer,
        "SELECT count(pg_notify('news', rpad(n::text, 4000))) FROM generate_series(1, 100) n",
    )
    assert write_until_delivered(writer, listeners, 100) == [list(range(1, 101))] * len(listeners)
