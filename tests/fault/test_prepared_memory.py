"""Prepared transactions that fill total_memory_limit can be listed and ended."""

import psycopg
import pytest
from postgres_tools import query_column, query_value


def prepare_updates(connection, count):
    for index in range(count):
        connection.execute(
            f"""BEGIN; UPDATE seats SET note = '' WHERE id >= {index}00 AND id <= {index}99;
                PREPARE TRANSACTION '{index}'"""
        )


@pytest.fixture
def cluster(create_cluster):
    cluster = create_cluster(spares=0)
    cluster.restart_with_node_options(total_memory_limit="64MB")
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE seats (id int PRIMARY KEY, note text)")
    connection.execute(
        "INSERT INTO seats SELECT n, repeat('x', 1000) FROM generate_series(0, 69999) n"
    )
    with pytest.raises(psycopg.errors.OutOfMemory):
        prepare_updates(connection, 700)
    connection.close()
    return cluster


def test_prepared_transactions_leave_memory_to_list_them(cluster):
    connection = cluster.open_connection()
    # Their plans stay in the cache.
    for count in range(200, 220):
        connection.execute(f"SELECT 0 IN ({', '.join(map(str, range(count)))})")
    global_ids = query_column(connection, "SELECT gid FROM pg_prepared_xacts ORDER BY prepared")
    for global_id in global_ids:
        connection.execute(f"COMMIT PREPARED '{global_id}'")
    query = "SELECT count(*) FROM seats WHERE note = ''"
    assert query_value(connection, query) == 100 * len(global_ids)


def test_decisions_succeed_above_the_limit(cluster):
    for path in cluster.directory.glob("config/*node*.toml"):
        path.write_text(path.read_text().replace('limit = "64MB"', 'limit = "32MB"'))
    cluster.restart_with_node_options()
    with cluster.open_connection() as connection:
        connection.execute("COMMIT PREPARED '0'")
        connection.execute("ROLLBACK PREPARED '1'")


def test_small_transaction_is_prepared_while_others_commit(cluster):
    """Open transactions, which end by themselves, replace the prepared ones."""
    connection = cluster.open_connection()
    global_ids = query_column(connection, "SELECT gid FROM pg_prepared_xacts")
    for global_id in global_ids:
        connection.execute(f"ROLLBACK PREPARED '{global_id}'")
    holders = [cluster.open_connection() for _ in range(len(global_ids) + 10)]
    for index, holder in enumerate(holders):
        holder.execute(
            f"BEGIN; UPDATE seats SET note = '' WHERE id BETWEEN {index}00 AND {index}99"
        )
    connection.execute("INSERT INTO seats VALUES (-1)")
    connection.execute("BEGIN; INSERT INTO seats VALUES (-2); PREPARE TRANSACTION 'small'")
