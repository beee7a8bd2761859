"""Starts both systems on the same cores, and runs statements and pgbench on either."""

import hashlib
import os
import re
import subprocess
import tempfile
import time
from collections.abc import Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import psycopg

from holdfast_tools.cluster import REPOSITORY_ROOT, Cluster, run_cluster
from holdfast_tools.ports import reserve_ports

WORKLOAD_DIRECTORY = REPOSITORY_ROOT / "bench/workload"
POSTGRES_PASSWORD = "comparison"
# postgres-pair is tuned for prepared bookings. These restore custom plans and parallel queries.
POSTGRES_SETTINGS = [
    "plan_cache_mode=auto",
    "max_parallel_workers_per_gather=2",
    "work_mem=64MB",
    "min_wal_size=512MB",
    "max_wal_size=2GB",
    "max_connections=1100",
]
STATEMENT_TIMEOUT_S = 60

Scripts = Mapping[str, int]  # The text of each pgbench script, and its weight.


class StatementError(Exception):
    """A measured statement or client program failed."""


@dataclass(frozen=True)
class Timing:
    seconds: float
    answer: Any


@dataclass(frozen=True)
class LoadResult:
    rate: float
    transaction_count: int
    failure_count: int
    p99_ms: float  # Zero unless the run had a fixed arrival rate.


@dataclass(frozen=True)
class Server:
    name: str
    uri: str
    binary_directory: Path  # Of psql and pgbench.

    def run_statements(self, *statements: str) -> Timing:
        """The answer is the rows or the command tag of the last statement."""
        try:
            with psycopg.connect(self.uri, autocommit=True) as connection:
                start_time = time.perf_counter()
                for statement in statements:
                    cursor = connection.execute(statement)
                seconds = time.perf_counter() - start_time
                answer = cursor.fetchall() if cursor.description else cursor.statusmessage
                return Timing(seconds, answer)
        except psycopg.Error as error:
            raise StatementError(f"{error.sqlstate} {str(error).splitlines()[0]}") from None

    def fetch_value(self, query: str) -> Any:
        return self.run_statements(query).answer[0][0]

    def stream_statement(
        self, statement: str, output_path: Path, input_path: Path = Path(os.devnull)
    ) -> Timing:
        """For COPY and large results. The answer is a hash of the output."""
        command = [str(self.binary_directory / "psql"), "-XAt", "-c", statement, self.uri]
        command += ["-v", "ON_ERROR_STOP=1", "-v", "VERBOSITY=verbose", "-v", "FETCH_COUNT=10000"]
        with input_path.open() as input_file, output_path.open("w+b") as output_file:
            start_time = time.perf_counter()
            result = subprocess.run(
                command, stdin=input_file, stdout=output_file, stderr=subprocess.PIPE, text=True
            )
            seconds = time.perf_counter() - start_time
            if result.returncode != 0:
                raise StatementError(result.stderr.splitlines()[0])
            output_file.seek(0)
            return Timing(seconds, hashlib.file_digest(output_file, "sha1").hexdigest())

    def make_pgbench_command(
        self,
        scripts: Scripts,
        client_count: int,
        seconds: int,
        options: Sequence[str],
        directory: str,
    ) -> list[str]:
        """`directory` receives the scripts, and with --rate the logs."""
        thread_count = min(client_count, len(os.sched_getaffinity(0)), 8)
        command = [str(self.binary_directory / "pgbench"), "--no-vacuum", "--protocol=prepared"]
        command += [f"--client={client_count}", f"--jobs={thread_count}", *options]
        # --time includes the logins, so a run with many clients gives a transaction count.
        if not any(option.startswith("--transactions") for option in options):
            command.append(f"--time={seconds}")
        if any(option.startswith("--rate") for option in options):
            command += ["--log", f"--log-prefix={directory}/log"]
        for index, (script, weight) in enumerate(scripts.items()):
            Path(directory, str(index)).write_text(script)
            command.append(f"--file={directory}/{index}@{weight}")
        return [*command, self.uri]

    def run_pgbench(
        self, scripts: Scripts, client_count: int, seconds: int, options: Sequence[str] = ()
    ) -> LoadResult:
        with tempfile.TemporaryDirectory() as directory:
            command = self.make_pgbench_command(scripts, client_count, seconds, options, directory)
            timeout_s = seconds + 2 * STATEMENT_TIMEOUT_S
            try:
                result = subprocess.run(command, capture_output=True, text=True, timeout=timeout_s)
            except subprocess.TimeoutExpired:
                raise StatementError(f"pgbench reached its timeout of {timeout_s} s") from None
            if result.returncode != 0:
                raise StatementError(result.stderr.splitlines()[0])
            log = "".join(path.read_text() for path in Path(directory).glob("log*"))
        latencies_us = sorted(map(int, re.findall(r"^\d+ \d+ (\d+) ", log, re.MULTILINE))) or [0]
        return LoadResult(
            float(re.findall(r"tps = ([\d.]+)", result.stdout)[0]),
            int(re.findall(r"actually processed: (\d+)", result.stdout)[0]),
            int(re.findall(r"failed transactions: (\d+)", result.stdout)[0]),
            latencies_us[len(latencies_us) * 99 // 100] / 1000,
        )


@dataclass(frozen=True)
class ServerOptions:
    buffer_pool_mb: int = 2048
    has_tls: bool = False
    has_direct_io: bool = False  # In PostgreSQL. Holdfast always has it.
    postgres_settings: Sequence[str] = ()


@dataclass(frozen=True)
class Servers:
    holdfast: Server
    postgres: Server
    cluster: Cluster
    directory: Path


@contextmanager
def restrict_cpus(cpus: Sequence[int]) -> Iterator[None]:
    previous_cpus = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cpus)
    try:
        yield
    finally:
        os.sched_setaffinity(0, previous_cpus)


