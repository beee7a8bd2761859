"""Workloads whose invariants hold at every isolation level, also when the levels are mixed."""

from collections import Counter

from invariant_checker.workload import (
    ISOLATION_LEVELS,
    SERIALIZABLE,
    SNAPSHOT_LEVELS,
    Rows,
    Session,
    Workload,
)

MODES = (None, *ISOLATION_LEVELS)


class Counters(Workload):
    """The acknowledged increments of a counter return 1, 2, 3 and so on, and no read is stale."""

    schema = """
        CREATE TABLE counters (id int PRIMARY KEY, code int UNIQUE, value int);
        INSERT INTO counters SELECT g, g, 0 FROM generate_series(1, 40) g"""
    increments = (
        "UPDATE counters SET value = value + 1 WHERE id = %s",
        "UPDATE counters SET value = value + 1 WHERE code = %s",
        "UPDATE counters SET value = value + 1 WHERE id IN (%s, 20, 21)",
        "UPDATE counters SET value = value + 1 WHERE id > 39 - %s %% 4",
        "INSERT INTO counters VALUES (%s)"
        " ON CONFLICT (id) DO UPDATE SET value = counters.value + 1",
    )

    def __init__(self) -> None:
        super().__init__()
        self.acknowledged_rows: Rows = []
        self.known_values: Counter[int] = Counter()

    async def read_counter(self, session: Session, key: int, clause: str) -> int:
        known_value = self.known_values[key]
        value: int = await session.query_value(
            f"SELECT value FROM counters WHERE id = %s {clause}", key
        )
        if value < known_value:
            self.violations.append(f"counter {key} is {value}, expected at least {known_value}")
        return value

    async def increment_counter(self, session: Session, mode: str | None, is_first: bool) -> Rows:
        key = min(int(session.random.paretovariate(0.4)), session.random.randint(1, 40))
        if not is_first or session.random.random() < 0.6:
            statement = session.random.choice(self.increments)
            return await session.run_with_delay(f"{statement} RETURNING id, value", key)
        clause = session.random.choice(("", "FOR UPDATE", "FOR SHARE")) if mode else ""
        value = await self.read_counter(session, key, clause)
        await session.sleep_at_times()
        condition = "" if clause or mode in SNAPSHOT_LEVELS else f"AND value = {value}"
        statement = f"UPDATE counters SET value = %s WHERE id = %s {condition} RETURNING id, value"
        return await session.run_with_delay(statement, value + 1, key)

    async def run_transaction(self, session: Session) -> None:
        mode = session.random.choice(MODES)
        async with session.run_block(mode):
            rows = await self.increment_counter(session, mode, is_first=True)
            while mode and session.random.random() < 0.5:
                await session.run_sql("SAVEPOINT attempt")
                further_rows = await self.increment_counter(session, mode, is_first=False)
                if session.random.random() < 0.3:
                    await session.run_sql("ROLLBACK TO attempt")
                else:
                    rows += further_rows
        self.acknowledged_rows += rows
        for key, value in rows:
            self.known_values[key] = max(self.known_values[key], value)

    async def check_final_state(self, session: Session) -> None:
        rows = await session.run_sql("SELECT id, generate_series(1, value) FROM counters")
        self.check_same_rows("increments", rows, self.acknowledged_rows)


