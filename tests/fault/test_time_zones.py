"""Nodes whose time zone databases differ."""

import shutil

import psycopg
import pytest
from holdfast_tools.cluster import wait_until
from postgres_tools import query_column, query_value
from recovery_tools import run_command

READ_DEPARTURE = "SELECT timestamptz '2030-01-01 00:00+00'::text"


def test_new_primary_refuses_statements_in_a_zone_that_it_lacks(
    create_cluster, monkeypatch, tmp_path
):
    shutil.copytree("/usr/share/zoneinfo/Asia", tmp_path / "Asia")
    monkeypatch.setenv("TZDIR", str(tmp_path))
    cluster = create_cluster()
    with cluster.open_connection() as connection:
        # Only the primary loads the zone before its file is removed.
        connection.execute("SELECT now() AT TIME ZONE 'Asia/Tokyo'")
    (tmp_path / "Asia/Tokyo").unlink()

    with cluster.open_connection() as connection:
        connection.execute("SET TIME ZONE 'Asia/Tokyo'")
        assert query_value(connection, READ_DEPARTURE) == "2030-01-01 09:00:00+09"
        cluster.kill_node("primary")
        with pytest.raises(psycopg.errors.InvalidParameterValue, match="Asia/Tokyo"):
            connection.execute(READ_DEPARTURE)
        connection.execute("SET TIME ZONE 'Asia/Dubai'")
        assert query_value(connection, READ_DEPARTURE) == "2030-01-01 04:00:00+04"


@pytest.mark.parametrize("zone", ["'Asia/Almaty'", "zone"])
def test_index_is_rebuilt_by_a_primary_with_other_zone_rules(
    create_cluster, monkeypatch, tmp_path, zone
):
    zone_path = tmp_path / "Asia/Almaty"
    zone_path.parent.mkdir()
    shutil.copy("/usr/share/zoneinfo/Etc/GMT-6", zone_path)
    monkeypatch.setenv("TZDIR", str(tmp_path))
    cluster = create_cluster()
    local_date = f"((departure AT TIME ZONE {zone})::date)"
    lookup = f"SELECT count(*) FROM seats WHERE {local_date} = '2030-01-01' AND seat = 7"
    with cluster.open_connection() as connection:
        connection.execute(
            f"""CREATE TABLE seats (seat int, departure timestamptz,
                zone text DEFAULT 'Asia/Almaty');
            CREATE UNIQUE INDEX by_date ON seats ({local_date}, seat);
            INSERT INTO seats SELECT n, '2030-01-01 18:30+00' FROM generate_series(1, 2000) n"""
        )
        assert query_value(connection, lookup) == 0
        # Only the primary has loaded the zone.
        shutil.copy("/usr/share/zoneinfo/Etc/GMT-5", zone_path)
        cluster.kill_node("primary")
        assert query_value(connection, lookup) == 1
        with pytest.raises(psycopg.errors.UniqueViolation):
            connection.execute("INSERT INTO seats VALUES (7, '2030-01-01 18:30+00')")
        connection.execute("DELETE FROM seats WHERE seat = 8")
        assert query_value(connection, "SELECT holdfast_check_table('seats')") == 1999
        assert "by_date" in str(connection.execute(f"EXPLAIN {lookup}").fetchall())


LOCAL_DATE = "((departure AT TIME ZONE zone)::date)"
INSERT_TICKET = "INSERT INTO tickets VALUES ({}, '2030-01-01 12:00+00', 'Asia/Almaty')"


@pytest.fixture
def ticket_cluster(create_cluster, monkeypatch, tmp_path):
    """Only the primary has loaded the zones. The date of some rows depends on that of Almaty."""
    (tmp_path / "Asia").mkdir()
    for name in ("Almaty", "Dubai"):
        shutil.copy("/usr/share/zoneinfo/Etc/GMT-6", tmp_path / "Asia" / name)
    monkeypatch.setenv("TZDIR", str(tmp_path))
    cluster = create_cluster()
    with cluster.open_connection() as connection:
        connection.execute(
            f"""CREATE TABLE tickets (seat int, departure timestamptz, zone text);
            CREATE INDEX ON tickets ({LOCAL_DATE}, seat);
            INSERT INTO tickets SELECT n, timestamptz '2030-01-01 00:30+00' + n * interval '1 hour',
                'Asia/Almaty' FROM generate_series(1, 2000) n"""
        )
    return cluster


def fail_over_to_new_rules(cluster, zone_path):
    shutil.copy("/usr/share/zoneinfo/Etc/GMT-5", zone_path)
    cluster.kill_node("primary")


@pytest.mark.parametrize("changed_zone", ["Asia/Almaty", "Asia/Dubai"])
def test_index_rebuild_respects_range_locks(ticket_cluster, tmp_path, changed_zone):
    with ticket_cluster.open_connection() as reader, ticket_cluster.open_connection() as writer:
        reader.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
        lookup = f"SELECT count(*) FROM tickets WHERE {LOCAL_DATE} = '2030-01-01' AND seat = 77"
        assert query_value(reader, lookup) == 0
        fail_over_to_new_rules(ticket_cluster, tmp_path / changed_zone)
        with pytest.raises(psycopg.errors.LockNotAvailable):
            writer.execute("SET LOCAL lock_timeout = '200ms';" + INSERT_TICKET.format(77))
        if changed_zone == "Asia/Dubai":  # No entry changes, so only the range is locked.
            writer.execute(INSERT_TICKET.format(78))
            with pytest.raises(psycopg.errors.LockNotAvailable):
                writer.execute("SET LOCAL lock_timeout = '200ms';" + INSERT_TICKET.format(77))
        reader.execute("COMMIT")
        writer.execute(INSERT_TICKET.format(77))
        assert query_value(reader, lookup) == 1
        reader.execute("SELECT holdfast_check_table('tickets')")


