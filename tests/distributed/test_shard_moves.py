"""Shards and pairs change while applications run."""

import itertools
import subprocess
import threading
from collections import Counter
from contextlib import ExitStack, contextmanager

import pytest
from distributed_database import (
    SCHEMA,
    SEAT_COUNT,
    Database,
    fetch_owners,
    make_cluster_options,
    sell_seat,
)
from holdfast_tools.cluster import HOLDFAST_PROGRAM, run_cluster, run_holdfast, wait_until
from postgres_tools import query_column, query_value, start_call
from psycopg import errors
from recovery_tools import run_command

MOVE_KEY = "SELECT holdfast_move_shards(holdfast_key_shard({0}), holdfast_key_shard({0}), {1})"


@pytest.fixture(scope="module")
def movable_cluster(tmp_path_factory):
    options = make_cluster_options(3, spares=0)
    with run_cluster(tmp_path_factory.mktemp("moves"), **options) as cluster:
        yield cluster


@pytest.fixture
def database(movable_cluster):
    database = Database(movable_cluster)
    yield database
    database.wait_until_unlocked()
    database.check_pairs()


def add_options(cluster, arguments):
    options = [
        "--data-dir",
        cluster.directory,
        "--password-file",
        cluster.directory / "secrets/password",
    ]
    return [*arguments[:2], "rail", *options, *arguments[2:]]


def run_database_command(cluster, *arguments, expected_error=None):
    result = run_holdfast(*add_options(cluster, arguments))
    assert result.returncode == (1 if expected_error else 0), result.stderr
    assert (expected_error or "") in result.stderr
    return result.stdout


def test_move_waits_for_200_open_bookings(database):
    key, other_key = database.keys[:2]
    with ExitStack() as stack:
        connections = [stack.enter_context(database.open_connection()) for _ in range(201)]
        late_buyer = connections.pop()
        late_buyer.execute(
            "INSERT INTO seats SELECT key, seat FROM unnest(%s) key, generate_series(6, 201) seat",
            [[key, other_key]],
        )
        for seat, connection in enumerate(connections, 1):
            connection.execute("BEGIN")
            sell_seat(connection, key, "Ada", seat)
        move = start_call(
            run_database_command, database.cluster, "shard", "move", f"--key={key}", "--to=pair3"
        )
        database.wait_for_waiters(0, 1)
        late_sale = start_call(sell_seat, late_buyer, key, "Ada", 201)
        database.wait_for_waiters(0, 2)
        for seat, connection in enumerate(connections, 1):
            sell_seat(connection, other_key, "Ada", seat)
            assert fetch_owners(connection, [key], seat) == ["Ada"]
            connection.execute("COMMIT")
        assert "are on pair3" in move.result(timeout=30)
        late_sale.result(timeout=30)
    database.wait_until_unlocked()
    assert database.query_each_pair("SELECT count(owner) FROM seats") == [0, 200, 201]


def test_move_keeps_rows_indexes_and_references(database):
    key = database.keys[1]
    with database.open_connection() as connection, database.open_connection() as reader:
        connection.execute(
            f"""INSERT INTO stations VALUES ('A');
            CREATE TABLE scans (service_id int NOT NULL, seat int,
                                code text REFERENCES stations, note text);
            SELECT create_distributed_table('scans', 'service_id');
            ALTER TABLE scans ADD FOREIGN KEY (service_id, seat) REFERENCES seats ON DELETE CASCADE;
            CREATE INDEX ON scans (note);
            INSERT INTO scans SELECT CASE number % 2 WHEN 0 THEN {key} ELSE 1 + number % 60 END,
                1, 'A', repeat(md5(number::text), 8) FROM generate_series(1, 30000) number"""
        )
        keyed_digest = (
            f"SELECT md5(string_agg(note, '' ORDER BY note)) FROM scans WHERE service_id = {key}"
        )
        expected_digest = query_value(connection, keyed_digest)
        reader.execute("BEGIN READ ONLY DEFERRABLE; SELECT 1 FROM stations")
        for pair_number in (3, 1):
            connection.execute(MOVE_KEY.format(key, pair_number))
            assert query_value(connection, f"SELECT holdfast_key_pair({key})") == pair_number
            for client in (connection, reader):
                assert query_value(client, keyed_digest) == expected_digest
                assert query_value(client, "SELECT count(*) FROM scans") == 30000
        reader.execute("COMMIT")
        assert database.query_each_pair(keyed_digest) == [expected_digest, None, None]
        assert sum(database.query_each_pair("SELECT holdfast_check_table('scans')")) == 30000
        # Each pair has numbered rows without a primary key, and now sends some to the others.
        for first_key in database.keys:
            rows = ",".join(f"({row_key})" for row_key in [first_key, *database.keys])
            connection.execute(f"INSERT INTO scans VALUES {rows}")
        assert query_value(connection, "SELECT count(*) FROM scans") == 30012
        connection.execute("DROP TABLE scans")