def configure_postgres_login(server: Server, data_directory: Path, has_tls: bool) -> None:
    """Require SCRAM, and with `has_tls` use a P-256 certificate, as Holdfast does."""
    server.run_statements(f"ALTER ROLE postgres PASSWORD '{POSTGRES_PASSWORD}'")
    (data_directory / "pg_hba.conf").write_text(
        "host replication all 127.0.0.1/32 trust\nhost all all 127.0.0.1/32 scram-sha-256\n"
    )
    if has_tls:
        command = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
        command += " -subj /CN=localhost -keyout server.key -out server.crt"
        subprocess.run(command.split(), cwd=data_directory, capture_output=True, check=True)
        os.chown(data_directory / "server.key", data_directory.stat().st_uid, -1)
        server.run_statements("ALTER SYSTEM SET ssl = on")
    server.run_statements("SELECT pg_reload_conf(), pg_sleep(0.3)")


@contextmanager
def run_servers(
    binary_directory: Path, cpus: Sequence[int], options: ServerOptions
) -> Iterator[Servers]:
    """Yield empty servers whose default isolation level is READ COMMITTED."""
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="holdfast-")))
        directory.chmod(0o755)
        buffer_pool = f"{options.buffer_pool_mb}MB"
        with restrict_cpus(cpus):
            cluster = stack.enter_context(
                run_cluster(
                    directory / "holdfast", buffer_pool=buffer_pool, has_tls=options.has_tls
                )
            )
        port = stack.enter_context(reserve_ports(2))
        program, data_directory = WORKLOAD_DIRECTORY / "postgres-pair", directory / "postgres"
        environment = os.environ | {"PG_BIN": str(binary_directory)}
        cpu_list = ",".join(map(str, cpus))
        settings = [*POSTGRES_SETTINGS, *options.postgres_settings, f"shared_buffers={buffer_pool}"]
        settings += ["debug_io_direct=data"] if options.has_direct_io else []
        stack.callback(lambda: subprocess.run([program, "stop", data_directory], env=environment))
        subprocess.run(
            [program, "start", data_directory, str(port), cpu_list, cpu_list, *settings],
            env=environment,
            stdout=subprocess.DEVNULL,
            check=True,
        )
        query = "?sslmode=require" if options.has_tls else "?sslmode=disable"
        postgres_uri = f"postgresql://postgres:{POSTGRES_PASSWORD}@127.0.0.1:{port}/postgres"
        configure_postgres_login(
            Server("", postgres_uri, binary_directory), data_directory / "primary", options.has_tls
        )
        holdfast = Server("Holdfast", cluster.uri.split("?")[0] + query, binary_directory)
        postgres = Server("PostgreSQL", postgres_uri + query, binary_directory)
        for server, database in ((holdfast, "pair1"), (postgres, "postgres")):
            server.run_statements(
                f"ALTER DATABASE {database} SET default_transaction_isolation = 'read committed'",
                f"ALTER DATABASE {database} SET statement_timeout = '{STATEMENT_TIMEOUT_S}s'",
                f"ALTER DATABASE {database} SET timezone = 'UTC'",
            )
        yield Servers(holdfast, postgres, cluster, directory)
