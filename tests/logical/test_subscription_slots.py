"""CREATE and DROP SUBSCRIPTION change the publisher's slot only if they commit."""

import os
import signal
import time
from contextlib import ExitStack, contextmanager, suppress

import psycopg
import pytest
from change_stream import ChangeStream, get_sqlstate
from disk_faults import STALL, Operation, inject_disk_fault, preload_injector
from history import REFUSAL_SQLSTATE
from holdfast_tools.cluster import wait_until
from node_tools import kill_and_restart, kill_nodes
from postgres_messages import encode_execution, encode_message, exchange_messages
from postgres_tools import query_column, query_value, start_call
from replicated_workload import wait_until_copied
from subscription_link import CREATE_SALES, Link

LIST_SLOTS = "SELECT slot_name FROM pg_replication_slots WHERE NOT temporary"
LIST_SUBSCRIPTIONS = "SELECT subname FROM pg_subscription"


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(spares=0)


@pytest.fixture
def link(cluster, postgres_uri):
    link = Link(postgres_uri, cluster)
    link.execute_on_both(CREATE_SALES)
    link.publisher.execute("CREATE PUBLICATION feed FOR ALL TABLES")
    return link


@pytest.mark.parametrize("role, is_prepared", [("standby", False), ("primary", True)])
def test_refused_creation_leaves_no_slot(cluster, link, postgres_uri, role, is_prepared):
    # The creation of the slot waits for this transaction.
    with psycopg.connect(postgres_uri) as writer:
        writer.execute("INSERT INTO sales VALUES (1)")
        creation = start_call(lambda: link.subscriber.execute(link.statement, prepare=is_prepared))
        wait_until(lambda: query_column(link.publisher, LIST_SLOTS))
        cluster.kill_node(role)
    with pytest.raises(psycopg.Error) as error:
        creation.result()
    assert error.value.sqlstate == REFUSAL_SQLSTATE
    assert query_column(link.publisher, LIST_SLOTS) == []
    cluster.start_processes()
    link.subscriber.execute(link.statement)
    wait_until_copied(link.subscriber)
    link.check_tables("sales")


@pytest.mark.parametrize("function", ["pg_cancel_backend", "pg_terminate_backend"])
def test_interrupted_creation_leaves_no_slot(cluster, link, function):
    administrator = cluster.open_connection()
    session_id = link.subscriber.info.backend_pid
    cluster.kill_node("standby")
    creation = start_call(link.subscriber.execute, link.statement)
    wait_until(lambda: query_column(link.publisher, f"{LIST_SLOTS} AND NOT active"))
    administrator.execute(f"SELECT {function}({session_id})")
    with pytest.raises(psycopg.Error):
        creation.result()
    wait_until(lambda: query_column(link.publisher, LIST_SLOTS) == [])


@pytest.mark.xfail(raises=TimeoutError, reason="only the session's state names the slot")
def test_creation_that_a_stop_of_every_node_interrupts_leaves_no_slot(cluster, link):
    cluster.kill_node("standby")
    creation = start_call(link.subscriber.execute, link.statement)
    wait_until(lambda: query_column(link.publisher, f"{LIST_SLOTS} AND NOT active"))
    cluster.kill_node("primary")
    cluster.start_processes()
    assert creation.exception(timeout=60)
    connection = cluster.open_connection()
    wait_until(
        lambda: query_column(link.publisher, LIST_SLOTS)
        == query_column(connection, LIST_SUBSCRIPTIONS),
        timeout_s=5,
    )


def test_failed_statements_keep_the_slot_of_another_subscriber(link, postgres_uri):
    link.publisher.execute("SELECT pg_create_logical_replication_slot('feed', 'pgoutput')")
    assert get_sqlstate(link.subscriber.execute, link.statement) == "08006"
    link.subscriber.execute(f"{link.statement} WITH (create_slot = false, enabled = false)")
    with ChangeStream(postgres_uri):
        assert get_sqlstate(link.subscriber.execute, "DROP SUBSCRIPTION feed") == "08006"
    assert query_column(link.publisher, LIST_SLOTS) == ["feed"]
    assert query_column(link.subscriber, LIST_SUBSCRIPTIONS) == ["feed"]


@pytest.mark.parametrize("is_prepared", [False, True])
def test_refused_drop_keeps_the_slot(cluster, link, is_prepared):
    link.subscriber.execute(link.statement)
    wait_until_copied(link.subscriber)
    notices = []
    link.subscriber.add_notice_handler(lambda notice: notices.append(notice.message_primary))

    def drop_subscription():
        link.subscriber.execute("DROP SUBSCRIPTION feed", prepare=is_prepared)

    with cluster.pause_node("standby"):
        assert get_sqlstate(drop_subscription) == REFUSAL_SQLSTATE
    assert query_column(link.publisher, LIST_SLOTS) == ["feed"]
    link.publisher.execute("INSERT INTO sales VALUES (1)")
    link.check_tables("sales")
    drop_subscription()
    assert query_column(link.publisher, LIST_SLOTS) == []
    assert notices == ['dropped replication slot "feed" on publisher']


