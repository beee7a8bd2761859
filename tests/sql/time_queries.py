"""Times application queries on Holdfast and PostgreSQL, and checks that their rows agree.

Usage: PYTHONPATH=python:tests/support python3 tests/sql/time_queries.py ROW_COUNT...
"""

import statistics
import sys
import tempfile
import time
from pathlib import Path

from holdfast_tools.cluster import run_cluster
from postgres_server import run_postgres
from sql_oracle.comparison import ServerPair, read_outcome

REPETITION_COUNT = 5
SETUP = """
DROP TABLE IF EXISTS orders, customers;
CREATE TABLE customers (id int PRIMARY KEY, email text UNIQUE, country int);
CREATE TABLE orders (id bigint PRIMARY KEY, customer_id int, referrer_id int, status text,
    total numeric(10,2), created timestamp, details jsonb);
INSERT INTO customers SELECT n, md5(n::text) || '@example.com', n % 50
    FROM generate_series(1, {row_count} / 10) n;
INSERT INTO orders SELECT n, 1 + n * 7919 % ({row_count} / 10), 1 + n * 104729 % ({row_count} / 5),
    (ARRAY['paid', 'paid', 'paid', 'open'])[1 + n % 4], n * 31 % 50000 / 100.0,
    timestamp '2024-01-01' + n * interval '30 seconds', jsonb_build_object('channel', n % 7)
    FROM generate_series(1::int8, {row_count}) n;
CREATE INDEX ON orders (customer_id);
CREATE INDEX ON orders (created);
CREATE INDEX ON orders (status, id);
VACUUM ANALYZE
"""
QUERIES = {
    "Join for one customer": """SELECT o.id, total FROM customers c JOIN orders o
        ON customer_id = c.id WHERE email = md5('77') || '@example.com' ORDER BY o.id""",
    "`OR` on two indexes": "SELECT id FROM orders WHERE id = 5 OR customer_id = 9 ORDER BY id",
    "`timestamp` < `timestamptz`": """SELECT sum(total) FROM orders
        WHERE created < timestamptz '2024-01-01 01:00'""",
    "`LIKE` with a computed prefix": """SELECT id FROM customers
        WHERE email LIKE concat('c4c', '%') ORDER BY id""",
    "Keyset page": """SELECT * FROM orders WHERE (status, id) > ('paid', {row_count} * 9 / 10)
        ORDER BY status, id LIMIT 20""",
    "Latest 20 with a join": """SELECT o.id, email FROM orders o JOIN customers c
        ON c.id = customer_id ORDER BY created DESC LIMIT 20""",
    "`IN` on an unindexed column": """SELECT count(*) FROM customers
        WHERE country = 3 AND id IN (SELECT referrer_id FROM orders)""",
    "Unindexed correlated subquery": """SELECT id, (SELECT count(*) FROM orders
        WHERE referrer_id = c.id) FROM customers c WHERE id <= 50 ORDER BY id""",
    "`NOT IN` with 10,000 items": f"""SELECT count(*) FROM orders
        WHERE referrer_id NOT IN {tuple(range(10_000))}""",
    "`count(*)`": "SELECT count(*) FROM orders",
    "Sum by day": "SELECT created::date, sum(total) FROM orders GROUP BY 1 ORDER BY 1",
    "Join and group": """SELECT country, sum(total) FROM orders JOIN customers c
        ON c.id = customer_id GROUP BY 1 ORDER BY 1""",
    "Top 10 by an unindexed column": "SELECT id FROM orders ORDER BY total DESC, id LIMIT 10",
    "Sum for a common indexed value": "SELECT sum(total) FROM orders WHERE status = 'paid'",
    "Top 10 customers": """SELECT customer_id, sum(total) FROM orders GROUP BY 1
        ORDER BY 2 DESC, 1 LIMIT 10""",
    "`jsonb` containment": """SELECT count(*) FROM orders WHERE details @> '{{"channel": 3}}'""",
}


def time_query(servers, query):
    """Return the median milliseconds of Holdfast and of PostgreSQL, which run alternately."""
    durations = {servers.holdfast: [], servers.postgres: []}

    def run_query(connection):
        start_time = time.perf_counter()
        result = connection.exec_(query.encode())
        durations[connection].append(1000 * (time.perf_counter() - start_time))
        return read_outcome(connection, result)

    for _ in range(REPETITION_COUNT):
        outcome = servers.compare_outcomes(query, run_query)
        assert not outcome.sqlstate and not servers.differences, (outcome, servers.differences)
    return [statistics.median(values) for values in durations.values()]


def main():
    with (
        tempfile.TemporaryDirectory() as directory,
        run_postgres("shared_buffers=1GB", "max_parallel_workers_per_gather=0") as postgres_uri,
        run_cluster(Path(directory), spares=0, buffer_pool="1GB") as cluster,
    ):
        servers = ServerPair(postgres_uri, cluster.uri)
        for row_count in map(int, sys.argv[1:]):
            for statement in SETUP.format(row_count=row_count).split(";"):
                servers.compare_statement(statement)
            print(f"{row_count} rows: Holdfast and PostgreSQL in ms")
            for name, query in QUERIES.items():
                medians = time_query(servers, query.format(row_count=row_count))
                print(f"| {name} | {medians[0]:.2f} | {medians[1]:.2f} |", flush=True)


if __name__ == "__main__":
    main()
