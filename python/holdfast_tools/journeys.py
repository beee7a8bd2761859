"""Measures a distributed database: CPU time, commits, deadlocks and the loss of all primaries."""

import argparse
import json
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import psycopg

from holdfast_tools.benchmark_cluster import run_benchmark, start_cluster
from holdfast_tools.cluster import HOLDFAST_PROGRAM, Cluster, Connection, run_holdfast
from holdfast_tools.workload import WORKLOAD_DIRECTORY, load_distributed_workload, load_workload

INCREMENT = "UPDATE counters SET value = value + 1 WHERE key = %s"

Arguments = argparse.Namespace
ClusterFactory = Callable[[str], Cluster]


def check_bookings(cluster: Cluster) -> bool:
    """Return whether the database has exactly the loaded and the acknowledged bookings."""
    [result] = json.loads((cluster.directory / "result.json").read_text())["databases"].values()
    acknowledged_count = len(result["acknowledged_bookings"])
    with cluster.open_connection() as connection:
        [(service_count, booking_count, ticket_count, unticketed_count)] = connection.execute(
            """SELECT (SELECT count(*) FROM services), (SELECT count(*) FROM bookings), count(*),
                      (SELECT sum(sale_count) FROM seat_legs) - sum(last_leg - first_leg + 1)
               FROM tickets"""
        )
    expected_count = 400 * service_count + acknowledged_count
    print(
        f"{booking_count} bookings and {ticket_count} tickets, expected {expected_count}; "
        f"{unticketed_count} sold legs without a ticket"
    )
    return bool(booking_count == ticket_count == expected_count and unticketed_count == 0)


def start_load(
    cluster: Cluster, arguments: Arguments, journey_percent: int, target_flags: Sequence[str] = ()
) -> subprocess.Popen[str]:
    """`target_flags` replace the databases of `cluster`, which then only keeps the result."""
    names = [uri.rpartition("/")[2] for uri in cluster.uris]
    command = [
        *("taskset", "--cpu-list", ",".join(map(str, arguments.load_cores))),
        str(HOLDFAST_PROGRAM),
        "bench",
        *(target_flags or [f"--uri={cluster.uri}", *(f"--databases={name}" for name in names)]),
        f"--journeys={journey_percent}",
        f"--sessions={arguments.sessions}",
        f"--duration={arguments.duration}s",
        f"--think-time={arguments.think_time}",
        f"--result={cluster.directory / 'result.json'}",
        *([f"--rate={arguments.rate}"] if arguments.rate else []),
    ]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def finish_load(load: subprocess.Popen[str]) -> str:
    report = load.communicate()[0]
    if load.returncode != 0:
        raise RuntimeError(report)
    return report


def sum_result_field(cluster: Cluster, name: str) -> int:
    databases = json.loads((cluster.directory / "result.json").read_text())["databases"]
    return sum(int(database[name]) for database in databases.values())


def measure_cpu_time(cluster: Cluster) -> float:
    """Return the CPU seconds of the nodes and the gateways."""
    status = cluster.fetch_status()
    processes = [node for pair in status["pairs"] for node in pair["nodes"]] + status["gateways"]
    fields = [Path(f"/proc/{process['pid']}/stat").read_text().split() for process in processes]
    return sum(int(field[13]) + int(field[14]) for field in fields) / os.sysconf("SC_CLK_TCK")


def share_cores(cluster: Cluster, arguments: Arguments) -> None:
    """By default, each process sizes its threads as if it had the machine to itself."""
    for path in cluster.directory.glob("config/gateway*.toml"):
        path.write_text(path.read_text() + 'polling = "off"\n')
    cluster.restart_with_node_options(polling="off", workers=arguments.workers)


def compare_cpu_time(create_cluster: ClusterFactory, arguments: Arguments) -> bool:
    distributed, separate = create_cluster("distributed"), create_cluster("separate")
    for cluster in (distributed, separate):
        share_cores(cluster, arguments)
    load_distributed_workload(distributed.uri, arguments.services * arguments.pairs)
    for uri in separate.uris:
        load_workload(uri, arguments.services)
    for _ in range(arguments.rounds):
        for cluster, percent in [
            (separate, 0),
            (distributed, 0),
            (distributed, arguments.journeys),
        ]:
            start_time = measure_cpu_time(cluster)
            finish_load(start_load(cluster, arguments, percent))
            count = sum_result_field(cluster, "statement_count")
            cost = (measure_cpu_time(cluster) - start_time) / count * 1e6
            print(
                f"{cluster.directory.name:11} {percent:2}% journeys: "
                f"{count / arguments.duration:6.0f} statements/s, {cost:.1f} µs of CPU time each"
            )
    return True


