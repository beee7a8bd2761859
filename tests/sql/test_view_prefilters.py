"""Conditions that run above a view or an EXCEPT still restrict the scans below it."""

import psycopg
import pytest

SCHEMA = """
    DROP TABLE IF EXISTS booking, trip CASCADE;
    CREATE TABLE trip (id int PRIMARY KEY, name text);
    CREATE TABLE booking (id int PRIMARY KEY, trip_id int, code text, seat_count int,
                          created timestamp, fare numeric);
    CREATE INDEX ON booking (trip_id);
    CREATE INDEX ON booking (substr(code, 2));
    CREATE INDEX ON booking (code);
    CREATE INDEX ON booking (created);
    CREATE INDEX ON booking (fare);
    CREATE INDEX ON booking (round(fare));
    CREATE INDEX ON booking ((seat_count * 2)) WHERE seat_count + 1 < 100;
    INSERT INTO trip SELECT n, 'T' || n FROM generate_series(1, 500) n;
    INSERT INTO booking SELECT n, n / 20 + 1, 'R' || n, n, '2020-01-01'::date + n, n
        FROM generate_series(1, 5000) n;
    CREATE VIEW trip_booking AS SELECT b.*, name FROM booking b JOIN trip t ON t.id = trip_id;
    CREATE VIEW numbered_booking AS SELECT b.id, t.id AS trip_id, name FROM booking b, trip t
        WHERE seat_count >= t.id;
    CREATE VIEW first_booking AS SELECT * FROM booking WHERE id + 0 = 1;
    CREATE VIEW first_trip_booking AS SELECT b.* FROM booking b JOIN trip t ON t.id = trip_id
        WHERE b.id + t.id = 2"""


@pytest.fixture(scope="module")
def connections(server_uris):
    with psycopg.connect(server_uris[-1], autocommit=True) as reader:
        with psycopg.connect(server_uris[-1], autocommit=True) as writer:
            reader.execute(SCHEMA)
            writer.execute("SET lock_timeout = '1s'")
            yield reader, writer


@pytest.mark.parametrize(
    "source, expected_ids",
    [
        ("trip_booking WHERE substr(code, 2) = '5'", [5]),
        ("trip_booking WHERE substr(code, 2) = (SELECT '5')", [5]),
        ("trip_booking WHERE seat_count * 2 = 10 AND seat_count + 1 < 100", [5]),
        ("trip_booking WHERE id = 5 OR id = 6 AND seat_count * 2 > 0", [5, 6]),
        ("trip_booking WHERE id = 5 OR substr(code, 2) = '6'", [5, 6]),
        ("trip_booking WHERE code LIKE 'R1234%'", [1234]),
        ("trip_booking WHERE created < '2020-01-03'::timestamptz", [1]),
        ("trip_booking WHERE substr(name, 2) = '1' AND id % 10 = 0", [10]),
        ("(SELECT id FROM booking EXCEPT SELECT id FROM trip) q WHERE id IN (5, 600)", [600]),
        ("(SELECT id, fare FROM booking EXCEPT SELECT 5, 5.0) q WHERE fare IN (5, 6)", [6]),
        ("numbered_booking WHERE trip_id = 1 AND id = substr(name, 2)::int", [1]),
        ("trip_booking WHERE substr(name, 2) = (SELECT '1') AND seat_count % 20 = 1", [1]),
        ("trip_booking WHERE (SELECT name) = 'T1' AND seat_count % 20 = 1", [1]),
        ("trip_booking WHERE id = (SELECT min(id) FROM trip) OR code = (SELECT 'R2')", [1, 2]),
        ("trip_booking WHERE id IN (SELECT id FROM trip ORDER BY id LIMIT 2)", [1, 2]),
        ("unnest(ARRAY[2, 3]) n JOIN trip_booking ON id = n * 2", [4, 6]),
        (
            "generate_series(2, 3) n, LATERAL (SELECT id FROM trip_booking WHERE id = n * 2) b",
            [4, 6],
        ),
        ("(SELECT id, fare FROM booking EXCEPT SELECT 5, 5.0) q WHERE round(fare) = 1", [1]),
        ("(SELECT id, fare FROM booking EXCEPT SELECT 5, 5.0) q WHERE round(fare) IN (1, 5)", [1]),
    ],
)
def test_a_serializable_lookup_does_not_lock_an_unrelated_row(connections, source, expected_ids):
    reader, writer = connections
    with reader.transaction():
        reader.execute("SET TRANSACTION ISOLATION LEVEL SERIALIZABLE")
        assert sorted(row[0] for row in reader.execute(f"SELECT id FROM {source}")) == expected_ids
        try:
            writer.execute("UPDATE booking SET seat_count = seat_count + 1 WHERE id = 4000")
        except psycopg.errors.LockNotAvailable as error:
            raise AssertionError("the query locked booking 4000") from error


@pytest.mark.parametrize("order", ["id", "created DESC"])
def test_a_view_provides_the_order_of_an_index(connections, order):
    reader, _ = connections
    query = f"SELECT id FROM trip_booking WHERE id % 3 BETWEEN 2 AND 2 ORDER BY {order} LIMIT 2"
    expected_rows = [(2,), (5,)] if order == "id" else [(5000,), (4997,)]
    assert reader.execute(query).fetchall() == expected_rows
    assert "Sort" not in str(reader.execute(f"EXPLAIN {query}").fetchall())


@pytest.mark.parametrize("view", ["first_booking", "first_trip_booking"])
@pytest.mark.parametrize(
    "query",
    [
        "SELECT id FROM {} WHERE code = %s AND seat_count <> 1 / %s",
        "SELECT id FROM {} WHERE code = %s AND trip_id > 1 / %s",
        "SELECT id FROM {} WHERE code = %s AND trip_id > (SELECT 1 / %s)",
        "SELECT id FROM {} WHERE code = %s AND code ~ ('(' || %s)",
        "SELECT id FROM {} WHERE code = %s AND coalesce(nullif(code, code),"
        " current_setting('a.b' || %s)) > ''",
        "SELECT b.id FROM {} b JOIN trip t ON t.id = trip_id WHERE code = %s AND t.id / %s > 0",
    ],
)
def test_an_operand_that_always_fails_does_not_reveal_a_hidden_row(connections, view, query):
    reader, _ = connections

    def has_error(code):
        try:
            reader.execute(query.format(view), (code, 0))
        except (psycopg.errors.DataError, psycopg.errors.UndefinedObject):
            return True
        return False

    assert has_error("R2") == has_error("missing")
