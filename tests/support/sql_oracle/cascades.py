"""Generates writes to tables with foreign key actions, triggers and deferrable unique keys.

Usage: cascades.py POSTGRES_URI HOLDFAST_URI FIRST_SEED END_SEED. Prints each statement
whose outcome PostgreSQL has for none of the tried row orders, and the count of each class.
"""

import random
import sys
from collections import Counter
from dataclasses import dataclass

import psycopg

TABLES = ["parents", "children"]
ROW_COUNT = 4
STATEMENTS_PER_SCHEMA = 20
SHUFFLE_COUNT = 30
ACTIONS = ["CASCADE"] * 4 + ["SET NULL", "SET DEFAULT", "NO ACTION", "RESTRICT"]
DEFERRALS = ["", "", "", "DEFERRABLE", "DEFERRABLE INITIALLY DEFERRED"]
AFTER_BODIES = [
    "NULL",
    "INSERT INTO parents (id) SELECT NEW.first WHERE NEW.first > 0 ON CONFLICT (id) DO NOTHING",
    "DELETE FROM {table} WHERE rank = NEW.rank AND id > NEW.id",
    "UPDATE {table} SET rank = NULL WHERE rank = NEW.rank AND id <> NEW.id",
    "UPDATE {table} SET note = 1 WHERE id = NEW.id AND note = 0",
    "UPDATE children SET first = NULL WHERE first = OLD.id",
    "DELETE FROM children WHERE second = OLD.id",
    "UPDATE {table} SET id = id + 20 WHERE id = NEW.id AND id < 20",
    "DELETE FROM parents WHERE id = OLD.first",
    "DELETE FROM children a WHERE EXISTS (SELECT FROM children WHERE rank = a.rank AND id < a.id)",
    "INSERT INTO parents (id) SELECT 1 WHERE NOT EXISTS (SELECT FROM parents WHERE id = 1)",
    "DELETE FROM children WHERE first NOT IN (SELECT id FROM parents)",
]
BEFORE_BODIES = [
    "NULL",
    "NEW.note = NEW.note + 1",
    "NEW.rank = NEW.first",
    "NEW.first = NEW.second",
    "UPDATE children SET note = 2 WHERE first = OLD.id AND TG_TABLE_NAME LIKE 'parents%'",
]
ASSIGNMENTS = {
    "id": ["id + 10", "id + 10", "-id", "id", "id - 1"],
    "first": ["first + 10", "id", "1", "3", "9", "NULL", "first"],
    "second": ["second + 10", "2", "9", "first"],
    "rank": ["rank + 1", "5 - rank", "1", "rank / 2", "rank"],
}
CONDITIONS = ["true", "true", "id = 1", "id = 2", "id = 4", "id < 3", "id > 2", "id % 2 = 1"]
# The classes of statements in which Holdfast has an outcome of PostgreSQL.
EQUAL = "equal"
OTHER_ROW_ORDER = "equal for another row order"


@dataclass
class Schema:
    definition: str
    rows: dict  # By table name, in key order.
    violation_query: str  # Returns a row if the stored rows violate a constraint.


def generate_reference(generator, column, table):
    return (
        f"{column} int DEFAULT {generator.choice(['NULL', 1])} REFERENCES {table}"
        f" ON UPDATE {generator.choice(ACTIONS)} ON DELETE {generator.choice(ACTIONS)}"
        f" {generator.choice(DEFERRALS)}"
    )


def generate_trigger(generator, number):
    table = generator.choice(TABLES)
    timing = generator.choice(["BEFORE", "AFTER", "AFTER"])
    body = generator.choice(AFTER_BODIES if timing == "AFTER" else BEFORE_BODIES)
    events = generator.choice(["UPDATE", "INSERT OR UPDATE", "INSERT OR UPDATE OR DELETE"])
    # PostgreSQL's own triggers have names that start with RI_ and Unique_.
    name = generator.choice(['"Earlier{}"', "later{}"]).format(number)
    return f"""CREATE FUNCTION run{number}() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN
  IF pg_trigger_depth() < 4 THEN {body.format(table=table)}; END IF;
  IF TG_OP = 'DELETE' THEN RETURN OLD; END IF; RETURN NEW; END$$;
CREATE TRIGGER {name} {timing} {events} ON {table} FOR EACH ROW EXECUTE FUNCTION run{number}()"""


def generate_table(generator, table):
    """Return the DDL, and a query for each constraint that returns the rows that violate it."""
    columns = ["id int PRIMARY KEY"]
    queries = []
    for column in "first", "second", "rank":
        target = generator.choice([None, "parents", None if column == "rank" else table])
        columns.append(generate_reference(generator, column, target) if target else f"{column} int")
        if target:
            queries.append(
                f"SELECT FROM {table} WHERE {column} IS NOT NULL"
                f" AND {column} NOT IN (SELECT id FROM {target})"
            )
    columns.append("note int DEFAULT 0")
    suffix = ""
    if deferral := generator.choice([None, "DEFERRABLE", "DEFERRABLE", DEFERRALS[-1]]):
        columns.append(f"UNIQUE (rank) {deferral}")
        queries.append(f"SELECT FROM {table} GROUP BY rank HAVING count(rank) > 1")
    elif generator.random() < 0.3:
        suffix = f""" PARTITION BY RANGE (id);
CREATE TABLE {table}_low PARTITION OF {table} FOR VALUES FROM (MINVALUE) TO (3);
CREATE TABLE {table}_high PARTITION OF {table} FOR VALUES FROM (3) TO (MAXVALUE)"""
    if generator.random() < 0.5:
        # PostgreSQL checks a unique key again only if an update changes an indexed column.
        suffix += f"; CREATE INDEX ON {table} (first, second)"
    return f"CREATE TABLE {table} ({', '.join(columns)}){suffix}", queries


