"""Measures both servers alternately, and checks their answers. A ratio above 1 favours Holdfast."""

import re
import statistics
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any

from holdfast_tools.comparison.servers import (
    STATEMENT_TIMEOUT_S,
    Scripts,
    Server,
    Servers,
    StatementError,
    Timing,
)

# What a failure of Holdfast contributes to the geometric mean. Its own ratio is 0.
FAILURE_RATIO = 0.01
MAX_REPEATED_SECONDS = 2


@dataclass
class Report:
    ratios: dict[str, float] = field(default_factory=dict)
    holdfast_values: dict[str, float] = field(default_factory=dict)
    violations: list[str] = field(default_factory=list)

    def check_equal(self, name: str, actual: Any, expected: Any) -> None:
        if actual != expected:
            self.violations.append(name)
            print(f"   WRONG  {name}: got {actual!s:.200}, expected {expected!s:.200}", flush=True)

    def print_growth(self, small_suffix: str, large_suffix: str) -> None:
        """Print the quotient of Holdfast's times for each name that has both suffixes."""
        for name, value in self.holdfast_values.items():
            prefix = name.removesuffix(large_suffix)
            if small_value := self.holdfast_values.get(prefix + small_suffix):
                print(f"{value / small_value:7.1f}x  {prefix}: growth of the time", flush=True)

    def count_failures(self) -> int:
        return list(self.ratios.values()).count(0)

    def format_summary(self) -> str:
        worst_name = min(self.ratios, key=self.ratios.__getitem__)
        mean = statistics.geometric_mean(ratio or FAILURE_RATIO for ratio in self.ratios.values())
        return (
            f"{len(self.ratios)} ratios, {self.count_failures()} failed, "
            f"{len(self.violations)} wrong answers\n"
            f"worst ratio {self.ratios[worst_name]:.3g} ({worst_name})\n"
            f"geometric mean {mean:.3f}"
        )


@dataclass(frozen=True)
class Comparison:
    workload_name: str
    servers: Servers
    report: Report
    scale: float
    seconds: int
    round_count: int
    name_pattern: str

    def list_servers(self) -> list[Server]:
        return [self.servers.holdfast, self.servers.postgres]

    def scale_count(self, count: int) -> int:
        return max(100, int(count * self.scale))

    def load_data(self, *statements: str) -> None:
        """Run `statements` on both servers. Only PostgreSQL is then vacuumed and analyzed."""
        for server in self.list_servers():
            server.run_statements("SET statement_timeout = 0", *statements)
        self.servers.postgres.run_statements(
            "SET statement_timeout = 0", "VACUUM ANALYZE", "CHECKPOINT"
        )

    def check_same_rows(self, name: str, query: str) -> None:
        actual, expected = (server.run_statements(query).answer for server in self.list_servers())
        self.report.check_equal(name, actual, expected)

    def compare_values(
        self,
        units_by_name: Mapping[str, str],
        measure: Callable[[Server], Sequence[float]],
        round_count: int | None = None,
    ) -> bool:
        """Record the median of each value of `measure`. Return whether both servers have one."""
        if not any(re.search(self.name_pattern, name) for name in units_by_name):
            return False
        samples: dict[Server, list[Sequence[float]]] = {}
        errors: dict[Server, StatementError] = {}
        for _ in range(round_count or self.round_count):
            for server in self.list_servers():
                try:
                    if server not in errors:
                        samples.setdefault(server, []).append(measure(server))
                except StatementError as error:
                    errors[server] = error
        for index, (name, unit) in enumerate(units_by_name.items()):
            name = f"{self.workload_name}: {name}"
            if errors:
                if self.servers.holdfast in errors:
                    self.report.ratios[name] = 0
                texts = [f"{server.name} {error}" for server, error in errors.items()]
                print(f"  FAILED  {name}: {', '.join(texts)}", flush=True)
                continue
            values = [[sample[index] for sample in samples[server]] for server in samples]
            holdfast, postgres = (max(statistics.median(series), 1e-9) for series in values)
            ratio = holdfast / postgres if unit == "/s" else postgres / holdfast
            self.report.ratios[name] = ratio
            self.report.holdfast_values[name] = holdfast
            worst = min(values[0]) if unit == "/s" else max(values[0])
            print(
                f"{ratio:8.3g}  {name}: {holdfast:,.1f} (worst {worst:,.1f})"
                f" against {postgres:,.1f} {unit}",
                flush=True,
            )
        return not errors

    def compare_action(
        self, name: str, run_action: Callable[[Server], Timing], round_count: int | None = 1
    ) -> bool:
        timings: dict[Server, Timing] = {}

        def measure_time(server: Server) -> list[float]:
            if server not in timings or timings[server].seconds < MAX_REPEATED_SECONDS:
                try:
                    timings[server] = run_action(server)
                except StatementError as error:
                    if server == self.servers.holdfast or "57014" not in str(error):
                        raise
                    timings[server] = Timing(STATEMENT_TIMEOUT_S, None)
            return [timings[server].seconds * 1000]

        if not self.compare_values({name: "ms"}, measure_time, round_count):
            return False
        actual, expected = (timings[server].answer for server in self.list_servers())
        if expected is not None:
            self.report.check_equal(name, actual, expected)
        return expected is not None

    def compare_queries(self, queries: Mapping[str, str]) -> None:
        for name, query in queries.items():
            self.compare_query(name, query)

    def compare_query(self, name: str, query: str) -> None:
        self.compare_action(name, lambda server: server.run_statements(query), None)

    def compare_stream(self, name: str, statement: str) -> None:
        path = self.servers.directory / "output"
        self.compare_action(name, lambda server: server.stream_statement(statement, path))

    def compare_write(self, name: str, statement: str, check_query: str = "") -> None:
        has_run = self.compare_action(name, lambda server: server.run_statements(statement))
        if has_run and check_query:
            self.check_same_rows(f"rows after {name}", check_query)

    def compare_load(
        self,
        name: str,
        scripts: Scripts | str,
        client_count: int,
        options: Sequence[str] = (),
        counter_query: str = "",
        violation_query: str = "",
    ) -> bool:
        """`counter_query` must grow by 1 a transaction, and `violation_query` must return 0."""
        weights = {scripts: 1} if isinstance(scripts, str) else scripts
        name = f"{name}, {client_count} clients"

        def measure_rate(server: Server) -> list[float]:
            initial_count = server.fetch_value(counter_query) if counter_query else 0
            result = server.run_pgbench(weights, client_count, self.seconds, options)
            label = f"{name} on {server.name}"
            if result.failure_count:
                print(f"          {label}: {result.failure_count} aborts")
            if counter_query:
                count = server.fetch_value(counter_query) - initial_count
                self.report.check_equal(label, count, result.transaction_count)
            if violation_query:
                self.report.check_equal(label, server.fetch_value(violation_query), 0)
            return [result.rate]

        return self.compare_values({name: "/s"}, measure_rate)

    def compare_reads(
        self,
        name: str,
        query: str,
        key_count: int,
        client_count: int = 16,
        protocol: str = "simple",
        distribution: str = "random_zipfian(1, {key_count}, 1.01)",
    ) -> None:
        """Compare the rate of `query` with skewed values of :key, and its answers for some."""
        key = f"1 + permute({distribution.format(key_count=key_count)} - 1, {key_count}, 7)"
        script = f"\\set key {key}\n{query};"
        if self.compare_load(name, script, client_count, [f"--protocol={protocol}"]):
            for value in (1, 23, key_count // 2, key_count):
                self.check_same_rows(f"{name}, key {value}", query.replace(":key", str(value)))
