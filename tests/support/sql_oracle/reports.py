"""Seeded queries over tables that are large enough for the planner to use statistics.

Each kind of query is built around one plan shape, and has a total order, so that its rows can be
compared one by one.
"""

import random

SCHEMA = """
CREATE TABLE owners (id int PRIMARY KEY, name text UNIQUE, tier int, home int);
CREATE TABLE events (id int PRIMARY KEY, owner int, kind text, day int, amount numeric,
    weight float8, note text);
CREATE TABLE archive (id int, owner int, kind text, day int, amount numeric, weight float8,
    note text);
INSERT INTO owners SELECT n, 'o' || n * 37 % 1201, nullif(n % 5, 4), n % 40
    FROM generate_series(1, 1200) n;
INSERT INTO events SELECT n, nullif(1300 / (1 + n * 7919 % 1301) + n % 3 * (n * 31 % 601), 7),
    CASE WHEN n % 701 = 0 THEN 'rare' WHEN n % 11 = 0 THEN 'some' WHEN n % 53 > 0 THEN 'most' END,
    nullif(n / 9, 100), nullif(round(n * 613 % 997 / 4.0, 2 + n % 2), 25), n % 16 * 0.25,
    repeat(md5(n::text), n % 3) FROM generate_series(1, 20000) n;
INSERT INTO archive SELECT * FROM events WHERE id % 4 = 0;
CREATE TABLE periods (LIKE events) PARTITION BY RANGE (day);
CREATE TABLE first_period PARTITION OF periods FOR VALUES FROM (0) TO (1500);
CREATE TABLE empty_period PARTITION OF periods FOR VALUES FROM (-9) TO (0);
CREATE TABLE other_periods PARTITION OF periods DEFAULT PARTITION BY LIST (kind);
CREATE TABLE rare_events PARTITION OF other_periods FOR VALUES IN ('rare');
CREATE TABLE other_events PARTITION OF other_periods DEFAULT;
INSERT INTO periods SELECT id + n, owner, kind, day, amount, weight, note
    FROM events, generate_series(0, 20000, 20000) n;
CREATE TABLE tagged AS SELECT id, ARRAY[id % 13, 20 + id % 3, 100 + day] AS tags
    FROM periods, generate_series(1, 2);
CREATE INDEX ON tagged USING gin (tags);
CREATE INDEX ON periods (owner);
CREATE INDEX ON events (owner);
CREATE INDEX ON events (day);
CREATE INDEX ON events (kind DESC, amount);
CREATE INDEX ON events (weight, note) WHERE day > 500;
CREATE INDEX ON archive (day DESC NULLS LAST);
CREATE INDEX ON archive (id);
ANALYZE"""


