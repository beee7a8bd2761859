"""Stored definitions are printed as PostgreSQL 18 prints them, and the text defines them again."""

import os
from random import Random

import pytest
from sql_oracle.comparison import ANY_ORDER, EXACT_ORDER, read_outcome
from sql_oracle.scenario import Scenario

SEEDS = range(*map(int, os.environ.get("ORACLE_SEEDS", "0:3").split(":")))

SCHEMA = """
    CREATE SCHEMA sales;
    CREATE TYPE sales.state AS ENUM ('open', 'paid');
    CREATE SEQUENCE sales.numbers;
    CREATE TABLE a (id int PRIMARY KEY, big bigint, price numeric(8,2), ratio float8, note text,
        code varchar(5), fixed char(3), day date, start timestamp, instant timestamptz,
        span interval, flag bool, numbers int[], document jsonb, state sales.state, "Odd Name" int);
    CREATE TABLE b (id int, big int, label text);
    CREATE TABLE sales.b (id int, total int)"""

EXPRESSIONS = [
    "id > 0 AND big <> -1 OR NOT flag",
    "(id + 1) * 2 - (big - 3) / -id > 5000000000",
    "price > 0 AND ratio < 1.5 AND price <> -0.5",
    "id BETWEEN 1 AND 5",
    "id NOT BETWEEN SYMMETRIC big AND 5",
    "id IN (1, 2, big)",
    "note NOT IN ('a', 'it''s')",
    "code IN ('a', 'b')",
    "code <> '' AND fixed = 'a' AND length(code) = 2",
    "code::char(2) = 'ab'::varchar(1)",
    "note LIKE 'a%' OR note !~* 'b' OR note SIMILAR TO 'c'",
    'lower(note COLLATE "C") = note || id',
    "day < start AND day > '2030-01-02'",
    "instant > '2030-01-02 03:04+05' AND span < '1 day 2 hours'",
    "span > interval '1' minute",
    "start AT TIME ZONE 'UTC' > instant",
    "extract(year FROM day) > 2000",
    "substring(note FROM 2 FOR 1) = trim(BOTH 'x' FROM code)",
    "position('a' IN note) > 0",
    "flag IS NOT TRUE AND note IS NULL AND (id > 1) IS UNKNOWN",
    "id IS DISTINCT FROM big AND note IS NOT DISTINCT FROM code AND day IS DISTINCT FROM NULL",
    "coalesce(code, note) = nullif(note, 'a') AND greatest(id, price) > least(1, 2)",
    "CASE WHEN flag THEN id WHEN id > 1 THEN 1.5 END > 0",
    "CASE code WHEN 'a' THEN true ELSE flag END",
    "(id, note) < (1, 'a') AND (id, big) <> (2, 3)",
    "numbers[1] = ALL (numbers[2:]) AND numbers <> '{}' AND numbers <> ARRAY[]::int[]",
    "document->>'a' = 'b' AND document['c'] IS NOT NULL",
    "state <> 'paid' AND state = ANY ('{open}')",
    "\"Odd Name\" <> 'sales.numbers'::regclass::int",
]

DEFAULTS = [
    "int DEFAULT 1.5",
    "bigint DEFAULT -1",
    "bigint DEFAULT nextval('sales.numbers')",
    "numeric(8,2) DEFAULT 0",
    "float8 DEFAULT '0.1'",
    "varchar(5) DEFAULT 'a'",
    "char(3) DEFAULT 'a'",
    "text DEFAULT current_user",
    "date DEFAULT now()",
    "timestamp(0) DEFAULT CURRENT_TIMESTAMP(3)",
    "timestamptz DEFAULT '2030-01-02'",
    "interval day DEFAULT '1'",
    "text[] DEFAULT ARRAY['a']",
    "varchar[] DEFAULT ARRAY[]::varchar[]",
    "jsonb DEFAULT '{\"a\":1}'",
    "bytea DEFAULT 'a'",
    "sales.state DEFAULT 'open'",
]