class Seats(Workload):
    """A seat is sold once, by a conditional update, a unique key or a serializable search."""

    schema = """
        CREATE TABLE seats (train int, seat int, sale int, PRIMARY KEY (train, seat));
        CREATE INDEX ON seats (train, seat) WHERE sale IS NULL;
        CREATE TABLE unique_sales (sale int PRIMARY KEY, train int, seat int, UNIQUE (train, seat));
        CREATE TABLE checked_sales (sale int PRIMARY KEY, train int, seat int);
        CREATE INDEX ON checked_sales (train, seat)"""
    expected_sqlstates = ("23505",)
    statements = (
        ("seats", "UPDATE seats SET sale = {0} WHERE (train, seat) = ({1}, {2}) AND sale IS NULL"),
        (
            "seats",
            "UPDATE seats SET sale = {0} WHERE (train, seat) IN (SELECT train, seat FROM seats"
            " WHERE train = {1} AND sale IS NULL ORDER BY seat LIMIT 2 FOR UPDATE SKIP LOCKED)",
        ),
        ("seats", None),
        ("unique_sales", "INSERT INTO unique_sales VALUES ({0}, {1}, {2})"),
        ("unique_sales", "INSERT INTO unique_sales VALUES ({0}, {1}, {2}) ON CONFLICT DO NOTHING"),
        (
            "checked_sales",
            "INSERT INTO checked_sales SELECT {0}, {1}, {2}"
            " WHERE NOT EXISTS (SELECT FROM checked_sales WHERE train = {1} AND seat = {2})",
        ),
        (
            "checked_sales",
            "INSERT INTO checked_sales SELECT {0}, {1}, coalesce(max(seat), 0) + 1"
            " FROM checked_sales WHERE train = {1}",
        ),
    )

    def __init__(self) -> None:
        super().__init__()
        self.sales: dict[str, Rows] = {table: [] for table, _ in self.statements}

    async def sell_locked_seat(self, session: Session, sale: int, train: int) -> Rows:
        clause = session.random.choice(("FOR UPDATE", "FOR UPDATE SKIP LOCKED"))
        query = "SELECT seat FROM seats WHERE train = %s AND sale IS NULL ORDER BY seat LIMIT 1"
        rows = await session.run_with_delay(f"{query} {clause}", train)
        await session.sleep_at_times()
        update = "UPDATE seats SET sale = %s WHERE train = %s AND seat = %s"
        return rows and await session.run_sql(
            f"{update} RETURNING train, seat, sale", sale, train, *rows[0]
        )

    async def run_transaction(self, session: Session) -> None:
        sale = next(self.unique_ids)
        train, offset = divmod(sale, 60)
        if offset == 0:
            await session.run_sql("INSERT INTO seats SELECT %s, generate_series(1, 24)", train + 1)
        table, template = session.random.choice(self.statements)
        modes = (None, SERIALIZABLE) if table == "checked_sales" else MODES
        async with session.run_block(session.random.choice(modes if template else modes[1:])):
            if template:
                statement = template.format(sale, train, session.random.randint(1, 8))
                rows = await session.run_with_delay(f"{statement} RETURNING train, seat, sale")
            else:
                rows = await self.sell_locked_seat(session, sale, train)
        self.sales[table] += rows

    async def check_final_state(self, session: Session) -> None:
        for table, sales in self.sales.items():
            query = f"SELECT train, seat, sale FROM {table} WHERE sale IS NOT NULL"
            self.check_same_rows(f"rows of {table}", await session.run_sql(query), sales)
            seats = [sale[:2] for sale in sales]
            self.check_same_rows(f"sales of one seat in {table}", seats, list(set(seats)))


class Accounts(Workload):
    """Every snapshot has the same total, while rows move between keys and index entries."""

    schema = """
        CREATE TABLE accounts (id serial PRIMARY KEY, owner int UNIQUE, balance int);
        CREATE INDEX ON accounts (balance);
        INSERT INTO accounts (owner, balance) SELECT generate_series(1, 30), 0"""

    async def read_total(self, session: Session) -> None:
        condition = session.random.choice(("true", "balance > -1000000", "owner > 0"))
        query = f"SELECT count(*), sum(balance) FROM accounts WHERE {condition}"
        self.check_equal(query, await session.run_sql(query), [(30, 0)])

    async def change_balance(self, session: Session, owner: int, amount: int) -> bool:
        """Returns False if READ COMMITTED has skipped a row that was deleted and inserted again."""
        statement = session.random.choice(
            (
                "UPDATE accounts SET balance = balance + %s WHERE owner = %s",
                "UPDATE accounts SET balance = balance + %s, id = DEFAULT WHERE owner = %s",
                "WITH amount AS (SELECT %s::int AS amount),"
                " deleted AS (DELETE FROM accounts WHERE owner = %s RETURNING *)"
                " INSERT INTO accounts (owner, balance)"
                " SELECT owner, balance + amount FROM deleted, amount",
            )
        )
        return bool(await session.query_value(statement, amount, owner))

    async def run_transaction(self, session: Session) -> None:
        if session.random.random() < 0.3:
            async with session.run_block(session.random.choice((*MODES, "SERIALIZABLE READ ONLY"))):
                await self.read_total(session)
            return
        amount = session.random.randint(1, 50)
        owners = session.random.sample(range(1, 31), 2)
        async with session.run_block(session.random.choice(ISOLATION_LEVELS)):
            for owner, change in zip(owners, (amount, -amount), strict=True):
                while not await self.change_balance(session, owner, change):
                    self.figures["skipped rows"] += 1

    async def check_final_state(self, session: Session) -> None:
        await self.read_total(session)


class ForeignKeys(Workload):
    """No child lacks its parent, and a sequence returns no value twice."""

    schema = """
        CREATE TABLE parents (id int PRIMARY KEY, version int DEFAULT 0);
        CREATE TABLE children (id serial PRIMARY KEY, parent int REFERENCES parents);
        CREATE TABLE dependents (
            id serial, parent int REFERENCES parents ON DELETE CASCADE ON UPDATE CASCADE);
        CREATE INDEX ON dependents (parent)"""
    expected_sqlstates = ("23503", "23505")
    statements = (
        "INSERT INTO parents VALUES (%s)",
        "INSERT INTO parents VALUES (%s) ON CONFLICT (id) DO UPDATE SET version = 1",
        "DELETE FROM parents WHERE id = %s",
        "UPDATE parents SET id = id %% 8 + 1 WHERE id = %s",
        "DELETE FROM children WHERE parent <= %s",
        "INSERT INTO children (parent) VALUES (%s) RETURNING 'children', id",
        "INSERT INTO dependents (parent) VALUES (%s) RETURNING 'dependents', id",
    )

    def __init__(self) -> None:
        super().__init__()
        self.sequence_values: Rows = []

    async def check_orphans(self, session: Session) -> None:
        query = "SELECT parent FROM children UNION SELECT parent FROM dependents"
        self.check_equal(
            "orphans", await session.run_sql(f"{query} EXCEPT SELECT id FROM parents"), []
        )

    async def run_transaction(self, session: Session) -> None:
        async with session.run_block(session.random.choice(MODES)):
            for statement in session.random.sample(self.statements, session.random.randint(1, 2)):
                rows = await session.run_with_delay(statement, session.random.randint(1, 8))
                if "RETURNING" in statement:
                    self.sequence_values += rows
        await self.check_orphans(session)

    async def check_final_state(self, session: Session) -> None:
        await self.check_orphans(session)
        values = self.sequence_values
        self.check_same_rows("sequence values", values, list(set(values)))


