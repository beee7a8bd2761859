"""Holdfast subscribes to PostgreSQL, and to Holdfast."""

import re

import psycopg
import pytest
from change_stream import get_sqlstate, run_lines
from holdfast_tools.cluster import wait_until
from node_tools import ROTATION_STEPS, kill_and_restart, list_processes, reload_processes
from postgres_tools import query_column, query_value, start_call
from recovery_tools import run_command
from replicated_workload import (
    CREATE_TABLES,
    publish_accounts,
    run_transfers,
    wait_for_new_transfers,
    wait_until_confirmed,
    wait_until_copied,
)
from subscription_link import CREATE_SALES, LAST_ERROR, Link

LIST_SLOTS = "SELECT slot_name FROM pg_replication_slots WHERE NOT temporary"


def test_subscription_copies_under_load_and_survives_takeovers(cluster, link, postgres_uri):
    publish_accounts(link.publisher)
    link.subscriber.execute(CREATE_TABLES)
    with run_transfers(postgres_uri):
        blocker = cluster.open_connection()
        blocker.execute("BEGIN; INSERT INTO accounts VALUES (15000, 1)")
        link.subscriber.execute(link.statement)
        cluster.wait_for_lock_waiters(1)
        kill_and_restart(cluster, "primary")
        blocker.execute("ROLLBACK")
        wait_until_copied(link.subscriber)

        kill_and_restart(cluster, "primary")
        wait_for_new_transfers(link.subscriber)
        with cluster.pause_node("primary"):
            wait_for_new_transfers(link.subscriber)
        cluster.wait_until_in_sync()
        link.subscriber.execute("ALTER SUBSCRIPTION feed DISABLE")
        kill_and_restart(cluster, "primary")
        link.subscriber.execute("ALTER SUBSCRIPTION feed ENABLE")
        wait_for_new_transfers(link.subscriber)
    link.check_tables("accounts", "transfers", "amounts")

    link.subscriber.execute("ALTER SUBSCRIPTION feed REFRESH SEQUENCES")
    link.subscriber.execute("DROP SUBSCRIPTION feed")
    next_id = "SELECT nextval('transfers_id_seq')"
    assert query_value(link.subscriber, next_id) == query_value(link.publisher, next_id)
    assert query_column(link.publisher, LIST_SLOTS) == []


@pytest.mark.parametrize("options", ["", "WITH (binary)"])
def test_every_kind_of_change_is_applied(link, options):
    for connection in link.subscriber, link.publisher:
        assert run_lines(connection, "subscribed_schema.sql") == []
    link.publisher.execute("INSERT INTO trains (name, plan) VALUES (E'a\\tb', '{}'), (NULL, NULL)")
    link.subscriber.execute("ALTER TABLE trains ADD source text DEFAULT 'remote'")
    link.subscribe_to_all(options)
    assert run_lines(link.publisher, "subscribed_changes.sql") == []
    wait_until_confirmed(link.publisher)
    assert query_column(link.subscriber, "SELECT DISTINCT source FROM trains") == ["remote"]
    link.subscriber.execute("ALTER TABLE trains DROP source")
    link.check_tables("trains", "seats", "events", '"Odd ""name"', "days", "vehicles", "marks")
    assert query_column(link.subscriber, "SELECT DISTINCT name FROM fired ORDER BY 1") == [
        "always",
        "ordinary",
        "replica",
        "statement",
    ]
    counts = "SELECT count(*) FROM fired WHERE name IN ('ordinary', 'statement')"
    assert query_value(link.subscriber, counts) == query_value(link.publisher, counts)
    assert query_value(link.subscriber, LAST_ERROR) == ""