QUERIES = [
    "SELECT",
    "SELECT 1, 'a' AS text, NULL AS absent",
    "SELECT * FROM b WHERE id > 1 ORDER BY label DESC NULLS LAST, 1 LIMIT 5 OFFSET 2",
    "SELECT big AS id, CASE WHEN id > 1 THEN 'a' END AS size FROM b ORDER BY b.id LIMIT ALL",
    "SELECT DISTINCT ON (lower(label)) label FROM b ORDER BY lower(label), id + 1",
    "SELECT id % 2 AS parity, count(*), sum(DISTINCT big) FILTER (WHERE id > 0),"
    " string_agg(label, ',' ORDER BY id DESC) FROM b GROUP BY 1 HAVING count(*) > 1",
    "SELECT string_agg(DISTINCT code, ',' ORDER BY code) FROM a",
    "SELECT 1 AS one, 'a' AS text FROM b GROUP BY 1, 2",
    "SELECT rank() OVER w, lag(id, 2) OVER (PARTITION BY big ORDER BY id"
    " ROWS BETWEEN 1 PRECEDING AND CURRENT ROW) FROM b WINDOW w AS (ORDER BY id)",
    "SELECT a.id, label FROM a JOIN b ON a.id = b.id LEFT JOIN sales.b s ON true CROSS JOIN a c",
    "SELECT public.b.id, total FROM b, sales.b",
    "SELECT id, label, total FROM b JOIN sales.b s USING (id)",
    "SELECT id, label, total FROM b NATURAL FULL JOIN sales.b s",
    "SELECT j.label, j.total FROM (b JOIN sales.b s USING (id)) j",
    "SELECT x.k FROM b x (k), LATERAL (SELECT x.k + 1) y (m) WHERE m > 1",
    "SELECT n, i FROM a, unnest(numbers) WITH ORDINALITY e (n, i), generate_series(1, 2)",
    "SELECT id FROM b WHERE EXISTS (SELECT 1 FROM b WHERE id > 1) AND id IN (SELECT big FROM a)"
    " AND (id, big) <> ALL (SELECT 1, 2) AND big > (SELECT max(id) FROM a WHERE a.big = b.id)",
    "SELECT ARRAY(SELECT id FROM b) AS ids, to_jsonb(s) AS document FROM sales.b s",
    "SELECT id FROM b UNION SELECT big FROM a UNION SELECT 1 ORDER BY id",
    "(SELECT id FROM b UNION ALL SELECT 1) INTERSECT (SELECT 2 EXCEPT (SELECT id FROM a LIMIT 1))",
    "VALUES (1, 'a'), (2.5, NULL)",
    "SELECT * FROM (VALUES (1), (2)) v (n)",
    "WITH RECURSIVE b (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM b WHERE n < 3),"
    " c AS MATERIALIZED (SELECT id FROM public.b) SELECT * FROM b, c",
]


def compare_definition(servers, statement, text_query):
    assert not servers.compare_statement(f"BEGIN; {statement}").sqlstate, statement
    for is_pretty in ("false", "true"):
        servers.compare_statement(f"{text_query.format(is_pretty)} -- {statement}", EXACT_ORDER)
    servers.compare_statement("ROLLBACK")


def test_definitions_have_the_text_of_postgres(servers_18):
    servers_18.compare_statement(SCHEMA)
    for expression in EXPRESSIONS:
        compare_definition(
            servers_18,
            f"ALTER TABLE a ADD CONSTRAINT c CHECK ({expression})",
            "SELECT pg_get_constraintdef(oid, {}) FROM pg_constraint WHERE conname = 'c'",
        )
    for declaration in DEFAULTS:
        compare_definition(
            servers_18,
            f"CREATE TABLE t (c {declaration})",
            "SELECT pg_get_expr(adbin, adrelid, {}) FROM pg_attrdef",
        )
    compare_definition(
        servers_18,
        "CREATE INDEX i ON a (lower(code), (id + 1) DESC, (big::text), coalesce(id, 0)) WHERE flag",
        "SELECT pg_get_indexdef('i'::regclass, 0, {})",
    )
    for query in QUERIES:
        compare_definition(
            servers_18, f"CREATE VIEW v AS {query}", "SELECT pg_get_viewdef('v'::regclass, {})"
        )
    assert not servers_18.differences, "\n".join(servers_18.differences)


def run_statement(connection, statement):
    return read_outcome(connection, connection.exec_(statement.encode()))


def deparse_view(connection, query, is_pretty=False):
    """Return the text that `connection` prints for a view of `query`."""
    outcome = run_statement(
        connection,
        f"BEGIN; CREATE VIEW v AS {query}; SELECT pg_get_viewdef('v'::regclass, {is_pretty})",
    )
    run_statement(connection, "ROLLBACK")
    assert not outcome.sqlstate, f"{query}\n{outcome.message}"
    return outcome.rows[0][0].decode()


def read_view(connection, query):
    outcome = run_statement(connection, f"BEGIN; CREATE VIEW v AS {query}; SELECT * FROM v")
    run_statement(connection, "ROLLBACK")
    return ANY_ORDER.normalize_outcome(outcome)