def generate_schema(generator):
    statements = []
    queries = ["SELECT WHERE false"]
    rows = {}
    keys = range(1, ROW_COUNT + 1)
    references = ["NULL", "NULL", *keys]
    for table in TABLES:
        statement, table_queries = generate_table(generator, table)
        statements.append(statement)
        queries += table_queries
        rows[table] = [
            f"({key}, {generator.choice(references)}, {generator.choice(references)}, {key})"
            for key in keys
        ]
    statements += [generate_trigger(generator, number) for number in range(generator.randrange(4))]
    return Schema(";\n".join(statements), rows, " UNION ALL ".join(queries))


def generate_write(generator):
    table = generator.choice(["parents", *TABLES])
    kind = generator.choice(["UPDATE"] * 5 + ["DELETE", "INSERT"])
    if kind == "DELETE":
        return f"DELETE FROM {table} WHERE {generator.choice(CONDITIONS)}"
    if kind == "INSERT":
        values = ["NULL", 1, 2, 5, 6, 9]
        rows = [
            f"({key}, {', '.join(str(generator.choice(values)) for _ in range(3))})"
            for key in (generator.choice([2, 5, 5]), 6)
        ]
        conflict = generator.choice(["", "ON CONFLICT (id) DO UPDATE SET id = excluded.id + 10"])
        return f"INSERT INTO {table} VALUES {', '.join(rows)} {conflict}"
    columns = generator.sample(list(ASSIGNMENTS), generator.randint(1, 3))
    assignments = ", ".join(f"{name} = {generator.choice(ASSIGNMENTS[name])}" for name in columns)
    return f"UPDATE {table} SET {assignments} WHERE {generator.choice(CONDITIONS)}"


def generate_transaction(generator):
    return "; ".join(generate_write(generator) for _ in range(generator.choice([1, 1, 1, 2])))


def format_insertions(rows):
    return "; ".join(f"INSERT INTO {table} VALUES {', '.join(rows[table])}" for table in TABLES)


def load_rows(connection, rows):
    connection.execute(
        f"""SET LOCAL session_replication_role = replica; TRUNCATE {', '.join(TABLES)};
            {format_insertions(rows)}"""
    )


def run_transaction(connection, statements, violation_query):
    """Return the SQLSTATE, or the rows of all tables. Commits nothing."""
    try:
        with connection.transaction(force_rollback=True):
            connection.execute(f"{statements}; SET CONSTRAINTS ALL IMMEDIATE")
            if connection.execute(violation_query).fetchone():
                return "violated constraint"
            return [connection.execute(f"TABLE {table} ORDER BY id").fetchall() for table in TABLES]
    except psycopg.DatabaseError as error:
        # Holdfast has the SQLSTATE of PostgreSQL 15 for RESTRICT.
        return error.sqlstate.replace("23001", "23503")


def has_outcome_in_another_order(postgres, schema, statements, outcome):
    generator = random.Random(0)
    try:
        for _ in range(SHUFFLE_COUNT):
            load_rows(
                postgres,
                {table: generator.sample(rows, len(rows)) for table, rows in schema.rows.items()},
            )
            if run_transaction(postgres, statements, schema.violation_query) == outcome:
                return True
        return False
    finally:
        load_rows(postgres, schema.rows)


def compare_seed(postgres, holdfast, seed):
    """Yield the class and a description of each transaction. Both connections autocommit."""
    generator = random.Random(seed)
    schema = generate_schema(generator)
    for connection in postgres, holdfast:
        connection.execute(
            f"""DROP SCHEMA IF EXISTS cascades CASCADE; CREATE SCHEMA cascades;
                SET search_path = cascades; {schema.definition}"""
        )
        load_rows(connection, schema.rows)
    for _ in range(STATEMENTS_PER_SCHEMA):
        statements = generate_transaction(generator)
        expected, actual = (
            run_transaction(server, statements, schema.violation_query)
            for server in (postgres, holdfast)
        )
        if expected == actual:
            class_name = EQUAL
        elif has_outcome_in_another_order(postgres, schema, statements, actual):
            class_name = OTHER_ROW_ORDER
        else:
            labels = ["rows" if isinstance(item, list) else item for item in (actual, expected)]
            class_name = " instead of ".join(labels)
        yield class_name, (
            f"-- seed {seed}: {class_name}\n{schema.definition};\n{format_insertions(schema.rows)};"
            f"\n{statements}\n-- PostgreSQL: {expected}\n-- Holdfast:   {actual}\n"
        )


def compare_seeds(postgres_uri, holdfast_uri, seeds):
    options = {"autocommit": True, "prepare_threshold": None}
    with psycopg.connect(postgres_uri, **options) as postgres:
        with psycopg.connect(holdfast_uri, **options) as holdfast:
            for seed in seeds:
                yield from compare_seed(postgres, holdfast, seed)


def main():
    counts = Counter()
    for class_name, description in compare_seeds(*sys.argv[1:3], range(*map(int, sys.argv[3:5]))):
        counts[class_name] += 1
        if class_name not in (EQUAL, OTHER_ROW_ORDER):
            print(description)
    print(counts)


if __name__ == "__main__":
    main()
