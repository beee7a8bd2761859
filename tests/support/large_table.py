"""A table that exceeds the buffer pool, and a model of its content."""

PAYLOAD_SIZE = 800
ROWS_PER_MEBIBYTE = 1250


def make_payload(key, filler="x"):
    return f"row-{key}-".ljust(PAYLOAD_SIZE, filler)


def make_payload_expression(filler="x"):
    return f"rpad('row-' || key || '-', {PAYLOAD_SIZE}, '{filler}')"


class LargeTable:
    """The keys are even, so that rows can be inserted into every page."""

    def __init__(self, cluster, size_mib):
        self.cluster = cluster
        self.keys = range(0, 2 * size_mib * ROWS_PER_MEBIBYTE, 2)
        self.expected_rows = [(key, 0, make_payload(key)) for key in self.keys]
        with cluster.open_connection() as connection:
            connection.execute(
                "CREATE TABLE large (key int PRIMARY KEY, version int, payload text)"
            )
            connection.execute(
                f"""INSERT INTO large SELECT key, 0, {make_payload_expression()}
                    FROM generate_series(0, {self.keys[-1]}, 2) AS key"""
            )

    def increment_expected_versions(self):
        self.expected_rows = [
            (key, version + 1, payload) for key, version, payload in self.expected_rows
        ]

    def rewrite_payloads(self, filler):
        """Write about the size of the table to the WAL."""
        with self.cluster.open_connection() as connection:
            connection.execute(f"UPDATE large SET payload = {make_payload_expression(filler)}")
        self.expected_rows = [
            (key, version, make_payload(key, filler)) for key, version, _ in self.expected_rows
        ]

    def check_rows(self, rows):
        for row, expected_row in zip(rows, self.expected_rows, strict=True):
            assert row == expected_row, f"expected {expected_row}, but got {row}"

    def check_content(self):
        with self.cluster.open_connection() as connection:
            self.check_rows(connection.execute("SELECT * FROM large ORDER BY key").fetchall())
