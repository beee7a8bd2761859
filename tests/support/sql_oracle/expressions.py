"""Generates typed expressions and conditions."""

import itertools
import re
from dataclasses import dataclass

from .templates import GENERIC_TEMPLATES, TOTAL_TEMPLATES, TYPE_GROUPS
from .values import COLUMN_TYPES

COMPARISON_OPERATORS = ["=", "=", "=", "<", "<=", ">", ">=", "<>"]
OPERAND_MARKER = re.compile(r"\{([\w\[\]]+)\}")


@dataclass(frozen=True)
class Column:
    name: str
    type_name: str
    is_unique_key: bool = False


class ExpressionGenerator:
    """A `scope` is the list of the columns that an expression may read."""

    def __init__(self, random):
        self.random = random
        self.identifiers = itertools.count()

    def draw_flag(self, probability):
        return self.random.random() < probability

    def draw_subset(self, items, max_count):
        return self.random.sample(items, self.random.randint(1, min(max_count, len(items))))

    def draw_type(self, scope=()):
        if scope:
            return self.random.choice(scope).type_name
        return self.random.choice(list(COLUMN_TYPES))

    def draw_comparable_type(self, type_name):
        groups = [group for group in TYPE_GROUPS.values() if type_name in group]
        return self.random.choice(groups[0]) if groups and self.draw_flag(0.3) else type_name

    def make_literal(self, domain, is_typed=True):
        return f"«{domain}#{next(self.identifiers)}{'' if is_typed else '?'}»"

    def make_expression(self, type_name, scope, depth=2):
        if type_name in COLUMN_TYPES and depth > 0 and self.draw_flag(0.45):
            if type_name == "bool" and scope and self.draw_flag(0.5):
                return self.make_comparison(scope, depth - 1)
            templates = TOTAL_TEMPLATES.get(type_name, []) * 2 + GENERIC_TEMPLATES
            template = self.random.choice(templates).replace("{T}", f"{{{type_name}}}")
            return self.fill_template(
                template, lambda operand: self.make_expression(operand, scope, depth - 1)
            )
        columns = [column.name for column in scope if column.type_name == type_name]
        if columns and self.draw_flag(0.8):
            return self.random.choice(columns)
        return self.make_literal(type_name)

    @staticmethod
    def fill_template(template, make_operand):
        return "(" + OPERAND_MARKER.sub(lambda match: f"({make_operand(match[1])})", template) + ")"

    def make_scalar_query(self, templates):
        def make_operand(group):
            types = list(COLUMN_TYPES) if group == "any" else TYPE_GROUPS.get(group, [group])
            return self.make_literal(self.random.choice(types))

        return "SELECT " + self.fill_template(self.random.choice(templates), make_operand)

    def make_row_list(self, columns, negation=""):
        rows = [
            ", ".join(self.make_literal(column.type_name) for column in columns)
            for _ in range(self.random.randint(1, 8))
        ]
        names = ", ".join(column.name for column in columns)
        return f"({names}) {negation}IN (({'), ('.join(rows)}))"

    def make_comparison(self, scope, depth=0, column=None):
        """Return a condition on one column, mostly of a form that an index can serve."""
        column = column or self.random.choice(scope)

        def make_value(type_name=column.type_name):
            if self.draw_flag(0.4):
                return self.make_literal(type_name, is_typed=False)
            operand_scope = scope if self.draw_flag(0.3) else []
            return self.make_expression(self.draw_comparable_type(type_name), operand_scope, depth)

        def make_row_comparison():
            columns = [column, *self.draw_subset(scope, 2)]
            names = ", ".join(field.name for field in columns)
            return f"({names}) {operator} ({', '.join(make_value(c.type_name) for c in columns)})"

        def make_row_list():
            return self.make_row_list([column, *self.draw_subset(scope, 2)], negation)

        def make_list():
            return ", ".join(
                self.make_literal(column.type_name, False)
                for _ in range(self.random.choice([1, 2, 3, 4, 10]))
            )

        operator = self.random.choice(COMPARISON_OPERATORS)
        negation = self.random.choice(["", "", "NOT "])
        forms = [
            *[lambda: f"{column.name} {operator} {make_value()}"] * 4,
            lambda: f"{make_value()} {operator} {column.name}",
            lambda: f"{column.name} IS {negation}NULL",
            lambda: f"{column.name} IS {negation}DISTINCT FROM {make_value()}",
            lambda: f"{column.name} {negation}BETWEEN {make_value()} AND {make_value()}",
            lambda: f"{column.name} {negation}IN ({make_list()})",
            make_row_comparison,
            make_row_list,
        ]
        if column.type_name in TYPE_GROUPS["string"]:
            forms += [lambda: f"{column.name} LIKE {self.make_literal('pattern', False)}"] * 2
        if column.type_name in TYPE_GROUPS["integer"]:
            forms.append(lambda: f"{column.name} = ANY ({self.make_literal('int4[]')})")
        return f"({self.random.choice(forms)()})"

    def make_join_condition(self, left_scope, right_scope):
        """Return a comparison of a column of each scope, which is usually an equality."""
        for _ in range(10):
            left = self.random.choice(left_scope)
            type_name = self.draw_comparable_type(left.type_name)
            matches = [column.name for column in right_scope if column.type_name == type_name]
            if matches:
                operator = self.random.choice(["="] * 12 + COMPARISON_OPERATORS)
                return f"{left.name} {operator} {self.random.choice(matches)}"
        return self.make_comparison(right_scope)
