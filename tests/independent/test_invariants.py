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


def test_invariants_hold_through_takeovers(tmp_path: Path) -> None:
    for name, (violations, figures) in run_check(tmp_path, 24500, "--duration 10").items():
        assert not violations, name
        assert figures["commits"] > 0, name


def test_workloads_detect_weaker_statements(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    replacements = {
        "LEVEL SERIALIZABLE": "LEVEL READ COMMITTED",
        "events IN SHARE MODE": "events IN ROW SHARE MODE",
        "balance + amount": "balance",
        "RETURNING 'children', id": "RETURNING 'children', id / 2",
    }
    run_sql = Session.run_sql

    async def run_weaker_sql(session: Session, text: str, *parameters: Any) -> Rows:
        for original, replacement in replacements.items():
            text = text.replace(original, replacement)
        return await run_sql(session, text, *parameters)

    monkeypatch.setattr(Session, "run_sql", run_weaker_sql)
    for name, (violations, _) in run_check(tmp_path, 24700, "--duration 8 --faults").items():
        assert any(", expected " in violation for violation in violations), name
