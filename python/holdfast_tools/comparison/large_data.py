"""Bulk writes, data that exceeds the buffer pool, and statements over 10 million rows."""

from holdfast_tools.comparison.measurement import Comparison
from holdfast_tools.comparison.parcels import (
    PARCEL_COLUMNS,
    PARCEL_COUNT,
    SENDER_COUNT,
    load_parcels,
    make_skewed,
)
from holdfast_tools.comparison.servers import Server, Timing

UNCACHED_BUFFER_POOL_MB = 128


def compare_bulk_writes(comparison: Comparison) -> None:
    load_parcels(comparison)
    comparison.load_data(f"CREATE TABLE history ({PARCEL_COLUMNS})")
    row_count = comparison.scale_count(PARCEL_COUNT)
    export = "COPY (SELECT * FROM parcels ORDER BY id) TO STDOUT (FORMAT csv)"
    comparison.compare_stream("COPY out", export)
    csv_path = comparison.servers.directory / "parcels.csv"
    comparison.servers.postgres.stream_statement(export, csv_path)

    def copy_in(server: Server) -> Timing:
        statement = "COPY history FROM STDIN (FORMAT csv)"
        return server.stream_statement(statement, csv_path.with_suffix(".out"), csv_path)

    comparison.compare_action("COPY in", copy_in)
    comparison.load_data(
        "INSERT INTO history SELECT * FROM parcels WHERE NOT EXISTS (TABLE history)"
    )
    writes = {
        "CREATE INDEX": "CREATE INDEX ON history (sender_id)",
        "CREATE UNIQUE INDEX": "CREATE UNIQUE INDEX ON history (barcode)",
        "CREATE INDEX CONCURRENTLY": "CREATE INDEX CONCURRENTLY ON history (state, posted_at)",
        "ADD FOREIGN KEY": """ALTER TABLE history ADD FOREIGN KEY (sender_id) REFERENCES senders
            ON DELETE CASCADE""",
        "UPDATE": f"UPDATE history SET postage = postage + 1 WHERE id <= {row_count // 4}",
        "UPDATE of a key": f"UPDATE history SET state = 'billed' WHERE id > {row_count * 3 // 4}",
        "UPDATE with a join": """UPDATE history SET postage = postage / 2 FROM tours t
            WHERE t.id = tour_id AND vehicle = 'bicycle'""",
        "upsert": f"""INSERT INTO history SELECT * FROM parcels WHERE id <= {row_count // 8}
            ON CONFLICT (id) DO UPDATE SET postage = excluded.postage""",
        "cascading DELETE": f"""DELETE FROM senders
            WHERE id > {comparison.scale_count(SENDER_COUNT) * 3 // 4}""",
        "DELETE": f"DELETE FROM history WHERE id <= {row_count // 2}",
    }
    check_query = """SELECT state, count(*), sum(postage), sum(id * sender_id) FROM history
        GROUP BY 1 ORDER BY 1"""
    for name, statement in writes.items():
        comparison.compare_write(name, statement, check_query)
    comparison.load_data("TRUNCATE history")
    comparison.servers.postgres.stream_statement(
        export.replace("ORDER BY", "WHERE sender_id IN (SELECT id FROM senders) ORDER BY"), csv_path
    )
    comparison.compare_action("COPY in with three indexes and a foreign key", copy_in)

    comparison.load_data(
        """CREATE TABLE scans (id uuid PRIMARY KEY DEFAULT gen_random_uuid(),
            tour_id int REFERENCES tours, scanned_at timestamptz DEFAULT now(), detail jsonb)""",
        "CREATE INDEX ON scans (tour_id, scanned_at)",
        "CREATE TABLE invoices (id bigserial PRIMARY KEY, total numeric)",
    )
    rows = ", ".join(f"(:tour, jsonb_build_object('belt', {index}))" for index in range(100))
    comparison.compare_load(
        "INSERT of 100 rows",
        "\\set tour random_zipfian(1, 25000, 1.01)\n"
        f"INSERT INTO scans (tour_id, detail) VALUES {rows};",
        16,
        counter_query="SELECT count(*) / 100 FROM scans",
    )
    comparison.compare_load(
        "INSERT of an aggregate",
        f"""\\set first random_exponential(1, {row_count}, 3)
            INSERT INTO invoices (total)
            SELECT sum(postage) FROM parcels WHERE id >= :first AND id < :first + 5000;""",
        16,
        counter_query="SELECT count(*) FROM invoices",
    )


