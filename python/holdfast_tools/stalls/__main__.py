"""Runs demanding statements, and reports the longest statement of unrelated sessions."""

import argparse
import fnmatch
import sys
from pathlib import Path

from holdfast_tools.benchmark_cluster import run_benchmark, start_cluster
from holdfast_tools.cluster import Cluster
from holdfast_tools.stalls import large_values, lock_queues, long_statements, schema_changes
from holdfast_tools.stalls.probe import Measurement

SCENARIOS = (
    lock_queues.SCENARIOS
    | long_statements.SCENARIOS
    | large_values.SCENARIOS
    | schema_changes.SCENARIOS
)


def match_scenarios(pattern: str) -> list[str]:
    if names := fnmatch.filter(SCENARIOS, pattern):
        return names
    raise argparse.ArgumentTypeError(f"{pattern} matches none of {', '.join(SCENARIOS)}")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="bench/stalls",
        description=__doc__,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add = parser.add_argument
    add("patterns", nargs="*", type=match_scenarios, help=f"globs over {', '.join(SCENARIOS)}")
    add("--scale", type=float, default=1, help="factor for the sizes and counts")
    add("--tls", action="store_true", help="encrypt all connections")
    add("--port", type=int, default=17732, help="first of the cluster's 12 ports")
    return parser.parse_args()


def run_scenario(name: str, cluster: Cluster, scale: float) -> None:
    measurement = Measurement(cluster, scale)
    SCENARIOS[name](measurement)
    print(
        f"{name:22}{measurement.duration_s:8.2f}{measurement.read_stall_s * 1000:16.1f}"
        f"{measurement.write_stall_s * 1000:17.1f}",
        *measurement.remarks,
        sep="  ",
        flush=True,
    )


def main() -> int:
    arguments = parse_arguments()
    names = [name for matches in arguments.patterns for name in matches] or list(SCENARIOS)

    def run_in_directory(directory: Path) -> bool:
        flags = ["--tls"] if arguments.tls else []
        with (
            start_cluster(directory, arguments.port, *flags) as cluster,
            cluster.open_connection() as session,
        ):
            session.execute("CREATE TABLE probe (id int PRIMARY KEY, sold int)")
            session.execute("INSERT INTO probe VALUES (1, 0)")
            print(f"{'scenario':22} took, s  read stall, ms  write stall, ms")
            for name in names:
                run_scenario(name, cluster, arguments.scale)
                session.execute("DROP TABLE IF EXISTS subject")
        return True

    return run_benchmark("stalls", run_in_directory)


if __name__ == "__main__":
    sys.exit(main())