@pytest.mark.parametrize("changed_zone", ["Asia/Almaty", "Asia/Dubai"])
def test_cursor_continues_in_an_outdated_index(ticket_cluster, tmp_path, changed_zone):
    with ticket_cluster.open_connection() as reader, ticket_cluster.open_connection() as writer:
        reader.execute(
            f"""BEGIN ISOLATION LEVEL READ COMMITTED; DECLARE seats CURSOR FOR SELECT seat
            FROM tickets WHERE {LOCAL_DATE} >= '2030-01-01' ORDER BY {LOCAL_DATE}, seat"""
        )
        seats = query_column(reader, "FETCH 10 seats")
        fail_over_to_new_rules(ticket_cluster, tmp_path / changed_zone)
        seats += query_column(reader, "FETCH 10 seats")
        if changed_zone == "Asia/Dubai":  # Otherwise the rebuild waits for the reader.
            writer.execute(INSERT_TICKET.format(5000))
        seats += query_column(reader, "FETCH ALL seats")
        assert seats == list(range(1, 2001))


@pytest.mark.xfail(raises=AssertionError, reason="a rebuild waits for the table's open writers")
def test_open_writers_continue_with_an_outdated_index(ticket_cluster, tmp_path):
    with ticket_cluster.open_connection() as first, ticket_cluster.open_connection() as second:
        for seat, connection in enumerate((first, second), 5000):
            connection.execute("BEGIN;" + INSERT_TICKET.format(seat))
        fail_over_to_new_rules(ticket_cluster, tmp_path / "Asia/Dubai")
        try:
            first.execute("SET LOCAL lock_timeout = '1s';" + INSERT_TICKET.format(6000))
        except psycopg.errors.LockNotAvailable as error:
            raise AssertionError(error) from error


def test_stored_literal_keeps_its_instant_when_its_zone_changes(ticket_cluster, tmp_path):
    bound = "'2030-01-02 00:00 Asia/Almaty'"
    with ticket_cluster.open_connection() as connection:
        connection.execute(
            f"""CREATE UNIQUE INDEX ON tickets (seat) WHERE departure < {bound};
            CREATE VIEW early_tickets AS SELECT * FROM tickets WHERE departure < {bound};
            CREATE TABLE bounds (bound timestamptz DEFAULT {bound}
                CHECK (bound = ANY ('{{"2030-01-02 00:00 Asia/Almaty"}}')))"""
        )
        fail_over_to_new_rules(ticket_cluster, tmp_path / "Asia/Almaty")
        assert query_value(connection, "SELECT count(*) FROM early_tickets") == 17
        insertion = "INSERT INTO bounds DEFAULT VALUES RETURNING bound = '2030-01-01 18:00+00'"
        assert query_value(connection, insertion)
        assert query_value(connection, "SELECT holdfast_check_table('tickets')") == 2000


@pytest.mark.parametrize(
    "bound",
    ["'20300102T000000Asia/Almaty'", r"""ANY ('{"2030-01-02 00:00 Asia\/Almaty"}')"""],
    ids=["after digits", "escaped"],
)
def test_stored_literal_keeps_its_instant_in_any_spelling(ticket_cluster, tmp_path, bound):
    with ticket_cluster.open_connection() as connection:
        connection.execute(f"CREATE VIEW early AS SELECT * FROM tickets WHERE departure < {bound}")
        fail_over_to_new_rules(ticket_cluster, tmp_path / "Asia/Almaty")
        assert query_value(connection, "SELECT count(*) FROM early") == 17


def switch_primary(cluster):
    run_command(cluster, "switchover", "--all")
    cluster.wait_until_in_sync()


def check_tickets_on_first_primary(cluster, connection):
    switch_primary(cluster)
    connection.execute("DELETE FROM tickets WHERE false")
    connection.execute("SELECT holdfast_check_table('tickets')")


@pytest.mark.parametrize(
    "statement",
    [
        "ALTER TABLE tickets ALTER seat TYPE bigint",
        "CREATE TABLE sold AS WITH deleted AS (DELETE FROM tickets WHERE seat < 50 RETURNING seat) "
        "SELECT * FROM deleted",
    ],
)
def test_ddl_under_other_zone_rules_outdates_the_index(ticket_cluster, tmp_path, statement):
    shutil.copy("/usr/share/zoneinfo/Etc/GMT-5", tmp_path / "Asia/Almaty")
    switch_primary(ticket_cluster)
    with ticket_cluster.open_connection() as connection:
        connection.execute(statement)
        check_tickets_on_first_primary(ticket_cluster, connection)


def test_copy_that_continues_under_other_zone_rules_outdates_the_index(ticket_cluster, tmp_path):
    shutil.copy("/usr/share/zoneinfo/Etc/GMT-5", tmp_path / "Asia/Almaty")
    lines = "5000\t2030-01-01 18:30+00\tAsia/Almaty\n" * 30000
    with ticket_cluster.open_connection() as connection:
        with connection.cursor().copy("COPY tickets FROM STDIN") as copy:
            primary = ticket_cluster.find_node("primary")
            byte_count = primary.fetch_status()["stream"]["byte_count"]
            copy.write(lines)
            wait_until(lambda: primary.fetch_status()["stream"]["byte_count"] > byte_count + 500000)
            switch_primary(ticket_cluster)
            copy.write(lines)
        check_tickets_on_first_primary(ticket_cluster, connection)
        assert query_value(connection, "SELECT count(*) FROM tickets") == 62000
