"""Generates queries whose rows do not depend on the plan."""

from .comparison import Tolerance
from .expressions import COMPARISON_OPERATORS, Column, ExpressionGenerator
from .templates import TYPE_GROUPS

ORDERED_TYPES = {*TYPE_GROUPS["number"], *TYPE_GROUPS["time"], "text", "interval"}
SORT_OPTIONS = ["", "", "", " DESC", " DESC", " NULLS FIRST", " DESC NULLS LAST"]
JOIN_KINDS = ["JOIN", "JOIN", "LEFT JOIN", "LEFT JOIN", "RIGHT JOIN", "FULL JOIN"]
SET_OPERATORS = ["UNION", "UNION ALL", "INTERSECT", "INTERSECT ALL", "EXCEPT", "EXCEPT ALL"]


def qualify_columns(alias, columns):
    return [Column(f"{alias}.{column.name}", column.type_name) for column in columns]


def make_output_columns(types):
    return [Column(f"o{index}", type_name) for index, type_name in enumerate(types)]


def format_outputs(outputs):
    return ", ".join(f"{output} AS o{index}" for index, output in enumerate(outputs))


class QueryGenerator(ExpressionGenerator):
    def __init__(self, random):
        super().__init__(random)
        self.tables = {}  # The columns of each table.
        self.indexed_columns = {}  # For each table, the column names of each index it has had.
        self.ctes = {}

    def draw_types(self, max_count=3):
        scope = [column for columns in self.tables.values() for column in columns]
        return [self.draw_type(scope) for _ in range(self.random.randint(1, max_count))]

    def make_relation(self, outer_scope, depth):
        """Return a FROM item and its columns."""
        alias = f"r{next(self.identifiers)}"
        if depth > 0 and self.draw_flag(0.25):
            types = ["int4", *self.draw_types()]
            text, columns = self.make_query(types, outer_scope, depth - 1), make_output_columns(
                types
            )
            return f"({text}) {alias}", qualify_columns(alias, columns)
        name, columns = self.random.choice([*self.tables.items(), *[*self.ctes.items()] * 3])
        return f"{name} {alias}", qualify_columns(alias, columns)

    def make_join(self, relation_count, outer_scope, depth):
        if relation_count == 1:
            return self.make_relation(outer_scope, depth)
        right_count = self.random.randint(1, relation_count - 1)
        left, left_scope = self.make_join(relation_count - right_count, outer_scope, depth)
        kind = self.random.choice(JOIN_KINDS)
        if depth > 0 and kind in ("JOIN", "LEFT JOIN") and self.draw_flag(0.2):
            types = self.draw_types()
            alias = f"r{next(self.identifiers)}"
            query = self.make_query(types, left_scope, depth - 1)
            scope = left_scope + qualify_columns(alias, make_output_columns(types))
            return f"({left} {kind} LATERAL ({query}) {alias} ON true)", scope
        right, right_scope = self.make_join(right_count, outer_scope, depth)
        scope = left_scope + right_scope
        # PostgreSQL needs an equality for a full join. The first column of a relation is an int4.
        if kind == "FULL JOIN" or self.draw_flag(0.3):
            condition = f"{left_scope[0].name} = {right_scope[0].name}"
        else:
            condition = self.make_join_condition(left_scope, right_scope)
        if self.draw_flag(0.35):
            condition += f" AND {self.make_condition(scope, 0)}"
        return f"({left} {kind} {right} ON {condition})", scope

    def make_condition(self, scope, depth):
        choice = self.random.random()
        if choice < 0.25:
            operator = self.random.choice([" AND ", " OR "])
            return f"({self.make_condition(scope, depth)}{operator}{self.make_condition(scope, 0)})"
        if choice < 0.35:
            return self.make_expression("bool", scope)
        if choice < 0.55 and depth > 0:
            return self.make_subquery_condition(scope, depth - 1)
        return self.make_comparison(scope)

    def make_subquery_condition(self, scope, depth):
        columns = self.draw_subset(scope, self.random.choice([1, 1, 2]))
        operand = f"({', '.join(column.name for column in columns)})"
        types = [self.draw_comparable_type(column.type_name) for column in columns]
        negation = self.random.choice(["", "NOT "])
        operator = self.random.choice(COMPARISON_OPERATORS)
        form = self.random.randrange(6)
        if form == 0:
            return (
                f"{columns[0].name} {operator} {self.make_scalar_subquery(types[0], scope, depth)}"
            )
        if form <= 2:
            return f"{negation}EXISTS ({self.make_query(types, scope, depth)})"
        query = self.make_query(types, scope if self.draw_flag(0.3) else [], depth)
        if form == 3:
            return f"{operand} {operator} {self.random.choice(['ANY', 'ALL'])} ({query})"
        return f"{operand} {negation}IN ({query})"

    def make_scalar_subquery(self, type_name, scope, depth):
        if self.draw_flag(0.5):
            source, inner_scope = self.make_source(scope, depth)
            return f"(SELECT {self.make_aggregate(type_name, inner_scope)} {source})"
        order = self.random.choice(SORT_OPTIONS)
        return f"({self.make_select([type_name], scope, depth)} ORDER BY 1{order} LIMIT 1)"

    def make_source(self, outer_scope, depth):
        """Return the FROM and WHERE clauses, and their columns."""
        relation_count = self.random.choice([1, 1, 2] if outer_scope else [1, 1, 1, 2, 2, 3])
        text, scope = self.make_join(relation_count, outer_scope, depth)
        condition_count = self.random.choice([0, 1, 1, 2])
        conditions = [self.make_condition(scope, depth) for _ in range(condition_count)]
        if outer_scope:
            conditions.append(self.make_join_condition(outer_scope, scope))
        return f"FROM {text}" + (" WHERE " if conditions else "") + " AND ".join(conditions), scope

    def make_aggregate(self, type_name, scope, window=""):
        value = self.make_expression(type_name, scope, 1)
        distinct = "DISTINCT " if not window and self.draw_flag(0.25) else ""
        suffix = f" FILTER (WHERE {self.make_comparison(scope)})" if self.draw_flag(0.2) else ""
        suffix += window
        forms = []
        if type_name in ORDERED_TYPES:
            forms += [f"min({value}){suffix}", f"max({value}){suffix}"]
        if type_name in ("int4", "int8"):
            integer = self.make_expression("int4", scope, 1)
            calls = ["count(*)", f"count({distinct}{self.random.choice(scope).name})"]
            calls.append(f"count({self.random.choice(scope).name.partition('.')[0]}.*)")
            calls.append(f"sum({distinct}{integer})")
            forms += [f"({call}{suffix})::{type_name}" for call in calls]
        if type_name in ("numeric", "float8"):
            forms.append(f"sum({distinct}{value}){suffix}")
        if type_name == "numeric":
            forms.append(f"round(avg({distinct}{value}){suffix}, 2)")
        if type_name == "bool":
            forms += [f"bool_and({value}){suffix}", f"bool_or({value}){suffix}"]
        if type_name == "text" and not window:
            forms.append(f"left(string_agg({distinct}{value}, ',' ORDER BY {value}){suffix}, 8)")
        if type_name != "int4[]" and not window:
            forms.append(f"(array_agg({distinct}{value} ORDER BY {value} DESC){suffix})[2]")
        if not forms:
            return f"CASE WHEN count(*){suffix} > 1 THEN {self.make_literal(type_name)} END"
        return self.random.choice(forms)

    def make_output(self, type_name, scope, depth):
        if depth > 0 and self.draw_flag(0.12):
            return self.make_scalar_subquery(type_name, scope, depth - 1)
        aliases = [column.name.partition(".")[0] for column in scope]
        if type_name == "jsonb" and self.draw_flag(0.5):
            return f"to_jsonb({self.random.choice(aliases)})"
        if type_name == "bool" and self.draw_flag(0.3):
            return f"{self.random.choice(aliases)} IS {self.random.choice(['', 'NOT '])}NULL"
        if self.draw_flag(0.05):
            partition, order = (self.random.choice(scope).name for _ in range(2))
            window = f" OVER (PARTITION BY {partition} ORDER BY {order})"
            if type_name == "int8":
                return self.random.choice(["rank()", "dense_rank()"]) + window
            return self.make_aggregate(type_name, scope, window)
        return self.make_expression(type_name, scope, self.random.choice([0, 0, 2]))

    def make_select(self, types, outer_scope, depth):
        source, scope = self.make_source(outer_scope, depth)
        distinct = "DISTINCT " if self.draw_flag(0.15) else ""
        if self.draw_flag(0.75):
            outputs = [self.make_output(type_name, scope, depth) for type_name in types]
            return f"SELECT {distinct}{format_outputs(outputs)} {source}"
        keys = [column for column in self.draw_subset(scope, 2) if self.draw_flag(0.7)]
        if self.draw_flag(0.2):
            value = self.make_expression(types[0], scope, 1)
            keys.append(Column(f"coalesce({value}, {self.make_literal(types[0])})", types[0]))
        outputs = [
            self.make_expression(type_name, keys, 1)
            if any(key.type_name == type_name for key in keys)
            else self.make_aggregate(type_name, scope)
            for type_name in types
        ]
        if keys:
            source += " GROUP BY " + ", ".join(key.name for key in keys)
        if self.draw_flag(0.3):
            count = Column(self.make_aggregate("int8", scope), "int8")
            source += f" HAVING {self.make_comparison([count, *keys])}"
        return f"SELECT {distinct}{format_outputs(outputs)} {source}"

    def make_order(self, column_count):
        keys = (f"{index + 1}{self.random.choice(SORT_OPTIONS)}" for index in range(column_count))
        return " ORDER BY " + ", ".join(keys)

    def make_limit(self):
        offset = f" OFFSET {self.make_literal('count')}" if self.draw_flag(0.3) else ""
        return f" LIMIT {self.make_literal('count')}{offset}"

    def make_query(self, types, outer_scope, depth):
        text = self.make_select(types, outer_scope, depth)
        if self.draw_flag(0.12):
            right = self.make_select(types, outer_scope, 0)
            text = f"{text} {self.random.choice(SET_OPERATORS)} {right}"
        if self.draw_flag(0.15):
            text += self.make_order(len(types)) + self.make_limit()
        return text

    def make_cte(self):
        types = ["int4", *self.draw_types()]
        text = self.make_query(types, [], 1)
        self.ctes = {"w": make_output_columns(types)}
        if self.draw_flag(0.25):
            rest = "".join(f", o{index}" for index in range(1, len(types)))
            step = f"SELECT o0 + 3{rest} FROM w WHERE o0 BETWEEN 0 AND 6"
            return f"WITH RECURSIVE w AS (({text}) {self.random.choice(SET_OPERATORS[:2])} {step}) "
        return f"WITH w AS {self.random.choice(['', 'MATERIALIZED '])}({text}) "

    def make_key_conditions(self, keys, scope):
        """Return conditions on the leading keys of an index, including keyset pagination."""
        values = [self.make_literal(key.type_name) for key in keys]
        prefix_size = self.random.randrange(len(keys) - 1)
        conditions = [f"{key.name} = {value}" for key, value in zip(keys[:prefix_size], values)]
        names, values = [key.name for key in keys[prefix_size:]], values[prefix_size:]
        operator = self.random.choice(["<", "<=", ">", ">="])
        forms = [
            f"({', '.join(names)}) {operator} ({', '.join(values)})",
            f"({names[0]} {operator} {values[0]} OR {names[0]} = {values[0]}"
            f" AND {names[1]} > {values[1]})",
            f"({self.make_comparison(scope, 0, keys[prefix_size])} OR id = {values[-1]})",
            self.make_comparison(scope, 0, keys[prefix_size]),
            self.make_row_list(keys[prefix_size : prefix_size + 2]),
        ]
        return conditions + self.draw_subset(forms, 2)

    def make_table_query(self):
        """Return a query on the columns of one table, which an index can filter and order."""
        name, scope = self.random.choice(list(self.tables.items()))
        columns = self.draw_subset(scope, 3)
        conditions = [self.make_comparison(scope, 0, c) for c in columns if self.draw_flag(0.5)]
        if self.indexed_columns.get(name) and self.draw_flag(0.6):
            names = self.random.choice(self.indexed_columns[name])
            columns = [column for key in names for column in scope if column.name == key] or columns
            conditions = self.make_key_conditions(columns + scope[:1], scope)
        operator = self.random.choice([" AND ", " AND ", " OR "])
        outputs = format_outputs(column.name for column in columns)
        return f"SELECT {outputs} FROM {name} WHERE {operator.join(conditions) or 'true'}", columns

    def make_statement_query(self):
        """Return a shape and its Tolerance."""
        locking = ""
        if self.draw_flag(0.35):
            text, columns = self.make_table_query()
            locking = self.random.choice(
                [""] * 6 + [" FOR UPDATE SKIP LOCKED", " FOR SHARE NOWAIT"]
            )
        else:
            cte = self.make_cte() if self.draw_flag(0.15) else ""
            columns = self.draw_types()
            text = cte + self.make_select(columns, [], 2 if self.draw_flag(0.3) else 1)
            self.ctes = {}
        if self.draw_flag(0.4):
            return text + locking, Tolerance()
        key_count = self.random.randint(1, len(columns))
        limit = self.make_limit() if self.draw_flag(0.4) else ""
        return text + self.make_order(key_count) + limit + locking, Tolerance(
            key_count, bool(limit)
        )
