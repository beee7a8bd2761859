"""Triggers, notifications, partitions, derived tables and dumps of a distributed database."""

import pytest
from distributed_database import SEAT_COUNT, sell_seat
from postgres_tools import query_column, query_value, receive_payloads, run_psql, run_tool
from psycopg import errors

TRIGGERS = """
    CREATE SCHEMA app;
    CREATE TABLE app.history (service_id int NOT NULL, owner text);
    SELECT create_distributed_table('app.history', 'service_id');
    CREATE FUNCTION app.capitalize() RETURNS trigger LANGUAGE plpgsql AS
        $$BEGIN NEW.owner = upper(NEW.owner); RETURN NEW; END$$;
    CREATE FUNCTION app.record_sale() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
        INSERT INTO app.history VALUES (NEW.service_id, NEW.owner);
        PERFORM pg_notify('sales', NEW.service_id::text);
        RETURN NULL; END$$;
    CREATE FUNCTION app.add_station() RETURNS trigger LANGUAGE plpgsql AS
        $$BEGIN INSERT INTO stations VALUES (TG_OP); RETURN NULL; END$$;
    CREATE TRIGGER capitalize BEFORE INSERT OR UPDATE ON seats
        FOR EACH ROW EXECUTE FUNCTION app.capitalize();
    CREATE TRIGGER record_sale AFTER INSERT OR UPDATE ON seats
        FOR EACH ROW EXECUTE FUNCTION app.record_sale()"""
PARTITIONS = """
    CREATE TABLE app.scans (day int, service_id int, seat int, PRIMARY KEY (day, service_id))
        PARTITION BY RANGE (day);
    CREATE TABLE app.early PARTITION OF app.scans FOR VALUES FROM (0) TO (3);
    INSERT INTO app.scans SELECT day, key, 1 FROM generate_series(1, 2) day,
        generate_series(1, 60) key;
    SELECT create_distributed_table('app.scans', 'service_id');
    CREATE TABLE app.late PARTITION OF app.scans FOR VALUES FROM (3) TO (10);
    ALTER TABLE app.scans ADD FOREIGN KEY (service_id, seat) REFERENCES seats"""


@pytest.fixture(autouse=True)
def create_triggers(database):
    with database.open_connection() as connection:
        connection.execute(TRIGGERS)
        yield
        connection.execute("DROP SCHEMA app CASCADE")


def test_row_triggers_fire_once(database, connection):
    sell_seat(connection, database.keys[2], "keyed")
    connection.execute("UPDATE seats SET owner = 'keyless' WHERE seat = 2")
    connection.execute("INSERT INTO seats SELECT generate_series(1, 30), 6, 'inserted'")
    with connection.cursor().copy("COPY seats FROM STDIN") as copy:
        for key in range(20):
            copy.write_row([key, 7, "copied"])
    expected = {"KEYED": 1, "KEYLESS": 60, "INSERTED": 30, "COPIED": 20}
    shard = query_value(connection, f"SELECT holdfast_key_shard({database.keys[2]})")
    for pair_number in (1, 3):
        connection.execute(f"SELECT holdfast_move_shards({shard}, {shard}, {pair_number})")
    for table in ("seats", "app.history"):
        query = f"SELECT owner, count(*) FROM {table} WHERE owner IS NOT NULL GROUP BY 1"
        assert dict(connection.execute(query).fetchall()) == expected


def test_statement_triggers_fire_once_or_are_refused(database, connection):
    connection.execute(
        "CREATE TRIGGER log AFTER INSERT OR DELETE ON seats EXECUTE FUNCTION app.add_station()"
    )
    connection.execute("INSERT INTO seats SELECT generate_series(1, 30), 6")
    with pytest.raises(errors.FeatureNotSupported, match="shard key"):
        connection.execute("DELETE FROM seats")
    connection.execute(f"DELETE FROM seats WHERE service_id = {database.keys[1]}")
    assert query_column(connection, "SELECT code FROM stations ORDER BY 1") == ["DELETE", "INSERT"]