@pytest.mark.parametrize("is_failing", [False, True])
def test_slot_change_commits_before_sync(link, is_failing):
    next_messages = encode_execution("SELECT 1 / 0") if is_failing else encode_message(b"H")
    for statement, names in [(link.statement, ["feed"]), ("DROP SUBSCRIPTION feed", [])]:
        types = exchange_messages(link.subscriber, encode_execution(statement) + next_messages)
        assert (types.count(b"C"), types.count(b"E")) == (1, is_failing)
        assert query_column(link.subscriber, LIST_SUBSCRIPTIONS) == names
        assert query_column(link.publisher, LIST_SLOTS) == names


def test_refused_slot_change_before_flush_is_undone(cluster, link):
    for statement, names in [(link.statement, []), ("DROP SUBSCRIPTION feed", ["feed"])]:
        messages = encode_execution(statement) + encode_message(b"H")
        with cluster.pause_node("standby"):
            types = exchange_messages(link.subscriber, messages)
        assert (types.count(b"C"), types.count(b"E")) == (0, 1)
        assert query_column(link.publisher, LIST_SLOTS) == names
        cluster.wait_until_in_sync()
        assert query_column(link.subscriber, LIST_SUBSCRIPTIONS) == names
        assert b"E" not in exchange_messages(link.subscriber, messages)


def test_slot_change_is_refused_later_in_a_pipeline(link):
    messages = encode_execution("SET application_name = 'a'") + encode_execution(link.statement)
    assert exchange_messages(link.subscriber, messages + encode_message(b"H")).endswith(b"E")
    assert query_column(link.publisher, LIST_SLOTS) == []


def test_creation_without_a_slot_is_rolled_back_with_its_pipeline(link):
    creation = encode_execution(f"{link.statement} WITH (connect = false)")
    types = exchange_messages(link.subscriber, creation + encode_execution("SELECT 1 / 0"))
    assert (types.count(b"C"), types.count(b"E")) == (1, 1)
    assert query_column(link.subscriber, LIST_SUBSCRIPTIONS) == []


@contextmanager
def pause_drop_after_commit(cluster, link, postgres_uri):
    """Yield the call of DROP SUBSCRIPTION, which has committed and has not dropped the slot."""
    link.subscriber.execute(f"{link.statement} WITH (enabled = false)")
    observer = cluster.open_connection()
    blocked_count = "SELECT count(*) FROM pg_locks WHERE NOT granted"
    # Only the step after the commit calls this function.
    signature = "pg_terminate_backend(int, bigint)"
    link.publisher.execute(
        f"""ALTER FUNCTION {signature} RENAME TO terminate_backend;
            SET allow_system_table_mods = on;
            CREATE FUNCTION pg_catalog.pg_terminate_backend(int) RETURNS bool STABLE LANGUAGE sql
                AS 'SELECT terminate_backend($1) FROM (SELECT count(*) FROM public.sales) s'"""
    )
    with psycopg.connect(postgres_uri) as blocker:
        blocker.execute("LOCK sales")
        drop = start_call(link.subscriber.execute, "DROP SUBSCRIPTION feed")
        wait_until(lambda: query_value(link.publisher, blocked_count))
        assert query_column(observer, LIST_SUBSCRIPTIONS) == []
        yield drop


def test_drop_continues_after_a_takeover(cluster, link, postgres_uri):
    with pause_drop_after_commit(cluster, link, postgres_uri) as drop:
        kill_and_restart(cluster, "primary")
    drop.result()
    assert query_column(link.publisher, LIST_SLOTS) == []


def test_drop_of_a_closing_session_continues_after_a_takeover(cluster, link, postgres_uri):
    session_id = link.subscriber.info.backend_pid
    with pause_drop_after_commit(cluster, link, postgres_uri):
        administrator = cluster.open_connection()
        administrator.execute(f"SELECT pg_terminate_backend({session_id})")
        administrator.execute("INSERT INTO sales VALUES (1)")  # The standby now has the closure.
        kill_and_restart(cluster, "primary")
    wait_until(lambda: query_column(link.publisher, LIST_SLOTS) == [])
    sessions = f"SELECT pid FROM pg_stat_activity WHERE pid = {session_id}"
    wait_until(lambda: query_column(administrator, sessions) == [])


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="only the session knows that the slot must be dropped",
)
def test_drop_continues_after_a_stop_of_every_node(cluster, link, postgres_uri):
    with pause_drop_after_commit(cluster, link, postgres_uri):
        kill_nodes(cluster, cluster.fetch_pair().nodes)
    cluster.start_processes()
    cluster.wait_until_in_sync()
    with suppress(TimeoutError):
        wait_until(lambda: query_column(link.publisher, LIST_SLOTS) == [], timeout_s=3)
    assert query_column(link.publisher, LIST_SLOTS) == []