def compare_uncached_reads(comparison: Comparison) -> None:
    """The table and its index are about ten times the buffer pool."""
    row_count = comparison.scale_count(4_000_000)
    owner_count = row_count // 10
    comparison.load_data(
        "CREATE TABLE labels (id int PRIMARY KEY, owner_id int, print_count int, body text)",
        f"""INSERT INTO labels SELECT n, {make_skewed(6007, owner_count)}, 0,
            repeat(md5(n::text), 8) FROM generate_series(1::bigint, {row_count}) n""",
        "CREATE INDEX ON labels (owner_id)",
    )
    aggregate = "SELECT count(*), max(body) FROM labels"
    first_owner = owner_count // 100
    for name, query, key_count in (
        ("point reads", "SELECT * FROM labels WHERE id = :key", row_count),
        ("index reads", f"{aggregate} WHERE owner_id = {first_owner} + :key", owner_count // 2),
    ):
        distribution = "random_exponential(1, {key_count}, 4)"
        comparison.compare_reads(name, query, key_count, 32, "prepared", distribution)
    owner_range = f"{aggregate} WHERE owner_id BETWEEN {first_owner} AND"
    comparison.compare_queries(
        {
            "full scan": aggregate,
            "narrow index range": f"{owner_range} {first_owner * 5 // 4}",
            "wide index range": f"{owner_range} {owner_count // 2}",
            "join by key": f"""SELECT count(*), max(body) FROM generate_series(1::bigint, 5000) n
                JOIN labels ON id = n * 7919 % {row_count}""",
        }
    )
    comparison.compare_load(
        "point updates",
        f"""\\set key 1 + permute(random_exponential(0, {row_count - 1}, 4), {row_count}, 7)
            UPDATE labels SET print_count = print_count + 1 WHERE id = :key;""",
        32,
        counter_query="SELECT sum(print_count) FROM labels",
    )


def load_stops(comparison: Comparison, row_count: int) -> None:
    comparison.load_data(
        "DROP TABLE IF EXISTS stops",
        "CREATE TABLE stops (id bigint PRIMARY KEY, tour_id int, fee numeric(7,2), code text)",
        f"""INSERT INTO stops SELECT n, {make_skewed(6007, 25000)}, n % 7000 * 0.01,
            md5(n::text) FROM generate_series(1::bigint, {row_count}) n""",
    )


def compare_large_statements(comparison: Comparison) -> None:
    """The same statements at two sizes, which shows how their time grows."""
    comparison.load_data(
        "CREATE TABLE tours (tour_id int PRIMARY KEY, driver text)",
        "INSERT INTO tours SELECT n, 'Driver ' || n FROM generate_series(1, 25000) n",
    )
    row_counts = comparison.scale_count(1_000_000), comparison.scale_count(10_000_000)
    for row_count in row_counts:
        load_stops(comparison, row_count)
        for name, query in {
            "scan result": "SELECT * FROM stops ORDER BY id",
            "join result": "SELECT * FROM stops JOIN tours USING (tour_id) ORDER BY id",
            "sort": "SELECT * FROM stops ORDER BY code",
            "unique groups": """SELECT count(*), max(total)
                FROM (SELECT code, sum(fee) AS total FROM stops GROUP BY 1) totals""",
            "self-join": "SELECT count(*), sum(b.fee) FROM stops a JOIN stops b USING (code)",
        }.items():
            comparison.compare_stream(f"{name}, {row_count:,} rows", query)
        for name, statement in {
            "CREATE TABLE AS": f"CREATE TABLE stops_{row_count} AS TABLE stops",
            "FOR UPDATE": "SELECT count(*) FROM (SELECT FROM stops FOR UPDATE) locked",
            "UPDATE": "UPDATE stops SET fee = fee + 1",
            "CREATE INDEX": "CREATE INDEX ON stops (code)",
            "DELETE": "DELETE FROM stops WHERE id > 10",
        }.items():
            check_query = "SELECT count(*), sum(fee), sum(id * tour_id) FROM stops"
            comparison.compare_write(f"{name}, {row_count:,} rows", statement, check_query)
    comparison.report.print_growth(*(f", {row_count:,} rows" for row_count in row_counts))
