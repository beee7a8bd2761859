"""Statements whose buffers exceed work_mem."""

import hashlib
import signal
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from holdfast_tools.cluster import wait_until

ROW_COUNT = 150_000
CODES = sorted(hashlib.md5(b"%d" % number).hexdigest() for number in range(1, ROW_COUNT + 1))
# Each returns every code once.
QUERIES = {
    "sort": "SELECT code FROM codes ORDER BY code",
    "grouping": "SELECT max(code) FROM codes GROUP BY code",
    "join": "SELECT b.code FROM codes a JOIN codes b USING (code)",
    "distinct": "SELECT DISTINCT code FROM codes",
    "set operation": "SELECT code FROM codes INTERSECT SELECT code FROM codes",
    "window": """SELECT code FROM (SELECT code, count(*) OVER () FROM codes) w WHERE count > 0""",
    "CTE": "WITH c AS (TABLE codes) SELECT code FROM c WHERE id <= (SELECT max(id) FROM c)",
}


def load_codes(cluster):
    connection = cluster.open_connection()
    connection.execute(
        f"""CREATE TABLE codes (id int PRIMARY KEY, code text);
        INSERT INTO codes SELECT n, md5(n::text) FROM generate_series(1, {ROW_COUNT}) n"""
    )
    return connection


def fetch_engine_size(node, name):
    return int(node.fetch_status()["engine"][name])


def test_buffers_larger_than_the_memory_limit_spill(create_cluster):
    cluster = create_cluster()
    cluster.restart_with_node_options(statement_memory_limit="4MB")
    connection = load_codes(cluster)
    primary = cluster.find_node("primary")
    for name, query in QUERIES.items():
        spilled_size = fetch_engine_size(primary, "spilled_size")
        assert sorted(code for (code,) in connection.execute(query)) == CODES, name
        assert fetch_engine_size(primary, "spilled_size") > spilled_size, name
    assert connection.execute("SELECT count(DISTINCT code) FROM codes").fetchone() == (ROW_COUNT,)
    wait_until(lambda: fetch_engine_size(primary, "temporary_file_size") == 0)


def test_temporary_file_limit_fails_only_the_statement(create_cluster):
    cluster = create_cluster()
    cluster.restart_with_node_options(temporary_file_limit="2MB")
    connection = load_codes(cluster)
    connection.execute("SET work_mem = '1MB'")
    with pytest.raises(psycopg.errors.ConfigurationLimitExceeded, match="temporary_file_limit"):
        connection.execute(QUERIES["sort"])
    query = "SELECT code FROM codes WHERE id <= 20000 ORDER BY code"
    assert len(connection.execute(query).fetchall()) == 20000


@pytest.mark.parametrize("level", ["READ COMMITTED", "SERIALIZABLE"])
def test_spilled_cursors_continue_after_a_takeover(create_cluster, level):
    cluster = create_cluster()
    connection = load_codes(cluster)
    connection.execute(f"BEGIN ISOLATION LEVEL {level}; SET work_mem = '1MB'")
    queries = [*QUERIES.values(), "SELECT code FROM codes ORDER BY random()"]
    rows = []
    for index, query in enumerate(queries):
        connection.execute(f"DECLARE c{index} CURSOR FOR {query}")
        rows.append(connection.execute(f"FETCH 50000 FROM c{index}").fetchall())
    # The cursors must see neither change.
    connection.execute("SET work_mem = '3MB'; DELETE FROM codes WHERE id % 100 = 0")
    cluster.kill_node("primary")
    for index, query in enumerate(queries):
        rows[index] += connection.execute(f"FETCH ALL FROM c{index}").fetchall()
        assert sorted(code for (code,) in rows[index]) == CODES, query
    connection.execute("COMMIT")


def test_spilled_cursor_continues_on_a_node_that_is_short_of_memory(create_cluster):
    limit_size = 128 << 20
    cluster = create_cluster()
    cluster.restart_with_node_options(total_memory_limit=f"{limit_size >> 20}MB")
    connection = load_codes(cluster)
    connection.execute(f"BEGIN; SET work_mem = '3MB'; DECLARE c CURSOR FOR {QUERIES['grouping']}")
    rows = connection.execute("FETCH 50000 FROM c").fetchall()
    primary = cluster.find_node("primary")
    holders = []
    while fetch_engine_size(primary, "used_memory_size") < 0.78 * limit_size:
        holders.append(cluster.open_connection())
        holders[-1].execute(
            """BEGIN; DECLARE c CURSOR FOR SELECT DISTINCT n, repeat('x', 500) || n
            FROM generate_series(1, 8000) n ORDER BY n DESC; MOVE c"""
        )
    cluster.kill_node("primary")
    for holder in holders:
        holder.execute("MOVE c")
    rows += connection.execute("FETCH ALL FROM c").fetchall()
    assert sorted(code for (code,) in rows) == CODES


def test_takeover_during_a_spill_gives_the_same_answer(create_cluster):
    cluster = create_cluster()
    connection = load_codes(cluster)
    connection.execute("SET work_mem = '1MB'")
    primary = cluster.find_node("primary")
    query = "SELECT code FROM codes, generate_series(1, 8) ORDER BY code OFFSET 800000 LIMIT 1"
    with ThreadPoolExecutor() as pool:
        result = pool.submit(lambda: connection.execute(query).fetchall())
        wait_until(lambda: fetch_engine_size(primary, "temporary_file_size") > 0)
        primary.send_signal(signal.SIGKILL)
        assert result.result() == [(CODES[100_000],)]
