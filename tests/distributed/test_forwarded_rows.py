"""Other pairs store the rows that a statement sends them, and do not compute them again."""

import pytest
from postgres_tools import query_column, query_value
from psycopg import errors

# Each trigger that executes audit() writes a copied table in the middle of its statement.
SCHEMA = """
    DROP SCHEMA IF EXISTS forwarded CASCADE;
    CREATE SCHEMA forwarded;
    SET search_path = forwarded;
    CREATE TABLE events (id serial PRIMARY KEY);
    CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN INSERT INTO events DEFAULT VALUES; RETURN coalesce(NEW, OLD); END';
    CREATE TABLE zones (id int PRIMARY KEY, fare int,
                        doubled int GENERATED ALWAYS AS (2 * fare) STORED);
    CREATE INDEX ON zones (doubled);
    CREATE TABLE stops (id int PRIMARY KEY,
                        zone int REFERENCES zones ON UPDATE CASCADE ON DELETE CASCADE,
                        label text GENERATED ALWAYS AS ('zone ' || zone::text) STORED);
    CREATE TABLE trips (id int PRIMARY KEY, stop int REFERENCES stops ON DELETE CASCADE);
    SELECT create_distributed_table('trips', 'id');
    INSERT INTO zones SELECT id, id FROM generate_series(1, 4) id;
    INSERT INTO stops SELECT id, id FROM generate_series(1, 4) id;
    INSERT INTO trips SELECT id, 1 + id % 4 FROM generate_series(1, 40) id"""


@pytest.fixture
def connection(database):
    with database.open_connection() as connection:
        connection.execute(SCHEMA)
        yield connection


def add_audit_trigger(connection, timing, table_name):
    connection.execute(
        f"""CREATE TRIGGER audit {timing} INSERT OR UPDATE OR DELETE ON {table_name}
            FOR EACH ROW EXECUTE FUNCTION audit()"""
    )


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE zones SET fare = 9",
        "INSERT INTO zones VALUES (1, 9) ON CONFLICT (id) DO UPDATE SET fare = excluded.fare",
        """MERGE INTO zones USING (VALUES (2)) v (id) ON zones.id = v.id
           WHEN MATCHED THEN UPDATE SET fare = 9""",
        "UPDATE zones SET id = id + 10",
        "UPDATE zones SET id = id - 1",
    ],
)
def test_copies_get_the_computed_row(database, connection, statement):
    connection.execute(statement)
    database.check_pairs()


@pytest.mark.parametrize("timing", ["BEFORE", "AFTER"])
@pytest.mark.parametrize("table_name", ["zones", "stops"])
def test_cascade_runs_once_beside_a_writing_trigger(connection, timing, table_name):
    add_audit_trigger(connection, timing, table_name)
    connection.execute("DELETE FROM zones WHERE id > 1")
    assert query_value(connection, "SELECT count(*) FROM events") == 3
    assert query_column(connection, "SELECT DISTINCT stop FROM trips") == [1]


def test_cancelled_cascade_deletes_no_copy(database, connection):
    connection.execute(
        """CREATE FUNCTION cancel_write() RETURNS trigger LANGUAGE plpgsql
            AS 'BEGIN RETURN NULL; END';
        CREATE TRIGGER keep BEFORE DELETE ON stops FOR EACH ROW EXECUTE FUNCTION cancel_write();
        DELETE FROM zones"""
    )
    assert database.query_each_pair("SELECT count(*) FROM forwarded.stops") == [4, 4, 4]
    assert query_value(connection, "SELECT count(*) FROM trips") == 40


def test_check_is_evaluated_once(connection):
    connection.execute(
        """CREATE SEQUENCE checks;
        ALTER TABLE zones ADD CHECK (nextval('checks') < 0 OR fare > 0) NOT VALID;
        UPDATE zones SET fare = 5 WHERE id = 1"""
    )
    assert query_value(connection, "SELECT last_value FROM checks") == 1


@pytest.mark.parametrize("is_distributed", [False, True], ids=["copied", "distributed"])
def test_constraints_are_checked_at_the_end_of_their_own_statement(
    database, connection, is_distributed
):
    connection.execute(
        """CREATE TABLE legs (key int, id int, next_id int, rank int, PRIMARY KEY (key, id),
                              FOREIGN KEY (key, next_id) REFERENCES legs,
                              UNIQUE (key, rank) DEFERRABLE)"""
    )
    if is_distributed:
        connection.execute("SELECT create_distributed_table('legs', 'key')")
    add_audit_trigger(connection, "BEFORE", "legs")
    rows = """SELECT key, id, nullif(id + 1, {}), id
              FROM generate_series({}) id, generate_series(1, 9) key"""
    connection.execute(f"INSERT INTO legs {rows.format(4, '1, 3')}")
    connection.execute(f"UPDATE legs SET rank = rank + 1 WHERE key = {database.keys[0]}")
    with pytest.raises(errors.ForeignKeyViolation):
        connection.execute(f"INSERT INTO legs {rows.format(0, '7, 8')}")
    assert query_value(connection, "SELECT count(*) FROM legs") == 27


def test_after_trigger_follows_the_cascade_on_every_pair(connection):
    connection.execute(
        """CREATE FUNCTION restore_stop() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN
            INSERT INTO stops VALUES (OLD.id, OLD.zone);
            INSERT INTO trips SELECT id, OLD.id FROM generate_series(4, 40, 4) id;
            RETURN NULL;
        END';
        CREATE TRIGGER restore AFTER DELETE ON stops FOR EACH ROW EXECUTE FUNCTION restore_stop();
        DELETE FROM stops WHERE id = 1"""
    )
    assert query_value(connection, "SELECT count(*) FROM trips") == 40


def test_copy_may_reference_a_row_of_a_later_piece(connection):
    connection.execute(
        "CREATE TABLE chain (id int PRIMARY KEY, last_id int REFERENCES chain, note text)"
    )
    with connection.cursor().copy("COPY chain FROM STDIN") as copy:
        for row_id in range(1, 3001):
            copy.write_row([row_id, 3000, "x" * 1000])
    assert query_value(connection, "SELECT count(*) FROM chain") == 3000