@pytest.mark.parametrize("command", ["COMMIT", "ROLLBACK"])
def test_statements_wait_for_an_open_move(database, command):
    key, other_key = database.keys[:2]
    statements = [
        f"INSERT INTO seats VALUES ({other_key}, 6), ({key}, 6)",
        f"INSERT INTO seats VALUES ({database.keys[2]}, 7), ({key}, 7)",
        f"INSERT INTO seats VALUES ({key}, 8) ON CONFLICT DO NOTHING",
        f"DO $$BEGIN DELETE FROM seats WHERE service_id = {key} AND seat = 1; END$$",
    ]
    with ExitStack() as stack:
        mover = stack.enter_context(database.open_connection())
        mover.execute("BEGIN;" + MOVE_KEY.format(key, 2))
        calls = [
            start_call(stack.enter_context(database.open_connection()).execute, statement)
            for statement in statements
        ]
        database.wait_for_waiters(0, len(calls))
        mover.execute(command)
        assert [call.result(timeout=20).rowcount for call in calls] == [2, 2, 1, -1]
        query = f"SELECT seat FROM seats WHERE service_id = {key} ORDER BY seat"
        assert query_column(mover, query) == list(range(2, 9))
        assert query_value(mover, "SELECT count(*) FROM seats") == SEAT_COUNT + 4


def test_move_includes_a_partition_that_it_has_waited_for(database):
    key = database.keys[0]
    with database.open_connection() as mover, database.open_connection() as owner:
        owner.execute(
            """CREATE TABLE scans (service_id int NOT NULL, day int) PARTITION BY LIST (day);
               SELECT create_distributed_table('scans', 'service_id')"""
        )
        owner.execute("BEGIN; CREATE TABLE monday PARTITION OF scans DEFAULT")
        owner.execute("INSERT INTO scans VALUES (%s, 1)", [key])
        move = start_call(mover.execute, MOVE_KEY.format(key, 2))
        database.wait_for_waiters(0, 1)
        owner.execute("COMMIT")
        move.result(timeout=20)
        assert query_column(owner, f"SELECT day FROM scans WHERE service_id = {key}") == [1]
        owner.execute("DROP TABLE scans")


def test_killed_command_moves_nothing_and_can_be_repeated(database):
    key = database.keys[0]
    arguments = ["shard", "move", f"--key={key}", "--to=pair2", "--max-wait=1m"]
    with database.open_connection() as buyer:
        buyer.execute("BEGIN")
        sell_seat(buyer, key, "Ada")
        with subprocess.Popen(
            [HOLDFAST_PROGRAM, *add_options(database.cluster, arguments)]
        ) as command:
            try:
                database.wait_for_waiters(0, 1)
            finally:
                command.kill()
        buyer.execute("COMMIT")
        sell_seat(buyer, key, "Bob", seat=2)
        assert database.query_each_pair("SELECT count(owner) FROM seats") == [2, 0, 0]
        run_database_command(database.cluster, *arguments)
        assert database.query_each_pair("SELECT count(owner) FROM seats") == [0, 2, 0]


