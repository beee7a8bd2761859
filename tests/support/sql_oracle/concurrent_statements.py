"""Generates statements that delete, reinsert and move a few rows, for concurrent sessions.

No result depends on the order in which a statement visits rows. `tag` identifies a row whatever its
key, and `amount` counts the updates that it has received.
"""

from dataclasses import dataclass

STATES = ("held", "paid", "void")
KEY_COUNT = 4
ACTIONS = ("CASCADE", "CASCADE", "NO ACTION", "RESTRICT", "SET NULL")
TABLE_NAMES = ("booking", "ticket", "voucher")
ORPHAN_QUERY = """
SELECT tag FROM ticket WHERE booking_id NOT IN (SELECT id FROM booking) AND booking_id IS NOT NULL
UNION ALL
SELECT tag FROM voucher WHERE code NOT IN (SELECT code FROM booking) AND code IS NOT NULL"""


@dataclass(frozen=True)
class Statement:
    text: str
    takes_key: bool = False  # It may add a primary or a unique key.
    adds_reference: bool = False  # It may check a foreign key.
    is_increment: bool = False  # It returns the tag of each row whose amount it has raised by 1.


class StatementGenerator:
    def __init__(self, random):
        self.random = random
        self.last_tag = 100

    def generate_schema(self):
        def choose_actions():
            return "ON DELETE {} ON UPDATE {}".format(*self.random.choices(ACTIONS, k=2))

        keys = f"generate_series(1, {KEY_COUNT})"
        return f"""
            DROP TABLE IF EXISTS voucher, ticket, booking, fare;
            CREATE TABLE fare (state text PRIMARY KEY, rate int);
            CREATE TABLE booking (
                id int PRIMARY KEY, code int NOT NULL UNIQUE, state text, tag int, amount int);
            CREATE TABLE ticket (
                id int PRIMARY KEY, booking_id int REFERENCES booking {choose_actions()},
                seat int, state text, tag int, amount int);
            CREATE TABLE voucher (
                code int REFERENCES booking (code) {choose_actions()},
                state text, tag int, amount int);
            CREATE INDEX ON booking (state);
            CREATE INDEX ON ticket (booking_id, {self.random.choice(["state", "seat", "id"])});
            CREATE UNIQUE INDEX ON ticket (seat) WHERE state <> 'void';
            CREATE INDEX ON voucher (code, state);
            INSERT INTO fare VALUES ('held', 2), ('paid', 3);
            INSERT INTO booking SELECT id, id, 'held', id, 0 FROM {keys} id;
            INSERT INTO ticket SELECT id, (id + 1) / 2, id, 'paid', 10 + id, 0 FROM {keys} id;
            INSERT INTO voucher VALUES (2, 'paid', 21, 0), (2, 'paid', 22, 0), (3, 'held', 23, 0)"""

    def choose_key(self):
        return self.random.choice([*range(1, KEY_COUNT + 1)] * 3 + [KEY_COUNT + 1, -1, -2])

    def choose_state(self):
        return f"'{self.random.choice(STATES)}'"

    def allocate_tag(self):
        self.last_tag += 1
        return self.last_tag

    def generate_condition(self, table):
        key, state = self.choose_key(), self.choose_state()
        conditions = [
            "true",
            f"{table}.state = {state}",
            f"{table}.state <> {state}",
            f"{table}.amount % 2 = 0",
            f"{table}.state IN (SELECT state FROM fare)",
            f"EXISTS (SELECT FROM fare WHERE state = {table}.state OFFSET 0)",
            f"NOT EXISTS (SELECT FROM unnest(ARRAY[{table}.state]) name WHERE name = {state})",
            f"NOT EXISTS (SELECT FROM fare a JOIN fare b ON a.state = {table}.state)",
            f"2 IN (SELECT rate FROM fare WHERE state = {table}.state)",
            f"{table}.tag IN (SELECT tag FROM {table} WHERE state <> {state} LIMIT 1000)",
        ]
        if table != "voucher":
            conditions += 3 * [f"{table}.id = {key}"] + [
                f"{table}.id >= {key}",
                f"{table}.id IN ({key}, {self.choose_key()})",
                f"{table}.id IN (SELECT id FROM {table} WHERE state <> {state} LIMIT 1000)",
            ]
        columns = ["booking_id", "seat"] if table == "ticket" else ["code"]
        conditions += 2 * [f"{table}.{column} = {key}" for column in columns]
        return self.random.choice(conditions)

    def generate_row(self, table, key):
        leading_values = {
            "booking": [key, self.random.choice([key, self.choose_key()])],
            "ticket": [key, self.choose_key(), self.random.choice([key, "NULL"])],
            "voucher": [key],
        }[table]
        values = [*leading_values, self.choose_state(), self.allocate_tag(), 0]
        return ", ".join(map(str, values))

    def generate_insert(self, table):
        arbiters = {
            "booking": ["(id)", "(code)"],
            "ticket": ["(id)", "(seat) WHERE state <> 'void'"],
        }.get(table, [])
        clauses = ["", "ON CONFLICT DO NOTHING"]
        for arbiter in arbiters:
            clauses.append(f"ON CONFLICT {arbiter} DO NOTHING")
            clauses.append(f"ON CONFLICT {arbiter} DO UPDATE SET state = excluded.state")
        return Statement(
            f"INSERT INTO {table} VALUES ({self.generate_row(table, self.choose_key())})"
            f" {self.random.choice(clauses)} RETURNING *",
            takes_key=True,
            adds_reference=table != "booking",
        )

    def generate_replacement(self, table):
        key = self.choose_key()
        deletion = f"DELETE FROM {table} WHERE {'code' if table == 'voucher' else 'id'} = {key}"
        insertion = f"INSERT INTO {table} SELECT {self.generate_row(table, key)}"
        # Without a row to delete, the insertion would meet an uncommitted one in either order.
        texts = [
            f"{deletion}; {insertion} RETURNING *",
            f"WITH old AS ({deletion} RETURNING 1) {insertion}"
            " WHERE (SELECT count(*) FROM old) > 0 RETURNING *",
        ]
        return Statement(self.random.choice(texts), True, table != "booking")

    def generate_key_change(self, table):
        columns = {"booking": ["id", "id", "code"], "ticket": ["id", "id", "seat", "booking_id"]}
        column = self.random.choice(columns.get(table, ["code"]))
        old_key, new_key = self.choose_key(), self.choose_key()
        update = f"UPDATE {table} SET {column} ="
        texts = [
            f"{update} -{column} WHERE {self.generate_condition(table)} RETURNING *",
            f"{update} {new_key} WHERE {column} = {old_key} RETURNING *",
            f"{update} 0 WHERE {column} = {old_key}; {update} {old_key} WHERE {column} = {new_key};"
            f" {update} {new_key} WHERE {column} = 0",
        ]
        return Statement(self.random.choice(texts), True, table != "booking")

    def generate_state_change(self, table):
        return Statement(
            f"UPDATE {table} SET state = {self.choose_state()}"
            f" WHERE {self.generate_condition(table)} RETURNING *",
            takes_key=table == "ticket",
            adds_reference=table != "booking",
        )

    def generate_increment(self, table):
        source, condition = "", self.generate_condition(table)
        if self.random.random() < 0.3:
            source, condition = "FROM fare", f"{condition} AND fare.state = {table}.state"
        return Statement(
            f"UPDATE {table} SET amount = amount + 1 {source} WHERE {condition} RETURNING tag",
            adds_reference=table != "booking",
            is_increment=True,
        )

    def generate_delete(self, table):
        return Statement(f"DELETE FROM {table} WHERE {self.generate_condition(table)} RETURNING *")

    def generate_query(self, table, locking_clause):
        joins = [
            "",
            "",
            f"JOIN fare ON fare.state = {table}.state",
            f"LEFT JOIN fare ON fare.state = {table}.state"
            " LEFT JOIN fare other ON other.rate = fare.rate",
            f"LEFT JOIN LATERAL (SELECT rate + {table}.amount FROM fare"
            f" WHERE state = {table}.state) price ON true",
            "CROSS JOIN generate_series(1, 2) copy",
        ]
        join = self.random.choice(joins)
        column = "tag" if table == "voucher" else self.random.choice(["tag", "id"])
        return (
            f"SELECT * FROM {table} {join} WHERE {self.generate_condition(table)}"
            f" ORDER BY {table}.{column}{', copy' if 'copy' in join else ''} {locking_clause}"
        )

    def generate_locking_query(self, table, wait_actions=("",)):
        mode = self.random.choice(["UPDATE", "NO KEY UPDATE", "SHARE"])
        clause = f"FOR {mode} OF {table} {self.random.choice(wait_actions)}"
        limit = self.random.choice(["", "", "", " LIMIT 3"])
        return Statement(self.generate_query(table, clause + limit))

    def choose_table(self):
        return self.random.choices(TABLE_NAMES, weights=(4, 4, 1))[0]

    def generate_statement(self):
        weights = {
            self.generate_insert: 4,
            self.generate_replacement: 4,
            self.generate_key_change: 5,
            self.generate_state_change: 3,
            self.generate_increment: 4,
            self.generate_delete: 1,
            self.generate_locking_query: 2,
            lambda table: Statement(self.generate_query(table, "")): 1,
        }
        [generate] = self.random.choices(list(weights), list(weights.values()))
        return generate(self.choose_table())
