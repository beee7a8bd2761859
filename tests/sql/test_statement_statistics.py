"""pg_stat_statements, as docs/monitoring.md states it."""

from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest


@pytest.fixture
def cluster(create_cluster):
    cluster = create_cluster(buffer_pool="32MB")
    with cluster.open_connection() as connection:
        connection.execute("CREATE EXTENSION pg_stat_statements; CREATE TABLE seats (id int)")
    return cluster


def read_counts(connection):
    rows = connection.execute("SELECT query, calls, rows FROM pg_stat_statements")
    return {query: (call_count, row_count) for query, call_count, row_count in rows}


def test_counts_are_exact_across_sessions(cluster):
    def run_statements(_):
        with cluster.open_connection() as connection:
            for index in range(50):
                connection.execute("INSERT INTO seats VALUES (%s), (7)", [index])
                connection.execute(f"SELECT {index} FROM generate_series(1, 3) -- {index}")
            with pytest.raises(psycopg.errors.DivisionByZero):
                connection.execute("SELECT id / 0 FROM seats")

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(run_statements, range(8)))
    connection = cluster.open_connection()
    counts = read_counts(connection)
    assert counts["INSERT INTO seats VALUES ($1), ($2)"] == (400, 800)
    assert counts["SELECT $1 FROM generate_series($2, $3)"] == (400, 1200)
    assert not any("/" in query for query in counts)
    connection.execute("SELECT pg_stat_statements_reset()")
    assert read_counts(connection) == {"SELECT pg_stat_statements_reset()": (1, 1)}

    cluster.kill_node("primary")
    for seconds in [0.01, 0.05]:
        connection.execute(f"SELECT pg_sleep({seconds})")
    total, least, most, mean, deviation = connection.execute(
        "SELECT total_exec_time, min_exec_time, max_exec_time, mean_exec_time, stddev_exec_time"
        " FROM pg_stat_statements WHERE query = 'SELECT pg_sleep($1)'"
    ).fetchone()
    assert least >= 10 and most >= 50
    assert (total, mean) == pytest.approx((least + most, (least + most) / 2))
    assert deviation == pytest.approx((most - least) / 2, abs=0.01)


def test_texts_are_private_and_old_entries_are_evicted(cluster):
    admin = cluster.open_connection()
    admin.execute("CREATE USER app PASSWORD 'private'")
    assert "CREATE USER app PASSWORD $1" in read_counts(admin)
    app = cluster.open_connection(user="app", password="private")
    app.execute("SELECT 1")
    assert set(read_counts(app)) == {"SELECT $1", "<insufficient privilege>"}
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        app.execute("SELECT pg_stat_statements_reset()")

    app.execute("".join(f"SELECT 1 AS name_{index}; SELECT 1;" for index in range(6000)))
    counts = read_counts(app)
    assert counts["SELECT $1"] == (6001, 6001)
    assert "SELECT $1 AS name_5999" in counts and "SELECT $1 AS name_0" not in counts