def test_move_is_the_victim_of_its_deadlocks(database):
    with database.open_connection() as mover, database.open_connection() as buyer:
        key = database.keys[0]
        buyer.execute("BEGIN; SELECT count(*) FROM seats")
        move = start_call(mover.execute, MOVE_KEY.format(key, 2))
        database.wait_for_waiters(0, 1)
        sell_seat(buyer, key, "Ada")
        buyer.execute("COMMIT")
        assert isinstance(move.exception(timeout=20), errors.DeadlockDetected)


def test_invalid_changes_are_refused(database):
    with database.open_connection() as connection:
        for statement, error in [
            ("SELECT holdfast_move_shards(0, 16384, 1)", errors.InvalidParameterValue),
            ("SELECT holdfast_move_shards(2, 1, 1)", errors.InvalidParameterValue),
            ("SELECT holdfast_move_shards(0, 0, 4)", errors.ObjectNotInPrerequisiteState),
            ("SELECT holdfast_remove_pair(2)", errors.ObjectNotInPrerequisiteState),
            ("SELECT holdfast_activate_pair(4)", errors.ObjectNotInPrerequisiteState),
            (
                "DO $$BEGIN PERFORM holdfast_move_shards(0, 0, 2); END$$",
                errors.ActiveSqlTransaction,
            ),
            (
                "SELECT holdfast_move_shards(n, n, 2) FROM generate_series(0, 1) n",
                errors.ActiveSqlTransaction,
            ),
        ]:
            with pytest.raises(error):
                connection.execute(statement)
        assert query_value(connection, "SELECT holdfast_shard_pair(0)") == 1
    run_database_command(
        database.cluster, "shard", "move", "--shards=1", "--to=other", expected_error="no part of"
    )


@contextmanager
def run_sales(cluster):
    """Sell journeys and add stations meanwhile. No statement may fail."""
    is_stopping = threading.Event()

    def sell_journeys(seat):
        with cluster.open_connection(
            user="clerk", password="secret", prepare_threshold=seat % 2 or None, dbname="rail"
        ) as connection:
            for count in itertools.count():
                if is_stopping.wait(0.005):
                    return count
                with connection.transaction():
                    for key in sorted([1 + count % 30, 31 + count * 7 % 30]):
                        sell_seat(connection, key, str(count), seat)
                    connection.execute("INSERT INTO sales VALUES (%s), (%s)", [count, -count])
                    connection.execute("INSERT INTO stations VALUES (%s)", [f"{seat} {count}"])

    calls = [start_call(sell_journeys, seat) for seat in range(1, 5)]
    try:
        yield
    finally:
        is_stopping.set()
    journey_count = sum(call.result(timeout=30) for call in calls)
    with cluster.open_connection(dbname="rail") as connection:
        assert query_value(connection, "SELECT count(DISTINCT id) FROM sales") == 2 * journey_count
        assert query_value(connection, "SELECT last_value FROM sales_id_seq") >= query_value(
            connection, "SELECT max(id) FROM sales"
        )
        for key in range(1, 61):
            query = f"""SELECT count(*) FROM seats, stations
                        WHERE service_id = {key} AND seat = 1 AND code < 'A'"""
            assert query_value(connection, query) == journey_count > 0


def test_pairs_join_and_leave_under_load(create_cluster):
    cluster = create_cluster(pairs=3, buffer_pool="64MB")
    run_database_command(cluster, "database", "create", "--pairs", "pair1", "pair2")
    idle_connections = [cluster.open_connection(dbname="rail") for _ in range(8)]
    idle_connections[0].execute(
        f"""{SCHEMA};
        INSERT INTO stations SELECT 'A' || repeat(md5(n::text), 8) FROM generate_series(1, 9000) n;
        CREATE TABLE sales (key int NOT NULL, id serial);
        SELECT create_distributed_table('sales', 'key');
        CREATE USER clerk PASSWORD 'secret';
        GRANT ALL ON seats, stations, sales TO clerk"""
    )

    def count_shards():
        counts = Counter()
        for line in run_database_command(cluster, "shard", "list").splitlines()[1:]:
            first, last, pair_name = line.split()
            counts[pair_name] += int(last) - int(first) + 1
        return counts

    with run_sales(cluster):
        for _ in range(2):
            run_database_command(cluster, "database", "add-pair", "--pair=pair3")
        rebalance = start_call(run_database_command, cluster, "database", "rebalance")
        wait_until(lambda: count_shards()["pair3"] > 0)
        for pair_index in (0, 2):
            cluster.kill_node("primary", pair_index)
        rebalance.result(timeout=60)
        assert sorted(count_shards().values()) == [5461, 5461, 5462]
        run_database_command(cluster, "database", "drain-pair", "--pair=pair2")
        assert count_shards() == {"pair1": 8192, "pair3": 8192}
        run_command(cluster, "pair", "delete", "pair2", "--force")
    for connection in idle_connections:
        assert query_value(connection, "SELECT count(*) FROM seats") == SEAT_COUNT


