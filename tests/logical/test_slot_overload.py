"""Writers that saturate a pair do not cost a subscriber that keeps up its slot."""

import select
from concurrent.futures import ThreadPoolExecutor

from change_stream import open_replication_connection
from holdfast_tools.cluster import wait_until
from postgres_tools import query_value

WRITER_COUNT = 64
STATEMENT_COUNT = 60  # Of each writer. Together they write over twice the limit of a slot.


def create_slot(create_cluster):
    cluster = create_cluster(spares=0)
    cluster.restart_with_node_options(
        checkpoint_wal_size="8MB", wal_retention_size="16MB", max_slot_wal_keep_size="320MB"
    )
    connection = cluster.open_connection()
    connection.execute(
        f"""CREATE TABLE sales (id int PRIMARY KEY, note text);
            INSERT INTO sales SELECT generate_series(0, {WRITER_COUNT} * 100);
            CREATE PUBLICATION feed FOR TABLE sales"""
    )
    connection.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
    cursor = open_replication_connection(cluster.uri).cursor()
    cursor.start_replication("feed", options={"proto_version": "1", "publication_names": "feed"})
    return cluster, cursor


def read_message(cursor):
    while not (message := cursor.read_message()):
        assert select.select([cursor], [], [], 60)[0]
    return message


def run_writers(cluster, executor):
    def update_rows(index):
        with cluster.open_connection() as connection:
            connection.execute("SET default_transaction_isolation = 'read committed'")
            for _ in range(STATEMENT_COUNT):
                connection.execute(
                    "UPDATE sales SET note = repeat('x', 10000) WHERE id BETWEEN %s AND %s",
                    [index * 100, index * 100 + 9],
                )

    return [executor.submit(update_rows, index) for index in range(WRITER_COUNT)]


def test_stream_keeps_up_with_many_writers(create_cluster):
    cluster, cursor = create_slot(create_cluster)
    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        writers = run_writers(cluster, executor)
        for _ in range(WRITER_COUNT * STATEMENT_COUNT):
            while (message := read_message(cursor)).payload[:1] != b"C":
                pass
            cursor.send_feedback(flush_lsn=message.data_start, force=True)
    for writer in writers:
        writer.result()


def test_writers_do_not_wait_for_a_subscriber_that_reads_nothing(create_cluster):
    cluster, cursor = create_slot(create_cluster)
    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        for writer in run_writers(cluster, executor):
            writer.result()
    connection = cluster.open_connection()
    wait_until(
        lambda: query_value(connection, "SELECT wal_status FROM pg_replication_slots") == "lost"
    )
    cursor.close()
