"""Concurrent short transactions: an order entry mix, hot rows, a queue, logins and bookings."""

import statistics
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from holdfast_tools.comparison.measurement import Comparison
from holdfast_tools.comparison.parcels import load_parcels
from holdfast_tools.comparison.queries import REPORTS
from holdfast_tools.comparison.servers import WORKLOAD_DIRECTORY, Scripts, Server, StatementError

ORDER_SCHEMA = """
CREATE TABLE sites (site int PRIMARY KEY, tax numeric(4,4), income numeric(14,2));
CREATE TABLE desks (site int REFERENCES sites, desk int, income numeric(14,2), next_number int,
    PRIMARY KEY (site, desk));
CREATE TABLE buyers (site int, desk int, buyer int, name text, balance numeric(14,2), remarks text,
    PRIMARY KEY (site, desk, buyer));
CREATE TABLE products (product int PRIMARY KEY, title text, price numeric(6,2));
CREATE TABLE inventory (site int, product int, quantity int, sale_count int, remarks text,
    PRIMARY KEY (site, product));
CREATE TABLE orders (site int, desk int, number int, buyer int, carrier int,
    PRIMARY KEY (site, desk, number), FOREIGN KEY (site, desk, buyer) REFERENCES buyers);
CREATE TABLE open_orders (site int, desk int, number int, PRIMARY KEY (site, desk, number));
CREATE TABLE lines (site int, desk int, number int, line int, product int REFERENCES products,
    price numeric(8,2), shipped_at timestamptz, PRIMARY KEY (site, desk, number, line),
    FOREIGN KEY (site, desk, number) REFERENCES orders);
CREATE TABLE receipts (site int, desk int, buyer int, amount numeric(8,2), paid_at timestamptz);
INSERT INTO sites SELECT n, 0.05, 0 FROM generate_series(1, 8) n;
INSERT INTO desks SELECT site, n, 0, 1 FROM sites, generate_series(1, 10) n;
INSERT INTO buyers SELECT site, desk, n, 'Name' || n % 1000, 0, repeat('b', 400)
    FROM desks, generate_series(1, {buyer_count}) n;
INSERT INTO products SELECT n, 'Product ' || n, 2 + n % 80
    FROM generate_series(1, {product_count}) n;
INSERT INTO inventory SELECT site, product, 10 + product % 90, 0, repeat('i', 250)
    FROM sites, products ORDER BY 1, 2;
CREATE INDEX ON buyers (site, desk, name);
CREATE INDEX ON orders (site, desk, buyer, number)"""
KEYS = """\\set site random(1, 8)
\\set desk random(1, 10)
\\set buyer random_exponential(1, :buyer_count, 4)
"""
DESK = "site = :site AND desk = :desk"
ORDER = f"{DESK} AND number = :number"
# Each line has its own eighth of the products, so that rows are locked in ascending order.
ORDER_LINE = """\\set product {line} * :share + random_exponential(1, :share, 8)
SELECT price FROM products WHERE product = :product \\gset
UPDATE inventory SET quantity = 10 + (quantity + 71) % 90, sale_count = sale_count + 1
    WHERE site = :site AND product = :product RETURNING remarks;
INSERT INTO lines VALUES (:site, :desk, :number, {line}, :product, :price, NULL);
"""
NEW_ORDER = f"""{KEYS}BEGIN;
SELECT name, tax FROM buyers JOIN sites USING (site) WHERE {DESK} AND buyer = :buyer;
UPDATE desks SET next_number = next_number + 1 WHERE {DESK}
    RETURNING next_number - 1 AS number \\gset
INSERT INTO orders VALUES (:site, :desk, :number, :buyer, NULL);
INSERT INTO open_orders VALUES (:site, :desk, :number);
{"".join(ORDER_LINE.format(line=line) for line in range(8))}COMMIT;"""
PAYMENT = f"""{KEYS}\\set amount random(1, 4000)
BEGIN;
UPDATE sites SET income = income + :amount WHERE site = :site;
UPDATE desks SET income = income + :amount WHERE {DESK};
SELECT buyer, balance FROM buyers WHERE {DESK} AND name = 'Name' || :buyer % 1000 ORDER BY buyer;
UPDATE buyers SET balance = balance - :amount WHERE {DESK} AND buyer = :buyer;
INSERT INTO receipts VALUES (:site, :desk, :buyer, :amount, now());
COMMIT;"""
ORDER_STATUS = f"""{KEYS}BEGIN READ ONLY;
SELECT coalesce(max(number), 0) AS number FROM orders WHERE {DESK} AND buyer = :buyer \\gset
SELECT * FROM lines WHERE {ORDER};
COMMIT;"""
DESK_SHIPMENT = f"""\\set desk {{desk}}
\\set number 0
SELECT number FROM open_orders WHERE {DESK} ORDER BY number LIMIT 1 FOR UPDATE \\aset
\\if :number > 0
DELETE FROM open_orders WHERE {ORDER};
UPDATE orders SET carrier = 3 WHERE {ORDER} RETURNING buyer \\gset
UPDATE lines SET shipped_at = now() WHERE {ORDER};
UPDATE buyers SET balance = balance + (SELECT sum(price) FROM lines WHERE {ORDER})
    WHERE {DESK} AND buyer = :buyer;
\\endif
"""
SHIPMENT = f"""{KEYS}BEGIN;
{"".join(DESK_SHIPMENT.format(desk=desk) for desk in range(1, 11))}COMMIT;"""
LOW_INVENTORY = f"""{KEYS}BEGIN READ ONLY;
SELECT next_number FROM desks WHERE {DESK} \\gset
SELECT count(DISTINCT product) FROM lines JOIN inventory USING (site, product)
    WHERE {DESK} AND number >= :next_number - 20 AND number < :next_number AND quantity < 20;
COMMIT;"""
ORDER_VIOLATIONS = """SELECT abs((SELECT sum(income) FROM sites) - (SELECT sum(income) FROM desks))
    + abs((SELECT sum(next_number - 1) FROM desks) - (SELECT count(*) FROM orders))
    + abs((SELECT sum(sale_count) FROM inventory) - 8 * (SELECT count(*) FROM orders))
    + abs((SELECT sum(balance) FROM buyers) + (SELECT coalesce(sum(amount), 0) FROM receipts)
        - (SELECT coalesce(sum(price), 0) FROM lines WHERE shipped_at IS NOT NULL))"""


