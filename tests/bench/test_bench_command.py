"""`holdfast bench` against a Holdfast cluster and against PostgreSQL 15."""

import csv
import re
import subprocess
from contextlib import contextmanager

import pytest
from holdfast_tools.cluster import HOLDFAST_PROGRAM, REPOSITORY_ROOT, SLOWDOWN_FACTOR, run_holdfast
from holdfast_tools.ports import reserve_ports
from postgres_server import run_postgres
from postgres_tools import INVARIANT_COUNT, BookingWorkload, run_psql

SERVICE_COUNT = 10


def run_bench(uri, *arguments):
    return run_holdfast("bench", f"--uri={uri}", "--duration=1s", *arguments)


def get_count(report, name):
    return int(re.search(rf"(\d+) {name}", report)[1])


def check_success(result):
    assert result.returncode == 0, result.stdout + result.stderr
    assert "0 refusals, 0 errors, 0 wrong answers" in result.stdout


@contextmanager
def start_bench(uri, *arguments):
    """Yield the process once it has reported the first second of its run."""
    command = [HOLDFAST_PROGRAM, "bench", f"--uri={uri}", *arguments]
    pipe = subprocess.PIPE
    with subprocess.Popen(command, stdout=pipe, stderr=pipe, text=True) as process:
        try:
            assert any("statements/s" in line for line in process.stderr)
            yield process
        finally:
            process.kill()


@pytest.fixture
def workload(create_cluster):
    return BookingWorkload(create_cluster(buffer_pool="64MB"), SERVICE_COUNT)


@pytest.fixture
def postgres_uri():
    """The URI of a loaded PostgreSQL database, for a user without a password."""
    with reserve_ports(1) as port, run_postgres(port=port) as administrator_uri:
        run_psql(
            administrator_uri,
            "--command=CREATE USER trusted SUPERUSER; CREATE USER ada SUPERUSER PASSWORD 'p@ss'",
            f"--set=service_count={SERVICE_COUNT}",
            "--file=schema.sql",
            "--file=load.sql",
            "--command=ANALYZE",
        )
        yield f"postgresql://trusted@127.0.0.1:{port}/postgres"


def test_commits_match_the_database_and_the_timeline(workload, tmp_path):
    timeline_path = tmp_path / "timeline.csv"
    for arguments in [[], ["--protocol=simple", "--rate=1500", "--think-time=5ms", "--warmup=1s"]]:
        result = run_bench(workload.cluster.uri, f"--timeline={timeline_path}", *arguments)
        check_success(result)
        with timeline_path.open() as timeline:
            commit_count = sum(int(row["commit_count"]) for row in csv.DictReader(timeline))
        assert get_count(result.stdout, "commits") == commit_count > 0
        workload.expected_booking_count += commit_count

    result = run_bench(workload.cluster.uri, "--booking-end=rollback")
    check_success(result)
    assert "\nrollback " in result.stdout
    workload.check_invariants()


def test_verifies_the_certificate_of_a_tls_server(create_cluster):
    uri = BookingWorkload(
        create_cluster(buffer_pool="64MB", has_tls=True), SERVICE_COUNT
    ).cluster.uri
    check_success(run_bench(uri))
    result = run_bench(uri.replace("gateway.crt", "cluster.crt"))
    assert result.returncode == 1
    assert "certificate was rejected" in result.stdout + result.stderr


def test_does_not_fall_back_to_plaintext(cluster):
    assert "declined TLS" in run_bench(cluster.uri + "?sslmode=require").stderr


def test_arrivals_without_a_session_count_as_latency_or_as_never_started(workload):
    arguments = ["--sessions=1", "--rate=1000", "--think-time=100ms"]
    result = run_bench(workload.cluster.uri, *arguments)
    check_success(result)
    # Each booking keeps the only session for 300 ms, so at most 7 of about 67 start within 2 s.
    assert get_count(result.stdout, "transactions never started") > 250
    assert float(re.search(r"longest stall: ([\d.]+) ms", result.stdout)[1]) > 250


@pytest.mark.parametrize(
    "statement, expected_defect",
    [
        ("UPDATE seat_legs SET fare_cents = 1 WHERE leg = 7", "fare_cents of row 7 is 1,"),
        ("DELETE FROM seat_legs WHERE leg = 9", "leg of row 9 is 10, expected 9"),
        ("UPDATE tickets SET passenger = 'Nobody'", "is Nobody, expected Passenger"),
    ],
)
def test_detects_altered_data(workload, postgres_uri, statement, expected_defect):
    for uri in (workload.cluster.uri, postgres_uri):
        run_psql(uri, f"--command={statement}")
        result = run_bench(uri, "--rate=500")
        assert result.returncode == 1
        assert get_count(result.stdout, "wrong answers") > 0
        assert expected_defect in result.stdout


