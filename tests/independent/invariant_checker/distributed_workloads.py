"""Workloads whose transactions span the pairs of a distributed database."""

from collections import Counter

from invariant_checker.row_workloads import MODES
from invariant_checker.serial_replay import SerialReplay
from invariant_checker.workload import Rows, Session, Workload

ROUTE_COUNT = 4
LEG_COUNT = 3
READ_ONLY_MODES = ("SERIALIZABLE READ ONLY", "REPEATABLE READ READ ONLY")


def list_services(route: int) -> list[int]:
    return list(range(route * LEG_COUNT, (route + 1) * LEG_COUNT))


class Journeys(Workload):
    """A journey is sold on all legs of its route or on none, and appears on all at one instant.

    So no read of any leg may count fewer sales than a reply that arrived before it was sent.
    """

    is_distributed = True
    schema = f"""
        CREATE TABLE legs (service int PRIMARY KEY, sale_count int);
        CREATE TABLE leg_tickets (service int, sale int, PRIMARY KEY (service, sale));
        SELECT create_distributed_table('legs', 'service');
        SELECT create_distributed_table('leg_tickets', 'service');
        INSERT INTO legs SELECT generate_series(0, {ROUTE_COUNT * LEG_COUNT - 1}), 0"""
    queries = (
        "SELECT sale_count FROM legs WHERE service = %s",
        "SELECT count(*) FROM leg_tickets WHERE service = %s",
        # These have no equality on the shard key, and so read every pair.
        "SELECT count(*) FROM leg_tickets WHERE service + 0 = %s",
        f"SELECT CASE min(sale_count) WHEN max(sale_count) THEN min(sale_count) ELSE -1 END"
        f" FROM legs WHERE service / {LEG_COUNT} = %s / {LEG_COUNT}",
    )

    def __init__(self) -> None:
        super().__init__()
        self.sales: list[Rows] = [[] for _ in range(ROUTE_COUNT)]
        self.known_counts: Counter[int] = Counter()

    async def read_route(self, session: Session, route: int) -> None:
        mode = session.random.choice((None, None, *MODES, *READ_ONLY_MODES))
        counts: set[int] = set()
        async with session.run_block(mode):
            for service in session.random.choices(list_services(route), k=3):
                # The first query of that mode takes a snapshot.
                if not counts or mode != "REPEATABLE READ READ ONLY":
                    known_count = self.known_counts[route]
                count = await session.query_value(session.random.choice(self.queries), service)
                if count < known_count:
                    self.violations.append(
                        f"service {service} has {count} sales, expected at least {known_count}"
                    )
                counts.add(count)
                if mode in (None, "READ COMMITTED"):
                    self.known_counts[route] = max(self.known_counts[route], count)
        if mode not in (None, "READ COMMITTED"):
            self.check_equal(f"sale counts of route {route} at {mode}", counts, {max(counts)})

    async def write_sale(self, session: Session, services: list[int], sale: int) -> None:
        update = "UPDATE legs SET sale_count = sale_count + 1 WHERE service"
        if session.random.random() < 0.3:
            await session.run_sql(f"{update} = ANY (%s)", services)
            insert = "INSERT INTO leg_tickets SELECT unnest(%s::int[]), %s"
            await session.run_sql(insert, services, sale)
            return
        for service in services:
            await session.run_sql(f"{update} = %s", service)
            await session.run_sql("INSERT INTO leg_tickets VALUES (%s, %s)", service, sale)

    async def run_transaction(self, session: Session) -> None:
        route = session.random.randrange(ROUTE_COUNT)
        if session.random.random() < 0.5:
            await self.read_route(session, route)
            return
        sale = next(self.unique_ids)
        services = session.random.sample(list_services(route), LEG_COUNT)
        async with session.run_block(session.random.choice(MODES[1:])):
            if session.random.random() < 0.2:
                await session.run_sql("SAVEPOINT attempt")
                await self.write_sale(session, services[1:], sale)
                await session.run_sql("ROLLBACK TO attempt")
            await self.write_sale(session, services, sale)
        self.sales[route].append((sale,))
        self.known_counts[route] = max(self.known_counts[route], len(self.sales[route]))

    async def check_final_state(self, session: Session) -> None:
        for route, sales in enumerate(self.sales):
            for service in list_services(route):
                count = await session.query_value(self.queries[0], service)
                self.check_equal(f"sale count of service {service}", count, len(sales))
                query = "SELECT sale FROM leg_tickets WHERE service = %s"
                tickets = await session.run_sql(query, service)
                self.check_same_rows(f"tickets of service {service}", tickets, sales)


class DistributedReplay(SerialReplay):
    is_distributed = True
    schema = """
        CREATE TABLE fares (id int PRIMARY KEY, price int);
        CREATE TABLE holds (service int, seat int, fare int REFERENCES fares ON DELETE CASCADE,
            amount int, PRIMARY KEY (service, seat));
        SELECT create_distributed_table('holds', 'service')"""
    tables = ("fares", "holds")
    max_parameter = 12
    statements = (
        "SELECT * FROM holds WHERE service = %s",
        "SELECT * FROM holds WHERE service = %s AND seat = %s",
        "SELECT * FROM holds WHERE service = %s AND seat > %s ORDER BY seat LIMIT 1 FOR UPDATE",
        "SELECT sum(price) FROM holds JOIN fares ON id = fare WHERE service = %s",
        "SELECT * FROM fares WHERE id = %s",
        "INSERT INTO holds VALUES (%s, %s, %s, %s)",
        "INSERT INTO holds VALUES (%s, %s, NULL, 1), (%s, %s, NULL, 2)",
        "INSERT INTO holds VALUES (%s, %s, NULL, 0)"
        " ON CONFLICT (service, seat) DO UPDATE SET amount = holds.amount + 1 RETURNING *",
        "INSERT INTO holds SELECT %s, %s, NULL, count(*) FROM holds WHERE service = %s",
        "INSERT INTO fares VALUES (%s, 1) ON CONFLICT (id) DO UPDATE SET price = fares.price + 1",
        "UPDATE holds SET amount = amount + %s WHERE service = %s AND seat = %s RETURNING *",
        "UPDATE holds SET fare = %s WHERE service = %s AND seat = %s",
        "UPDATE holds SET amount = amount / 2 WHERE service IN (%s, %s) AND seat = %s",
        "DELETE FROM holds WHERE service = %s AND seat > %s RETURNING *",
        "DELETE FROM fares WHERE id = %s AND price > 3",
    )

    async def read_table(self, session: Session, table: str) -> Rows:
        if table == "fares":
            return await super().read_table(session, table)
        services = range(self.max_parameter)
        return [row for key in services for row in await session.run_sql(self.statements[0], key)]
