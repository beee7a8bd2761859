"""Random writes and DDL have the same results on three pairs as on one, unless they get 0A000.

STATEMENT_SEEDS=FIRST:END selects other seeds.
"""

import os
import random
import threading
from collections import Counter
from contextlib import suppress

import psycopg
import pytest
from holdfast_tools.cluster import wait_until
from node_tools import fetch_role
from postgres_tools import query_value, start_call

SEEDS = range(*map(int, os.environ.get("STATEMENT_SEEDS", "0:4").split(":")))
STATEMENT_COUNT = 250
ACTIONS = ["CASCADE", "SET NULL", "NO ACTION", "NO ACTION INITIALLY DEFERRED"]
COPIED_TABLES = ["zones", "stops"]
DISTRIBUTED_TABLES = ["trips", "legs"]
# In each table, `ref` references the previous one. `serial` differs between the two databases.
SCHEMA = """
    DROP SCHEMA IF EXISTS generated CASCADE;
    CREATE SCHEMA generated;
    SET search_path = generated;
    CREATE TABLE zones (k int PRIMARY KEY, {columns});
    CREATE TABLE stops (k int PRIMARY KEY, {columns});
    CREATE TABLE trips (k int PRIMARY KEY, {columns});
    CREATE TABLE legs (k int NOT NULL, {columns});
    CREATE TABLE events (k int NOT NULL, name text);
    CREATE FUNCTION log_write() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO events VALUES (coalesce(NEW.k, OLD.k), TG_TABLE_NAME || TG_OP);
        RETURN CASE TG_OP WHEN 'DELETE' THEN OLD ELSE NEW END;
    END $$;
    CREATE FUNCTION change_write() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        IF TG_OP = 'DELETE' THEN RETURN OLD; END IF;
        NEW.n = NEW.n % 7;
        RETURN NEW;
    END $$""".format(
    columns="ref int, n int, twice int GENERATED ALWAYS AS (2 * n) STORED, serial bigserial"
)


class StatementGenerator:
    def __init__(self, seed):
        self.random = random.Random(seed)

    def choose_key(self):
        return self.random.randrange(12)

    def make_condition(self):
        key = self.choose_key()
        forms = [f"k = {key}"] * 4 + [f"k % 4 = {key % 4}", f"n < {key}", f"ref = {key}"]
        return self.random.choice(forms)

    def make_write(self):
        table = self.random.choice(COPIED_TABLES + DISTRIBUTED_TABLES)
        source = self.random.choice(COPIED_TABLES + DISTRIBUTED_TABLES)
        key, condition = self.choose_key(), self.make_condition()
        reference = self.random.choice(["NULL", self.choose_key()])
        copied_table = self.random.choice(COPIED_TABLES)
        insertion = f"INSERT INTO {table} (k, ref, n)"
        forms = [
            f"{insertion} VALUES ({key}, {reference}, {self.choose_key()})",
            f"{insertion} SELECT k, {reference}, k FROM generate_series({key}, {key + 3}) k",
            f"""{insertion} SELECT DISTINCT k, {reference}::int, {key} FROM {source}
                WHERE {condition} AND k NOT IN (SELECT k FROM {table})""",
            f"""{insertion} SELECT k, NULL, k FROM generate_series(0, 11) k
                WHERE k NOT IN (SELECT k FROM {table})""",
            f"{insertion} VALUES ({key}, NULL, 1) ON CONFLICT (k) DO UPDATE SET n = {table}.n + 1",
            f"UPDATE {table} SET n = n + 1 WHERE {condition}",
            f"UPDATE {table} SET ref = {reference} WHERE {condition}",
            f"UPDATE {table} SET ref = k WHERE k IN (SELECT k FROM {source})",
            f"UPDATE {copied_table} SET k = k + 20 WHERE {condition} AND k < 20",
            f"DELETE FROM {table} WHERE {condition}",
            f"DELETE FROM {table} WHERE k = {key} RETURNING k, ref, n, twice",
            f"""MERGE INTO {table} t USING (VALUES ({key})) s (k) ON t.k = s.k AND t.k = {key}
                WHEN MATCHED THEN UPDATE SET n = 0 WHEN NOT MATCHED THEN INSERT (k) VALUES (s.k)""",
            f"SELECT a.k, a.twice, b.n FROM {table} a LEFT JOIN {source} b ON b.k = a.ref",
        ]
        return self.random.choice(forms)

    def make_foreign_key(self):
        table, column, referenced_table = self.random.choice(
            [("stops", "ref", "zones"), ("trips", "ref", "stops"), ("legs", "k", "trips")]
        )
        actions = [action for action in ACTIONS if column == "ref" or action != "SET NULL"]
        return f"""ALTER TABLE {table} DROP CONSTRAINT IF EXISTS reference,
            ADD CONSTRAINT reference FOREIGN KEY ({column}) REFERENCES {referenced_table}
                ON UPDATE CASCADE ON DELETE {self.random.choice(actions)}"""

    def make_ddl(self):
        table = self.random.choice(COPIED_TABLES + DISTRIBUTED_TABLES)
        timing = self.random.choice(["BEFORE", "AFTER"])
        trigger = f"INSERT OR UPDATE OR DELETE ON {table} FOR EACH ROW EXECUTE FUNCTION"
        forms = [
            self.make_foreign_key(),
            self.make_foreign_key(),
            f"CREATE OR REPLACE TRIGGER log {timing} {trigger} log_write()",
            f"CREATE OR REPLACE TRIGGER change BEFORE {trigger} change_write()",
            f"DROP TRIGGER IF EXISTS log ON {table}; DROP TRIGGER IF EXISTS change ON {table}",
            f"CREATE INDEX IF NOT EXISTS {table}_twice ON {table} (twice, ref)",
            f"DROP INDEX IF EXISTS {table}_twice",
            f"ALTER TABLE {table} ALTER ref TYPE {self.random.choice(['int', 'bigint'])}",
            f"ALTER TABLE {table} ADD IF NOT EXISTS note text DEFAULT 'new'",
            f"ALTER TABLE {table} DROP IF EXISTS note",
            f"ALTER TABLE {table} DROP CONSTRAINT IF EXISTS low, ADD CONSTRAINT low CHECK (n < 14)",
            f"ALTER SEQUENCE {table}_serial_seq INCREMENT BY {1 + self.choose_key()}",
            "TRUNCATE legs, events",
        ]
        return self.random.choice(forms)

    def make_statement(self):
        number = self.random.random()
        if number < 0.15:
            return self.make_ddl()
        if number < 0.3:
            writes = [self.make_write(), self.make_write(), self.make_ddl(), self.make_write()]
            return "BEGIN; {}; SAVEPOINT s; {}; {}; ROLLBACK TO s; {}; COMMIT".format(*writes)
        return self.make_write()


