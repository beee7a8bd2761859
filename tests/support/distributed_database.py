"""A local cluster whose pairs form the database `rail`."""

from collections import Counter

import psycopg
from holdfast_tools.cluster import wait_until
from postgres_tools import query_column, query_value
from recovery_tools import run_command

SCHEMA = """
    DROP TABLE IF EXISTS seats, stations CASCADE;
    CREATE TABLE stations (code text PRIMARY KEY, opened timestamptz DEFAULT clock_timestamp());
    CREATE TABLE seats (service_id int, seat int, owner text, PRIMARY KEY (service_id, seat));
    SELECT create_distributed_table('seats', 'service_id');
    INSERT INTO seats SELECT * FROM generate_series(1, 60) a, generate_series(1, 5) b"""
SEAT_COUNT = 300
SHARD_OWNER_QUERY = "SELECT DISTINCT holdfast_shard_pair(generate_series(0, 16383)) ORDER BY 1"
CATALOG_QUERIES = [
    """SELECT oid, relnamespace, relname, relkind, relowner, relacl::text,
              pg_get_expr(relpartbound, oid), pg_get_indexdef(oid), holdfast_shard_key(oid)
       FROM pg_class WHERE oid >= 16384""",
    """SELECT attrelid, attnum, attname, atttypid, atttypmod, attnotnull
       FROM pg_attribute WHERE attrelid >= 16384""",
    "SELECT oid, pg_get_constraintdef(oid) FROM pg_constraint WHERE oid >= 16384",
    "SELECT oid, tgname, tgenabled FROM pg_trigger",
    "SELECT oid, proname, prosrc FROM pg_proc WHERE oid >= 16384",
    "SELECT oid, nspname FROM pg_namespace",
    "SELECT oid, rolname FROM pg_roles",
    "SELECT * FROM pg_sequence",
]


def make_cluster_options(pair_count, **options):
    arguments = ["--database=rail"]
    return {"pairs": pair_count, "buffer_pool": "64MB", "arguments": arguments} | options


def sell_seat(connection, key, owner, seat=1):
    statement = "UPDATE seats SET owner = %s WHERE service_id = %s AND seat = %s"
    assert connection.execute(statement, [owner, key, seat]).rowcount == 1


def fetch_owners(connection, keys, seat=1):
    statement = "SELECT owner FROM seats WHERE service_id = %s AND seat = %s"
    return [connection.execute(statement, [key, seat]).fetchone()[0] for key in keys]


def read_shared_state(connection):
    """Return a pair's definitions and copied rows, by query. Also check all of its indexes."""
    tables = connection.execute(
        """SELECT oid::regclass::text, holdfast_shard_key(oid), holdfast_check_table(oid)
           FROM pg_class WHERE relkind = 'r' AND oid >= 16384"""
    )
    row_queries = [f"SELECT t::text FROM {name} t" for name, key, _ in tables if key is None]
    return {query: Counter(connection.execute(query)) for query in CATALOG_QUERIES + row_queries}


def compare_pairs(pair_uris):
    """Check that all pairs have equal definitions and copied tables, and valid indexes."""
    states = []
    for pair_uri in pair_uris:
        with psycopg.connect(pair_uri, autocommit=True) as connection:
            states.append(read_shared_state(connection))
        assert states[-1] == states[0], f"pair {len(states)} differs from the first"


def count_prepared_transactions(pair_uri):
    with psycopg.connect(pair_uri, autocommit=True) as connection:
        return query_value(connection, "SELECT count(*) FROM pg_prepared_xacts")


def is_database_refused(cluster, database_name):
    """Return whether a pair refuses statements, as after a forced promotion that lost commits."""
    try:
        with cluster.open_connection(dbname=database_name) as connection:
            connection.execute("BEGIN; CREATE TABLE refusal_probe (); ROLLBACK")
    except psycopg.errors.ObjectNotInPrerequisiteState:
        return True
    return False


def check_database(cluster):
    """Start what is down, and compare the shards' owners. Only a refused database may differ."""
    cluster.start_processes()
    rows = [line.split() for line in run_command(cluster, "database", "list").splitlines()[1:]]
    if not rows:
        return
    names_by_number = {int(number): pair_name for _, number, pair_name in rows}
    uris_by_name = {pair["name"]: pair["uri"] for pair in cluster.fetch_status()["pairs"]}
    with psycopg.connect(uris_by_name[rows[0][2]], autocommit=True) as connection:
        numbers = query_column(connection, SHARD_OWNER_QUERY)
    pair_uris = [uris_by_name[names_by_number[number]] for number in numbers]
    wait_until(lambda: not any(map(count_prepared_transactions, pair_uris)))
    try:
        compare_pairs(pair_uris)
    except AssertionError:
        if not is_database_refused(cluster, rows[0][0]):
            raise


class Database:
    def __init__(self, cluster):
        """Create the tables anew. `keys` then has one service_id of each pair."""
        self.cluster = cluster
        self.pair_uris = [pair["uri"] for pair in cluster.fetch_status()["pairs"]]
        with self.open_connection() as connection:
            connection.execute(SCHEMA)
            rows = connection.execute(
                """SELECT min(key) FROM generate_series(1, 60) key
                   GROUP BY holdfast_key_pair(key) ORDER BY holdfast_key_pair(key)"""
            )
            self.keys = [key for (key,) in rows]
        assert len(self.keys) == len(self.pair_uris)

    def open_connection(self, **parameters):
        return self.cluster.open_connection(**parameters)

    def open_pair_connection(self, pair_index):
        return psycopg.connect(self.pair_uris[pair_index], autocommit=True)

    def query_pair(self, pair_index, statement):
        with self.open_pair_connection(pair_index) as connection:
            return query_value(connection, statement)

    def query_each_pair(self, statement):
        return [self.query_pair(index, statement) for index in range(len(self.pair_uris))]

    def check_pairs(self):
        compare_pairs(self.pair_uris)

    def wait_for_waiters(self, pair_index, waiter_count):
        statement = "SELECT count(*) FROM pg_locks WHERE NOT granted"
        wait_until(lambda: self.query_pair(pair_index, statement) == waiter_count)

    def wait_until_unlocked(self):
        statement = """SELECT count(*) + (SELECT count(*) FROM pg_prepared_xacts)
                       FROM pg_locks WHERE pid <> pg_backend_pid()"""
        wait_until(lambda: not any(self.query_each_pair(statement)), timeout_s=20)
