"""PostgreSQL subscribes to Holdfast."""

import psycopg
from node_tools import kill_and_restart
from postgres_tools import query_column, query_value
from replicated_workload import (
    CREATE_TABLES,
    check_equal_tables,
    publish_accounts,
    run_transfers,
    wait_for_new_transfers,
    wait_until_copied,
)


def test_subscriber_copies_under_load_and_follows_takeovers(cluster, postgres_uri):
    publisher = cluster.open_connection()
    subscriber = psycopg.connect(postgres_uri, autocommit=True)
    publish_accounts(publisher)
    subscriber.execute(CREATE_TABLES)
    list_workers = "SELECT pid FROM pg_stat_subscription WHERE relid IS NULL"
    with run_transfers(cluster.uri):
        subscriber.execute(f"CREATE SUBSCRIPTION feed CONNECTION '{cluster.uri}' PUBLICATION feed")
        kill_and_restart(cluster, "primary")
        wait_until_copied(subscriber)
        worker_pid = query_value(subscriber, list_workers)
        for _ in range(2):
            kill_and_restart(cluster, "primary")
            wait_for_new_transfers(subscriber)
        assert query_value(subscriber, list_workers) == worker_pid
        assert "feed" in query_column(publisher, "SELECT application_name FROM pg_stat_replication")
        errors = "SELECT apply_error_count + sync_error_count FROM pg_stat_subscription_stats"
        assert query_value(subscriber, errors) == 0

        subscriber.execute("ALTER SUBSCRIPTION feed DISABLE")
        kill_and_restart(cluster, "primary")
        subscriber.execute("ALTER SUBSCRIPTION feed ENABLE")
        wait_for_new_transfers(subscriber)
    check_equal_tables(publisher, subscriber)
    subscriber.execute("DROP SUBSCRIPTION feed")
    assert query_column(publisher, "SELECT slot_name FROM pg_replication_slots") == []


def test_subscriber_gets_the_published_rows_and_columns(cluster, postgres_uri):
    publisher = cluster.open_connection()
    subscriber = psycopg.connect(postgres_uri, autocommit=True)
    publisher.execute(
        """
        CREATE TABLE sales (id int PRIMARY KEY, card text, price numeric) PARTITION BY HASH (id);
        CREATE TABLE all_sales PARTITION OF sales FOR VALUES WITH (MODULUS 1, REMAINDER 0);
        CREATE VIEW published AS SELECT id, price FROM sales WHERE id > 1;
        INSERT INTO sales VALUES (1, 'a', 1.5), (2, 'b', 2.5);
        CREATE PUBLICATION feed FOR TABLE sales (id, price) WHERE (id > 1)
          WITH (publish_via_partition_root)
        """
    )
    subscriber.execute("CREATE TABLE sales (id int PRIMARY KEY, price numeric)")
    subscriber.execute("CREATE VIEW published AS TABLE sales")
    subscriber.execute(
        f"CREATE SUBSCRIPTION feed CONNECTION '{cluster.uri}' PUBLICATION feed WITH (binary)"
    )
    wait_until_copied(subscriber)
    publisher.execute("UPDATE sales SET id = 3 WHERE id = 1")
    check_equal_tables(publisher, subscriber, ["published"])
