"""Measures a replica behind a slow link under the booking load: its lag, and its promotion."""

import argparse
import asyncio
import bisect
import multiprocessing
import signal
import socket
import statistics
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import Any

from network_namespaces import Network

from holdfast_tools.benchmark_cluster import run_benchmark, start_cluster
from holdfast_tools.cluster import HOLDFAST_PROGRAM, Cluster, Node, run_holdfast
from holdfast_tools.workload import (
    PEAK_STATEMENTS_PER_SECOND,
    PEAK_THINK_MS,
    WORKLOAD_DIRECTORY,
    load_workload,
)

PORTS = {"source": 7432, "replica": 7532}
FORWARDED_PORT_OFFSETS = [1, 4, 7, 10]  # Of etcd, and of the peer address of each node.
SAMPLE_INTERVAL_S = 0.02


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="bench/remote-site",
        description=__doc__,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add = parser.add_argument
    add("--rate", type=int, default=PEAK_STATEMENTS_PER_SECOND, help="statements/s")
    add("--sessions", type=int, default=40_000, help="connections")
    add("--services", type=int, default=2000, help="services to load")
    add("--duration-s", type=int, default=20, help="of each of the runs")
    add("--round-trip-ms", type=float, default=50, help="between the sites")
    add("--end", choices=["promote", "switchover"], default="promote", help="the last step")
    return parser.parse_args()


async def copy_with_delay(
    reader: asyncio.StreamReader, writer: asyncio.StreamWriter, delay_s: float
) -> None:
    loop = asyncio.get_running_loop()
    with suppress(OSError):
        while data := await reader.read(1 << 20):
            loop.call_later(delay_s, writer.write, data)
    loop.call_later(delay_s, writer.close)


async def forward_connections(listeners: list[socket.socket], delay_s: float) -> None:
    """Connect each client to its listener's address, in this thread's network namespace."""

    async def forward_connection(
        reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        try:
            server = await asyncio.open_connection(*writer.get_extra_info("sockname"))
        except OSError:
            return writer.close()
        await asyncio.gather(
            copy_with_delay(reader, server[1], delay_s), copy_with_delay(server[0], writer, delay_s)
        )

    servers = [await asyncio.start_server(forward_connection, sock=item) for item in listeners]
    await asyncio.gather(*(server.serve_forever() for server in servers))


@contextmanager
def run_link(network: Any, round_trip_s: float) -> Iterator[None]:
    """Make the loopback peer addresses of each site reachable from the other."""
    with ExitStack() as stack:
        for client_site, server_site in [("source", "replica"), ("replica", "source")]:
            ports = [PORTS[server_site] + offset for offset in FORWARDED_PORT_OFFSETS]
            with network.enter_host(client_site):
                listeners = [socket.create_server(("127.0.0.1", port)) for port in ports]
            with network.enter_host(server_site):
                process = multiprocessing.get_context("fork").Process(
                    target=lambda: asyncio.run(forward_connections(listeners, round_trip_s / 2))
                )
                process.start()
            stack.callback(process.join)
            stack.callback(process.kill)
            for listener in listeners:
                listener.close()
        yield


def fetch_published_lsn(node: Node) -> int:
    return int(node.fetch_status()["stream"]["published_lsn"])


def run_load(
    arguments: argparse.Namespace, network: Any, source: Cluster, replica_nodes: list[Node]
) -> str:
    """Return the statements' latencies, and the lag of the slowest of `replica_nodes`."""
    think_ms = PEAK_THINK_MS * PEAK_STATEMENTS_PER_SECOND * arguments.sessions
    think_ms //= arguments.rate * 40_000
    command = [HOLDFAST_PROGRAM, "bench", f"--uri={source.uri}", f"--rate={arguments.rate}"]
    command += [f"--sessions={arguments.sessions}", f"--think-time={think_ms}ms"]
    command += [f"--warmup={6 * think_ms}ms", f"--duration={arguments.duration_s}s"]
    standby = source.find_node("standby")
    times_s, lsns, lags_s = [], [], []
    with subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, text=True) as load:
        while replica_nodes and load.poll() is None:
            times_s.append(time.monotonic())
            lsns.append(fetch_published_lsn(standby))
            with network.enter_host("replica"):
                index = bisect.bisect(lsns, min(map(fetch_published_lsn, replica_nodes)))
            if lsns[-1] > lsns[0]:
                lags_s.append(time.monotonic() - times_s[max(index - 1, 0)])
            time.sleep(SAMPLE_INTERVAL_S)
        report = load.communicate()[0].splitlines()
    if load.returncode != 0:
        raise RuntimeError(f"holdfast bench exited with status {load.returncode}")
    p99_ms = next(line for line in report if line.startswith("all of the above")).split()[-3]
    text = f"p99 {p99_ms} ms, {report[-1]}"
    if lags_s:
        text += f"; lag median {statistics.median(lags_s):.2f} s, maximum {max(lags_s):.2f} s"
    return text


