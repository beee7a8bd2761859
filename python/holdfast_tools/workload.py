"""The booking workload of bench/workload, and its design peak."""

from holdfast_tools.cluster import REPOSITORY_ROOT

WORKLOAD_DIRECTORY = REPOSITORY_ROOT / "bench/workload"
PEAK_STATEMENTS_PER_SECOND = 60_000
# 4,000 bookings/s hold 100, 200 and 250 rows for one think time each: 3 million rows in total.
PEAK_THINK_MS = 1364
LOADED_BOOKINGS_PER_SERVICE = 400
