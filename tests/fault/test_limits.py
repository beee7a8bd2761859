"""Statements at the limits cause no change of role, and those past them get a clear error."""

import socket
import struct
import time
from contextlib import ExitStack

import psycopg
import pytest
from holdfast_tools.cluster import SLOWDOWN_FACTOR, wait_until
from postgres_tools import query_value, start_call

MEBIBYTE = 1 << 20
OUT_OF_MEMORY = "53200"


@pytest.fixture
def stable_cluster(create_cluster):
    """A function that starts a cluster with the given node options. Its epoch must not change."""
    epochs = {}

    def start_cluster(**node_options):
        cluster = create_cluster()
        if SLOWDOWN_FACTOR > 1:
            # TSan stops every thread while it resets its shadow memory, which is a real stall.
            node_options["failure_timeout"] = f"{250 * SLOWDOWN_FACTOR}ms"
        if node_options:
            cluster.restart_with_node_options(**node_options)
        epochs[cluster] = cluster.fetch_pair().epoch
        return cluster

    yield start_cluster
    for cluster, epoch in epochs.items():
        assert cluster.fetch_pair().epoch == epoch
        assert all(node.pid is not None for node in cluster.fetch_pair().nodes)


def get_error(connection, statement, parameters=None):
    with pytest.raises(psycopg.Error) as failure:
        connection.execute(statement, parameters)
    return failure.value


def get_used_memory_size(node):
    return int(node.fetch_status()["engine"]["used_memory_size"])


def join_numbered(template, count, separator=","):
    return separator.join(template.format(number) for number in range(count))


