"""Subscriptions after a crash, a lost connection or a restore."""

import signal

import pytest
from change_stream import ChangeStream, get_sqlstate
from crash_tools import crash_busy_primary
from holdfast_tools.cluster import wait_until
from node_tools import kill_and_restart, wait_until_busy
from postgres_tools import query_column, query_value
from recovery_tools import run_command
from replicated_workload import wait_until_copied
from subscription_link import CREATE_SALES, LAST_ERROR, Link

IS_ENABLED = "SELECT subenabled FROM pg_subscription"


def create_endless_trigger(link):
    link.execute_on_both(CREATE_SALES)
    link.subscriber.execute(
        """CREATE FUNCTION count_forever() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
               PERFORM count(*) FROM generate_series(1, 1000000000000); RETURN NULL; END $$;
           CREATE TRIGGER endless AFTER INSERT ON sales
               FOR EACH ROW EXECUTE FUNCTION count_forever();
           ALTER TABLE sales ENABLE REPLICA TRIGGER endless"""
    )


@pytest.mark.parametrize("is_copied", [False, True])
def test_change_that_crashes_a_primary_disables_the_subscription(cluster, link, is_copied):
    create_endless_trigger(link)
    if is_copied:
        link.publisher.execute(
            "INSERT INTO sales VALUES (1); CREATE PUBLICATION feed FOR ALL TABLES"
        )
        link.subscriber.execute(link.statement)
    else:
        link.subscribe_to_all()
        link.publisher.execute("INSERT INTO sales VALUES (1)")
    crash_busy_primary(cluster, signal.SIGABRT)
    wait_until(lambda: not query_value(link.subscriber, IS_ENABLED))
    assert "crashed while running this subscription" in query_value(link.subscriber, LAST_ERROR)

    link.subscriber.execute("DROP TRIGGER endless ON sales")
    link.subscriber.execute("ALTER SUBSCRIPTION feed ENABLE")
    wait_until_copied(link.subscriber)
    link.check_tables("sales")


@pytest.mark.xfail(raises=AssertionError, reason="a killed node names no request")
def test_change_that_gets_three_primaries_killed_disables_the_subscription(cluster, link):
    create_endless_trigger(link)
    link.subscribe_to_all()
    link.publisher.execute("INSERT INTO sales VALUES (1)")
    for _ in range(3):
        wait_until_busy(cluster.find_node("primary"))
        kill_and_restart(cluster, "primary")
    is_enabled = query_value(link.subscriber, IS_ENABLED)
    # PostgreSQL does not stop while a connected subscriber has not confirmed every change.
    link.subscriber.execute("ALTER SUBSCRIPTION feed DISABLE")
    assert not is_enabled


def test_stream_that_crashes_a_primary_is_not_repeated(cluster):
    connection = cluster.open_connection()
    connection.execute(
        f"""{CREATE_SALES};
            CREATE PUBLICATION feed FOR TABLE sales WHERE (md5(repeat('x', 9000000 + id)) = '')"""
    )
    for name in "feed", "other":
        connection.execute(f"SELECT pg_create_logical_replication_slot('{name}', 'pgoutput')")
    connection.execute("INSERT INTO sales SELECT generate_series(1, 10000)")
    with ChangeStream(cluster.uri):
        crash_busy_primary(cluster, signal.SIGABRT)
    wait_until(
        lambda: not query_value(connection, "SELECT bool_or(active) FROM pg_replication_slots")
    )
    with ChangeStream(cluster.uri) as stream:
        assert get_sqlstate(stream.read_message) == "XX000"

    connection.execute("SELECT pg_replication_slot_advance('other', pg_current_wal_lsn())")
    connection.execute("ALTER PUBLICATION feed SET TABLE sales; INSERT INTO sales VALUES (0)")
    with ChangeStream(cluster.uri, "other") as stream:
        assert stream.read_new_rows() == [("0", None)]


def test_error_of_the_publisher_names_no_transaction_to_skip(link):
    link.execute_on_both(CREATE_SALES)
    link.subscribe_to_all()
    # The filter fails for the second row, each time that the transaction is sent.
    link.publisher.execute("CREATE PUBLICATION faulty FOR TABLE sales WHERE (2 / (2 - id) > 0)")
    link.check_tables("sales")
    link.subscriber.execute("ALTER SUBSCRIPTION feed SET PUBLICATION faulty")
    link.publisher.execute("INSERT INTO sales VALUES (1), (2)")
    error_count = "SELECT apply_error_count FROM pg_stat_subscription_stats"
    wait_until(lambda: query_value(link.subscriber, error_count) >= 3)
    error = query_value(link.subscriber, LAST_ERROR)
    assert "division by zero" in error and "finished at" not in error


def restore_subscriber(create_cluster, backup_path, postgres_uri):
    return Link(postgres_uri, create_cluster(spares=0, backups=[backup_path]))


@pytest.mark.parametrize("copies_data", [False, True])
def test_restored_subscription_without_a_position_reports_a_gap(
    cluster, link, create_cluster, postgres_uri, tmp_path, copies_data
):
    link.execute_on_both(CREATE_SALES)
    link.publisher.execute("CREATE PUBLICATION feed FOR ALL TABLES")
    link.subscriber.execute(f"{link.statement} WITH (enabled = false, copy_data = {copies_data})")
    run_command(cluster, "backup", "--output", tmp_path / "backup")
    link.subscriber.execute("ALTER SUBSCRIPTION feed ENABLE")
    link.publisher.execute("INSERT INTO sales VALUES (1)")
    link.check_tables("sales")
    cluster.stop_processes()

    restored = restore_subscriber(create_cluster, tmp_path / "backup", postgres_uri)
    for action in f"CONNECTION '{postgres_uri}'", "SET (slot_name = feed)", "ENABLE":
        restored.subscriber.execute(f"ALTER SUBSCRIPTION feed {action}")
    if not copies_data:
        wait_until(lambda: "has discarded" in query_value(restored.subscriber, LAST_ERROR))
        restored.subscriber.execute("ALTER SUBSCRIPTION feed SET (slot_name = feed)")
    wait_until_copied(restored.subscriber)
    wait_until(lambda: query_value(restored.subscriber, "SELECT pid FROM pg_stat_subscription"))
    link.publisher.execute("INSERT INTO sales VALUES (2)")
    expected_ids = [1, 2] if copies_data else [2]
    list_ids = "SELECT id FROM sales ORDER BY id"
    wait_until(lambda: query_column(restored.subscriber, list_ids) == expected_ids)


def test_restored_pair_runs_a_new_subscription(cluster, create_cluster, postgres_uri, tmp_path):
    run_command(cluster, "backup", "--output", tmp_path / "backup")
    link = restore_subscriber(create_cluster, tmp_path / "backup", postgres_uri)
    link.execute_on_both(CREATE_SALES)
    link.publisher.execute("INSERT INTO sales VALUES (1)")
    link.subscribe_to_all()
    link.check_tables("sales")
    assert query_value(link.subscriber, IS_ENABLED)
