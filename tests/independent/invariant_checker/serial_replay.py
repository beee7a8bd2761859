"""Serializable transactions return what they would return if they ran one after another.

Under two-phase locking, a transaction holds all its locks between its last reply and its COMMIT.
So the order of those moments is a serial order, in which the committed ones are run again.
"""

import psycopg

from invariant_checker.workload import SERIALIZABLE, Rows, Session, Workload

Step = tuple[str, list[int]]
Result = Rows | str


class SerialReplay(Workload):
    schema = """
        CREATE TABLE items (
            id int PRIMARY KEY, code int UNIQUE, category int, amount int CHECK (amount < 300));
        CREATE INDEX ON items (category, amount);
        CREATE TABLE notes (item int REFERENCES items ON DELETE CASCADE ON UPDATE CASCADE,
            number int, PRIMARY KEY (item, number))"""
    tables = ("items", "notes")
    session_count = 6
    max_parameter = 60
    constraint_sqlstates = ("23503", "23505", "23514", "23P01")
    expected_sqlstates = constraint_sqlstates
    statements: tuple[str, ...] = (
        "SELECT * FROM items WHERE id = %s",
        "SELECT * FROM items WHERE code = %s",
        "SELECT * FROM items WHERE id IN (%s, %s, %s) FOR UPDATE",
        "SELECT * FROM items WHERE id > %s ORDER BY id LIMIT 2",
        "SELECT * FROM items WHERE code < %s ORDER BY code DESC LIMIT 2 FOR SHARE",
        "SELECT count(*), sum(amount) FROM items WHERE category = %s %% 10",
        "SELECT max(amount) FROM items WHERE category = %s %% 10",
        "SELECT * FROM items WHERE id = %s OR code = %s",
        "SELECT * FROM items LEFT JOIN notes ON item = id WHERE category = %s %% 10",
        "SELECT id FROM items WHERE code = %s AND NOT EXISTS (SELECT FROM notes WHERE item = id)",
        "INSERT INTO items VALUES (%s, %s, %s %% 10, %s)",
        "INSERT INTO items VALUES (%s, %s, 1, 1), (%s, %s, %s %% 10, 2) ON CONFLICT DO NOTHING",
        "INSERT INTO items VALUES (%s, %s, %s %% 10, 0)"
        " ON CONFLICT (id) DO UPDATE SET amount = items.amount + 1 RETURNING *",
        "INSERT INTO items SELECT %s, NULL, %s %% 10, count(*) FROM items"
        " WHERE category = %s %% 10 RETURNING *",
        "INSERT INTO notes VALUES (%s, %s %% 3)",
        "INSERT INTO notes SELECT id, %s %% 3 FROM items WHERE code = %s ON CONFLICT DO NOTHING",
        "UPDATE items SET amount = amount + %s WHERE id = %s RETURNING *",
        "UPDATE items SET amount = %s WHERE id = %s AND amount > 30",
        "UPDATE items SET category = %s %% 10 WHERE code = %s RETURNING *",
        "UPDATE items SET code = %s WHERE id = %s",
        "UPDATE items SET id = %s WHERE id = %s",
        "UPDATE items SET amount = amount / 2 WHERE category = %s %% 10 RETURNING *",
        "UPDATE items SET amount = (SELECT amount FROM items WHERE id = %s) WHERE id = %s",
        "DELETE FROM items WHERE id = %s RETURNING *",
        "DELETE FROM items WHERE category = %s %% 10 AND amount > %s",
        "DELETE FROM notes WHERE item = %s RETURNING *",
        "MERGE INTO items USING (VALUES (%s, %s)) source (number, change) ON code = number"
        " WHEN MATCHED AND amount > change THEN DELETE"
        " WHEN MATCHED AND category > 4 THEN UPDATE SET amount = change"
        " WHEN NOT MATCHED THEN INSERT VALUES (change, number, 5, 0)",
    )

    def __init__(self) -> None:
        super().__init__()
        self.transactions: dict[int, list[tuple[Step, Result]]] = {}
        self.is_replaying = False

    async def run_step(self, session: Session, step: Step, has_savepoint: bool) -> Result:
        """With `has_savepoint`, the SQLSTATE of a violated constraint is the result."""
        if has_savepoint:
            await session.run_sql("SAVEPOINT step")
        try:
            run_sql = session.run_sql if self.is_replaying else session.run_with_delay
            return sorted(await run_sql(step[0], *step[1]), key=repr)
        except psycopg.Error as error:
            if not has_savepoint or error.sqlstate not in self.constraint_sqlstates:
                raise
            await session.run_sql("ROLLBACK TO step")
            return str(error.sqlstate)

    async def run_transaction(self, session: Session) -> None:
        results = []
        async with session.run_block(SERIALIZABLE):
            for text in session.random.choices(self.statements, k=session.random.randint(1, 4)):
                parameters = session.random.choices(range(self.max_parameter), k=text.count("%s"))
                step = (text, parameters)
                has_savepoint = session.random.random() < 0.3
                results.append((step, await self.run_step(session, step, has_savepoint)))
            serial_number = next(self.unique_ids)
        self.transactions[serial_number] = results

    async def read_table(self, session: Session, table: str) -> Rows:
        return await session.run_sql(f"TABLE {table}")

    async def check_final_state(self, session: Session) -> None:
        self.is_replaying = True
        final_rows = {table: await self.read_table(session, table) for table in self.tables}
        await session.run_sql(f"TRUNCATE {', '.join(self.tables)}")
        for serial_number, results in sorted(self.transactions.items()):
            await session.run_sql("BEGIN")
            for step, result in results:
                try:
                    expected = await self.run_step(session, step, isinstance(result, str))
                except psycopg.IntegrityError as error:
                    expected = str(error.sqlstate)
                self.check_equal(f"{step} in transaction {serial_number}", result, expected)
                if result != expected:
                    await session.run_sql("ROLLBACK")
                    return
            await session.run_sql("COMMIT")
        for table, rows in final_rows.items():
            self.check_same_rows(f"rows of {table}", rows, await self.read_table(session, table))