def run_statement(connection, statement):
    """Return the tags and rows, or the error's class: pairs may find another violation first."""
    try:
        cursor = connection.execute(statement)
    except psycopg.DatabaseError as error:
        if error.sqlstate is None or error.sqlstate.startswith("XX"):
            raise
        connection.execute("ROLLBACK")
        return error.sqlstate[:2]
    results = []
    while not results or cursor.nextset():
        results.append((cursor.statusmessage, Counter(cursor) if cursor.description else None))
    return results


def compare_databases(connection, reference, seed):
    generator = StatementGenerator(seed)
    for client in (connection, reference):
        client.execute(SCHEMA)
    for table in DISTRIBUTED_TABLES + ["events"] * (seed % 2):
        connection.execute(f"SELECT create_distributed_table('{table}', 'k')")
    tables = COPIED_TABLES + DISTRIBUTED_TABLES
    dump = "; ".join([f"SELECT k, ref, n, twice FROM {name}" for name in tables] + ["TABLE events"])
    success_count = 0
    for index in range(STATEMENT_COUNT):
        statement = generator.make_statement()
        result = run_statement(connection, statement)
        if result == "0A":
            continue
        assert result == run_statement(reference, statement), (seed, index, statement)
        assert run_statement(connection, dump) == run_statement(reference, dump), (seed, statement)
        success_count += isinstance(result, list)
    assert success_count > STATEMENT_COUNT / 3
    for table in tables:
        assert query_value(connection, f"SELECT count(DISTINCT serial) = count(*) FROM {table}")


@pytest.fixture
def reference(create_cluster):
    with create_cluster(spares=0, buffer_pool="64MB").open_connection() as connection:
        yield connection


def test_three_pairs_equal_one(database, reference):
    with database.open_connection() as connection:
        for seed in SEEDS:
            compare_databases(connection, reference, seed)
            database.check_pairs()


def test_three_pairs_equal_one_beside_takeovers_and_moves(create_database, reference):
    database = create_database(3)
    cluster, is_finished = database.cluster, threading.Event()

    def move_shards(generator):
        with database.open_connection() as connection:
            while not is_finished.wait(0.05):
                shard = f"holdfast_key_shard({generator.randrange(12)})"
                move = f"SELECT holdfast_move_shards({shard}, {shard}, {generator.randint(1, 3)})"
                with suppress(psycopg.errors.DeadlockDetected):
                    connection.execute(move)

    def kill_primaries(generator):
        while not is_finished.wait(0.2):
            node = cluster.kill_node("primary", generator.randrange(3))
            wait_until(lambda: fetch_role(cluster, node) == "down")
            cluster.start_processes()

    calls = [start_call(function, random.Random(1)) for function in (move_shards, kill_primaries)]
    try:
        with database.open_connection() as connection:
            for seed in SEEDS[:2]:
                compare_databases(connection, reference, seed)
    finally:
        is_finished.set()
        for call in calls:
            call.result(timeout=60)
    database.check_pairs()