def test_large_values_round_trip(stable_cluster):
    connection = stable_cluster().open_connection()
    connection.execute("CREATE TABLE files (file_id int PRIMARY KEY, content text)")
    for size in (16 * MEBIBYTE, 60 * MEBIBYTE):
        content = "0123456789abcdef" * (size // 16)
        connection.execute("INSERT INTO files VALUES (%s, %s)", [size, content])
        assert (
            query_value(connection, f"SELECT content FROM files WHERE file_id = {size}") == content
        )
    statement = "SELECT min(md5(upper(replace(content, 'a', 'b')))) IS NOT NULL FROM files"
    assert query_value(connection, statement)
    # A result row may be larger than a stored one.
    row = connection.execute("SELECT repeat('x', 40000000), repeat('x', 40000000)").fetchone()
    assert [len(value) for value in row] == [40_000_000] * 2

    document = "[" + join_numbered('{{"a": {0}, "b": "x{0}"}}', 600_000) + "]"
    [(name,)] = connection.execute("SELECT %s::jsonb -> 599999 ->> 'b'", [document])
    assert name == "x599999"
    assert query_value(connection, f"SELECT jsonb_array_length('{document}')") == 600_000


def test_large_statements_run(stable_cluster):
    connection = stable_cluster().open_connection()
    connection.execute("CREATE TABLE sales (sale_id int PRIMARY KEY, name text, price numeric)")
    insert = "INSERT INTO sales VALUES " + join_numbered("({0},'passenger {0}',{0}.5)", 300_000)
    assert len(insert) > 10 * MEBIBYTE
    assert connection.execute(insert).rowcount == 300_000

    count_sales = "SELECT count(*) FROM sales WHERE "
    in_list = f"sale_id IN ({join_numbered('{}', 1_000_000)})"
    assert query_value(connection, count_sales + in_list) == 300_000
    or_list = f"sale_id < 10 AND ({join_numbered('price = {}.5', 100_000, ' OR ')})"
    assert query_value(connection, count_sales + or_list) == 10


def test_function_of_a_large_value_can_time_out(stable_cluster):
    connection = stable_cluster().open_connection()
    connection.execute("SET statement_timeout = '100ms'")
    quadratic_match = "SELECT repeat('a', 9000000) LIKE '%' || repeat('a_', 50000) || 'b%'"
    assert get_error(connection, quadratic_match).sqlstate == "57014"


def test_input_past_a_fixed_limit_is_refused(stable_cluster):
    connection = stable_cluster().open_connection()
    connection.execute("CREATE TABLE files (name text PRIMARY KEY, head text, tail text)")
    connection.execute(f"CREATE TABLE wide ({join_numbered('c{} int', 1600)})")
    half_row = "repeat('x', 40000000)"
    cases = {
        "expression depth": ("SELECT 1" + "+1" * 5000, "54001"),
        "parenthesis depth": ("SELECT " + "(" * 20_000 + "1" + ")" * 20_000, "54001"),
        "token count": ("SELECT 1 IN (1" + ",1" * 5_000_000 + ")", OUT_OF_MEMORY),
        "value size": ("SELECT repeat('x', 70000000)", "54000"),
        "row size": (f"INSERT INTO files VALUES ('a', {half_row}, {half_row})", "54000"),
        "result row size": ("SELECT " + ", ".join([half_row] * 7), "54000"),
        "key size": ("INSERT INTO files VALUES (repeat('x', 3000))", "54000"),
        "column count": ("ALTER TABLE wide ADD COLUMN extra int", "54011"),
        "output count": ("SELECT " + join_numbered("{}", 1665), "54011"),
        "index column count": (f"CREATE INDEX ON wide ({join_numbered('c{}', 33)})", "54011"),
        "parameter count": ("PREPARE many AS SELECT $65536", "42P02"),
    }
    states = {name: get_error(connection, text).sqlstate for name, (text, _) in cases.items()}
    assert states == {name: sqlstate for name, (_, sqlstate) in cases.items()}

    for _ in range(255):
        connection.execute("CREATE INDEX ON files (head)")
    assert get_error(connection, "CREATE INDEX ON files (head)").sqlstate == "54000"
    assert "67108864" in str(get_error(connection, "SELECT %s", ["x" * 65 * MEBIBYTE]))


def test_statement_and_transaction_memory_are_limited(stable_cluster):
    cluster = stable_cluster(statement_memory_limit="16MB", transaction_memory_limit="8MB")
    connection = cluster.open_connection()
    wide_rows = "SELECT lpad(g::text, 1000) FROM generate_series(1, 100000) g"
    # None of these can spill.
    for statement in (
        "SELECT cardinality(array_agg(g)) FROM generate_series(1, 10000000) g",
        "DECLARE held CURSOR WITH HOLD FOR SELECT g FROM generate_series(1, 10000000) g",
        f"SELECT n FROM generate_series(1, 1000) n WHERE n::text NOT IN ({wide_rows})",
        "SELECT " + join_numbered("repeat('x', 1000000 + {})", 40),
        f"SELECT 1 IN ({join_numbered('{}', 100_000)})",
    ):
        error = get_error(connection, statement)
        assert error.sqlstate == OUT_OF_MEMORY and "statement_memory_limit" in str(error)
    spilled_rows = f"SELECT DISTINCT * FROM ({wide_rows}) w"
    assert query_value(connection, f"SELECT count(*) FROM ({spilled_rows}) s") == 100_000
    streamed_rows = "SELECT lpad(g::text, 1000) FROM generate_series(1, 40000) g"
    assert connection.execute(streamed_rows).rowcount == 40_000
    many_values = "SELECT sum(length(repeat('x', 1000000 + g))) FROM generate_series(1, 100) g"
    assert query_value(connection, many_values) == 100_005_050

    connection.execute("CREATE TABLE notes (note_id int PRIMARY KEY, note text)")
    connection.execute("INSERT INTO notes SELECT generate_series(1, 20000), repeat('x', 1000)")
    error = get_error(connection, "UPDATE notes SET note = ''")
    assert error.sqlstate == OUT_OF_MEMORY and "transaction_memory_limit" in str(error)
    assert query_value(connection, "SELECT count(*) FROM notes WHERE note = ''") == 0


@pytest.mark.parametrize(
    "statement",
    [
        "DECLARE held CURSOR WITH HOLD FOR SELECT * FROM notes WHERE note_id <= 8000",
        "PREPARE large AS SELECT {0}, length('" + "x" * 2 * MEBIBYTE + "')",
        "BEGIN; UPDATE notes SET note = '' WHERE note_id > {0} * 8000 AND note_id <= {1} * 8000",
    ],
    ids=["cursors", "prepared statements", "undo"],
)
def test_sessions_share_one_memory_budget(stable_cluster, statement):
    cluster = stable_cluster(total_memory_limit="64MB")
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE notes (note_id int PRIMARY KEY, note text)")
    connection.execute("INSERT INTO notes SELECT generate_series(1, 80000), repeat('x', 1000)")
    primary, standby = cluster.find_node("primary"), cluster.find_node("standby")

    with ExitStack() as sessions:
        with pytest.raises(psycopg.errors.OutOfMemory, match="total_memory_limit"):
            for index in range(10):
                session = cluster.open_connection()
                sessions.callback(session.close)
                session.execute(statement.format(index, index + 1))
        assert index >= 4
        connection.execute("INSERT INTO notes VALUES (0, 'a small transaction still runs')")
        wait_until(lambda: get_used_memory_size(standby) > 8 * MEBIBYTE)
    for node in (primary, standby):
        wait_until(lambda: get_used_memory_size(node) < MEBIBYTE)


def test_session_count_is_limited(stable_cluster):
    cluster = stable_cluster(max_sessions=3)
    connections = [cluster.open_connection() for _ in range(3)]
    with pytest.raises(psycopg.OperationalError, match="max_sessions is 3"):
        cluster.open_connection()
    connections.pop().close()
    primary = cluster.find_node("primary")
    wait_until(lambda: int(primary.fetch_status()["engine"]["session_count"]) == 2)
    assert query_value(cluster.open_connection(), "SELECT 1") == 1


def test_client_that_stops_reading_holds_no_memory_and_blocks_nobody(stable_cluster):
    cluster = stable_cluster()
    connection = cluster.open_connection()
    connection.execute("CREATE TABLE notes (note_id int PRIMARY KEY, note text)")
    connection.execute("INSERT INTO notes SELECT generate_series(1, 100000), repeat('x', 1000)")
    reader = cluster.open_connection()
    with socket.fromfd(reader.fileno(), socket.AF_INET, socket.SOCK_STREAM) as stream:
        query = b"SELECT * FROM notes\0"
        stream.sendall(b"Q" + struct.pack(">I", 4 + len(query)) + query)

        def update_notes():
            for note_id in range(1, 301):
                connection.execute("UPDATE notes SET note = '' WHERE note_id = %s", [note_id])

        start_call(update_notes).result(timeout=60)
        primary = cluster.find_node("primary")
        wait_until(lambda: get_used_memory_size(primary) < 4 * MEBIBYTE)

        stream.settimeout(60)
        received_size = 0
        tail = b""
        while not tail.endswith(b"SELECT 100000\0Z\0\0\0\5I"):
            data = stream.recv(MEBIBYTE)
            assert data
            received_size += len(data)
            tail = (tail + data)[-64:]
        assert received_size > 100_000_000


def measure_longest_stall(connection, future):
    """Return the longest time in seconds that `SELECT 1` takes until `future` is done."""
    stall_s = 0
    while not future.done():
        start_time = time.monotonic()
        connection.execute("SELECT 1")
        stall_s = max(stall_s, time.monotonic() - start_time)
        time.sleep(0.02)
    return stall_s


SLOW_STATEMENTS = {
    "calls in one row": f"SELECT ARRAY[{join_numbered('power(rate, 0.3)', 30_000)}] FROM fares",
    "patterns in one row": "SELECT ARRAY["
    + join_numbered("rate::text ~ '(a{{255}}){{255}}{}'", 10_000)
    + "] FROM fares",
    "extremum": f"SELECT greatest({join_numbered('a, b', 6000)}) IS NULL FROM lists",
    "filter": f"SELECT 1 FROM lists WHERE {join_numbered('a <= b', 20_000, ' AND ')}",
    "distinct keys": "SELECT ARRAY["
    + join_numbered("count(DISTINCT a) FILTER (WHERE id > -{})", 3000)
    + "] FROM lists",
}


@pytest.mark.parametrize("statement", SLOW_STATEMENTS.values(), ids=SLOW_STATEMENTS)
def test_slow_work_within_one_row_yields_and_times_out(stable_cluster, statement):
    cluster = stable_cluster(workers=1)
    connection, other_connection = cluster.open_connection(), cluster.open_connection()
    connection.execute("CREATE TABLE fares AS SELECT 1.2345::numeric(200, 140) AS rate")
    connection.execute(
        "CREATE TABLE lists AS SELECT 1 AS id, array_agg(1) AS a, array_agg(1) AS b "
        "FROM generate_series(1, 500000)"
    )
    connection.execute("SET statement_timeout = '1s'")
    future = start_call(get_error, connection, statement)
    assert measure_longest_stall(other_connection, future) < 3 * SLOWDOWN_FACTOR
    assert future.result().sqlstate == "57014"


ZONED_TIMES = "repeat('2020-01-01 10:00 Europe/Berlin,', 1000000) || 'null'"


@pytest.mark.parametrize(
    "times",
    [
        f"string_to_array({ZONED_TIMES}, ',', 'null')",
        f"('{{' || {ZONED_TIMES} || '}}')",
        f"'{{{'2020-01-01 10:00 Europe/Berlin,' * 1_000_000}null}}'",
    ],
    ids=["array", "text", "literal"],
)
def test_cast_to_a_large_array_yields(stable_cluster, times):
    cluster = stable_cluster(workers=1)
    connection, other_connection = cluster.open_connection(), cluster.open_connection()
    start_time = time.monotonic()
    future = start_call(query_value, connection, f"SELECT cardinality({times}::timestamptz[])")
    stall_s = measure_longest_stall(other_connection, future)
    assert stall_s < (time.monotonic() - start_time) / 2
    assert future.result() == 1_000_001


def test_shuffle_of_a_large_array_yields(stable_cluster):
    cluster = stable_cluster(workers=1)
    connection, other_connection = cluster.open_connection(), cluster.open_connection()
    start_time = time.monotonic()
    query = "SELECT cardinality(array_shuffle(array_fill(1, ARRAY[2000000])))"
    future = start_call(query_value, connection, query)
    stall_s = measure_longest_stall(other_connection, future)
    assert stall_s < (time.monotonic() - start_time) / 2
    assert future.result() == 2_000_000


@pytest.mark.parametrize("expression", ["{}::text", "array_to_json({})::text"])
def test_printing_of_a_large_array_in_the_session_zone_yields(stable_cluster, expression):
    cluster = stable_cluster(workers=1)
    connection, other_connection = cluster.open_connection(), cluster.open_connection()
    connection.execute("SET TIME ZONE 'Asia/Dubai'")
    start_time = time.monotonic()
    times = "array_fill(timestamptz '2030-01-01 00:00+00', ARRAY[2000000])"
    query = f"SELECT right({expression.format(times)}, 30)"
    future = start_call(query_value, connection, query)
    stall_s = measure_longest_stall(other_connection, future)
    assert stall_s < (time.monotonic() - start_time) / 2
    assert "04:00:00+04" in future.result()


@pytest.mark.xfail(raises=AssertionError, reason="a result row is printed without a yield")
def test_printing_of_a_large_array_in_a_result_row_yields(stable_cluster):
    cluster = stable_cluster(workers=1)
    connection, other_connection = cluster.open_connection(), cluster.open_connection()
    connection.execute("SET TIME ZONE 'Asia/Dubai'")
    query = "SELECT array_fill(timestamptz '2030-01-01 00:00+00', ARRAY[2000000])"
    start_time = time.monotonic()
    future = start_call(connection.execute, query)
    stall_s = measure_longest_stall(other_connection, future)
    future.result()
    assert stall_s < (time.monotonic() - start_time) / 10


EMPTY_GROUPS = "(?:(?:(?:" + "(?:)" * 100 + "){255}){255}){255}"
STAR_ERROR = (OUT_OF_MEMORY, "stars and whole rows")
SCANNER_ERROR = ("54001", "adjacent operators or comments")
EXPANDING_STATEMENTS = {
    "empty groups": (f"SELECT 'a' ~ '{EMPTY_GROUPS}'", "54000", "repetitions expanded"),
    "stars in a row": (f"SELECT ROW({join_numbered('wide.*', 200)}) FROM wide", *STAR_ERROR),
    "whole rows": (f"SELECT ARRAY[{join_numbered('wide IS NULL', 200)}] FROM wide", *STAR_ERROR),
    "nested comments": ("SELECT 1 " + "/*" * 20_000 + "*/" * 20_000, *SCANNER_ERROR),
    "adjacent comments": ("SELECT 1 " + "/**/" * 20_000, *SCANNER_ERROR),
    "adjacent operators": ("SELECT 1 " + "+-" * 20_000 + "1", *SCANNER_ERROR),
}


@pytest.mark.parametrize("case", EXPANDING_STATEMENTS.values(), ids=EXPANDING_STATEMENTS)
def test_input_whose_cost_outgrows_its_size_is_refused(stable_cluster, case):
    statement, sqlstate, cause = case
    connection = stable_cluster(statement_memory_limit="64MB").open_connection()
    connection.execute(f"CREATE TABLE wide ({join_numbered('c{} int', 1600)})")
    error = get_error(connection, statement)
    assert error.sqlstate == sqlstate and cause in str(error)


def test_long_runs_that_cost_linear_time_are_accepted(stable_cluster):
    connection = stable_cluster().open_connection()
    operators = "+-/*" * 50_000
    comments = f"/*{'*' * 200_000}*/ {'/* x */' * 20_000} --{operators}\n"
    literals = f"'{operators}' = $${operators}$$ AND E'\\'{operators}' <> ''"
    assert query_value(connection, f"SELECT {comments} {literals}")


def test_key_of_many_arrays_is_refused_at_the_row_limit(stable_cluster):
    keys = join_numbered("CASE WHEN id > -{} THEN list END", 6000)
    source = "SELECT 1 AS id, array_agg(1) AS list FROM generate_series(1, 500000)"
    query = f"SELECT count(*) OVER (PARTITION BY {keys}) FROM ({source} OFFSET 0) lists"
    assert get_error(stable_cluster().open_connection(), query).sqlstate == "54000"


def test_run_of_dollar_signs_is_a_syntax_error(stable_cluster):
    future = start_call(get_error, stable_cluster().open_connection(), "SELECT " + "$" * 2_000_000)
    assert future.result(timeout=30).sqlstate == "42601"


def test_patterns_with_many_captures_do_not_stay_in_memory(stable_cluster):
    cluster = stable_cluster(workers=1)
    connection = cluster.open_connection()
    for index in range(31):
        assert not query_value(connection, f"SELECT 'a' ~ '(?:{'()' * 2000}){{0,250}}x{index}'")
    if SLOWDOWN_FACTOR == 1:  # A sanitizer keeps freed memory.
        assert int(cluster.find_node("primary").fetch_status()["resident_memory_size"]) < 1 << 30


def test_many_equal_constraints_make_one_index(stable_cluster):
    connection = stable_cluster().open_connection()
    connection.execute(f"CREATE TABLE t (a int, {join_numbered('UNIQUE (a)', 150_000)})")
    assert query_value(connection, "SELECT count(*) FROM pg_indexes WHERE tablename = 't'") == 1


def test_nested_record_is_refused_at_the_value_limit(stable_cluster):
    record = "ROW(" * 31 + "repeat(chr(34), 1900)" + ")" * 31
    error = get_error(stable_cluster().open_connection(), f"SELECT length({record}::text)")
    assert error.sqlstate == "54000" and str(64 * MEBIBYTE) in str(error)