def start_postgres_shard(stack: ExitStack, arguments: Arguments, index: int) -> str:
    """Return the URI of a primary with a synchronous standby, and its share of the services."""
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="holdfast-shard-")))
    directory.chmod(0o755)
    script, port = WORKLOAD_DIRECTORY / "postgres-pair", arguments.port - 2 * (index + 1)
    cores = ",".join(map(str, os.sched_getaffinity(0)))
    settings = [
        f"max_connections={arguments.sessions + 20}",
        f"max_prepared_transactions={arguments.sessions}",
        f"shared_buffers={arguments.buffer_pool}",
        "min_wal_size=256MB",
    ]
    subprocess.run(
        [script, "start", directory / "pair", str(port), cores, cores, *settings],
        check=True,
        stdout=subprocess.DEVNULL,
    )
    stack.callback(subprocess.check_call, [script, "stop", directory / "pair"])
    uri = f"postgresql://postgres@127.0.0.1:{port}/postgres"
    load_workload(uri, arguments.services * arguments.pairs)
    with psycopg.connect(uri, autocommit=True) as connection:
        for table in ("services", "seat_legs", "bookings", "tickets"):
            connection.execute(
                f"DELETE FROM {table} WHERE service_id % {arguments.pairs} <> {index}".encode()
            )
        for statement in (b"VACUUM FULL", b"VACUUM ANALYZE", b"CHECKPOINT"):
            connection.execute(statement)
    return uri


def compare_with_postgres(create_cluster: ClusterFactory, arguments: Arguments) -> bool:
    # The servers of both systems inherit these cores, and the load gets the others.
    server_core_count = arguments.cores or len(arguments.load_cores) // 2
    os.sched_setaffinity(0, arguments.load_cores[:server_core_count])
    del arguments.load_cores[:server_core_count]
    cluster = create_cluster("distributed")
    share_cores(cluster, arguments)
    load_distributed_workload(cluster.uri, arguments.services * arguments.pairs)
    with ExitStack() as stack:
        uris = [start_postgres_shard(stack, arguments, index) for index in range(arguments.pairs)]
        flags = [f"--uri={uris[0]}", *(f"--shard-uris={uri}" for uri in uris[1:])]
        targets = {
            "Holdfast": [],
            "PostgreSQL serializable": flags,
            "PostgreSQL read committed": [*flags, "--isolation=read-committed"],
        }
        for name, target_flags in list(targets.items()) * arguments.rounds:
            report = finish_load(start_load(cluster, arguments, arguments.journeys, target_flags))
            rate = sum_result_field(cluster, "statement_count") / arguments.duration
            print(f"{name:25} {rate:7.0f} statements/s; {report.splitlines()[-1]}")
    return True


def measure_drain(create_cluster: ClusterFactory, arguments: Arguments) -> bool:
    cluster = create_cluster("distributed")
    load_distributed_workload(cluster.uri, arguments.services * arguments.pairs)
    load = start_load(cluster, arguments, arguments.journeys)
    for line in load.stdout or []:
        print(line, end="")
        if line.startswith("2 s:"):
            start_time = time.monotonic()
            run_holdfast(
                "database",
                "drain-pair",
                "rail",
                "--pair=pair1",
                f"--data-dir={cluster.directory}",
                f"--password-file={cluster.directory}/secrets/password",
            ).check_returncode()
            print(f"drained the first pair in {time.monotonic() - start_time:.1f} s")
    return load.wait() == 0 and check_bookings(cluster)


def create_counters(connection: Connection) -> list[int]:
    """Return one key of each pair."""
    connection.execute(
        """CREATE TABLE counters (key int PRIMARY KEY, value int DEFAULT 0);
           SELECT create_distributed_table('counters', 'key');
           INSERT INTO counters SELECT generate_series(1, 10000)"""
    )
    rows = connection.execute("SELECT min(key) FROM counters GROUP BY holdfast_key_pair(key)")
    return [key for (key,) in rows]


def print_latencies(label: str, seconds: list[float]) -> None:
    print(
        f"{label}: median {statistics.median(seconds) * 1e3:.2f} ms, "
        f"maximum {max(seconds) * 1e3:.2f} ms"
    )


def measure_commits(create_cluster: ClusterFactory, arguments: Arguments) -> bool:
    with create_cluster("distributed").open_connection() as connection:
        keys = create_counters(connection)
        for _ in range(arguments.rounds):
            seconds_by_count: dict[int, list[float]] = {1: [], 2: [], len(keys): []}
            for pair_count, seconds in list(seconds_by_count.items()) * 500:
                connection.execute("BEGIN")
                for key in keys[:pair_count]:
                    connection.execute(INCREMENT, [key])
                start_time = time.perf_counter()
                connection.pgconn.exec_(b"COMMIT")
                seconds.append(time.perf_counter() - start_time)
            for pair_count, seconds in seconds_by_count.items():
                print_latencies(f"COMMIT on {pair_count} pairs", seconds)
        [(total,)] = connection.execute("SELECT sum(value) FROM counters")
    return bool(total == arguments.rounds * 500 * sum(seconds_by_count))


