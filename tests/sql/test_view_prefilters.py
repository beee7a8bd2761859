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
        WHERE seat_count >= t.id"""


def expect_full_scan(source, reason):
    return pytest.param(source, [1], marks=pytest.mark.xfail(raises=AssertionError, reason=reason))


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
        expect_full_scan(
            "numbered_booking WHERE trip_id = 1 AND id = substr(name, 2)::int",
            "An index key would cast a value of a row that the view may hide",
        ),
        expect_full_scan(
            "trip_booking WHERE substr(name, 2) = (SELECT '1') AND seat_count % 20 = 1",
            "A prefilter with a subquery is not evaluated",
        ),
        expect_full_scan(
            "(SELECT id, fare FROM booking EXCEPT SELECT 5, 5.0) q WHERE round(fare) = 1",
            "A function of a numeric column could tell equal rows of EXCEPT apart",
        ),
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
    query = f"SELECT id FROM trip_booking WHERE id % 2499 BETWEEN 2 AND 2 ORDER BY {order} LIMIT 2"
    assert reader.execute(query).fetchall() == [(2 if order == "id" else 5000,), (2501,)]
    assert "Sort" not in str(reader.execute(f"EXPLAIN {query}").fetchall())


@pytest.mark.xfail(
    raises=AssertionError, reason="An operand that reads no column counts as unable to fail"
)
def test_an_operand_that_always_fails_does_not_reveal_a_hidden_row(connections):
    reader, _ = connections
    reader.execute("CREATE VIEW first_booking AS SELECT * FROM booking WHERE id + 0 = 1")
    query = "SELECT id FROM first_booking WHERE code = %s AND seat_count <> 1 / %s"

    def has_error(code):
        try:
            reader.execute(query, (code, 0))
        except psycopg.errors.DivisionByZero:
            return True
        return False

    assert has_error("R2") == has_error("missing")