class TableLocks(Workload):
    """A table lock excludes open writers, and DDL beside writers loses no row or index entry."""

    schema = "CREATE TABLE events (id int PRIMARY KEY, code int)"
    definitions = (
        "DROP INDEX IF EXISTS codes; CREATE UNIQUE INDEX codes ON events (code)",
        "ALTER TABLE events ALTER code TYPE int USING code + 0",
        "ALTER TABLE events DROP IF EXISTS note, ADD note text DEFAULT 'none'",
    )

    def __init__(self) -> None:
        super().__init__()
        self.committed_rows: Rows = []
        # Each has the reply to its write, and has not yet sent the end of its transaction.
        self.open_writer_ids: set[int] = set()

    async def lock_table(self, session: Session) -> None:
        mode = session.random.choice(("SHARE", "EXCLUSIVE", "ACCESS EXCLUSIVE"))
        async with session.run_block("READ COMMITTED"):
            await session.run_sql(f"LOCK events IN {mode} MODE")
            self.check_equal(f"writers at the grant of {mode}", self.open_writer_ids, set())
            await session.run_sql("SELECT holdfast_check_table('events')")
            if mode == "ACCESS EXCLUSIVE":
                await session.run_sql(session.random.choice(self.definitions))
            self.check_equal(f"writers under {mode}", self.open_writer_ids, set())

    async def run_transaction(self, session: Session) -> None:
        if session.random.random() < 0.03:
            await self.lock_table(session)
            return
        event_id = next(self.unique_ids)
        async with session.run_block(session.random.choice(ISOLATION_LEVELS)):
            await session.run_sql("INSERT INTO events VALUES (%s, %s)", event_id, -event_id)
            self.open_writer_ids.add(event_id)
            await session.sleep_at_times()
            self.open_writer_ids.remove(event_id)
        self.committed_rows.append((event_id, -event_id))

    async def check_final_state(self, session: Session) -> None:
        rows = await session.run_sql("SELECT id, code FROM events")
        self.check_same_rows("events", rows, self.committed_rows)


class LegRanges(Workload):
    """An exclusion constraint sells each leg of a seat once, also when its check is deferred."""

    schema = """
        CREATE EXTENSION IF NOT EXISTS btree_gist;
        CREATE TABLE immediate_legs (sale int PRIMARY KEY, seat int, legs int4range,
            EXCLUDE USING gist (seat WITH =, legs WITH &&));
        CREATE TABLE deferred_legs (sale int PRIMARY KEY, seat int, legs int4range,
            EXCLUDE USING gist (seat WITH =, legs WITH &&) DEFERRABLE INITIALLY DEFERRED)"""
    expected_sqlstates = ("23P01",)

    def __init__(self) -> None:
        super().__init__()
        self.sales: dict[str, Rows] = {"immediate_legs": [], "deferred_legs": []}

    async def run_transaction(self, session: Session) -> None:
        sale, table = next(self.unique_ids), session.random.choice(list(self.sales))
        seat = sale // 40
        insert = f"INSERT INTO {table} VALUES ({sale}, {seat}, int4range(%s, %s))"
        if table == "immediate_legs" and session.random.random() < 0.5:
            insert += " ON CONFLICT DO NOTHING"
        update = f"UPDATE {table} SET legs = int4range(%s, %s) WHERE sale = {sale}"
        async with session.run_block(mode := session.random.choice(MODES)):
            for statement in [insert, update] if mode and sale % 3 == 0 else [insert]:
                first_leg = session.random.randrange(30)
                end_leg = first_leg + session.random.choice((1, 2, 5, 20))
                rows = await session.run_with_delay(
                    f"{statement} RETURNING sale", first_leg, end_leg
                )
        self.sales[table] += rows

    async def check_final_state(self, session: Session) -> None:
        for table, sales in self.sales.items():
            rows = await session.run_sql(f"SELECT sale FROM {table}")
            self.check_same_rows(f"rows of {table}", rows, sales)
            query = f"SELECT seat, generate_series(lower(legs), upper(legs) - 1) FROM {table}"
            legs = await session.run_sql(query)
            self.check_same_rows(f"sales of one leg in {table}", legs, list(set(legs)))
