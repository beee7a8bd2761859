"""Generates DDL and DML whose effects do not depend on the order of rows.

Each table's first column is `id int4`, which is unique and not null.
"""

import re

from .comparison import Tolerance
from .expressions import Column
from .queries import SORT_OPTIONS, QueryGenerator, qualify_columns
from .values import COLUMN_TYPES, draw_literals, insert_literals

FOREIGN_KEY_ACTIONS = ["NO ACTION", "RESTRICT", "CASCADE", "CASCADE", "SET NULL", "SET DEFAULT"]
DEFERRAL_OPTIONS = ["", "", " DEFERRABLE", " DEFERRABLE INITIALLY DEFERRED"]
TYPE_CHANGES = {"int2": "int8", "int4": "numeric", "varchar": "text", "date": "timestamp"}


class StatementGenerator(QueryGenerator):
    def draw_table(self):
        return self.random.choice(list(self.tables.items()))

    def fix_literals(self, shape):
        return insert_literals(shape, draw_literals(self.random, shape))

    def make_column_definition(self, column):
        text = f"{column.name} {COLUMN_TYPES[column.type_name]}"
        if self.draw_flag(0.3):
            text += f" DEFAULT {self.make_literal(column.type_name, False)}"
        return text + (" NOT NULL" if self.draw_flag(0.1) else "")

    def make_create_table(self, name, parent_name):
        types = ["int4", *(self.draw_type() for _ in range(4))]
        columns = [Column(f"c{index}", type_name) for index, type_name in enumerate(types)]
        items = ["id int4 NOT NULL", *map(self.make_column_definition, columns)]
        other_key = self.random.choice(columns).name
        keys = [f"UNIQUE (id), PRIMARY KEY ({other_key}, id)", "UNIQUE (id)"]
        items.append(self.random.choice(["PRIMARY KEY (id)"] * 3 + keys))
        if self.draw_flag(0.3):
            items.append(f"CHECK (id < 30 OR {self.make_comparison(columns)})")
        if self.draw_flag(0.6):
            on_delete, on_update = self.random.choices(FOREIGN_KEY_ACTIONS, k=2)
            items.append(
                f"FOREIGN KEY (c0) REFERENCES {parent_name} (id) ON DELETE {on_delete}"
                f" ON UPDATE {on_update}{self.random.choice(DEFERRAL_OPTIONS)}"
            )
        return self.fix_literals(f"CREATE TABLE {name} ({', '.join(items)})")

    def make_create_index(self):
        name, columns = self.draw_table()
        key_columns = self.draw_subset(columns, 3)
        self.indexed_columns.setdefault(name, []).append([key.name for key in key_columns])
        is_unique = len(key_columns) > 1 and self.draw_flag(0.25)
        keys = [
            (f"lower({key.name})" if key.type_name == "text" and self.draw_flag(0.2) else key.name)
            + self.random.choice(SORT_OPTIONS)
            for key in key_columns
        ]
        text = f"CREATE {'UNIQUE ' * is_unique}INDEX i{next(self.identifiers)} ON {name}"
        text += f" ({', '.join(keys)})"
        if self.draw_flag(0.25):
            column = self.random.choice(columns)
            value = self.make_literal(column.type_name, False)
            test = self.random.choice(["IS NOT NULL", "IS NULL", f"= {value}", f"> {value}"])
            text += f" WHERE {column.name} {test}"
        return self.fix_literals(text)

    def make_conversions(self, name, columns):
        """Return a statement whose second USING reads the column that its first one clears."""
        first, second = self.random.sample(columns[1:], 2)
        actions = [
            f"ALTER {target.name} TYPE {COLUMN_TYPES[target.type_name]}"
            f" USING CASE WHEN {condition} THEN {target.name} END"
            for target, condition in [(first, "id % 2 = 0"), (second, f"{first.name} IS NOT NULL")]
        ]
        return f"ALTER TABLE {name} {', '.join(actions)}"

    def make_ddl(self):
        name, columns = self.draw_table()
        new_column = Column(f"c{next(self.identifiers) + 10}", self.draw_type())
        column = self.random.choice(columns[2:] or [new_column])
        new_type = COLUMN_TYPES[TYPE_CHANGES.get(column.type_name, column.type_name)]
        actions = [
            f"ADD COLUMN {self.make_column_definition(new_column)}",
            f"DROP COLUMN {column.name}",
            f"RENAME COLUMN {column.name} TO {new_column.name}",
            f"ALTER {column.name} TYPE {new_type}",
            f"ALTER {column.name} {self.random.choice(['SET', 'DROP'])} NOT NULL",
            f"ALTER {column.name} SET DEFAULT {self.make_literal(column.type_name, False)}",
            f"ADD CHECK (id < 35 OR {self.make_comparison([column])})",
            f"ADD UNIQUE (c0, {column.name})",
            f"DROP CONSTRAINT {name}_pkey, ADD UNIQUE (id)",
            "ADD PRIMARY KEY (id)",
        ]
        statements = [self.fix_literals(f"ALTER TABLE {name} {action}") for action in actions]
        statements += [self.make_create_index()] * 3 + [f"LOCK TABLE {name} IN SHARE MODE"]
        # With NOT NULL, either of two violations could be reported.
        actions = [action for action in actions if not re.search("^RENAME|NOT NULL", action)]
        combined_actions = ", ".join(self.random.sample(actions, self.random.randint(2, 3)))
        statements += [self.fix_literals(f"ALTER TABLE {name} {combined_actions}")] * 2
        if len(columns) > 2:
            statements.append(self.make_conversions(name, columns))
        return self.random.choice(statements)

    def make_insert(self, name, columns, row_count):
        columns = [column for column in columns[1:] if self.draw_flag(0.9)]
        rows = [
            ", ".join(
                [self.make_literal("id"), *(self.make_literal(c.type_name, False) for c in columns)]
            )
            for _ in range(row_count)
        ]
        names = ", ".join(["id", *(column.name for column in columns)])
        return f"INSERT INTO {name} AS t ({names}) VALUES ({'), ('.join(rows)})"

    def make_assignments(self, columns, scope):
        if self.draw_flag(0.15):
            targets = self.draw_subset(columns, 3)
            query = self.make_select([column.type_name for column in targets], scope, 0)
            names = ", ".join(column.name for column in targets)
            return f"({names}) = ({query}{self.make_order(len(targets))} LIMIT 1)"
        return ", ".join(
            f"{column.name} = "
            + ("DEFAULT" if self.draw_flag(0.1) else self.make_expression(column.type_name, scope))
            for column in self.draw_subset(columns, 2)
        )

    def make_upsert(self, name, columns, scope):
        text = self.make_insert(name, columns, self.random.choice([1, 1, 3]))
        scope = scope + qualify_columns("excluded", columns)
        update = f" ON CONFLICT (id) DO UPDATE SET {self.make_assignments(columns[1:], scope)}"
        conditional_update = f"{update} WHERE {self.make_comparison(scope)}"
        return text + self.random.choice(
            ["", " ON CONFLICT DO NOTHING", update, conditional_update]
        )

    def make_insert_select(self, name, columns):
        source, scope = self.make_source([], 1)
        values = [self.make_expression(column.type_name, scope, 1) for column in columns[1:]]
        order = self.make_order(len(columns))
        return (
            f"INSERT INTO {name} AS t SELECT {scope[0].name} + {self.make_literal('count')},"
            f" {', '.join(values)} {source}{order} LIMIT 8 ON CONFLICT DO NOTHING"
        )

    def make_plain_write(self, name, columns):
        """Return a shape without RETURNING, and its Tolerance."""
        scope = qualify_columns("t", columns)
        other_name, other_columns = self.draw_table()
        other_scope = qualify_columns("u", other_columns)
        # A unique index is checked after each row, so only a one-row update may change its keys.
        plain_columns = [column for column in columns if not column.is_unique_key]
        by_id = f"WHERE t.id = {self.make_literal('id')}"
        where = f"WHERE {self.make_condition(scope, 1)}"
        form = self.random.randrange(12)
        if form < 4:
            text = self.make_upsert(name, columns, scope)
        elif form == 4:
            text = self.make_insert_select(name, columns)
        elif form == 5:
            text = f"DELETE FROM {name} t {by_id}"
        elif form == 6:
            condition = self.make_join_condition(scope, other_scope)
            text = f"DELETE FROM {name} t USING {other_name} u {where} AND {condition} AND u.id < 3"
        elif form < 9 or not plain_columns:
            text = f"UPDATE {name} t SET {self.make_assignments(columns, scope)} {by_id}"
        elif form == 9:
            assignments = self.make_assignments(plain_columns, scope + other_scope)
            text = f"UPDATE {name} t SET {assignments} FROM {other_name} u {where} AND u.id = t.c0"
        else:
            text = f"UPDATE {name} t SET {self.make_assignments(plain_columns, scope)} {where}"
        return text, Tolerance(has_several_rows=form not in (0, 1, 2, 3, 5))

    def make_dependent_write(self, name, columns, cte_name, cte_columns):
        """Return a write that reads either all rows of the CTE before it writes, or none."""
        scope = qualify_columns(cte_name, cte_columns)
        column = self.random.choice(columns[1:])
        aggregate = self.make_aggregate(column.type_name, scope)
        assignment = f"{column.name} = (SELECT {aggregate} FROM {cte_name})"
        condition = self.make_comparison(qualify_columns("t", columns))
        if column.is_unique_key:
            condition = f"t.id = {self.make_literal('id')}"
        values = ", ".join(self.make_expression(c.type_name, scope, 0) for c in columns[1:])
        return self.random.choice(
            [
                f"INSERT INTO {name} AS t SELECT id + {self.make_literal('count')}, {values}"
                f" FROM {cte_name}{self.make_order(len(columns))} ON CONFLICT DO NOTHING",
                f"{self.make_insert(name, columns, 1)} ON CONFLICT (id) DO UPDATE SET {assignment}",
                f"UPDATE {name} t SET {assignment} WHERE {condition}",
                f"DELETE FROM {name} t WHERE t.id = (SELECT max(id) FROM {cte_name})",
            ]
        )

    def make_cte_chain(self):
        """Return a statement whose writes each read the previous one, often of the same table."""
        name, columns = self.draw_table()
        text, _ = self.make_plain_write(name, columns)
        ctes = []
        for index in range(self.random.randint(1, 2)):
            ctes.append(f"w{index} AS ({text} RETURNING t.*)")
            cte_columns = columns
            if self.draw_flag(0.5):
                name, columns = self.draw_table()
            text = self.make_dependent_write(name, columns, f"w{index}", cte_columns)
        if self.draw_flag(0.5):
            ctes.append(f"last_write AS ({text})")
            text = self.random.choice(["SELECT 1", "SELECT count(*) FROM w0", f"TABLE {name}"])
        return f"WITH {', '.join(ctes)} {text}"

    def make_write(self):
        """Return a shape and its Tolerance."""
        if self.draw_flag(0.2):
            return self.make_cte_chain(), Tolerance(has_several_rows=True)
        name, columns = self.draw_table()
        scope = qualify_columns("t", columns)
        text, tolerance = self.make_plain_write(name, columns)
        if self.draw_flag(0.6):
            text += f" RETURNING t.*, {self.make_expression(self.draw_type(scope), scope)} AS value"
            if self.draw_flag(0.15):
                text = f"WITH w AS ({text}) SELECT * FROM w LEFT JOIN {name} USING (id)"
        return text, tolerance
