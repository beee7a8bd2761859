"""Seeded queries for each plan shape, compared with PostgreSQL."""

import os
import re

import psycopg
import pytest
from holdfast_tools.cluster import REPOSITORY_ROOT
from sql_oracle.comparison import EXACT_ORDER
from sql_oracle.reports import SCHEMA, ReportGenerator

SEEDS = range(*map(int, os.environ.get("ORACLE_SEEDS", "0:1").split(":")))
QUERY_COUNT = 40
# A function of ReportGenerator, and a test of the EXPLAIN text that some of its queries must pass.
SHAPES = {
    "make_incremental_sort": lambda plan: "Incremental Sort" in plan,
    "make_merge_append": lambda plan: "Merge Append" in plan,
    "make_skip_scan": lambda plan: "= each value" in plan,
    "make_unused_join": lambda plan: "Join" not in plan,
    "make_grouping": lambda plan: "Gather" in plan,
    "make_partition_scan": lambda plan: "Append" in plan.partition("Gather")[2],
    "make_index_search": lambda plan: "Index Search" in plan.partition("Gather")[2],
    "make_computation": lambda plan: "Aggregate" in plan,
    "make_alternatives": lambda plan: " OR " in plan,
    "make_first_groups": lambda plan: "GroupAggregate" in plan,
    "make_hash_join": lambda plan: "Hash Cond" in plan,
    "make_window": lambda plan: "Sort" not in plan.split("WindowAgg")[-1],
    "make_duplicate_removal": lambda plan: "Unique" in plan,
}


@pytest.fixture(scope="module")
def holdfast(server_uris):
    """A connection to Holdfast, after both servers were loaded."""
    for uri in server_uris:
        with psycopg.connect(uri, autocommit=True) as connection:
            connection.execute(SCHEMA)
    with psycopg.connect(server_uris[1], autocommit=True) as connection:
        yield connection


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("function_name", SHAPES)
def test_plan_shape_matches_postgres(holdfast, servers, function_name, seed):
    generator = ReportGenerator(seed)
    shape_count = 0
    for _ in range(QUERY_COUNT):
        query = getattr(generator, function_name)()
        plan = "\n".join(line for (line,) in holdfast.execute(f"EXPLAIN {query}"))
        shape_count += SHAPES[function_name](plan)
        level = generator.choose_text("READ COMMITTED", "SERIALIZABLE")
        for size in ("64MB", "64kB"):
            servers.compare_statement(f"SET work_mem = '{size}'; {query}", EXACT_ORDER)
        servers.compare_statement(f"SET work_mem = '{generator.choose_text('64MB', '64kB')}'")
        servers.compare_statement(f"BEGIN ISOLATION LEVEL {level}; DECLARE c CURSOR FOR {query}")
        servers.compare_cursor(query, generator.make_number(100) + 2, EXACT_ORDER)
        servers.compare_statement("COMMIT")
    assert not servers.differences, "\n".join(servers.differences[:3])
    assert servers.counts["errors"] == 0
    assert shape_count >= 2


@pytest.mark.parametrize("key", ["n / 3", "n % 9001", "nullif(n % 9001, 7)::text"])
def test_batched_lookups_match_postgres(servers, key):
    """The keys exceed JoinRowBatch::kMinKeyCount, and repeat within or only between batches."""
    rows = f"(SELECT n, {key} AS key FROM generate_series(1, 60000) n)"
    queries = [f"SELECT key, sum(n), count(*) FROM {rows} a GROUP BY key ORDER BY key"] + [
        f"SELECT count(*), sum(a.n), sum(b.n) FROM {rows} a {kind} JOIN {rows} b "
        "ON a.key = b.key AND a.n < b.n"
        for kind in ("INNER", "LEFT", "FULL")
    ]
    for size in ("64MB", "1MB"):
        for query in queries:
            servers.compare_statement(f"SET work_mem = '{size}'; {query}", EXACT_ORDER)
    assert not servers.differences, "\n".join(servers.differences[:3])


def test_large_scans_call_routines(servers):
    servers.compare_statement(
        """CREATE FUNCTION get_remainder(n bigint) RETURNS int IMMUTABLE LANGUAGE plpgsql
        AS 'BEGIN RETURN n % 13; END';
        CREATE DOMAIN checked_id AS bigint CHECK (get_remainder(VALUE) < 13);
        CREATE TABLE numbers AS SELECT generate_series(1, 100000) AS id"""
    )
    for output in ("sum(get_remainder(id))", "sum(id::checked_id)"):
        servers.compare_statement(f"SELECT {output} FROM numbers")
    servers.compare_statement("SELECT count(*) FROM numbers WHERE get_remainder(id) = 3")
    assert not servers.differences, "\n".join(servers.differences[:3])
    assert servers.counts["errors"] == 0


def test_prepared_plan_follows_its_parameter(holdfast):
    query = "EXPLAIN SELECT * FROM events WHERE kind = %s ORDER BY day LIMIT 10"
    for kind, expected_index in [("most", "events_day_idx"), ("rare", "events_kind")] * 2:
        assert expected_index in str(holdfast.execute(query, [kind], prepare=True).fetchall())


def test_plans_of_the_manual(holdfast):
    text = (REPOSITORY_ROOT / "docs" / "large-queries.md").read_text()
    [example] = re.findall(r"^```sql\n(.*?)^```", text, re.MULTILINE | re.DOTALL)
    for line in example.splitlines():
        statement, _, expected_node = line.partition("-- ")
        cursor = holdfast.execute(statement)
        if expected_node:
            assert expected_node in str(cursor.fetchall())
