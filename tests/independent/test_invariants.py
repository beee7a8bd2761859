"""One short run of the invariant workloads, and runs in which each of them must fail."""

from pathlib import Path
from typing import Any

import pytest
from check_invariants import Results, run_command
from invariant_checker.workload import Rows, Session
from test_short_run import find_free_ports


def run_check(tmp_path: Path, min_port: int, options: str) -> Results:
    return run_command(
        [str(tmp_path / "run"), f"--port={find_free_ports(min_port)}", *options.split()]
    )


@pytest.mark.parametrize("pair_count", [1, 2])
def test_invariants_hold_through_takeovers(tmp_path: Path, pair_count: int) -> None:
    results = run_check(tmp_path, 24300 + 200 * pair_count, f"--pairs {pair_count} --duration 10")
    for name, (violations, figures) in results.items():
        assert not violations, name
        assert figures["commits"] > 0, name


@pytest.mark.parametrize("pair_count", [1, 2])
def test_workloads_detect_weaker_statements(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, pair_count: int
) -> None:
    replacements = {
        "LEVEL SERIALIZABLE": "LEVEL READ COMMITTED",
        "events IN SHARE MODE": "events IN ROW SHARE MODE",
        "balance + amount": "balance",
        "counters.value + 1": "counters.value + 2",
        "parts.amount + 1": "random() * 99",
        "items.amount + 1": "random() * 99",
        "RETURNING 'children', id": "RETURNING 'children', id / 2",
        "SELECT sale FROM deferred_legs": "SELECT sale FROM deferred_legs OFFSET 1",
        "SELECT transfer_twice(%s, %s, %s)": "SELECT transfer_twice(%s, %s, %s) WHERE false",
        "FROM coaches WHERE id = %s": "FROM coaches WHERE id = %s AND random() < 0.5",
        "= ANY (%s)": "= (%s::int[])[1]",
        "SELECT * FROM fares WHERE id = %s": "SELECT * FROM fares WHERE id = %s AND random() < 0.5",
    }
    run_sql = Session.run_sql

    async def run_weaker_sql(session: Session, text: str, *parameters: Any) -> Rows:
        for original, replacement in replacements.items():
            text = text.replace(original, replacement)
        return await run_sql(session, text, *parameters)

    monkeypatch.setattr(Session, "run_sql", run_weaker_sql)
    options = f"--pairs {pair_count} --duration 8 --faults"
    for name, (violations, _) in run_check(tmp_path, 24700 + 200 * pair_count, options).items():
        assert any(", expected " in violation for violation in violations), name
