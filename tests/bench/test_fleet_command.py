"""bench/fleet, with one loopback address for each machine."""

import re
import time

import pytest
from holdfast_tools.cluster import REPOSITORY_ROOT, run_holdfast, wait_until
from holdfast_tools.fleet.load import count_lost_bookings
from holdfast_tools.fleet.report import compute_quantile_ms
from holdfast_tools.fleet.settings import FleetSettings
from holdfast_tools.ports import reserve_ports
from postgres_tools import run_tool, start_call

PAIR_NAMES = ["pair1", "pair2"]
PORT_COUNT = 4 + 3 * len(PAIR_NAMES)
LOGIN_TIME_S = 5


def run_fleet(directory, command, *arguments):
    return run_tool(REPOSITORY_ROOT / "bench/fleet", command, f"--settings={directory}", *arguments)


@pytest.fixture
def directory(tmp_path, monkeypatch):
    """The settings directory of two loaded pairs. It also holds the logs and the data."""
    directory = tmp_path / "fleet"
    logs, data = f"--logs={directory}", f"--data={directory}"
    config = f"--config={directory}/administrator.toml"
    with reserve_ports(PORT_COUNT) as port:
        run_fleet(directory, "init", f"--port={port}", "--etcd-hosts=127.0.0.1")
        try:
            run_fleet(directory, "etcd", logs, data, "--host=127.0.0.1")
            for host in ["127.0.0.2", "127.0.0.3", "127.0.0.4"]:
                flags = f"--host={host}", "--count=2", "--buffer-pool=32MB"
                run_fleet(directory, "nodes", logs, data, *flags)
            wait_until(lambda: run_holdfast("pool", "list", config).stdout.count("127-") == 6)
            assert run_holdfast("pair", "create", config, *PAIR_NAMES).returncode == 0
            run_fleet(directory, "gateway", logs, f"--ready-file={directory}/ready")
            wait_until((directory / "ready").exists)
            run_fleet(directory, "load", "--pairs=2", "--services=10")
            monkeypatch.setenv("PGPASSWORD", FleetSettings(directory).read_password())
            yield directory
        finally:
            run_fleet(directory, "stop", logs)


def test_report_merges_the_commits_of_two_load_machines_across_a_takeover(directory):
    start_time = round(time.time()) + LOGIN_TIME_S
    flags = ["--pairs=2", "--machines=2", "--sessions=40", "--rate=1000", "--think-ms=5"]
    flags += [f"--start-time={start_time}", "--duration=2s", "--workers=1"]
    result_paths = [directory / f"result{index}.json" for index in range(2)]
    runs = [
        start_call(run_fleet, directory, "run", *flags, f"--result={path}", f"--sslmode={sslmode}")
        for path, sslmode in zip(result_paths, ["disable", "require"])
    ]
    fault_flags = f"--logs={directory}", "--targets=pair2:primary", f"--time={start_time + 1}"
    assert re.fullmatch(r"\S+ SIGKILL \S+\n", run_fleet(directory, "fault", *fault_flags))
    commit_count = sum(int(re.search(r"(\d+) commits,", run.result())[1]) for run in runs)

    report = run_tool(REPOSITORY_ROOT / "bench/fleet", "report", *result_paths)
    assert re.findall(r"^(pair\d|fleet) ", report, re.MULTILINE) == [*PAIR_NAMES, "fleet"]
    assert commit_count > 0
    assert f"\n{commit_count} commits, 0 lost commits," in report
    expected_summary = f"0 invariants violated; {commit_count} bookings added\n"
    assert run_fleet(directory, "check", "--pairs=2") == expected_summary

    # load.sql gives booking N to customer N.
    bookings = [[1, 1], [2, 3], [10**9, 1]]
    assert count_lost_bookings(FleetSettings(directory), ["pair1"], bookings) == 2
    uri = FleetSettings(directory).format_uri("pair1")
    assert (
        "too late for --start-time 1"
        in run_holdfast("bench", f"--uri={uri}", "--start-time=1").stderr
    )


def test_quantiles_come_from_the_sum_of_the_histograms():
    histograms = [[[100, 90], [2000, 1]], [[100, 8], [500, 1]]]
    quantiles = [compute_quantile_ms(histograms, fraction) for fraction in [0.5, 0.99, 1]]
    assert quantiles == [0.1, 0.5, 2]