def test_conflict_stops_the_stream_until_it_is_skipped(cluster, link):
    link.execute_on_both(CREATE_SALES)
    link.subscribe_to_all("WITH (disable_on_error)")
    link.subscriber.execute("ALTER SUBSCRIPTION feed DISABLE; INSERT INTO sales VALUES (2)")
    for sale_id in 1, 2, 3:
        link.publisher.execute(f"INSERT INTO sales VALUES ({sale_id}), ({sale_id + 10})")
    link.subscriber.execute("ALTER SUBSCRIPTION feed ENABLE")
    wait_until(lambda: query_value(link.subscriber, "SELECT NOT subenabled FROM pg_subscription"))
    list_ids = "SELECT id FROM sales ORDER BY id"
    assert query_column(link.subscriber, list_ids) == [1, 2, 11]
    statuses = [node.fetch_status()["engine"] for node in cluster.fetch_pair().nodes]
    assert any(status["subscription_error_count"] > 0 for status in statuses)
    position = re.search(r"finished at (\S+): duplicate", query_value(link.subscriber, LAST_ERROR))
    link.subscriber.execute(f"ALTER SUBSCRIPTION feed SKIP (lsn = '{position[1]}')")
    link.subscriber.execute("ALTER SUBSCRIPTION feed ENABLE")
    wait_until_confirmed(link.publisher)
    assert query_column(link.subscriber, list_ids) == [1, 2, 3, 11, 13]


def test_failed_copy_of_a_new_table_does_not_stop_the_others(link):
    link.execute_on_both(CREATE_SALES)
    link.subscribe_to_all()
    link.execute_on_both(
        "CREATE TABLE refunds (id int PRIMARY KEY); INSERT INTO refunds VALUES (1)"
    )
    link.subscriber.execute("ALTER SUBSCRIPTION feed REFRESH PUBLICATION")
    wait_until(lambda: "refunds_pkey" in query_value(link.subscriber, LAST_ERROR))
    link.execute_on_both("ALTER TABLE sales ADD price int")
    link.publisher.execute("INSERT INTO sales VALUES (1, '', 5); INSERT INTO refunds VALUES (2)")
    link.check_tables("sales")
    link.subscriber.execute("DELETE FROM refunds")
    wait_until_copied(link.subscriber)
    link.publisher.execute("INSERT INTO refunds VALUES (3)")
    link.check_tables("refunds")


def test_refused_commit_is_applied_again(create_cluster, postgres_uri):
    cluster = create_cluster(spares=0)
    link = Link(postgres_uri, cluster)
    link.execute_on_both(CREATE_SALES)
    link.subscribe_to_all()
    with cluster.pause_node("standby"):
        link.publisher.execute("INSERT INTO sales VALUES (1)")
        wait_until(lambda: "SQLSTATE 40000" in query_value(link.subscriber, LAST_ERROR))
    link.check_tables("sales")


def test_creation_continues_after_a_takeover(cluster, link, postgres_uri):
    link.execute_on_both(CREATE_SALES)
    link.publisher.execute("CREATE PUBLICATION feed FOR ALL TABLES")
    with psycopg.connect(postgres_uri) as writer:
        writer.execute("INSERT INTO sales VALUES (1)")
        creation = start_call(link.subscriber.execute, link.statement)
        wait_until(lambda: query_column(link.publisher, LIST_SLOTS))
        kill_and_restart(cluster, "primary")
    creation.result()
    wait_until_copied(link.subscriber)
    link.check_tables("sales")


def test_restored_pair_does_not_use_the_slot(cluster, link, create_cluster, tmp_path):
    link.execute_on_both(CREATE_SALES)
    link.subscribe_to_all()
    backup_path = tmp_path / "sales.backup"
    run_command(cluster, "backup", "--output", backup_path)
    assert b"opensesame" not in backup_path.read_bytes()
    link.publisher.execute("INSERT INTO sales VALUES (1)")
    link.check_tables("sales")

    restored = create_cluster(spares=0, backups=[backup_path]).open_connection()
    state = restored.execute("SELECT subenabled, subslotname FROM pg_subscription").fetchall()
    assert state == [(False, None)]
    uri = query_value(link.subscriber, "SELECT subconninfo FROM pg_subscription")
    restored.execute(f"ALTER SUBSCRIPTION feed CONNECTION '{uri}'")
    restored.execute("ALTER SUBSCRIPTION feed SET (slot_name = feed)")
    restored.execute("ALTER SUBSCRIPTION feed ENABLE")
    wait_until(lambda: "has discarded the changes" in query_value(restored, LAST_ERROR))
    assert query_value(link.subscriber, LAST_ERROR) == ""


