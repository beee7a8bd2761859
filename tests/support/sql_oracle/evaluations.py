"""Generates queries whose outcome shows how often, and on which rows, an expression is evaluated.

They repeat volatile calls, read results only in part, and tell equal values apart.
"""

from random import Random

SCHEMA = """
DROP TABLE IF EXISTS item; DROP SEQUENCE IF EXISTS calls; CREATE SEQUENCE calls;
CREATE TABLE item (id int PRIMARY KEY, divisor int, code varchar(4), price numeric);
INSERT INTO item VALUES (1, 2, 'A', 1.0), (2, 0, 'A ', 2.50), (3, 1, 'B', 3), (4, 4, 'B  ', 4.0)"""


def make_repeated_calls(random):
    """PostgreSQL's plans share equal calls inside an expression or above a sort, so none is."""
    calls = [
        "sum({})",
        "max({}) OVER ()",
        "lag({}) OVER (ORDER BY id)",
        "unnest(ARRAY[{}, 0])",
        "{}",
    ]
    call = random.choice(calls)

    def make_call():
        return call.format(f"nextval('calls') * 0 + id % {random.randint(2, 3)}")

    if random.random() < 0.5:
        return f"SELECT {make_call()}, {make_call()}, {make_call()} FROM item"
    return (
        f"SELECT {random.choice(['', 'DISTINCT'])} {make_call()} FROM item ORDER BY {make_call()}"
    )


def make_unused_results(random):
    frames = ["", "ROWS 1 PRECEDING", "ROWS BETWEEN 1 FOLLOWING AND 2 FOLLOWING"]
    order = random.choice(["id", "divisor", "divisor DESC"])
    window = f"OVER (ORDER BY {order} {random.choice(frames)})"
    function = random.choice(["sum", "lag", "lead", "first_value", "last_value"])
    query = random.choice(
        [
            f"SELECT id AS safe, {function}(4 / divisor) {window} AS ratio FROM item",
            "SELECT count(*) AS safe, sum(4 / divisor) AS ratio FROM item GROUP BY id % 2",
            "SELECT id AS safe, 4 / divisor AS ratio FROM item UNION ALL SELECT 0, 0",
        ]
    )
    return f"SELECT {random.choice(['safe', 'ratio', 'count(*)'])} FROM ({query}) results"


def make_cast_keys(random):
    first, second = random.choices(["code", "code::bpchar", "code::text"], k=2)
    return random.choice(
        [
            f"SELECT count(*) FROM item GROUP BY {first}, {second}",
            f"SELECT id, count(*) OVER (PARTITION BY {first}), rank() OVER (ORDER BY {second}),"
            f" count(*) OVER (PARTITION BY {second}), rank() OVER (ORDER BY {first}) FROM item",
            f"SELECT count(*) FROM (SELECT DISTINCT {first}, {second} FROM item) keys",
        ]
    )


def make_filtered_difference(random):
    removed_price = random.choice(["1", "2.5", "3.00", "4.0"])
    condition = random.choice(["scale(price) > 0", "scale(price) = 0", "1 / (price - 3) < 9"])
    operator = random.choice(["EXCEPT", "EXCEPT ALL"])
    difference = f"SELECT price FROM item {operator} SELECT {removed_price}"
    return f"SELECT * FROM ({difference}) remaining WHERE {condition}"


def run_evaluation_steps(servers, seed, step_count):
    random = Random(seed)
    servers.compare_statement(SCHEMA)
    makers = [make_repeated_calls] * 3 + [
        make_unused_results,
        make_cast_keys,
        make_filtered_difference,
    ]
    for _ in range(step_count):
        query = random.choice(makers)(random)
        servers.compare_statement("SELECT setval('calls', 1)")
        servers.compare_statement(query)
        servers.compare_statement(f"SELECT currval('calls') -- After {query}")
