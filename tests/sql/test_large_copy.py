"""A COPY whose input arrives in several pieces is still one statement."""

import psycopg
import pytest
from postgres_tools import query_column, query_value

ROW_COUNT = 3000


@pytest.fixture
def connection(server_uris):
    with psycopg.connect(server_uris[1]) as connection:
        yield connection
        connection.rollback()


def copy_stations(connection, hub_id):
    with connection.cursor().copy("COPY stations (id, hub_id, name) FROM STDIN") as copy:
        for station_id in range(1, ROW_COUNT + 1):
            copy.write_row((station_id, hub_id, "x" * 1000))


@pytest.mark.parametrize("volatility, batch_count", [("STABLE", 1), ("VOLATILE", ROW_COUNT)])
def test_only_a_volatile_default_sees_earlier_rows(connection, volatility, batch_count):
    connection.execute(
        f"""CREATE TABLE stations (id int, hub_id int, name text, batch int);
        CREATE INDEX ON stations (batch);
        INSERT INTO stations (batch) VALUES (7);
        CREATE FUNCTION get_next_batch() RETURNS int LANGUAGE sql {volatility}
            AS 'SELECT max(batch) + 1 FROM stations';
        ALTER TABLE stations ALTER batch SET DEFAULT get_next_batch()"""
    )
    copy_stations(connection, 1)
    batches = query_column(connection, "SELECT DISTINCT batch FROM stations ORDER BY 1")
    assert batches == list(range(7, 8 + batch_count))


@pytest.mark.parametrize("is_partitioned", [False, True])
def test_row_references_a_later_row(connection, is_partitioned):
    connection.execute(
        "CREATE TABLE stations (id int PRIMARY KEY, hub_id int REFERENCES stations, name text)"
        + " PARTITION BY RANGE (id); CREATE TABLE all_stations PARTITION OF stations DEFAULT"
        * is_partitioned
    )
    with pytest.raises(psycopg.errors.ForeignKeyViolation), connection.transaction():
        copy_stations(connection, ROW_COUNT + 1)
    copy_stations(connection, ROW_COUNT)
    assert query_value(connection, "SELECT count(*) FROM stations") == ROW_COUNT


def test_after_trigger_satisfies_a_foreign_key(connection):
    connection.execute(
        """CREATE TABLE hubs (id int PRIMARY KEY);
        CREATE TABLE stations (id int, hub_id int REFERENCES hubs, name text);
        CREATE FUNCTION add_hub() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            INSERT INTO hubs VALUES (NEW.hub_id) ON CONFLICT DO NOTHING; RETURN NULL; END $$;
        CREATE TRIGGER "Add hub" AFTER INSERT ON stations FOR EACH ROW EXECUTE FUNCTION add_hub()"""
    )
    copy_stations(connection, 5)
    assert query_column(connection, "SELECT id FROM hubs") == [5]


@pytest.mark.parametrize("is_partitioned", [False, True])
@pytest.mark.parametrize(
    "name, level",
    [
        ("add_hub", "STATEMENT"),
        ("add_hub", "ROW WHEN (NEW.id >= 10)"),
        ("add_hub", "ROW WHEN (NEW.id = 9)"),
        ("add_hub", "ROW WHEN (NEW.id = 10)"),
        ('"Add hub"', "ROW WHEN (NEW.id = 10)"),
        ('"Add hub"', "ROW WHEN (NEW.id = 11)"),
        ('"Add hub"', f"ROW WHEN (NEW.id = {ROW_COUNT})"),
    ],
)
def test_check_keeps_its_position_among_triggers(server_uris, is_partitioned, name, level):
    def copy_to_server(uri):
        with psycopg.connect(uri) as connection, connection.transaction(force_rollback=True):
            connection.execute(
                "CREATE TABLE hubs (id int PRIMARY KEY);"
                "CREATE TABLE stations (id int, hub_id int REFERENCES hubs, name text)"
                + " PARTITION BY RANGE (id); CREATE TABLE any_station PARTITION OF stations DEFAULT"
                * is_partitioned
            )
            connection.execute(
                f"""CREATE FUNCTION add_hub() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                    INSERT INTO hubs VALUES (5) ON CONFLICT DO NOTHING; RETURN NULL; END $$;
                CREATE TRIGGER {name} AFTER INSERT ON stations
                    FOR EACH {level} EXECUTE FUNCTION add_hub()"""
            )
            try:
                with connection.cursor().copy("COPY stations FROM STDIN") as copy:
                    for station_id in range(1, ROW_COUNT + 1):
                        copy.write_row((station_id, 5 if station_id == 10 else None, "x" * 1000))
            except psycopg.errors.ForeignKeyViolation:
                return False
            return True

    assert copy_to_server(server_uris[1]) == copy_to_server(server_uris[0])


def test_deferrable_key_is_checked_at_the_end(connection):
    connection.execute("CREATE TABLE stations (id int UNIQUE DEFERRABLE, hub_id int, name text)")
    connection.execute("INSERT INTO stations VALUES (1)")
    with pytest.raises(psycopg.errors.UniqueViolation):
        copy_stations(connection, 1)


def test_partition_draws_from_the_identity_of_its_parent(connection):
    connection.execute(
        """CREATE TABLE places (id int, hub_id int, name text,
            number int GENERATED ALWAYS AS IDENTITY) PARTITION BY LIST (id);
        CREATE TABLE stations (LIKE places);
        ALTER TABLE places ATTACH PARTITION stations DEFAULT"""
    )
    copy_stations(connection, 1)
    assert query_value(connection, "SELECT max(number) FROM places") == ROW_COUNT


def test_copy_fires_the_trigger_of_a_view(connection):
    connection.execute(
        """CREATE TABLE places (id int, name text, zone int);
        CREATE VIEW stations AS SELECT id, 0 AS hub_id, name, zone FROM places;
        ALTER VIEW stations ALTER zone SET DEFAULT 4"""
    )
    with pytest.raises(psycopg.errors.WrongObjectType), connection.transaction():
        copy_stations(connection, 1)
    connection.execute(
        """CREATE FUNCTION add_place() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            INSERT INTO places VALUES (NEW.id, NEW.name, NEW.zone); RETURN NEW; END $$;
        CREATE TRIGGER add_place INSTEAD OF INSERT ON stations
            FOR EACH ROW EXECUTE FUNCTION add_place()"""
    )
    copy_stations(connection, 1)
    assert query_value(connection, "SELECT count(*) FROM places WHERE zone = 4") == ROW_COUNT


def test_condition_of_a_trigger_is_evaluated_once_for_each_row(connection):
    connection.execute(
        """CREATE TABLE stations (id int, hub_id int, name text);
        CREATE TABLE samples (id int);
        CREATE SEQUENCE counter;
        CREATE FUNCTION add_sample() RETURNS trigger LANGUAGE plpgsql AS
            $$ BEGIN INSERT INTO samples VALUES (NEW.id); RETURN NULL; END $$;
        CREATE TRIGGER sample AFTER INSERT ON stations
            FOR EACH ROW WHEN (nextval('counter') % 100 = 0) EXECUTE FUNCTION add_sample()"""
    )
    copy_stations(connection, 1)
    sample_ids = query_column(connection, "SELECT id FROM samples ORDER BY id")
    assert sample_ids == list(range(100, ROW_COUNT + 1, 100))
