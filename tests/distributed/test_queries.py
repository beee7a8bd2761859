"""Queries give the results that they give on copied tables, which one pair reads whole."""

import random

import pytest
from distributed_database import SEAT_COUNT, fetch_owners
from postgres_tools import query_value, run_tool
from psycopg import errors

TABLES = """
    DROP SCHEMA IF EXISTS {0} CASCADE;
    CREATE SCHEMA {0};
    SET search_path = {0};
    CREATE TABLE a (k int, n int, t text, PRIMARY KEY (k, n));
    CREATE TABLE b (k bigint NOT NULL, n int, t text);
    CREATE TABLE c (k int, n int, t text);
    INSERT INTO a SELECT i % 7, i / 7, nullif(i % 3, 0) FROM generate_series(1, 24) i;
    INSERT INTO b SELECT i % 9, nullif(i % 5, 0), i % 2 FROM generate_series(1, 14) i;
    INSERT INTO c SELECT nullif(i, 3), i % 4, i % 2 FROM generate_series(1, 6) i;
    CREATE VIEW v AS SELECT k, count(*)::int n, min(t) t FROM a GROUP BY k"""
QUERIES = [
    "SELECT count(*), sum(n), avg(n), max(t), count(DISTINCT t) FROM a",
    "SELECT count(*), sum(k), sum(n * 0.5), min(n) FILTER (WHERE k > 99) FROM b WHERE n > 99",
    "SELECT t, count(*) FROM a GROUP BY t HAVING sum(n) > 10",
    "SELECT a.*, count(*) FROM a JOIN b USING (k) GROUP BY a.k, a.n",
    "SELECT a, ARRAY[n, k], rank() OVER (ORDER BY t) FROM a",
    "SELECT * FROM a ORDER BY n DESC, k LIMIT 3 FOR UPDATE",
    "SELECT * FROM a ORDER BY t, k, n LIMIT 3 OFFSET 4",
    "SELECT DISTINCT ON (t) t, k FROM b ORDER BY t, k LIMIT 2",
    "SELECT 1 FROM a WHERE k IN (1, 2, 3, 4)",
    "SELECT k FROM b EXCEPT SELECT k FROM a",
    "WITH w AS (SELECT * FROM b) SELECT * FROM w x JOIN w y ON x.n = y.k JOIN a ON a.k = y.k",
    """WITH RECURSIVE r (k) AS (VALUES (1) UNION SELECT n + 3 FROM r JOIN a USING (k))
       SELECT * FROM r""",
]


def generate_condition(generator, aliases, depth):
    left, right = generator.choice(aliases), generator.choice(aliases)
    key = generator.randrange(8)
    forms = [
        f"{left}.k = {right}.k",
        f"{aliases[-1]}.k = {aliases[0]}.k",
        f"{left}.k = {key}",
        f"{left}.k = {right}.n",
        f"{left}.k IN ({key}, 1)",
        f"({left}.k = {key} OR {right}.t IS NULL)",
    ]
    if depth > 0 and generator.random() < 0.3:
        query = generate_query(generator, depth - 1, aliases)
        forms = [f"EXISTS ({query})", f"{left}.k NOT IN (SELECT k FROM ({query}) s)"]
    return generator.choice(forms)


def generate_query(generator, depth, outer_aliases=()):
    def generate_relation(alias):
        if depth > 0 and generator.random() < 0.3:
            return f"({generate_query(generator, depth - 1)}) {alias}"
        return f"{generator.choice('aabbcv')} {alias}"

    aliases = [f"x{depth}"]
    relations = generate_relation(aliases[0])
    if generator.random() < 0.6:
        aliases.append(f"y{depth}")
        kind = generator.choice(["", "LEFT", "RIGHT", "FULL"])
        condition = f"x{depth}.k = y{depth}.{generator.choice('kkn')}"
        if kind != "FULL" and generator.random() < 0.5:
            condition += " AND " + generate_condition(generator, aliases, 0)
        relations += f" {kind} JOIN {generate_relation(aliases[1])} ON {condition}"
    conditions = [
        generate_condition(generator, [*outer_aliases, *aliases], depth)
        for _ in range(generator.randrange(3))
    ]
    source = f"FROM {relations} WHERE {' AND '.join(['true', *conditions])}"
    k, n, t = (f"{generator.choice(aliases)}.{column}" for column in "knt")
    return generator.choice(
        [
            f"SELECT {k}, {n}, {t} {source}",
            f"SELECT {k}, {n}, {t} {source} ORDER BY 2, 1, 3 LIMIT 4",
            f"SELECT {k}, count({n}) n, max({t}) t {source} GROUP BY 1",
            f"SELECT min({k}) k, count(*) n, {t} {source} GROUP BY 3",
        ]
    )