@pytest.mark.parametrize(
    ("statement", "message"),
    [
        (
            "CREATE TRIGGER log AFTER TRUNCATE ON seats EXECUTE FUNCTION app.add_station()",
            "TRUNCATE",
        ),
        (
            """CREATE CONSTRAINT TRIGGER log AFTER UPDATE ON seats INITIALLY DEFERRED
                   FOR EACH ROW EXECUTE FUNCTION app.add_station();
               UPDATE seats SET owner = 'Ada' WHERE service_id = 1 AND seat = 1""",
            "deferred trigger",
        ),
        (
            """INSERT INTO stations VALUES ('A');
               ALTER TABLE seats ADD code text DEFAULT 'A' REFERENCES stations ON DELETE SET NULL;
               DELETE FROM stations""",
            "foreign key action",
        ),
        ("CREATE TABLE app.child () INHERITS (stations)", "inheritance"),
        (
            PARTITIONS
            + """; CREATE TABLE app.other (LIKE app.scans);
            ALTER TABLE app.scans ATTACH PARTITION app.other DEFAULT""",
            "shard key differs|from copied table",
        ),
    ],
)
def test_unsupported_uses_are_refused(database, statement, message):
    with database.open_connection() as connection:
        with pytest.raises(errors.FeatureNotSupported, match=message):
            connection.execute(statement)
        assert query_value(connection, "SELECT count(*) FROM stations") == 0


def test_listener_gets_the_committed_notifications_of_every_pair(database, connection):
    with database.open_connection() as listener:
        with listener.transaction():
            listener.execute("LISTEN sales")
            listener.execute(f"SELECT * FROM seats WHERE service_id = {database.keys[1]}")
        with connection.transaction(force_rollback=True):
            sell_seat(connection, database.keys[1], "Ada")
        for key in database.keys:
            sell_seat(connection, key, "Ada")
        assert receive_payloads(listener, str(key)) == list(map(str, database.keys))
        connection.execute("UPDATE seats SET owner = 'Ada' WHERE seat = 2")
        connection.execute("NOTIFY sales, 'end'")
        assert sorted(map(int, receive_payloads(listener, "end")[:-1])) == list(range(1, 61))


def test_partitions_share_the_shard_key(database):
    with database.open_connection() as connection:
        connection.execute(PARTITIONS)
        connection.execute("INSERT INTO app.scans SELECT 4, service_id, 2 FROM seats GROUP BY 2")
        with pytest.raises(errors.ForeignKeyViolation):
            connection.execute("INSERT INTO app.scans SELECT 5, generate_series(1, 61), 1")
        assert connection.execute("UPDATE app.scans SET day = 7 WHERE day = 1").rowcount == 60
        assert query_value(connection, "SELECT count(*) FROM app.late") == 120
        for key in database.keys:
            query = f"SELECT day FROM app.scans WHERE service_id = {key} ORDER BY 1"
            assert query_column(connection, query) == [2, 4, 7]


def test_create_table_as_makes_equal_copies(database, connection):
    for query, row_count in [
        ("SELECT seat, random() FROM seats", SEAT_COUNT),
        (f"SELECT seat, random() FROM seats WHERE service_id = {database.keys[2]}", 5),
        ("SELECT seat, count(*) FROM seats GROUP BY 1", 5),
        ("SELECT 1, random()", 1),
    ]:
        connection.execute("DROP TABLE IF EXISTS app.report")
        assert (
            connection.execute(f"CREATE TABLE app.report (a, b) AS {query}").rowcount == row_count
        )
        connection.execute("CREATE TABLE IF NOT EXISTS app.report AS SELECT 1 / 0")
        [values, *other_values] = database.query_each_pair("SELECT array_agg(b) FROM app.report")
        assert len(values) == row_count and other_values == [values, values]


def test_dump_restores_the_distribution(database, tmp_path):
    uri, path = database.cluster.uri, tmp_path / "dump.sql"
    query = "SELECT count(*) FROM app.scans"
    with database.open_connection() as connection:
        connection.execute(PARTITIONS)
        expected_counts = database.query_each_pair(query)
        path.write_text(run_tool("pg_dump", "--schema=app", uri))
        connection.execute("DROP SCHEMA app CASCADE")
    run_psql(uri, "--file", path)
    assert database.query_each_pair(query) == expected_counts and sum(expected_counts) == 120


def test_merge_and_set_role_follow_the_key(database):
    merge = """MERGE INTO seats USING (SELECT 9 AS seat) new
               ON service_id = %(key)s AND seats.seat = new.seat
               WHEN MATCHED THEN UPDATE SET owner = current_user
               WHEN NOT MATCHED THEN INSERT VALUES (%(key)s, new.seat)"""
    with database.open_connection() as connection, connection.transaction(force_rollback=True):
        connection.execute(
            """CREATE ROLE agents; CREATE ROLE ada IN ROLE agents;
               GRANT USAGE ON SCHEMA app TO agents; GRANT ALL ON seats, app.history TO agents;
               SET LOCAL ROLE ada"""
        )
        for key in database.keys * 2:
            assert connection.execute(merge, {"key": key}).rowcount == 1
        assert query_column(connection, "SELECT owner FROM seats WHERE seat = 9") == ["ADA"] * 3
