"""Distributed and copied tables, DDL, and the statements that are refused."""

import psycopg
import pytest
from distributed_database import SEAT_COUNT, fetch_owners
from postgres_tools import query_column, query_value
from psycopg import errors

CATALOG_DIGEST = """SELECT md5(string_agg(oid || name, ',' ORDER BY oid)) FROM (
    SELECT oid, relname::text AS name FROM pg_class UNION SELECT oid, typname::text FROM pg_type
    UNION SELECT oid, rolname::text FROM pg_roles) objects"""


def test_each_row_is_on_the_pair_of_its_key(database, connection):
    with connection.cursor().copy("COPY seats FROM STDIN") as copy:
        for number in range(20_000):
            copy.write_row((100 + number // 10, number % 10, "x" * 30))
    inserted = connection.execute(
        "INSERT INTO seats VALUES (1, 6), (2, 6), (3, 6), (4, 6) RETURNING service_id"
    )
    assert (inserted.rowcount, inserted.fetchall()) == (4, [(1,), (2,), (3,), (4,)])
    assert sum(database.query_each_pair("SELECT count(*) FROM seats")) == SEAT_COUNT + 20_004
    statement = "SELECT array_agg(DISTINCT holdfast_key_pair(service_id)) FROM seats"
    assert database.query_each_pair(statement) == [[1], [2], [3]]


def test_failed_copy_leaves_no_row(database, connection):
    for key in database.keys:
        with pytest.raises(errors.UniqueViolation), connection.cursor().copy(
            "COPY seats FROM STDIN"
        ) as copy:
            copy.write("".join(f"{number}\t9\t\n" for number in range(20)) + f"{key}\t1\t\n")
    assert sum(database.query_each_pair("SELECT count(*) FROM seats")) == SEAT_COUNT


@pytest.mark.parametrize(
    ("key_type", "key"),
    [("smallint", "n"), ("varchar(9)", "'k' || n"), ("uuid", "md5(n::text)::uuid")],
)
def test_distributing_a_table_divides_its_rows(database, connection, key_type, key):
    connection.execute("DROP TABLE seats")
    connection.execute(f"CREATE TABLE seats (key {key_type} PRIMARY KEY, n int)")
    rows = connection.execute(
        f"INSERT INTO seats SELECT {key}, n FROM generate_series(1, 30) n RETURNING *"
    ).fetchall()
    connection.execute("SELECT create_distributed_table('seats', 'key')")
    counts = database.query_each_pair("SELECT count(*) FROM seats")
    assert sum(counts) == 30 and min(counts) > 0
    for value, number in rows:
        assert connection.execute("SELECT n FROM seats WHERE key = %s", [value]).fetchall() == [
            (number,)
        ]


def test_lock_on_a_copied_row_excludes_sessions_of_every_pair(database, connection):
    connection.execute("INSERT INTO stations VALUES ('A')")
    with database.open_connection() as holder, holder.transaction():
        fetch_owners(holder, database.keys)
        holder.execute("SELECT FROM stations FOR UPDATE")
        for key in database.keys:
            fetch_owners(connection, [key])
            with pytest.raises(errors.LockNotAvailable):
                connection.execute("SELECT (SELECT code FROM stations FOR UPDATE NOWAIT)")
    update = "UPDATE stations SET opened = NULL FROM seats WHERE service_id = %s"
    assert [connection.execute(update, [key]).rowcount for key in database.keys] == [1] * 3


def test_copied_table_is_equal_on_every_pair_and_cascades_there(database):
    with database.open_connection() as connection:
        connection.execute(
            """DROP TABLE IF EXISTS notes;
               CREATE TABLE notes (
                   code text REFERENCES stations ON UPDATE CASCADE ON DELETE CASCADE,
                   weight float8 DEFAULT random());
               ALTER TABLE seats ADD FOREIGN KEY (owner) REFERENCES stations ON UPDATE CASCADE;
               INSERT INTO stations VALUES ('A'), ('B'), ('C');
               INSERT INTO notes VALUES ('A'), ('B'), ('B'), ('C');
               INSERT INTO stations VALUES ('A'), ('D')
               ON CONFLICT (code) DO UPDATE SET opened = NULL"""
        )
        assert connection.execute("UPDATE seats SET owner = 'A' WHERE seat = 1").rowcount == 60
        connection.execute("UPDATE stations SET code = 'Z' WHERE code = 'A'")
        connection.execute("DELETE FROM stations WHERE code = 'B'")
        assert fetch_owners(connection, database.keys) == ["Z"] * 3
        connection.execute(f"UPDATE seats SET owner = 'C' WHERE service_id = {database.keys[2]}")
        with pytest.raises(errors.ForeignKeyViolation):
            connection.execute("DELETE FROM stations WHERE code = 'C'")
        connection.execute("ALTER TABLE notes ADD seen timestamptz DEFAULT statement_timestamp()")
        assert query_column(connection, "SELECT code FROM notes ORDER BY 1") == ["C", "Z"]
    for table in ("stations", "notes"):
        copies = database.query_each_pair(
            f"SELECT string_agg(t::text, '' ORDER BY t::text) FROM {table} t"
        )
        assert len(set(copies)) == 1


def test_pairs_never_return_the_same_sequence_value(database, connection):
    connection.execute("CREATE SEQUENCE numbers INCREMENT 5 OWNED BY seats.seat")
    connection.execute("SELECT setval('numbers', 1000)")
    numbers = [
        number
        for key in database.keys * 2
        for number in query_column(
            connection, f"SELECT nextval('numbers') FROM seats WHERE service_id = {key}"
        )
    ]
    assert sorted(numbers) == list(range(1005, 1155, 5))
    assert query_value(connection, "SELECT last_value FROM numbers") == 1150


def test_statement_checks_foreign_keys_after_all_of_its_rows(connection):
    connection.execute("ALTER TABLE seats ADD FOREIGN KEY (owner) REFERENCES stations")
    connection.execute(
        """WITH station AS (INSERT INTO stations VALUES ('A'))
           INSERT INTO seats SELECT generate_series(1, 9), 9, 'A'"""
    )
    assert query_value(connection, "SELECT count(owner) FROM seats") == 9


def test_ddl_gives_every_pair_the_same_catalog_or_none(database):
    with database.open_connection() as connection:
        [initial_digest] = set(database.query_each_pair(CATALOG_DIGEST))
        connection.execute("BEGIN; CREATE INDEX ON seats (owner)")
        with pytest.raises(errors.CheckViolation):
            connection.execute(f"ALTER TABLE seats ADD CHECK (service_id <> {database.keys[2]})")
        connection.execute("COMMIT")
        assert set(database.query_each_pair(CATALOG_DIGEST)) == {initial_digest}
        connection.execute(
            """CREATE TYPE class AS ENUM ('first', 'second');
               ALTER TABLE seats ADD class class DEFAULT 'second', ALTER service_id TYPE bigint;
               CREATE ROLE agent LOGIN PASSWORD 'secret';
               GRANT SELECT ON seats TO agent"""
        )
        connection.execute("CREATE INDEX CONCURRENTLY ON seats (class)")
        [digest] = set(database.query_each_pair(CATALOG_DIGEST))
        assert digest != initial_digest
    for _ in range(6):
        with database.open_connection(user="agent", password="secret") as connection:
            assert fetch_owners(connection, database.keys) == [None] * 3
            with pytest.raises(errors.InsufficientPrivilege):
                connection.execute("INSERT INTO seats SELECT generate_series(1, 9), 9")


def test_policies_and_views_apply_on_every_pair(database):
    with database.open_connection() as connection:
        connection.execute(
            """CREATE ROLE clerk LOGIN PASSWORD 'secret';
               GRANT ALL ON seats TO clerk;
               ALTER TABLE seats ENABLE ROW LEVEL SECURITY;
               CREATE POLICY first_seat ON seats USING (seat = 1 AND current_user = 'clerk');
               CREATE VIEW free_seats AS SELECT * FROM seats WHERE owner IS NULL"""
        )
        row_count = query_value(connection, "SELECT count(*) FROM seats WHERE seat = 1")
        with database.open_connection(user="clerk", password="secret") as clerk:
            assert query_value(clerk, "SELECT count(*) FROM seats") == row_count
            assert query_column(clerk, "SELECT seat FROM seats") == [1] * row_count
            assert clerk.execute("UPDATE seats SET owner = 'Ada'").rowcount == row_count
            for key in database.keys:
                with pytest.raises(errors.InsufficientPrivilege):
                    clerk.execute(f"INSERT INTO seats SELECT unnest(ARRAY[{key}]), 9")
                update = f"UPDATE free_seats SET seat = 9 WHERE service_id = {key} AND seat = 2"
                assert connection.execute(update).rowcount == 1
        assert connection.execute("DELETE FROM free_seats WHERE seat = 9").rowcount == 3
        assert query_value(connection, "SELECT count(owner) FROM seats") == row_count


def test_unsupported_statements_are_refused(database):
    first, second, _ = database.keys
    update = f"UPDATE seats SET service_id = {second}, seat = 9 WHERE service_id = {first}"
    upsert = f"INSERT INTO seats VALUES ({first}, 9), ({second}, 9) ON CONFLICT DO NOTHING"
    messages_by_statement = {
        "DELETE FROM seats RETURNING seat": 'equality on shard key "service_id"',
        update: "changing the shard key",
        upsert: "needs several pairs",
        "CREATE UNIQUE INDEX ON seats (owner)": "lacks shard key",
        "ALTER TABLE seats DROP service_id": "dropping the shard key",
        "ALTER TABLE seats ALTER service_id TYPE numeric": "shard key",
        "CREATE TABLE t (a int, b int, FOREIGN KEY (a, b) REFERENCES seats)": "from copied table",
        "ALTER TABLE seats ALTER service_id TYPE text": "changing the shard key",
        "ALTER TABLE seats ALTER service_id TYPE int USING -service_id": "changing the shard key",
        "SELECT FROM seats, stations WHERE service_id = 1 FOR SHARE": "rows of a copied table",
        "SELECT txid_current()": "txid_current",
        "CREATE PUBLICATION feed FOR ALL TABLES": "PUBLICATION",
        "CREATE SUBSCRIPTION s CONNECTION '' PUBLICATION p WITH (connect = false)": "SUBSCRIPTION",
        "SELECT pg_create_logical_replication_slot('feed', 'pgoutput')": "replication slot",
        "SELECT pg_export_snapshot()": "pg_export_snapshot",
        "SELECT (SELECT count(*) FROM pg_locks)": "pg_locks",
        "SELECT last_value FROM pg_sequences": "last_value",
        "INSERT INTO stations VALUES ('A'); ALTER TABLE stations ADD id serial": "volatile values",
        "BEGIN; PREPARE TRANSACTION 'sale'": "PREPARE TRANSACTION",
    }
    with database.open_connection() as connection:
        for statement, message in messages_by_statement.items():
            with pytest.raises(errors.FeatureNotSupported, match=message):
                connection.execute(statement)
    with pytest.raises(psycopg.OperationalError, match="replication connection"):
        database.open_connection(replication="database")
    assert sum(database.query_each_pair("SELECT count(*) FROM seats")) == SEAT_COUNT


def test_connection_to_one_pair_only_reads(database):
    with database.open_pair_connection(1) as connection:
        for statement in ("DELETE FROM seats", "BEGIN READ WRITE; CREATE TABLE t ()"):
            with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
                connection.execute(statement)
        connection.execute("ROLLBACK")
        assert query_value(connection, "SELECT holdfast_shard_key('seats')") == "service_id"


def test_routine_runs_on_the_pair_of_its_statements(database):
    first, second, _ = database.keys
    with database.open_connection() as connection:
        connection.execute(
            """CREATE OR REPLACE FUNCTION add_seat(key int, number int) RETURNS bigint AS $$
               BEGIN
                   INSERT INTO stations VALUES (key || '/' || number);
                   INSERT INTO seats VALUES (key, number);
                   RETURN (SELECT count(*) FROM seats WHERE service_id = key);
               EXCEPTION WHEN unique_violation THEN RETURN 0;
               END $$ LANGUAGE plpgsql;
               DO $$ BEGIN
                   ALTER TABLE seats ADD fare int DEFAULT 7;
                   BEGIN
                       DROP TABLE stations;
                       RAISE 'undo';
                   EXCEPTION WHEN OTHERS THEN END;
               END $$"""
        )
        for key in database.keys:
            assert query_column(connection, f"SELECT add_seat({key}, generate_series(5, 7))") == [
                0,
                6,
                7,
            ]
        with pytest.raises(errors.FeatureNotSupported, match="needs several pairs"):
            connection.execute(f"SELECT add_seat({first}, 8), add_seat({second}, 8)")
        assert query_value(connection, "SELECT sum(fare) FROM seats") == 7 * (SEAT_COUNT + 6)
    assert database.query_each_pair("SELECT count(*) FROM stations") == [6, 6, 6]


def test_refused_prepare_releases_the_locks_of_every_pair(database):
    with database.open_connection() as holder, database.open_connection() as rival:
        holder.execute("BEGIN; UPDATE seats SET owner = 'Ada'")
        with pytest.raises(errors.FeatureNotSupported):
            holder.execute("PREPARE TRANSACTION 'sale'")
        rival.execute("SET lock_timeout = '10s'")
        assert rival.execute("UPDATE seats SET owner = 'Bob' WHERE owner IS NULL").rowcount == 300
        assert holder.execute("SELECT DISTINCT owner FROM seats").fetchall() == [("Bob",)]
