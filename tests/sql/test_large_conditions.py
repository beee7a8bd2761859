"""Statements within the limits whose planning was quadratic, and did not yield."""

import psycopg
import pytest

TERM_COUNT = 100_000


def join_terms(pattern, separator=","):
    return separator.join(pattern.format(index) for index in range(TERM_COUNT))


@pytest.fixture
def connection(server_uris):
    with psycopg.connect(server_uris[-1]) as connection:
        connection.execute("CREATE TABLE seat (id int PRIMARY KEY, fare int)")
        connection.execute("INSERT INTO seat VALUES (-1, 1)")
        # Quadratic planning of these statements exceeds this timeout.
        connection.execute("SET statement_timeout = '30s'")
        yield connection
        connection.rollback()


def test_an_or_of_long_and_chains_is_planned(connection):
    first, second = join_terms("id > {}", " AND "), join_terms("id < {}", " AND ")
    assert connection.execute(f"SELECT id FROM seat WHERE {first} OR {second}").fetchall() == [
        (-1,)
    ]


def test_a_long_list_is_compared_with_that_of_a_partial_index(connection):
    connection.execute(f"CREATE INDEX ON seat (fare) WHERE id IN ({join_terms('{}')})")
    query = f"SELECT id FROM seat WHERE fare = 1 AND id IN ({join_terms('{}')}, -1)"
    assert connection.execute(query).fetchall() == [(-1,)]


def test_many_join_conditions_are_compared_with_many_sort_keys_between_interrupts(connection):
    connection.execute("SET statement_timeout = '1s'")
    keys = ",".join(f"a.fare + {index}" for index in range(1600))
    with pytest.raises(psycopg.errors.QueryCanceled):
        conditions = join_terms("a.id + {} = b.id", " AND ")
        connection.execute(f"SELECT 1 FROM seat a, seat b WHERE {conditions} ORDER BY {keys}")
        connection.execute("SELECT pg_sleep(2)")


def test_a_sort_has_at_most_as_many_keys_as_a_result_has_columns(connection):
    with pytest.raises(psycopg.errors.TooManyColumns):
        connection.execute(f"SELECT 1 FROM seat ORDER BY {join_terms('id + {}')}")


def test_a_values_list_has_the_column_limit_of_a_result(connection):
    with pytest.raises(psycopg.errors.TooManyColumns):
        connection.execute(f"SELECT 1 FROM (VALUES ({join_terms('{}')})) wide")


def test_a_conflict_target_matches_a_long_predicate_in_another_order(connection):
    values = join_terms("{}")
    connection.execute(f"CREATE UNIQUE INDEX ON seat (fare) WHERE id IN ({values}) AND fare > 0")
    connection.execute(
        "INSERT INTO seat VALUES (1, 2), (2, 2) "
        f"ON CONFLICT (fare) WHERE fare > 0 AND id IN ({values}) DO NOTHING"
    )
    assert connection.execute("SELECT id FROM seat WHERE fare = 2").fetchall() == [(1,)]


def test_repeated_group_keys_count_once(connection):
    keys = ",".join(["fare"] * 1700)
    assert connection.execute(f"SELECT fare FROM seat GROUP BY {keys}").fetchall() == [(1,)]


def test_a_locking_with_query_is_hashed_outside_a_cursor(connection):
    connection.execute("INSERT INTO seat SELECT generate_series(1, 60000)")
    query = (
        "WITH free AS (SELECT id FROM seat FOR UPDATE) "
        "SELECT count(*) FROM generate_series(1, 60000) n "
        "WHERE n < 0 OR EXISTS (SELECT FROM free WHERE free.id = n)"
    )
    assert connection.execute(query).fetchall() == [(60000,)]
