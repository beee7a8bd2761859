"""A catalog query that looks up a key returns the rows that a full scan has for it."""

import psycopg
import pytest

SCHEMA = """CREATE SCHEMA rail; CREATE TYPE class AS ENUM ('first');
    CREATE TYPE pair AS (low int, high int); CREATE DOMAIN fare AS int NOT NULL CHECK (VALUE > 0);
    CREATE TABLE trips (id serial PRIMARY KEY, next_id int REFERENCES trips, price fare DEFAULT 1);
    CREATE TABLE rail.trips (id int PRIMARY KEY CHECK (id > 0), trip_id int REFERENCES trips)
        PARTITION BY LIST (id);
    CREATE TABLE first_trips PARTITION OF rail.trips FOR VALUES IN (1);
    CREATE TABLE _stops (trip_id int CONSTRAINT has_trip NOT NULL REFERENCES rail.trips);
    CREATE VIEW trip_ids AS SELECT id FROM trips;
    CREATE MATERIALIZED VIEW saved_ids AS SELECT id FROM trips;
    CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
    CREATE CONSTRAINT TRIGGER audit AFTER INSERT ON trips FOR EACH ROW EXECUTE FUNCTION keep_row();
    CREATE POLICY visible ON trips USING (true);"""
COMMENTED_OBJECTS = """SCHEMA rail, TYPE class, DOMAIN fare, TABLE trips, COLUMN trips.id,
    INDEX trips_pkey, SEQUENCE trips_id_seq, CONSTRAINT trips_pkey ON trips, FUNCTION keep_row,
    CONSTRAINT has_trip ON _stops, TRIGGER audit ON trips, POLICY visible ON trips""".split(
    ","
)
CATALOG_COLUMNS = """SELECT attrelid::regclass::text, attname FROM pg_attribute
    JOIN pg_class c ON c.oid = attrelid WHERE atttypid::regtype::text IN ('oid', 'name')
    AND relnamespace::regnamespace::text IN ('pg_catalog', 'information_schema')"""


@pytest.fixture(scope="module")
def session(server_uris):
    with psycopg.connect(server_uris[1], autocommit=True) as connection:
        connection.execute(SCHEMA)
        for name in COMMENTED_OBJECTS:
            connection.execute(f"COMMENT ON {name} IS 'text'")
        yield connection


def list_key_columns(session):
    for table, column in session.execute(CATALOG_COLUMNS).fetchall():
        plan = session.execute(f"EXPLAIN SELECT FROM {table} WHERE {column} = '1'").fetchall()
        if any("Key:" in line for (line,) in plan):
            yield table, column


def test_lookups_match_full_scans(session):
    key_columns = list(list_key_columns(session))
    assert len(key_columns) > 30
    for table, column in key_columns:
        query = f"SELECT {column}::text, t::text FROM {table} t"
        all_rows = sorted(session.execute(query))
        keys = sorted({key for key, _ in all_rows})
        assert keys, table
        for key in keys:
            rows = sorted(session.execute(f"{query} WHERE {column} = '{key}'"))
            assert rows == [row for row in all_rows if row[0] == key], (table, column)
        key_list = ",".join([*keys, "NULL", *keys])
        assert (
            sorted(session.execute(f"{query} WHERE {column} = ANY ('{{{key_list}}}')")) == all_rows
        )


@pytest.mark.parametrize("isolation", ["READ COMMITTED", "SERIALIZABLE"])
def test_every_system_relation_is_readable_from_its_thread(session, isolation):
    names = {table for table, _ in session.execute(CATALOG_COLUMNS)}
    assert len(names) > 50
    with session.transaction():
        session.execute(f"SET TRANSACTION ISOLATION LEVEL {isolation}")
        for name in sorted(names):
            session.execute(f"SELECT t::text FROM {name} t")