def test_subscription_follows_rotated_secrets(create_cluster, postgres_uri):
    cluster = create_cluster(has_tls=True)
    link = Link(postgres_uri, cluster)
    link.execute_on_both(CREATE_SALES)
    link.subscribe_to_all()
    paths = [cluster.directory / "secrets" / name for name in ("cluster_secret", "password")]
    old_secrets = [path.read_text().strip() for path in paths]
    for sale_id, content in enumerate(ROTATION_STEPS):
        for path, old_secret in zip(paths, old_secrets):
            path.write_text(content.format(old=old_secret, new="0123456789abcdef-new"))
        reload_processes(cluster, list_processes(cluster))
        kill_and_restart(cluster, "primary")
        link.publisher.execute(f"INSERT INTO sales VALUES ({sale_id})")
        link.check_tables("sales")


def test_change_of_site_ends_slots_and_subscriptions(cluster, link, create_cluster):
    link.execute_on_both(CREATE_SALES)
    link.subscribe_to_all()
    link.subscriber.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
    replica = create_cluster(spares=0, arguments=[f"--replica-of={cluster.directory}"])
    run_command(replica, "site", "switchover")
    connection = replica.open_connection()
    assert query_column(connection, "SELECT wal_status FROM pg_replication_slots") == ["lost"]
    assert query_column(connection, "SELECT subenabled FROM pg_subscription") == [False]


def test_only_an_administrator_subscribes_and_the_owner_applies(cluster, link):
    link.subscriber.execute("CREATE ROLE keeper LOGIN PASSWORD 'secret' REPLICATION")
    link.subscriber.execute("ALTER SCHEMA public OWNER TO keeper")
    login = {"user": "keeper", "password": "secret"}
    owner = cluster.open_connection(**login)
    link.execute_on_both(CREATE_SALES)
    owner.execute("ALTER TABLE sales ADD writer text DEFAULT current_user")
    assert get_sqlstate(owner.execute, link.statement) == "42501"
    link.publisher.execute("INSERT INTO sales VALUES (1)")
    link.subscribe_to_all()
    for statement in (
        "ALTER SUBSCRIPTION feed DISABLE",
        "SELECT subconninfo FROM pg_subscription",
        "SET session_replication_role = replica",
        "SELECT holdfast_advance_subscription(1, 1, 1, '0/0', '0/1')",
    ):
        assert get_sqlstate(owner.execute, statement) == "42501"
    link.publisher.execute("INSERT INTO sales VALUES (2)")
    wait_until_confirmed(link.publisher)
    assert query_column(owner, "SELECT writer FROM sales") == ["keeper"] * 2


def test_pair_subscribes_to_another_pair(create_cluster):
    source, target = create_cluster(), create_cluster(spares=0)
    link = Link(source.uri, target)
    publish_accounts(link.publisher)
    link.subscriber.execute(CREATE_TABLES)
    with run_transfers(source.uri):
        link.subscriber.execute(link.statement)
        wait_until_copied(link.subscriber)
        kill_and_restart(source, "primary")
        wait_for_new_transfers(link.subscriber)
        assert query_value(link.subscriber, LAST_ERROR) == ""
    link.check_tables("accounts", "transfers", "amounts")
    link.subscriber.execute("DROP SUBSCRIPTION feed")
    assert query_column(link.publisher, LIST_SLOTS) == []
