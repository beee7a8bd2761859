"""A long computation ends at its timeout or a limit, and lets other sessions run."""

import pytest
from holdfast_tools.cluster import SLOWDOWN_FACTOR, wait_until
from postgres_tools import query_value, start_call
from psycopg import errors

TIMEOUT_S = 30 * SLOWDOWN_FACTOR
WORDS = "repeat('b_', 3000000)"
DOCUMENT = (
    "(SELECT string_agg('w' || n || ':' || (16001 - n), ' ')::tsvector"
    " FROM generate_series(1, 16000) n)"
)


def make_prefix_query(operator):
    query = "w:*"
    for _ in range(14):
        query = f"({query}{operator}{query})"
    return f"'{query}'::tsquery"


@pytest.fixture
def cluster(create_cluster):
    return create_cluster(spares=0)


def test_text_search_ends_at_its_timeout(cluster):
    connection = cluster.open_connection()
    connection.execute("CREATE EXTENSION unaccent; CREATE EXTENSION pg_trgm")
    primary = cluster.find_node("primary")
    connection.execute("SET statement_timeout = '300ms'")
    for expression in (
        f"length(to_tsvector({WORDS}))",
        f"length(to_tsvector(to_jsonb({WORDS})))",
        "length(to_tsvector(repeat('b_', 120000)))",
        f"numnode(plainto_tsquery({WORDS}))",
        f"{WORDS} @@ 'b'::tsquery",
        f"{DOCUMENT} @@ {make_prefix_query('<->')}",
        f"ts_rank_cd({DOCUMENT}, {make_prefix_query('&')})",
        "octet_length(unaccent(repeat('é', 25000000)))",
    ):
        with pytest.raises(errors.QueryCanceled):
            connection.execute(f"SELECT {expression}")
    assert cluster.find_node("primary").pid == primary.pid


def test_large_values_give_the_results_of_small_ones(cluster):
    connection = cluster.open_connection()
    connection.execute("CREATE EXTENSION unaccent; CREATE EXTENSION pg_trgm")
    connection.execute("SET default_text_search_config = 'simple'")
    text = "repeat('trains ', 50000)"
    for condition in (
        f"strip(to_tsvector({text})) = 'trains'",
        f"{text} @@ 'trains'::text AND NOT {text} @@ 'train'::tsquery",
        f"{text} % 'trains'",
        "unaccent(repeat('é', 200000)) = repeat('e', 200000)",
        "jsonb_object_agg(n % 50000, n) = json_object_agg(n % 50000, n)::jsonb",
        "range_agg(int4range(n, n + 1)) = '{[1,100001)}'",
    ):
        source = " FROM generate_series(1, 100000) n" if "_agg" in condition else ""
        assert query_value(connection, f"SELECT {condition}{source}"), condition


def test_write_through_views_with_exponential_columns(cluster):
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE level_0 AS SELECT 1 AS id, 0 AS total, 0 AS flag")
    for level in range(1, 51):
        connection.execute(
            f"""CREATE VIEW level_{level} AS
            SELECT id, total + total AS total, flag FROM level_{level - 1}"""
        )
    for statement in (
        "UPDATE level_50 SET flag = 1 WHERE total = 0",
        "DELETE FROM level_50 RETURNING total",
        "INSERT INTO level_50 (id) VALUES (2) RETURNING total",
    ):
        with pytest.raises(errors.StatementTooComplex):
            connection.execute(statement)
    assert connection.execute("UPDATE level_50 SET flag = 1 WHERE id = 1").rowcount == 1
    assert connection.execute("UPDATE level_10 SET flag = 2 WHERE total = 0").rowcount == 1


def test_routine_has_at_most_the_settings_of_a_session(cluster):
    clauses = " ".join(f"SET app.key{index} = 1" for index in range(1001))
    with pytest.raises(errors.ProgramLimitExceeded):
        cluster.open_connection().execute(
            f"CREATE PROCEDURE run() LANGUAGE sql {clauses} AS 'SELECT 1'"
        )


def write_beside_loops(connection, loop_count):
    query = "SELECT last_value FROM events_id_seq"
    wait_until(lambda: query_value(connection, query) == loop_count, TIMEOUT_S)
    for _ in range(50):
        connection.execute("INSERT INTO events VALUES (0)")


@pytest.mark.parametrize(
    "iteration",
    [
        "BEGIN PERFORM 1 / 0; EXCEPTION WHEN division_by_zero THEN NULL; END",
        "PERFORM pg_try_advisory_xact_lock(pg_backend_pid())",
    ],
    ids=["handler", "lock"],
)
def test_writes_continue_beside_endless_calls_to_the_write_thread(cluster, iteration):
    cluster.restart_with_node_options(workers="1")
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE events (id serial)")
    loopers = [cluster.open_connection() for _ in range(300)]
    block = f"DO $$ BEGIN INSERT INTO events DEFAULT VALUES; LOOP {iteration}; END LOOP; END $$"
    for looper in loopers:
        looper.pgconn.send_query(block.encode())
    start_call(write_beside_loops, connection, len(loopers)).result(timeout=TIMEOUT_S)
    for looper in loopers:
        looper.close()
