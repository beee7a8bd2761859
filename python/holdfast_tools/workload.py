"""The booking workload of bench/workload, and its design peak."""

import re
import subprocess
from concurrent.futures import ThreadPoolExecutor

import psycopg

from holdfast_tools.cluster import REPOSITORY_ROOT

WORKLOAD_DIRECTORY = REPOSITORY_ROOT / "bench/workload"
PEAK_STATEMENTS_PER_SECOND = 60_000
# 4,000 bookings/s hold 100, 200 and 250 rows for one think time each: 3 million rows in total.
PEAK_THINK_MS = 1364
LOADED_BOOKINGS_PER_SERVICE = 400


def load_workload(uri: str, service_count: int, *further_script_names: str) -> None:
    command = ["psql", "-Xq", "--set=ON_ERROR_STOP=1", f"--set=service_count={service_count}", uri]
    command += [f"--file={name}" for name in ("schema.sql", "load.sql", *further_script_names)]
    subprocess.run(command, cwd=WORKLOAD_DIRECTORY, check=True, stdout=subprocess.DEVNULL)


def load_distributed_workload(uri: str, service_count: int) -> None:
    """Load all pairs in parallel. Each generates the rows of its own services."""
    schema, distribution, load = (
        (WORKLOAD_DIRECTORY / f"{name}.sql").read_text()
        for name in ("schema", "distribute", "load")
    )
    insert_pattern = r"INSERT INTO (?!services)[^;]*;"
    inserts = "".join(re.findall(insert_pattern, load))
    script = schema + distribution + re.sub(insert_pattern, "", load)
    with psycopg.connect(uri, autocommit=True) as connection:
        connection.execute(script.replace(":service_count", str(service_count)).encode())
        rows = connection.execute(
            """SELECT array_agg(id ORDER BY id) FROM generate_series(1, %s::int) id
               GROUP BY holdfast_key_pair(id)""",
            [service_count],
        ).fetchall()

    def insert_rows(service_ids: list[int]) -> None:
        with psycopg.connect(uri, autocommit=True) as connection:
            for service_id in service_ids:
                bounds = rf"\1 * {service_id - 1}, \1 * {service_id}"
                statements = re.sub(r"0, (\d+) \* :service_count", bounds, inserts)
                statements = statements.replace(":service_count", str(service_count))
                move_to_owner = f"SELECT FROM services WHERE service_id = {service_id};"
                connection.execute((move_to_owner + statements).encode())

    with ThreadPoolExecutor(len(rows)) as executor:
        list(executor.map(insert_rows, (service_ids for (service_ids,) in rows)))