def compare_order_entry(comparison: Comparison) -> None:
    """The five transactions of TPC-C, in its proportions."""
    buyer_count, share = comparison.scale_count(3000), comparison.scale_count(12_500)
    schema = ORDER_SCHEMA.format(buyer_count=buyer_count, product_count=8 * share)
    comparison.load_data(*schema.split(";"))
    options = [f"--define=buyer_count={buyer_count}", f"--define=share={share}", "--max-tries=0"]
    for server in comparison.list_servers():
        server.run_pgbench({NEW_ORDER: 1}, 8, comparison.seconds, [*options, "--protocol=simple"])
    comparison.load_data()
    weights = {NEW_ORDER: 45, PAYMENT: 43, ORDER_STATUS: 4, SHIPMENT: 4, LOW_INVENTORY: 4}
    for level in ("READ COMMITTED", "SERIALIZABLE"):
        begin = f"BEGIN ISOLATION LEVEL {level}"
        scripts = {script.replace("BEGIN", begin): weight for script, weight in weights.items()}
        for client_count in (32, 256):
            comparison.compare_load(
                level, scripts, client_count, options, violation_query=ORDER_VIOLATIONS
            )


def compare_contention(comparison: Comparison) -> None:
    comparison.load_data(
        "CREATE TABLE counters (id int PRIMARY KEY, total bigint NOT NULL)",
        "CREATE TABLE entries (id bigserial PRIMARY KEY, counter_id int REFERENCES counters)",
        "INSERT INTO counters SELECT n, 0 FROM generate_series(1, 1000) n",
    )
    increment = "UPDATE counters SET total = total + 1 WHERE id = 1;"
    insertion = f"BEGIN;\nINSERT INTO entries (counter_id) VALUES (1);\n{increment}\nCOMMIT;"
    for name, script in (("hot row", increment), ("children of a hot row", insertion)):
        for client_count in (32, 400):
            options = [f"--transactions={4000 // client_count}"]
            counter_query = "SELECT total FROM counters WHERE id = 1"
            comparison.compare_load(name, script, client_count, options, counter_query)

    comparison.load_data(
        "CREATE TABLE seats (id int PRIMARY KEY, is_free bool)",
        "INSERT INTO seats SELECT n, n <= 20 FROM generate_series(1, 800) n",
    )
    comparison.compare_load(
        "last seats of a train, SERIALIZABLE",
        """BEGIN ISOLATION LEVEL SERIALIZABLE;
            SELECT id FROM seats WHERE is_free ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED;
            COMMIT;""",
        400,
        ["--transactions=50"],
    )

    backlog_count = 100_000  # Not scaled: it must exceed what all clients can lock at once.
    add_tasks = "INSERT INTO tasks (body) SELECT repeat('t', 200) FROM generate_series(1, {});"
    for batch_size in (1, 50):
        for client_count in (16, 256):
            comparison.load_data(
                "DROP TABLE IF EXISTS tasks",
                """CREATE TABLE tasks (id bigserial PRIMARY KEY, urgency int DEFAULT 0,
                    is_ready bool DEFAULT true, body text)""",
                "CREATE INDEX ON tasks (urgency, id) WHERE is_ready",
                add_tasks.format(backlog_count),
            )
            comparison.compare_load(
                f"SKIP LOCKED queue, batches of {batch_size}",
                f"""{add_tasks.format(batch_size)}
                    DELETE FROM tasks WHERE id = ANY (ARRAY(SELECT id FROM tasks WHERE is_ready
                    ORDER BY urgency, id LIMIT {batch_size} FOR UPDATE SKIP LOCKED))
                    RETURNING body;""",
                client_count,
                violation_query=f"SELECT count(*) - {backlog_count} FROM tasks",
            )


