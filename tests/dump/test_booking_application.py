"""A booking database moves from PostgreSQL to Holdfast, is used there, and moves back."""

from dump_tools import read_contents
from postgres_tools import INVARIANT_COUNT, BookingWorkload, run_tool

SERVICE_COUNT = 10
# Locks the tables in the order of every booking and lookup, so that none of them can deadlock.
MIGRATION_START = """
    BEGIN;
    ALTER TABLE bookings ADD COLUMN channel text NOT NULL DEFAULT 'web';
    CREATE INDEX ON bookings (service_id, channel)"""
MIGRATION_END = """
    ALTER TABLE tickets ADD FOREIGN KEY (booking_id) REFERENCES bookings;
    CREATE VIEW revenue AS SELECT channel, sum(total) FROM bookings GROUP BY channel;
    COMMIT"""


def check_invariants(tools, uri):
    rows = tools.run_psql(uri, "-fcheck.sql").splitlines()
    assert [row.split("|")[1] for row in rows] == ["0"] * INVARIANT_COUNT, rows


def test_database_moves_in_and_out(tools, cluster, tmp_path):
    dump_path = tmp_path / "dump.sql"
    source_uri = tools.create_database()
    tools.run_psql(source_uri, f"--set=service_count={SERVICE_COUNT}", "-fschema.sql", "-fload.sql")
    tools.copy_database(source_uri, cluster.uri, dump_path)
    assert read_contents(cluster.uri) == read_contents(source_uri)

    workload = BookingWorkload(cluster, SERVICE_COUNT, is_loaded=True)
    initial_epoch = cluster.fetch_pair().epoch
    with workload.run_pgbench(client_count=8, think_ms=5), cluster.open_connection() as connection:
        connection.execute(MIGRATION_START)
        cluster.kill_node("primary")
        connection.execute(MIGRATION_END)
        workload.wait_for_new_bookings()
        snapshot_uri = tools.copy_database(cluster.uri, tools.create_database(), dump_path)
    assert cluster.fetch_pair().epoch > initial_epoch
    workload.check_invariants()
    check_invariants(tools, snapshot_uri)

    returned_uri = tools.copy_database(cluster.uri, tools.create_database(), dump_path)
    assert read_contents(returned_uri) == read_contents(cluster.uri)
    tools.run_psql(source_uri, f"--command={MIGRATION_START};{MIGRATION_END}")
    assert tools.dump_schema(returned_uri) == tools.dump_schema(source_uri)
    definitions = [f"--define=service_count={SERVICE_COUNT}", "--define=think_ms=0"]
    run_tool("pgbench", "--no-vacuum", "--file=book.pgbench", *definitions, returned_uri)
    check_invariants(tools, returned_uri)