def test_runs_against_postgres_with_trust_and_scram(postgres_uri, monkeypatch):
    monkeypatch.setenv("PGPASSWORD", "p@ss")
    scram_uri = postgres_uri.replace("trusted", "ada")
    results = [
        run_bench(postgres_uri),
        run_bench(scram_uri, "--protocol=simple", "--isolation=read-committed"),
    ]
    for result in results:
        check_success(result)
    commit_count = sum(get_count(result.stdout, "commits") for result in results)
    booking_count = int(run_psql(postgres_uri, "--command=SELECT count(*) FROM bookings"))
    assert booking_count - 400 * SERVICE_COUNT == commit_count > 0


def test_names_the_cause_of_a_failed_start(postgres_uri, monkeypatch):
    monkeypatch.delenv("PGPASSWORD", raising=False)
    for result, expected_message in [
        (run_holdfast("bench"), "--uri"),
        (run_bench(postgres_uri, "--protocol=binary"), "neither prepared nor simple"),
        (run_bench(postgres_uri.replace("trusted", "ada")), "requires a password"),
        (run_bench(postgres_uri.replace("trusted", "ada:wrong")), "28P01"),
        (run_bench(postgres_uri.removesuffix("postgres") + "template1"), "load.sql"),
        (run_bench(postgres_uri, "--sessions=150"), "too many clients"),
    ]:
        assert (result.returncode, result.stdout) == (1, "")
        assert expected_message in result.stderr


def test_reports_lost_sessions(postgres_uri):
    with start_bench(postgres_uri, "--sessions=8", "--rate=500", "--duration=1h") as process:
        run_psql(
            postgres_uri,
            "--command=SELECT pg_terminate_backend(pid) FROM pg_stat_activity"
            " WHERE application_name = 'holdfast bench'",
        )
        report, _ = process.communicate(timeout=60)
    assert process.returncode == 1
    assert get_count(report, "errors") == 8


def test_reports_statements_that_outlast_the_timeout(workload):
    with workload.cluster.open_connection() as connection:
        connection.execute("BEGIN; UPDATE seat_legs SET sale_count = sale_count WHERE leg = 1")
        result = run_bench(workload.cluster.uri, "--sessions=2", "--timeout=5s")
    assert result.returncode == 1
    assert get_count(result.stdout, "errors") == 2
    assert re.search("first fetch for .*: unfinished when --timeout expired", result.stdout)


def test_peak_script_survives_a_killed_primary(tmp_path, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    arguments = "--rate-fraction=0.02 --think-ms=50 --fault=kill --sessions=200"
    # The script rejects a run whose load ends before the killed node has caught up.
    arguments += f" --duration-s={4 * SLOWDOWN_FACTOR}"
    arguments += f" --services={SERVICE_COUNT} --gateways=2 --buffer-pool=64MB"
    with reserve_ports(12) as port:
        command = [REPOSITORY_ROOT / "bench/peak", f"--port={port}", *arguments.split()]
        result = subprocess.run(command, capture_output=True, text=True)
    check_success(result)
    assert len(result.stdout.splitlines()) < 25
    assert re.search(r"\(primary\) \d+/\d+/down", result.stdout)
    assert re.search("kill at .* waiters in order", result.stdout)
    assert f"0 of {INVARIANT_COUNT} invariants violated" in result.stdout


@pytest.mark.parametrize(
    "arguments, expected_text",
    [
        (["locks", "--holders=20"], "200 waiters: 20 holders committed"),
        (["queue", "--waiters=200"], "200 waiters and as many SKIP LOCKED"),
        # More clients than get fast heartbeats.
        (["connections", "--connections=600"], "every transaction then committed"),
    ],
)
def test_mass_takeover_script_loses_nothing(tmp_path, monkeypatch, arguments, expected_text):
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    with reserve_ports(12) as port:
        command = [REPOSITORY_ROOT / "bench/mass-takeover", f"--port={port}", *arguments]
        result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    assert expected_text in result.stdout


def test_sale_opening_sells_each_seat_once_through_a_takeover(workload):
    cluster = workload.cluster
    assert "load sale.sql" in run_bench(cluster.uri, "--buyers=10").stderr
    run_psql(cluster.uri, "--file=sale.sql")
    with start_bench(cluster.uri, "--buyers=300", "--rate=200", "--duration=5s") as process:
        cluster.kill_node("primary")
        report = process.communicate()[0]
    assert "0 aborts, 0 refusals, 0 errors, 0 wrong answers" in report
    with cluster.open_connection() as connection:
        counts = connection.execute(
            "SELECT count(*), count(DISTINCT train * 10000 + seat) FROM sale_tickets"
        ).fetchone()
    assert counts == (get_count(report, "seats sold"),) * 2
    assert min(*counts, get_count(report, "seats abandoned")) > 50
    assert "sold already" in run_bench(cluster.uri, "--buyers=10").stderr


def test_sale_opening_reports_a_ticket_without_a_commit(postgres_uri):
    insert = "--command=INSERT INTO sale_tickets (train, seat, buyer_id) VALUES (2, 3, 77)"
    run_psql(postgres_uri, "--file=sale.sql", insert)
    result = run_bench(postgres_uri, "--buyers=20", "--rate=100", "--isolation=read-committed")
    assert "0 errors, 1 wrong answers" in result.stdout
    assert "differ in train 2, seat 3, buyer 77" in result.stdout