class ReportGenerator:
    def __init__(self, seed):
        self.random = random.Random(seed)

    def choose_text(self, *texts):
        return self.random.choice(texts)

    def make_number(self, maximum):
        """Small and large numbers are equally likely."""
        return int(maximum ** self.random.random())

    def make_comparison(self, column, maximum):
        low = self.random.randrange(maximum)
        return self.choose_text(
            f"{column} = {self.make_number(maximum)}",
            f"{column} BETWEEN {low} AND {low + self.make_number(maximum)}",
            f"{column} {self.choose_text('<', '>=')} {low}",
            f"{column} IN ({low}, {self.make_number(maximum)}, {self.make_number(maximum)})",
        )

    def make_condition(self):
        def make_term():
            return self.choose_text(
                self.make_comparison("owner", 1300),
                self.make_comparison("day", 2300),
                self.make_comparison("amount", 250),
                f"kind = '{self.choose_text('rare', 'some', 'most', 'none')}'",
                f"{self.choose_text('owner', 'kind', 'day', 'amount')} IS NULL",
                f"note LIKE '%{self.random.randrange(256):x}%'",
                "day > 500",
            )

        terms = [make_term() for _ in range(self.random.randrange(3))]
        return f"({self.choose_text(' AND ', ' AND ', ' OR ').join(terms or ['true'])})"

    def make_order(self, *columns):
        directions = ("", "", " DESC", " DESC", " NULLS FIRST", " DESC NULLS LAST")
        return ", ".join(column + self.choose_text(*directions) for column in columns)

    def make_limit(self):
        return f"LIMIT {self.make_number(200) - 1} OFFSET {self.make_number(100) - 1}"

    def make_incremental_sort(self):
        source = self.choose_text("events e", "events e LEFT JOIN owners o ON o.id = owner")
        order = self.make_order(self.choose_text("day", "owner"), "amount", "e.id")
        return f"""SELECT * FROM {source} WHERE {self.make_condition()}
            ORDER BY {order} {self.make_limit()}"""

    def make_merge_append(self):
        inputs = [
            f"SELECT id, day, note FROM events WHERE {self.make_condition()}",
            f"SELECT id, day, kind FROM archive WHERE {self.make_condition()}",
            "SELECT id * 2, tier, name FROM owners",
            "SELECT day, count(*)::int, 'group' FROM events GROUP BY day",
            "(SELECT id, home, name FROM owners ORDER BY id LIMIT 30)",
        ]
        union = self.choose_text(" UNION ALL ", " UNION ").join(self.random.sample(inputs, 3))
        order = self.make_order(*self.random.sample(["a", "b"], 2), "c")
        condition = self.choose_text("true", "true", "a > 70", "a + b < 900")
        return f"""SELECT * FROM ({union}) u (a, b, c) WHERE {condition}
            ORDER BY {order} {self.make_limit()}"""

    def make_skip_scan(self):
        order = self.make_order("kind", "amount", "e.id")
        return self.choose_text(
            f"""SELECT id, kind, amount FROM events e WHERE {self.make_comparison("amount", 250)}
                AND {self.make_condition()} ORDER BY {order} LIMIT 300""",
            f"""SELECT e.* FROM owners o JOIN events e ON amount = home
                WHERE o.id = {self.make_number(1200)} ORDER BY {order}""",
        )

    def make_unused_join(self):
        right = self.choose_text(
            "owners o ON o.id = owner",
            "owners o ON o.name = 'o' || day AND tier > 1",
            "owners o ON o.home = day",
            "(SELECT owner AS id, count(*) AS tier FROM archive GROUP BY 1) o ON o.id = owner",
            "(SELECT owner AS id, day AS tier FROM archive GROUP BY 1, 2) o ON o.id = e.id",
        )
        later_join = self.choose_text("", "LEFT JOIN owners h ON h.id = o.tier")
        counted = self.choose_text("*", "*", "o.tier", "h.id" if later_join else "*")
        return f"""SELECT count({counted}), sum(amount) FROM events e LEFT JOIN {right}
            {later_join} WHERE {self.make_condition()}"""

    def make_aggregates(self):
        calls = ["count(*)", "sum(amount)", "avg(amount)", "min(note)", "max(day)", "sum(weight)"]
        calls += ["count(DISTINCT owner)", "sum(day) FILTER (WHERE kind = 'some')", "avg(day)"]
        calls += ["md5(string_agg(note, ',' ORDER BY e.id))", "bool_or(amount > 240)"]
        calls += ["sum(DISTINCT day)", "sum(e.id::bigint * day)", "round(stddev(day), 6)"]
        return ", ".join(self.random.sample(calls, self.random.randint(1, 3)))

    def make_source(self):
        kind = self.choose_text("", "", "LEFT", "RIGHT", "FULL")
        archive = "(SELECT id + 0 AS key, day % 7 AS tier, note AS name FROM archive)"
        return self.choose_text(
            f"events e {kind} JOIN owners o ON o.id = owner",
            f"events e {kind} JOIN {archive} o ON key = day * 4 AND tier + e.id % 3 > 1",
            "events e JOIN owners o ON o.id = owner AND tier = 1 OR o.id = owner AND day < 300",
        )

    def make_grouping(self):
        keys = self.random.sample(["owner", "day", "kind", "note", "e.id % 5000", "tier"], 2)
        keys = keys[: self.random.randint(1, 2)]
        source = self.make_source()
        source = source if "tier" in keys else self.choose_text("events e", source)
        return f"""SELECT {", ".join(keys)}, {self.make_aggregates()} FROM {source}
            WHERE {self.make_condition()} GROUP BY {", ".join(keys)}
            ORDER BY {self.make_order(*keys)} {self.make_limit()}"""

    def make_partition_scan(self):
        source = self.choose_text("events e", self.make_source()).replace("events", "periods")
        key = self.choose_text("kind", "day % 3", "note < '8'")
        return self.choose_text(
            f"""SELECT {key}, {self.make_aggregates()} FROM {source} WHERE {self.make_condition()}
                GROUP BY 1 ORDER BY 1""",
            f"""SELECT * FROM periods WHERE {self.make_condition()}
                ORDER BY {self.make_order("amount", "id")} {self.make_limit()}""",
            f"""SELECT {self.make_aggregates()} FROM (TABLE events UNION ALL TABLE periods) e
                WHERE {self.make_condition()}""",
            f"""SELECT part, count(*) FROM periods, unnest(ARRAY[day % 3, owner % 5]) part
                WHERE {self.make_condition()} GROUP BY 1 ORDER BY 1""",
        )

    def make_index_search(self):
        tags = [self.random.randrange(13), *self.random.sample([21, 150], self.make_number(3) - 1)]
        return f"""SELECT count(*), md5(string_agg(id::text, ',' ORDER BY id)) FROM tagged
            WHERE tags {self.choose_text("@>", "&&")} ARRAY{tags}"""

    def make_arithmetic(self, depth):
        if depth == 0:
            return self.choose_text(
                "amount", "amount", "day::bigint", "owner::numeric", "1.25", "999999999999999.99"
            )
        left, right = (self.make_arithmetic(self.random.randrange(depth)) for _ in range(2))
        return self.choose_text(
            f"({left} {self.choose_text('+', '-', '*')} {right})",
            f"({left} {self.choose_text('+', '-', '*')} {right})",
            f"CASE WHEN {self.make_predicate(depth - 1)} THEN {left} ELSE {right} END",
            f"CASE WHEN {right} = 0 THEN NULL WHEN day > 9 THEN {left} / {right} END",
            f"coalesce({left}, {right})",
        )

    def make_predicate(self, depth):
        if depth == 0:
            return self.choose_text(self.make_condition(), "weight * 2 < day % 9", "note > kind")
        left, right = (self.make_predicate(depth - 1) for _ in range(2))
        return self.choose_text(
            f"({left} {self.choose_text('AND', 'OR')} NOT {right})",
            f"(({left}) IS NULL)",
            f"{self.make_arithmetic(depth)} {self.choose_text('<', '=', '>=')} amount",
        )

    def make_computation(self):
        source = self.choose_text("events e", "events e", self.make_source())
        return f"""SELECT {self.make_predicate(2)}, sum({self.make_arithmetic(2)}),
            count(*) FILTER (WHERE {self.make_predicate(2)}),
            trim_scale(max({self.make_arithmetic(2)}))
            FROM {source} WHERE {self.make_predicate(1)} GROUP BY 1 ORDER BY 1"""

    def make_alternatives(self):
        tests = ("tier = 1", "tier IS NULL", "home < 3")
        branches = [
            f"{self.make_condition()} AND {self.choose_text(*tests)}"
            for _ in range(self.random.randint(2, 3))
        ]
        return f"""SELECT {self.make_aggregates()} FROM events e {self.choose_text("", "LEFT")}
            JOIN owners o ON o.id = owner WHERE {" OR ".join(branches)}"""

    def make_first_groups(self):
        key = self.choose_text("owner", "day")
        return f"""SELECT {key}, {self.make_aggregates()} FROM events e
            WHERE {self.make_condition()} GROUP BY 1 ORDER BY {self.make_order(key)}
            {self.make_limit()}"""

    def make_hash_join(self):
        test = self.choose_text("EXISTS", "NOT EXISTS")
        return self.choose_text(
            f"SELECT {self.make_aggregates()} FROM {self.make_source()}",
            f"""SELECT e.id, name FROM {self.make_source()} WHERE {self.make_condition()}
                ORDER BY 1, 2 LIMIT 500 OFFSET {self.make_number(5000)}""",
            f"""SELECT {self.make_aggregates()} FROM events e WHERE {self.make_condition()}
                AND {test} (SELECT FROM archive a WHERE a.id + 1 = e.day AND a.owner < e.id)""",
        )

    def make_window(self):
        partition = self.choose_text("PARTITION BY owner", "PARTITION BY day", "")
        window = f"{partition} ORDER BY {self.make_order('id')}"
        peers = f"{partition} ORDER BY {self.make_order('day')}"
        call = self.choose_text(
            f"row_number() OVER ({window})",
            f"rank() OVER ({peers})",
            f"count(kind) OVER ({peers})",
            f"lead(day, 2) OVER ({window}) - lag(day, 3) OVER ({window})",
            f"sum(day) OVER ({window} ROWS BETWEEN 3 PRECEDING AND 1 FOLLOWING)",
            f"count(*) OVER ({partition})",
        )
        condition = self.choose_text(self.make_condition(), self.make_comparison("result", 50))
        return f"""SELECT id, result FROM (SELECT *, {call} AS result FROM events) w
            WHERE {condition} ORDER BY id LIMIT 300"""

    def make_duplicate_removal(self):
        order = self.make_order("owner", "day", "id")
        operation = self.choose_text("EXCEPT", "EXCEPT ALL", "INTERSECT", "INTERSECT ALL")
        key = self.choose_text("owner", "day", "note")
        return self.choose_text(
            f"SELECT count(DISTINCT {key}) FROM events WHERE {self.make_condition()}",
            f"""SELECT {key}, count(*), max(id) FROM events GROUP BY 1 ORDER BY 2, 3
                {self.make_limit()}""",
            f"""SELECT DISTINCT day % 50 + tier, {key} IS NULL FROM {self.make_source()}
                ORDER BY 1, 2""",
            f"""SELECT id FROM (SELECT DISTINCT ON (owner) * FROM events ORDER BY {order}) d
                WHERE {self.make_condition()} ORDER BY 1""",
            f"""SELECT DISTINCT day, note FROM events WHERE {self.make_condition()}
                ORDER BY {self.make_order("day", "note")} LIMIT 300
                OFFSET {self.make_number(9000)}""",
            f"""SELECT day, note FROM events WHERE {self.make_condition()} {operation}
                SELECT day, note FROM archive ORDER BY 1, 2 {self.make_limit()}""",
        )
