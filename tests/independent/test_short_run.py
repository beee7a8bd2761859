"""One short run of the whole check, with every kind of fault."""

import contextlib
import socket
from pathlib import Path

from check_promises import run_command
from promise_checker.history import FaultKind

PORT_COUNT = 50


def find_free_ports(min_port: int) -> int:
    """Returns the first of PORT_COUNT consecutive free ports below the ephemeral range."""
    for first_port in range(min_port, min_port + 200, PORT_COUNT):
        with contextlib.suppress(OSError), contextlib.ExitStack() as listeners:
            for port in range(first_port, first_port + PORT_COUNT):
                listeners.enter_context(socket.create_server(("127.0.0.1", port)))
            return first_port
    raise OSError(
        f"no {PORT_COUNT} consecutive ports are free between {min_port} and {min_port + 200}"
    )


def test_promises_hold_under_every_kind_of_fault(tmp_path: Path) -> None:
    options = f"--duration 45 --processes 1 --port {find_free_ports(24300)}".split()
    report = run_command(["local", *options, str(tmp_path / "run")])
    assert not report.violations, report.format_text()
    for figure in (
        *(f"faults {kind}" for kind in FaultKind),
        "seats sold",
        "errors 40000",
        "cursors open in a takeover",
        "waiters queued in a takeover",
        "requests sent to an old primary",
        "requests sent to a worker",
    ):
        assert report.figures.get(figure, 0) > 0, f"the run has no {figure}"