@pytest.fixture
def run_in_schemas(database):
    """A function that returns the results of statements on distributed and on copied tables."""
    with database.open_connection() as connection:
        connection.execute(TABLES.format("copied") + ";" + TABLES.format("divided"))
        connection.execute(
            "SELECT create_distributed_table(t, 'k') FROM unnest('{a,b}'::regclass[]) t"
        )

        def run_in_schema(schema, statements):
            with connection.transaction(force_rollback=True):
                connection.execute(f"SET search_path = {schema}")
                cursors = [connection.execute(statement) for statement in statements]
                return cursors[0].rowcount, sorted(cursors[-1], key=repr)

        yield lambda *statements: [
            run_in_schema(name, statements) for name in ("divided", "copied")
        ]


def test_queries_equal_those_on_copied_tables(run_in_schemas):
    generator = random.Random(1)
    for query in QUERIES + [generate_query(generator, 2) for _ in range(700)]:
        result, expected = run_in_schemas(query)
        assert result == expected, query


def test_writes_equal_those_on_copied_tables_or_are_refused(run_in_schemas):
    generator = random.Random(2)
    accepted_count = 0
    for _ in range(200):
        conditions = " AND ".join(generate_condition(generator, ["x", "y"], 1) for _ in range(2))
        statement = f"DELETE FROM b x USING {generator.choice('acv')} y WHERE {conditions}"
        try:
            result, expected = run_in_schemas(statement, "TABLE b")
        except errors.FeatureNotSupported:
            continue
        assert result == expected, statement
        accepted_count += 1
    assert accepted_count > 50


def test_large_result_pauses_and_continues(database, connection):
    connection.execute(
        "INSERT INTO seats SELECT n, 9, repeat('x', 50) FROM generate_series(1, 20000) n"
    )
    query = "SELECT service_id, owner FROM seats WHERE seat = 9"
    expected = [(number, "x" * 50) for number in range(1, 20001)]
    assert sorted(connection.execute(query)) == expected
    with connection.transaction(), connection.cursor("report") as cursor:
        cursor.itersize = 3000
        assert sorted(cursor.execute(query)) == expected
    with connection.cursor().copy(f"COPY ({query}) TO STDOUT") as copy:
        assert len(list(copy.rows())) == len(expected)


@pytest.mark.parametrize("modes", ["DEFERRABLE", "ISOLATION LEVEL REPEATABLE READ"])
def test_snapshot_of_all_pairs_blocks_no_writer(database, connection, modes):
    connection.execute(f"BEGIN READ ONLY, {modes}")
    assert fetch_owners(connection, database.keys[:1]) == [None]
    with database.open_connection(options="-c lock_timeout=5s") as writer:
        for owner in ("Ada", "Bo"):
            writer.execute("UPDATE seats SET owner = %s", [owner])
            assert fetch_owners(connection, database.keys) == [None] * 3
            assert query_value(connection, "SELECT count(owner) FROM seats") == 0
    connection.execute("COMMIT")
    assert fetch_owners(connection, database.keys) == ["Bo"] * 3


def test_pg_dump_has_the_rows_of_every_pair(database):
    dump = run_tool("pg_dump", "--table=seats", database.cluster.uri)
    assert dump.count("\t\\N\n") == SEAT_COUNT
