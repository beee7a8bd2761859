"""Which DDL fails a statement that has already taken its snapshot or read the catalog."""

import time

import psycopg
import pytest
from holdfast_tools.cluster import run_cluster
from postgres_tools import query_value, start_call

SCHEMA = """CREATE SCHEMA rail; GRANT USAGE ON SCHEMA rail TO app;
    CREATE TYPE rail.class AS ENUM ('first', 'second');
    CREATE TABLE rail.trips (id int PRIMARY KEY, origin text);
    CREATE TABLE rail.bookings (
        seat int, trip_id int REFERENCES rail.trips ON DELETE CASCADE, class rail.class);
    CREATE TABLE rail.reports (id int);
    GRANT INSERT ON rail.bookings TO app; GRANT ALL ON rail.trips TO app;
    INSERT INTO rail.trips VALUES (1)"""
INSERT_BOOKING = "INSERT INTO bookings VALUES (7, 1, 'first')"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), spares=0) as cluster:
        with cluster.open_connection() as admin:
            admin.execute("CREATE USER app PASSWORD 'app'")
        yield cluster


@pytest.fixture
def sessions(cluster):
    """The administrator's session, and that of a role whose transaction has its snapshot."""
    with cluster.open_connection() as admin:
        admin.execute(SCHEMA)
        with cluster.open_connection(user="app", password="app") as app:
            app.execute("SET search_path = rail; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
            yield admin, app
            app.execute("ROLLBACK")
        admin.execute("DROP SCHEMA rail CASCADE")


@pytest.mark.parametrize(
    "statement",
    [
        "GRANT DELETE ON rail.reports TO app",
        "GRANT SELECT ON rail.reports TO PUBLIC",
        "CREATE INDEX CONCURRENTLY ON rail.trips (origin)",
        "ALTER TABLE rail.trips ADD destination text DEFAULT 'Bern' CHECK (destination <> '')",
        "ALTER TABLE rail.reports ADD FOREIGN KEY (id) REFERENCES rail.trips",
        "ALTER TABLE rail.trips RENAME origin TO source",
        "ALTER TABLE rail.trips ALTER origin SET DEFAULT 'Bern'",
        "UPDATE rail.trips SET origin = ''; ALTER TABLE rail.trips ALTER origin SET NOT NULL",
        "ALTER TYPE rail.class ADD VALUE 'sleeper' BEFORE 'second'",
        "COMMENT ON TABLE rail.bookings IS 'sold seats'",
        "CREATE VIEW rail.seats AS SELECT seat FROM rail.bookings",
    ],
)
def test_write_succeeds_after_unrelated_ddl(sessions, statement):
    admin, app = sessions
    admin.execute(statement)
    app.execute(INSERT_BOOKING)
    app.execute("SAVEPOINT booked")
    with pytest.raises(psycopg.errors.ForeignKeyViolation):
        app.execute("INSERT INTO bookings VALUES (8, 2)")
    app.execute("ROLLBACK TO booked; COMMIT")
    assert query_value(admin, "SELECT holdfast_check_table('rail.bookings')") == 1


@pytest.mark.parametrize(
    "statement, sqlstate",
    [
        ("COMMENT ON TABLE rail.bookings IS 'sold seats'", None),
        ("ALTER TYPE rail.class ADD VALUE 'sleeper'", None),
        ("CREATE INDEX ON rail.bookings (seat)", "40001"),
    ],
)
def test_cascade_fails_only_after_ddl_that_concerns_it(sessions, statement, sqlstate):
    admin, app = sessions
    app.execute(INSERT_BOOKING + "; COMMIT; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    admin.execute(statement)
    try:
        app.execute("DELETE FROM trips")
    except psycopg.Error as error:
        assert error.sqlstate == sqlstate
    else:
        assert sqlstate is None


@pytest.mark.parametrize(
    "statement", ["GRANT DELETE ON rail.reports TO app", "CREATE INDEX ON rail.trips (origin)"]
)
def test_copy_succeeds_after_unrelated_ddl(sessions, statement):
    admin, app = sessions
    admin.execute(statement)
    with app.cursor().copy("COPY bookings (seat) FROM STDIN") as copy:
        copy.write("7\n")


@pytest.mark.parametrize(
    "statement, sqlstate",
    [
        ("CREATE INDEX ON rail.bookings (seat)", "40001"),
        ("ALTER TABLE rail.bookings ADD CHECK (seat > 7)", "40001"),
        ("ALTER TABLE rail.trips ALTER id TYPE bigint", "40001"),
        ("REVOKE USAGE ON SCHEMA rail FROM app", "40001"),
        ("REVOKE INSERT ON rail.bookings FROM app", "42501"),
    ],
)
def test_write_fails_after_ddl_that_concerns_it(sessions, statement, sqlstate):
    admin, app = sessions
    admin.execute(statement)
    with pytest.raises(psycopg.Error) as failure:
        app.execute(INSERT_BOOKING)
    assert failure.value.sqlstate == sqlstate


def test_write_fails_after_a_grant_of_an_earlier_schema_in_the_path(sessions):
    admin, app = sessions
    admin.execute("CREATE SCHEMA tenant; CREATE TABLE tenant.bookings (seat int)")
    app.execute("ROLLBACK; SET search_path = tenant, rail")
    app.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    admin.execute("GRANT USAGE ON SCHEMA tenant TO app")
    with pytest.raises(psycopg.errors.SerializationFailure):
        app.execute("INSERT INTO bookings VALUES (7)")


def test_table_that_is_replaced_during_the_binding_is_found(cluster):
    with cluster.open_connection() as admin, cluster.open_connection() as reader:
        admin.execute("CREATE TABLE fares AS SELECT 1 AS price")
        # The name is read first, and the definition after the slow input of the long literal.
        times = "{" + "2020-01-01 10:00 Europe/Berlin," * 500_000 + "null}"
        query = f"SELECT price FROM (SELECT 'fares'::regclass, '{times}'::timestamptz[]) s, fares"
        reader.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
        future = start_call(query_value, reader, query)
        time.sleep(0.5)
        admin.execute("DROP TABLE fares; CREATE TABLE fares AS SELECT 1 AS price")
        assert future.result() == 1


def test_write_continues_after_a_column_of_a_referenced_table_is_dropped(sessions):
    admin, app = sessions
    admin.execute("ALTER TABLE rail.trips DROP origin")
    assert app.execute(INSERT_BOOKING).rowcount == 1


@pytest.mark.parametrize(
    "statement",
    [
        "ALTER TABLE rail.fares ALTER price TYPE bigint USING price + 1",
        "ALTER TABLE rail.fares RENAME TO old_fares; CREATE TABLE rail.fares (price text)",
        "CREATE TABLE rail.high_fares PARTITION OF rail.fares DEFAULT",
        "ALTER TABLE rail.fares DETACH PARTITION rail.low_fares",
        "TRUNCATE rail.fares",
    ],
)
def test_write_reads_its_snapshot_of_a_changed_table(sessions, statement):
    admin, app = sessions
    admin.execute(
        """CREATE TABLE rail.fares (code int, price int) PARTITION BY LIST (code);
        CREATE TABLE rail.low_fares PARTITION OF rail.fares FOR VALUES IN (1);
        INSERT INTO rail.fares VALUES (1, 7); GRANT SELECT ON rail.fares TO app"""
    )
    app.execute("COMMIT; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    admin.execute(statement)
    app.execute("INSERT INTO bookings (seat) SELECT price FROM fares; COMMIT")
    assert admin.execute("SELECT seat FROM rail.bookings").fetchall() == [(7,)]


def test_write_fails_after_a_rewrite_of_a_table_that_it_reads_and_references(sessions):
    admin, app = sessions
    admin.execute("ALTER TABLE rail.trips ALTER id TYPE bigint")
    with pytest.raises(psycopg.errors.SerializationFailure):
        app.execute("INSERT INTO bookings SELECT 7, id FROM trips")


def test_write_reads_its_snapshot_through_an_index_that_has_been_dropped(sessions):
    admin, app = sessions
    admin.execute(
        """CREATE TABLE rail.fares (code int UNIQUE, price int NOT NULL);
        INSERT INTO rail.fares SELECT n, n FROM generate_series(1, 2000) n;
        GRANT SELECT ON rail.fares TO app"""
    )
    app.execute("COMMIT; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    admin.execute(
        """ALTER TABLE rail.fares DROP CONSTRAINT fares_code_key, ALTER price DROP NOT NULL;
        UPDATE rail.fares SET code = 7, price = NULL"""
    )
    app.execute("INSERT INTO bookings (seat) SELECT price FROM fares WHERE code = 7; COMMIT")
    assert admin.execute("SELECT seat FROM rail.bookings").fetchall() == [(7,)]


@pytest.mark.xfail(
    raises=psycopg.errors.SerializationFailure, reason="these changes are not listed as harmless"
)
@pytest.mark.parametrize(
    "statement",
    [
        "CREATE OR REPLACE VIEW rail.free_seats AS SELECT 7 AS seat, 0 AS fare",
        "ALTER TABLE rail.trips RENAME TO journeys",
        "ALTER TABLE rail.trips ALTER origin TYPE int USING length(origin)",
    ],
    ids=["replaced_view", "renamed_table", "rewritten_table"],
)
def test_write_continues_after_ddl_on_a_view_or_a_referenced_table(sessions, statement):
    admin, app = sessions
    admin.execute(
        "CREATE VIEW rail.free_seats AS SELECT 7 AS seat; GRANT SELECT ON rail.free_seats TO app"
    )
    app.execute("COMMIT; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    admin.execute(statement)
    assert app.execute("INSERT INTO bookings SELECT seat, 1 FROM free_seats").rowcount == 1
