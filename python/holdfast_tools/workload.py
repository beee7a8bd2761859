"""The booking workload of bench/workload, and its design peak."""

import subprocess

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