def close_cycle(connection: Connection, key: int) -> float | None:
    """Return the time of the deadlock error, if there is one."""
    try:
        connection.execute(INCREMENT, [key])
        return None
    except psycopg.errors.DeadlockDetected:
        return time.perf_counter()
    finally:
        connection.execute("ROLLBACK")


def measure_deadlocks(create_cluster: ClusterFactory, arguments: Arguments) -> bool:
    cluster = create_cluster("distributed")
    connections = [cluster.open_connection() for _ in range(arguments.pairs)]
    keys = create_counters(connections[0])
    for length in range(2, arguments.pairs + 1):
        seconds = []
        for _ in range(10 * arguments.rounds):
            for connection, key in zip(connections, keys[:length]):
                connection.execute("BEGIN")
                connection.execute(INCREMENT, [key])
            start_time = time.perf_counter()
            with ThreadPoolExecutor(length) as executor:
                times = list(
                    filter(None, executor.map(close_cycle, connections, keys[1:length] + keys[:1]))
                )
            if len(times) != 1:
                raise RuntimeError(f"a cycle over {length} pairs had {len(times)} victims")
            seconds.append(times[0] - start_time)
        print_latencies(f"deadlock over {length} pairs", seconds)
    return True


def kill_primaries(create_cluster: ClusterFactory, arguments: Arguments) -> bool:
    cluster = create_cluster("distributed")
    service_count = arguments.services * arguments.pairs
    load_distributed_workload(cluster.uri, service_count)
    nodes = [node for pair in cluster.fetch_status()["pairs"] for node in pair["nodes"]]
    load = start_load(cluster, arguments, arguments.journeys)
    for line in load.stdout or []:
        print(line, end="")
        if line.startswith(f"{arguments.duration // 2} s:"):
            print("killing every primary")
            for node in nodes:
                if node["role"] == "primary":
                    os.kill(node["pid"], signal.SIGKILL)
    return load.wait() == 0 and check_bookings(cluster)


MEASUREMENTS = {
    "cost": compare_cpu_time,
    "commit": measure_commits,
    "deadlock": measure_deadlocks,
    "postgres": compare_with_postgres,
    "drain": measure_drain,
    "takeover": kill_primaries,
}


def parse_arguments() -> Arguments:
    parser = argparse.ArgumentParser("bench/journeys", description=__doc__)
    parser.add_argument("measurement", choices=MEASUREMENTS)
    parser.add_argument("--pairs", type=int, default=4)
    parser.add_argument("--services", type=int, default=100, help="for each pair")
    parser.add_argument("--sessions", type=int, default=512)
    parser.add_argument("--journeys", type=int, default=20, help="percent of the bookings")
    parser.add_argument("--cores", type=int, help="of the servers, for postgres (default: half)")
    parser.add_argument("--rate", type=int, help="statements/s (default: saturation)")
    parser.add_argument("--think-time", default="0s")
    parser.add_argument("--duration", type=int, default=10, help="seconds")
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--workers", type=int, default=0, help="of a node, for cost and postgres")
    parser.add_argument("--spares", type=int, default=1)
    parser.add_argument("--gateways", type=int, default=1)
    parser.add_argument("--buffer-pool", default="256MB")
    parser.add_argument("--port", type=int, default=18000)
    parser.set_defaults(load_cores=sorted(os.sched_getaffinity(0)))
    return parser.parse_args()


def run_measurement(directory: Path, arguments: Arguments) -> bool:
    with ExitStack() as clusters:

        def create_cluster(name: str) -> Cluster:
            flags = [
                f"--pairs={arguments.pairs}",
                f"--spares={arguments.spares}",
                f"--gateways={arguments.gateways}",
                f"--buffer-pool={arguments.buffer_pool}",
            ]
            port = arguments.port
            if name == "distributed":
                flags.append("--database=rail")
            else:
                port += 10 * (arguments.pairs + 1)
            cluster = clusters.enter_context(start_cluster(directory / "data" / name, port, *flags))
            clusters.callback((cluster.directory / "logs").rename, directory / f"{name}-logs")
            return cluster

        is_correct = MEASUREMENTS[arguments.measurement](create_cluster, arguments)
    return is_correct


if __name__ == "__main__":
    options = parse_arguments()
    sys.exit(run_benchmark("journeys", lambda path: run_measurement(path, options)))