def count_cached_pages(cluster: Cluster) -> int:
    return int(cluster.find_node("primary").fetch_status()["buffer_pool"]["resident_page_count"])


def run_sites(arguments: argparse.Namespace, directory: Path) -> bool:
    flags = ["--gateways=4", "--buffer-pool=4GB"]
    with Network(list(PORTS)) as network, ExitStack() as stack:
        stack.enter_context(network.enter_host("source"))
        source = stack.enter_context(start_cluster(directory, PORTS["source"], *flags))
        load_workload(source.uri, arguments.services)
        print("without a replica:", run_load(arguments, network, source, []), flush=True)

        with run_link(network, arguments.round_trip_ms / 1000):
            start_time = time.monotonic()
            with network.enter_host("replica"):
                flags.append(f"--replica-of={directory}")
                replica = stack.enter_context(
                    start_cluster(directory / "data/replica", PORTS["replica"], *flags)
                )
                nodes = replica.fetch_pair().nodes
            print(f"created the replica in {time.monotonic() - start_time:.1f} s")
            print("with it:", run_load(arguments, network, source, []), flush=True)
        print("with a cut link:", run_load(arguments, network, source, []), flush=True)

        stack.enter_context(run_link(network, arguments.round_trip_ms / 1000))
        start_time = time.monotonic()
        with network.enter_host("replica"):
            run_holdfast(
                "status", "--wait=100s", f"--data-dir={replica.directory}"
            ).check_returncode()
        print(f"caught up in {time.monotonic() - start_time:.1f} s")
        print("while polling the nodes:", run_load(arguments, network, source, nodes), flush=True)

        page_count = count_cached_pages(source)
        command = ["site", arguments.end, f"--data-dir={replica.directory}"]
        if arguments.end == "promote":
            command.append("--force")
            for node in source.fetch_pair().nodes:
                node.send_signal(signal.SIGSTOP)
        with network.enter_host("replica"):
            start_time = time.monotonic()
            if (result := run_holdfast(*command)).returncode != 0:
                raise RuntimeError(result.stderr)
            print(
                f"{arguments.end} took {time.monotonic() - start_time:.1f} s, with"
                f" {count_cached_pages(replica) / page_count:.0%} as many cached pages"
            )
            check = ["psql", "-XAtq", "--set=ON_ERROR_STOP=1", "--file=check.sql", replica.uri]
            rows = subprocess.check_output(check, cwd=WORKLOAD_DIRECTORY, text=True).splitlines()
    violations = [row for row in rows if not row.endswith("|0")]
    print(f"check.sql: {len(violations)} of {len(rows)} invariants violated", *violations)
    return not violations


if __name__ == "__main__":
    parsed_arguments = parse_arguments()
    sys.exit(run_benchmark("remote-site", lambda path: run_sites(parsed_arguments, path)))