def test_closed_cursor_releases_its_pair(create_cluster):
    database = Database(create_cluster(**make_cluster_options(2, spares=0)))
    query = f"SELECT * FROM seats WHERE service_id = {database.keys[1]}"
    with ExitStack() as stack:
        connections = []
        for ending in ["CLOSE export", "DISCARD ALL"]:
            connection = stack.enter_context(database.open_connection())
            connection.execute(f"DECLARE export CURSOR WITH HOLD FOR {query}")
            sell_seat(connection, database.keys[0], "Ada")
            assert len(connection.execute("FETCH 2 FROM export").fetchall()) == 2
            sell_seat(connection, database.keys[0], "Bob")
            connection.execute(ending)
            connections.append(connection)
        run_database_command(database.cluster, "database", "drain-pair", "--pair=pair2")
        run_command(database.cluster, "pair", "delete", "pair2", "--force")
        for connection in connections:
            assert query_value(connection, "SELECT count(*) FROM seats") == SEAT_COUNT


def test_removed_pair_has_no_later_commit_point(create_cluster):
    """A snapshot of all pairs would not pause that commit, and could show a part of it."""
    database = Database(create_cluster(**make_cluster_options(3, spares=0)))
    with ExitStack() as stack:
        administrator, *buyers, blocker = [
            stack.enter_context(database.open_connection()) for _ in range(4)
        ]
        administrator.execute(
            """CREATE TABLE scans (service_id int NOT NULL, seat int);
               SELECT create_distributed_table('scans', 'service_id');
               ALTER TABLE scans ADD FOREIGN KEY (service_id, seat) REFERENCES seats
                   INITIALLY DEFERRED"""
        )
        query = f"SELECT seat FROM seats WHERE service_id = {database.keys[2]}"
        for buyer in buyers:
            buyer.execute(f"DECLARE third_pair CURSOR WITH HOLD FOR {query}")
        run_database_command(
            database.cluster, "shard", "move", "--shards=10000-16383", "--to=pair2"
        )
        for seat, buyer in enumerate(buyers, 1):
            buyer.execute("BEGIN")
            for key in database.keys[:2]:
                sell_seat(buyer, key, "Ada", seat)
            buyer.execute("INSERT INTO scans VALUES (%s, 5)", database.keys[:1])
            buyer.execute("FETCH third_pair")  # That pair now coordinates, without a lock.
        blocker.execute("BEGIN")
        blocker.execute("DELETE FROM seats WHERE service_id = %s AND seat = 5", database.keys[:1])
        commit = start_call(buyers[0].execute, "COMMIT")
        database.wait_for_waiters(0, 1)
        removal = start_call(administrator.execute, "SELECT holdfast_remove_pair(3)")
        count_waiters = "SELECT count(*) FROM pg_locks WHERE NOT granted"
        wait_until(lambda: removal.done() or database.query_pair(2, count_waiters) == 1)
        assert commit.done() or not removal.done()
        blocker.execute("ROLLBACK")
        commit.result(timeout=20)
        removal.result(timeout=20)
        with pytest.raises(errors.TransactionRollback, match="has left the database"):
            buyers[1].execute("COMMIT")
        assert fetch_owners(administrator, database.keys[:2], seat=1) == ["Ada", "Ada"]
        assert fetch_owners(administrator, database.keys[:2], seat=2) == [None, None]