class IndexReplay(SerialReplay):
    """Reads through range, GIN and partitioned indexes, and moves rows between partitions."""

    schema = """
        CREATE EXTENSION IF NOT EXISTS btree_gist;
        CREATE TABLE stays (id int PRIMARY KEY, room int, days int4range, tags int[],
            EXCLUDE USING gist (room WITH =, days WITH &&));
        CREATE INDEX ON stays USING gin (tags);
        CREATE TABLE parts (id int PRIMARY KEY, amount int) PARTITION BY RANGE (id);
        CREATE TABLE low_parts PARTITION OF parts FOR VALUES FROM (0) TO (30);
        CREATE TABLE other_parts PARTITION OF parts DEFAULT"""
    tables = ("stays", "parts")
    days = "(SELECT int4range(day, day + 1 + %s %% 20) FROM (SELECT %s::int) first (day))"
    statements = (
        f"SELECT id FROM stays WHERE room = %s %% 5 AND days && {days}",
        "SELECT id FROM stays WHERE room = %s %% 5 AND days @> %s::int FOR UPDATE",
        "SELECT id, room FROM stays WHERE tags && ARRAY[%s, %s]::int[]",
        f"INSERT INTO stays VALUES (%s, %s %% 5, {days}, ARRAY[%s, %s])",
        f"INSERT INTO stays VALUES (%s, %s %% 5, {days}) ON CONFLICT DO NOTHING RETURNING id",
        f"UPDATE stays SET days = {days}, tags = ARRAY[%s] WHERE id = %s RETURNING room",
        "DELETE FROM stays WHERE tags @> ARRAY[%s]::int[] RETURNING id",
        "DELETE FROM stays WHERE room = %s %% 5 AND days @> %s::int RETURNING id",
        "SELECT * FROM parts WHERE id > %s ORDER BY id LIMIT 2",
        "INSERT INTO parts VALUES (%s, 0) ON CONFLICT (id) DO UPDATE SET amount = parts.amount + 1",
        "UPDATE parts SET id = %s WHERE id = %s RETURNING *",
        "DELETE FROM parts WHERE id = %s RETURNING *",
    )