def test_drop_that_fails_a_deferred_check_keeps_the_slot(link):
    link.subscriber.execute(link.statement)
    wait_until_copied(link.subscriber)
    link.subscriber.execute(
        """CREATE TABLE allowed_tags (tag text PRIMARY KEY);
           CREATE TABLE audit (tag text REFERENCES allowed_tags DEFERRABLE INITIALLY DEFERRED);
           CREATE FUNCTION log_command() RETURNS event_trigger LANGUAGE plpgsql AS
               $$BEGIN INSERT INTO audit VALUES (tg_tag); END$$;
           CREATE EVENT TRIGGER log_command ON ddl_command_end WHEN tag IN ('DROP SUBSCRIPTION')
               EXECUTE FUNCTION log_command()"""
    )
    [name] = query_column(link.subscriber, LIST_SUBSCRIPTIONS)
    with pytest.raises(psycopg.errors.ForeignKeyViolation):
        link.subscriber.execute(f"DROP SUBSCRIPTION {name}")
    link.subscriber.execute("INSERT INTO allowed_tags VALUES ('DROP SUBSCRIPTION')")
    assert query_column(link.publisher, LIST_SLOTS) == [name]
    link.subscriber.execute(f"DROP SUBSCRIPTION {name}")
    assert query_column(link.subscriber, "TABLE audit") == ["DROP SUBSCRIPTION"]
    assert query_column(link.publisher, LIST_SLOTS) == []


def has_sent_query(link, pattern):
    return query_value(
        link.publisher,
        f"""SELECT count(*) > 0 FROM pg_stat_activity
            WHERE backend_type = 'walsender' AND state = 'idle' AND query LIKE '{pattern}'""",
    )


def test_drop_waits_for_the_sender_with_the_previous_name(link):
    link.subscriber.execute(link.statement)
    wait_until_copied(link.subscriber)
    sender_query = "SELECT pid FROM pg_stat_replication WHERE state = 'streaming'"
    [process_id] = wait_until(lambda: query_column(link.publisher, sender_query))
    os.kill(process_id, signal.SIGSTOP)
    try:
        link.subscriber.execute("ALTER SUBSCRIPTION feed RENAME TO renamed")
        drop = start_call(link.subscriber.execute, "DROP SUBSCRIPTION renamed")
        wait_until(lambda: drop.done() or has_sent_query(link, "SELECT active_pid%"))
    finally:
        os.kill(process_id, signal.SIGCONT)
    drop.result()
    assert query_column(link.publisher, LIST_SLOTS) == []


def test_drop_waits_for_a_sender_that_starts_after_the_check(cluster, link, postgres_uri):
    with ExitStack() as streams:
        with pause_drop_after_commit(cluster, link, postgres_uri) as drop:
            streams.enter_context(ChangeStream(postgres_uri))
        wait_until(lambda: drop.done() or has_sent_query(link, "DROP_REPLICATION_SLOT%"))
    drop.result()
    assert query_column(link.publisher, LIST_SLOTS) == []


@pytest.mark.parametrize("is_drop", [False, True])
@pytest.mark.parametrize("stalled_role", ["primary", "standby"])
def test_slot_follows_the_inherited_commit_of_a_closing_session(
    create_cluster, monkeypatch, postgres_uri, stalled_role, is_drop
):
    preload_injector(monkeypatch)
    cluster = create_cluster(spares=0)
    cluster.restart_with_node_options(disk_timeout="60s")
    link = Link(postgres_uri, cluster)
    link.publisher.execute("CREATE PUBLICATION feed")
    creation = f"{link.statement} WITH (enabled = false)"
    if is_drop:
        link.subscriber.execute(creation)
    session_id = link.subscriber.info.backend_pid
    administrator = cluster.open_connection()
    with inject_disk_fault(
        cluster.find_node(stalled_role), Operation.SYNC, STALL
    ) as wait_for_stall:
        start_call(link.subscriber.execute, "DROP SUBSCRIPTION feed" if is_drop else creation)
        wait_for_stall()
        # The assertion holds for any timing. These delays let the commit record, and then the
        # closure, reach the standby.
        time.sleep(1)
        administrator.execute(f"SELECT pg_terminate_backend({session_id})")
        time.sleep(0.5)
        cluster.kill_node("primary")
    cluster.start_processes()
    cluster.wait_until_in_sync()
    sessions = f"SELECT pid FROM pg_stat_activity WHERE pid = {session_id}"
    wait_until(lambda: query_column(administrator, sessions) == [])
    subscription_names = query_column(administrator, LIST_SUBSCRIPTIONS)
    assert query_column(link.publisher, LIST_SLOTS) == subscription_names
