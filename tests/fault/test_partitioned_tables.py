"""An open transaction keeps its partitions, inverted indexes and materialized views."""

import pytest
from postgres_tools import start_call
from psycopg.errors import CheckViolation, SerializationFailure

SCHEMA = """
CREATE DOMAIN fare AS int CHECK (VALUE > 0);
CREATE TABLE tickets (id int PRIMARY KEY, price fare, tags int[]) PARTITION BY RANGE (id);
CREATE TABLE early_tickets PARTITION OF tickets FOR VALUES FROM (0) TO (100);
CREATE TABLE late_tickets PARTITION OF tickets FOR VALUES FROM (100) TO (200);
CREATE INDEX ON tickets USING gin (tags);
INSERT INTO tickets SELECT id, 1, ARRAY[id, id + 1] FROM generate_series(0, 199) id;
CREATE MATERIALIZED VIEW revenue AS SELECT sum(price) FROM tickets"""


def test_transaction_survives_three_takeovers(cluster):
    connection = cluster.open_connection()
    connection.execute(SCHEMA)
    connection.execute(
        """BEGIN;
        CREATE TABLE other_tickets PARTITION OF tickets DEFAULT;
        UPDATE tickets SET id = 500, price = 2 WHERE id = 5;
        REFRESH MATERIALIZED VIEW revenue;
        DECLARE ticket_ids CURSOR FOR SELECT id FROM tickets;
        DECLARE tagged_ids CURSOR FOR SELECT id FROM tickets WHERE tags && '{5, 150}'"""
    )
    ticket_ids, tagged_ids = [], []
    for _ in range(3):
        ticket_ids += connection.execute("FETCH 60 FROM ticket_ids").fetchall()
        tagged_ids += connection.execute("FETCH 1 FROM tagged_ids").fetchall()
        cluster.kill_node("primary")
        cluster.start_processes()
        cluster.wait_until_in_sync()
    ticket_ids += connection.execute("FETCH ALL FROM ticket_ids").fetchall()
    tagged_ids += connection.execute("FETCH ALL FROM tagged_ids").fetchall()
    connection.execute("COMMIT")
    assert sorted(ticket_ids) == [(number,) for number in [*range(5), *range(6, 200), 500]]
    assert sorted(tagged_ids) == [(4,), (149,), (150,), (500,)]
    assert connection.execute("TABLE revenue").fetchall() == [(201,)]
    with pytest.raises(CheckViolation):
        connection.execute("INSERT INTO tickets VALUES (501, 0)")


def test_copy_waits_for_a_lock_on_a_partition(cluster):
    def copy_ticket():
        with cluster.open_connection().cursor().copy("COPY tickets (id) FROM STDIN") as copy:
            copy.write("150\n")

    connection = cluster.open_connection()
    connection.execute(SCHEMA)
    connection.execute("BEGIN; TRUNCATE late_tickets")
    call = start_call(copy_ticket)
    cluster.wait_for_lock_waiters(1)
    connection.execute("COMMIT")
    call.result()
    assert connection.execute("SELECT id FROM late_tickets").fetchall() == [(150,)]


def test_cast_to_a_row_type_checks_domains(cluster):
    with pytest.raises(CheckViolation):
        cluster.open_connection().execute(f"{SCHEMA}; SELECT '(1,0,)'::tickets")


def test_old_snapshot_cannot_bypass_a_new_domain_constraint(cluster):
    connection, writer = cluster.open_connection(), cluster.open_connection()
    connection.execute(SCHEMA)
    for change, price in [("ADD CHECK (VALUE < 9)", 9), ("SET NOT NULL", None)]:
        writer.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        connection.execute(f"ALTER DOMAIN fare {change}")
        with pytest.raises(SerializationFailure):
            writer.execute("UPDATE tickets SET price = %s", (price,))
        writer.execute("ROLLBACK")
