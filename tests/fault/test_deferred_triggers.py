"""Deferred triggers precede the validation of a commit, and are never repeated after its record."""

import signal
import time

import pytest
from postgres_tools import query_column, query_value, start_call
from psycopg import errors

# The role can read only the view, so its serializable reads take no locks and are validated.
SCHEMA = """
CREATE TABLE tickets (id int PRIMARY KEY, seat int, is_void bool DEFAULT false);
CREATE VIEW valid_tickets AS SELECT id, seat FROM tickets WHERE NOT is_void;
CREATE SEQUENCE receipts;
CREATE ROLE clerk;
GRANT SELECT, INSERT ON valid_tickets TO clerk;
GRANT USAGE ON SEQUENCE receipts TO clerk;
CREATE FUNCTION check_seat() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    IF (SELECT count(*) FROM valid_tickets WHERE seat = NEW.seat) > 1 THEN RAISE 'sold'; END IF;
    PERFORM pg_advisory_lock(NEW.id);
    RAISE NOTICE 'receipt %', nextval('receipts');
    RETURN NULL;
END $$;
CREATE CONSTRAINT TRIGGER check_seat AFTER INSERT ON tickets INITIALLY DEFERRED
    FOR EACH ROW EXECUTE FUNCTION check_seat();
"""
INSERT = "INSERT INTO valid_tickets VALUES (1, 7)"
# Each commit, with the statements before and after it.
COMMITS = {
    "explicit": (f"BEGIN; {INSERT}", "COMMIT", ""),
    "implicit": ("", INSERT, ""),
    "procedure": ("", f"DO 'BEGIN {INSERT}; COMMIT; END'", ""),
    "prepare": (f"BEGIN; {INSERT}", "PREPARE TRANSACTION 'sale'", "COMMIT PREPARED 'sale'"),
}


def connect_as_clerk(cluster):
    connection = cluster.open_connection()
    connection.execute("SET ROLE clerk")
    return connection


@pytest.mark.parametrize("preamble, commit, decision", COMMITS.values(), ids=COMMITS)
def test_reads_of_the_trigger_are_validated(create_cluster, preamble, commit, decision):
    cluster = create_cluster(spares=0)
    admin = cluster.open_connection()
    admin.execute(SCHEMA)
    first, second = connect_as_clerk(cluster), connect_as_clerk(cluster)
    # The first trigger counts the tickets, and then waits until the second sale has committed.
    admin.execute("SELECT pg_advisory_lock(1)")
    first.execute(preamble)
    first_commit = start_call(first.execute, commit)
    cluster.wait_for_lock_waiters(1)
    try:
        second.execute("INSERT INTO valid_tickets VALUES (2, 7)")
    except errors.SerializationFailure:
        pass
    admin.execute("SELECT pg_advisory_unlock(1)")
    if (first_failure := first_commit.exception(timeout=30)) is None:
        admin.execute(decision)
    assert first_failure is None or isinstance(first_failure, errors.SerializationFailure)
    assert query_value(admin, "SELECT count(*) FROM tickets") == 1


@pytest.mark.parametrize("preamble, commit, decision", COMMITS.values(), ids=COMMITS)
def test_takeover_after_the_commit_record(cluster, preamble, commit, decision):
    cluster.restart_with_node_options(failure_timeout="5s")
    cluster.open_connection().execute(SCHEMA)
    connection = connect_as_clerk(cluster)
    notices = []
    connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    connection.execute(preamble)
    primary = cluster.find_node("primary")
    with cluster.pause_node("standby"):
        result = start_call(connection.execute, commit)
        time.sleep(0.3)  # The commit record reaches the socket of the standby.
        primary.send_signal(signal.SIGKILL)
    result.result(timeout=30)
    connection.execute(decision)

    assert query_column(connection, "SELECT id FROM valid_tickets") == [1]
    assert notices == [f"receipt {query_value(connection, 'SELECT lastval()')}"]
    assert query_value(connection, "SELECT pg_advisory_unlock(1)")


def test_prepare_refuses_a_temporary_table_of_the_trigger(create_cluster):
    connection = create_cluster(spares=0).open_connection()
    connection.execute(SCHEMA)
    connection.execute("CREATE TEMPORARY TABLE valid_tickets (seat int)")
    connection.execute("BEGIN; INSERT INTO tickets VALUES (1, 7)")
    with pytest.raises(errors.FeatureNotSupported):
        connection.execute("PREPARE TRANSACTION 'sale'")
    assert query_value(connection, "SELECT count(*) FROM pg_prepared_xacts") == 0


def test_read_only_mode_of_the_trigger_is_not_chained(create_cluster):
    connection = create_cluster(spares=0).open_connection()
    connection.execute(
        """CREATE TABLE sales (id int);
        CREATE FUNCTION forbid_writes() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN SET LOCAL transaction_read_only = on; RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER forbid_writes AFTER INSERT ON sales INITIALLY DEFERRED
            FOR EACH ROW EXECUTE FUNCTION forbid_writes()"""
    )
    connection.execute("BEGIN; INSERT INTO sales VALUES (1); COMMIT AND CHAIN")
    assert query_value(connection, "SHOW transaction_read_only") == "off"