@pytest.mark.parametrize("seed", SEEDS)
def test_generated_views_survive_a_dump_in_both_directions(servers_18, seed):
    postgres, holdfast = servers_18.connections
    scenario = Scenario(servers_18, seed)
    scenario.create_tables()
    generator = scenario.generator
    checked_count = 0
    for _ in range(150):
        query = generator.fix_literals(generator.make_query(generator.draw_types(), [], 2))
        expected = read_view(postgres, query)
        if expected.sqlstate:
            continue
        checked_count += 1
        text = deparse_view(holdfast, query)
        pretty_text = deparse_view(holdfast, query, is_pretty=True)
        assert read_view(holdfast, text) == expected, f"{query}\n{text}"
        assert read_view(postgres, text) == expected, f"{query}\n{text}"
        assert read_view(holdfast, deparse_view(postgres, query)) == expected, query
        assert deparse_view(holdfast, pretty_text) == deparse_view(holdfast, text), query
    assert checked_count > 100


TABLE_NAMES = ["t", "t_1", "u"]
COLUMN_NAMES = ["a", "a_1", "b", "c", "t"]


def make_from_item(random, depth):
    """Return a FROM item that may be invalid. The few names make conflicts frequent."""
    alias = random.choice(TABLE_NAMES + ["w", "x", "y", "z"])
    if random.random() < 0.3:
        alias += f" ({', '.join(random.choices(COLUMN_NAMES, k=random.randint(1, 2)))})"
    if depth == 0 or random.random() < 0.25:
        return f"{random.choice(TABLE_NAMES)} {random.choice(['', alias, alias])}"
    if random.random() < 0.15:
        return f"LATERAL ({make_join_query(random, depth - 1)}) {alias}"
    kind = random.choice(["INNER", "LEFT", "RIGHT", "FULL"])
    left, right = (make_from_item(random, depth - 1) for _ in range(2))
    join = random.choice(
        [
            f"{left} NATURAL {kind} JOIN {right}",
            f"{left} {kind} JOIN {right} USING ({random.choice('ab')})",
            f"{left} JOIN {right} ON {random.choice(['true', 'c > 1'])}",
        ]
    )
    return f"({join}) {random.choice(['', '', alias])}"


def make_join_query(random, depth):
    column = random.choice(COLUMN_NAMES)
    outputs = random.choice(["*", "*", f"{column}, (SELECT max(c + {column}) FROM u s (k, m)), *"])
    return f"SELECT {outputs} FROM {make_from_item(random, depth)} ORDER BY 2"


def make_rename(random):
    table, other_table = random.sample(TABLE_NAMES + ["x"], 2)
    column, other_column = random.sample(COLUMN_NAMES, 2)
    action = random.choice(
        [f"RENAME TO {other_table}", f"RENAME {column} TO {other_column}", f"ADD {column} int"]
    )
    return f"ALTER TABLE {table} {action}"


@pytest.mark.parametrize("seed", SEEDS)
def test_joins_keep_their_meaning_when_names_collide(servers_18, seed):
    postgres, holdfast = servers_18.connections
    random = Random(seed)
    servers_18.compare_statement(
        """CREATE TABLE t (a, b) AS VALUES (1, 2), (2, 3);
        CREATE TABLE t_1 (b, a, a_1) AS VALUES (2, 2::bigint, 4), (3, 3, 5);
        CREATE TABLE u (a, b, c) AS VALUES (1, 3, 6), (3, 3, 7)"""
    )
    queries = []
    for _ in range(120):
        query = make_join_query(random, 3)
        outcome = run_statement(postgres, query)
        if outcome.sqlstate:
            continue
        names = ["a"] + [f"output_{index}" for index in range(1, len(outcome.columns))]
        servers_18.compare_statement(f"CREATE VIEW v{len(queries)} ({', '.join(names)}) AS {query}")
        queries.append(query)
    assert len(queries) > 30
    for _ in range(3):
        for index, query in enumerate(queries):
            expected = read_view(postgres, f"TABLE v{index}")
            assert read_view(holdfast, f"TABLE v{index}") == expected, query
            [(text,)] = run_statement(holdfast, f"SELECT pg_get_viewdef('v{index}')").rows
            for connection in (postgres, holdfast):
                assert read_view(connection, text.decode()) == expected, f"{query}\n{text.decode()}"
        for _ in range(12):
            servers_18.compare_statement(make_rename(random))
    assert not servers_18.differences, "\n".join(servers_18.differences)