def compare_logins(comparison: Comparison) -> None:
    """A new connection, with TLS and SCRAM, for each statement."""
    comparison.load_data(
        "CREATE TABLE pages (id int PRIMARY KEY, view_count int NOT NULL)",
        "INSERT INTO pages SELECT n, 0 FROM generate_series(1, 5000) n",
    )
    comparison.compare_load(
        "one login for each statement",
        """\\set key random_zipfian(1, 5000, 1.01)
            UPDATE pages SET view_count = view_count + 1 WHERE id = :key;""",
        16,
        ["--connect", "--jobs=16", "--protocol=simple"],  # pgbench connects synchronously.
        "SELECT sum(view_count) FROM pages",
    )


SERVICE_COUNT = 100
BOOKING_RATE = 3000
# The number of sessions, and the statements that each repeats.
BACKGROUND_WORK = {
    "nothing": (0, ""),
    "four reports": (4, REPORTS["rank in each group"]),
    "a serializable report": (
        1,
        """BEGIN ISOLATION LEVEL SERIALIZABLE;
            SELECT origin, sum(fare_cents), count(DISTINCT customer_id) FROM seat_legs
            JOIN services USING (service_id) JOIN bookings USING (booking_id) GROUP BY 1; COMMIT""",
    ),
    "two stored reports": (2, f"INSERT INTO totals {REPORTS['star join']}"),
    "a bulk UPDATE": (1, "UPDATE parcels SET postage = postage + 1 WHERE id <= 200000"),
}


def repeat_statements(server: Server, statements: str, stop_event: threading.Event) -> list[float]:
    """Return the duration of each success, including the attempts that were aborted before it."""
    durations: list[float] = []
    start_time = time.perf_counter()
    while not durations or not stop_event.is_set():
        try:
            server.run_statements(*statements.split(";"))
        except StatementError as error:
            if not str(error).startswith(("40001", "40P01")):
                raise
            continue
        durations.append(time.perf_counter() - start_time)
        start_time += durations[-1]
    return durations


def read_booking_scripts() -> tuple[Scripts, list[str]]:
    """Return the scripts and their options of pgbench."""
    weights = {"book": 1, "search": 1, "lookup": 4}
    scripts = {(WORKLOAD_DIRECTORY / f"{key}.pgbench").read_text(): weights[key] for key in weights}
    return scripts, [f"--define=service_count={SERVICE_COUNT}", "--define=think_ms=0"]


def load_bookings(comparison: Comparison) -> None:
    comparison.load_data(
        (WORKLOAD_DIRECTORY / "schema.sql").read_text(),
        (WORKLOAD_DIRECTORY / "load.sql").read_text().replace(":service_count", str(SERVICE_COUNT)),
    )


def compare_bookings_beside(comparison: Comparison, name: str) -> None:
    session_count, statements = BACKGROUND_WORK[name]
    scripts, options = read_booking_scripts()

    def measure_bookings(server: Server) -> list[float]:
        stop_event = threading.Event()
        with ThreadPoolExecutor() as pool:
            futures = [
                pool.submit(repeat_statements, server, statements, stop_event)
                for _ in range(session_count)
            ]
            try:
                rate = server.run_pgbench(scripts, 32, comparison.seconds, options).rate
                rate_options = [*options, f"--rate={BOOKING_RATE}"]
                p99_ms = server.run_pgbench(scripts, 32, comparison.seconds, rate_options).p99_ms
            finally:
                stop_event.set()
        durations = [seconds for future in futures for seconds in future.result()]
        return [rate, p99_ms, 1000 * statistics.mean(durations or [0])]

    units = {f"rate beside {name}": "/s", f"p99 at {BOOKING_RATE}/s beside {name}": "ms"}
    units |= {f"time of {name}": "ms"} if session_count else {}
    comparison.compare_values(units, measure_bookings)


def compare_bookings(comparison: Comparison) -> None:
    load_parcels(comparison)
    comparison.load_data(
        "CREATE TABLE totals (zone text, vehicle text, parcel_count bigint, postage numeric)"
    )
    load_bookings(comparison)
    for name in BACKGROUND_WORK:
        compare_bookings_beside(comparison, name)
    for query in (WORKLOAD_DIRECTORY / "check.sql").read_text().split(";"):
        for server in comparison.list_servers() if "SELECT" in query else []:
            row = server.run_statements(query).answer[0]
            comparison.report.check_equal(f"{row[0]} on {server.name}", row[-1], 0)
