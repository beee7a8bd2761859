#!/usr/bin/python3
"""Prints a transcript of random joins, subqueries and index scans, without expected output.

Usage: generate_planner_queries.py SEED QUERY_COUNT > scripts/NAME.txt

record_transcript.py then adds PostgreSQL's results.
"""

import random
import sys

TABLES = {
    "single_key": "a int PRIMARY KEY, b int, c int",
    "composite_key": "a int, b bigint, c int, PRIMARY KEY (a, b)",
    "no_key": "a int, b int, c smallint",
    "unique_key": "a int PRIMARY KEY, b int UNIQUE, c numeric",
}
INDEXES = [
    "single_key (b)",
    "single_key (c DESC, b)",
    "composite_key (c) WHERE a > 1",
    "no_key (a, b DESC NULLS LAST)",
    "unique_key ((a + b))",
]
COLUMN_NAMES = ["a", "b", "c"]
MAX_VALUE = 5
ROW_COUNT = 9


class QueryGenerator:
    def __init__(self, seed: int) -> None:
        self.random = random.Random(seed)
        self.alias_count = 0

    def choose(self, *options: str) -> str:
        return self.random.choice(options)

    def make_constant(self) -> str:
        return str(self.random.randint(0, MAX_VALUE))

    def make_setup(self) -> list[str]:
        statements = [f"CREATE TABLE {name} ({columns})" for name, columns in TABLES.items()]
        statements += [f"CREATE INDEX ON {index}" for index in INDEXES]
        for name in TABLES:
            rows = []
            for _ in range(ROW_COUNT):
                values = [self.make_constant() for _ in COLUMN_NAMES]
                for index in range({"no_key": 0, "composite_key": 2}.get(name, 1), len(values)):
                    values[index] = self.choose("NULL", *[values[index]] * 3)
                rows.append(f"({', '.join(values)})")
            statements.append(f"INSERT INTO {name} VALUES {', '.join(rows)} ON CONFLICT DO NOTHING")
        return statements

    def make_column(self, aliases: list[str]) -> str:
        return f"{self.choose(*aliases)}.{self.choose(*COLUMN_NAMES)}"

    def make_value(self, aliases: list[str]) -> str:
        column = self.make_column(aliases)
        constant = self.make_constant()
        computed = self.choose(f"coalesce({column}, {constant})", f"{column} + 1", constant)
        return self.choose(column, column, column, computed)

    def make_condition(self, aliases: list[str], outer: list[str], depth: int) -> str:
        visible = aliases + outer
        column = self.make_column(aliases)
        kind = self.random.randrange(12 if depth > 0 else 7)
        if kind < 2:
            return f"{column} = {self.make_value(visible)}"
        if kind < 4:
            return f"{column} {self.choose('=', '<', '>=', '<>', '>')} {self.make_constant()}"
        if kind == 4:
            return f"{column} IS {self.choose('', 'NOT ')}NULL"
        if kind == 5:
            return f"{column} IN ({self.make_constant()}, {self.make_constant()}, 2)"
        if kind == 6:
            return f"{column} <= {self.make_value(visible)}"
        if kind < 9:
            first, second = (self.make_condition(aliases, outer, depth - 1) for _ in range(2))
            return f"({first} {self.choose('AND', 'AND', 'OR')} {second})"
        subquery = f"(SELECT s.a FROM ({self.make_query(visible, depth - 1)}) s)"
        if kind == 9:
            return f"{column} {self.choose('IN', 'IN', 'NOT IN', '< ANY')} {subquery}"
        if kind == 10:
            return f"{self.choose('', 'NOT ')}EXISTS ({self.make_query(visible, depth - 1)})"
        return f"{column} >= (SELECT {self.choose('min', 'count')}(a) FROM {subquery} s)"

    def make_from(self, outer: list[str], depth: int) -> tuple[str, list[str]]:
        kind = self.random.randrange(6 if depth > 0 else 1)
        if kind < 3:
            self.alias_count += 1
            alias = f"t{self.alias_count}"
            if kind < 2:
                return f"{self.choose(*TABLES)} {alias}", [alias]
            return f"LATERAL ({self.make_query(outer, depth - 1)}) {alias}", [alias]
        join = self.choose("", "", "LEFT ", "LEFT ", "RIGHT ", "FULL ")
        left, left_aliases = self.make_from(outer, depth - 1)
        lateral_aliases = left_aliases if join in ("", "LEFT ") else []
        right, right_aliases = self.make_from(outer + lateral_aliases, depth - 1)
        aliases = left_aliases + right_aliases
        condition = f"{self.make_column(left_aliases)} = {self.make_column(right_aliases)}"
        if join != "FULL " and self.random.random() < 0.5:
            other = self.make_condition(aliases, outer, depth - 1)
            condition = self.choose(other, f"{condition} AND {other}")
        return f"({left} {join}JOIN {right} ON {condition})", aliases

    def make_query(self, outer: list[str], depth: int) -> str:
        """Returns a query with the columns a, b and c, whose rows are deterministic."""
        kind = self.random.randrange(10)
        if kind == 0 and depth > 0:
            operator = self.choose("UNION", "UNION ALL", "EXCEPT", "INTERSECT ALL")
            return f" {operator} ".join(f"({self.make_query(outer, depth - 1)})" for _ in range(2))
        from_item, aliases = self.make_from(outer, depth)
        conditions = [
            self.make_condition(aliases, outer, depth) for _ in range(self.random.randrange(3))
        ]
        source = f"FROM {from_item}" + (f" WHERE {' AND '.join(conditions)}" if conditions else "")
        if kind == 1:
            first, second = self.make_column(aliases), self.make_column(aliases)
            return f"SELECT {first} a, {second} b, count(*) c {source} GROUP BY 1, 2"
        if kind == 2:
            first, second = self.make_column(aliases), self.make_column(aliases)
            return f"SELECT {first} a, max({second}) b, count({second}) c {source} GROUP BY 1"
        outputs = ", ".join(f"{self.make_value(aliases + outer)} {name}" for name in COLUMN_NAMES)
        query = f"SELECT {'DISTINCT ' if kind == 3 else ''}{outputs} {source}"
        if kind < 7:
            return query
        direction = self.choose("", " DESC")
        keys = [key + self.choose(direction, direction, " NULLS FIRST") for key in COLUMN_NAMES]
        return f"{query} ORDER BY {', '.join(keys)} LIMIT {self.random.randint(1, 4)}"

    def make_statement(self) -> str:
        self.alias_count = 0
        depth = self.random.randrange(4)
        if self.random.random() < 0.15:
            from_item, aliases = self.make_from([], depth)
            condition = self.make_condition(["t0"], aliases, depth)
            return (
                f"UPDATE {self.choose(*TABLES)} t0 SET c = t0.c FROM {from_item} WHERE {condition}"
            )
        row = " || ".join(f"coalesce({name}::text, '-')" for name in COLUMN_NAMES)
        query = self.make_query([], depth)
        return f"SELECT string_agg({row}, ' ' ORDER BY a, b, c) FROM ({query}) q"


def main() -> None:
    seed, query_count = map(int, sys.argv[1:])
    generator = QueryGenerator(seed)
    print(f"-- The statements are the output of generate_planner_queries.py {seed} {query_count}.")
    for statement in generator.make_setup():
        print(">", statement)
    for _ in range(query_count):
        print(">", generator.make_statement())


if __name__ == "__main__":
    main()
