"""pgbench with custom scripts. tests/fault/test_clients.py runs its built-in ones."""

import pytest
from postgres_tools import run_psql, run_tool


def test_every_initialization_step(uri):
    for options in [["--foreign-keys"], ["--init-steps=dtGvpf", "--fillfactor=90"]]:
        run_tool("pgbench", "--initialize", *options, uri)
        assert "processed: 20/20" in run_tool("pgbench", "--transactions=20", "--connect", uri)
    assert run_psql(uri, "--command=SELECT count(*) FROM pgbench_accounts") == "100000\n"


def test_pipeline(booking_uri, tmp_path):
    script = tmp_path / "pipeline.pgbench"
    script.write_text(
        r"""
        \set seat random(1, 100)
        \startpipeline
        INSERT INTO bookings (seat) VALUES (:seat);
        INSERT INTO bookings (seat, note) VALUES (:seat, 'return');
        \endpipeline
        """
    )
    run_tool("pgbench", "-n", "-c4", "-t25", "-Mprepared", f"--file={script}", booking_uri)
    assert run_psql(booking_uri, "-cSELECT count(*), count(note) FROM bookings") == "200|100\n"


@pytest.mark.parametrize("protocol", ["simple", "extended", "prepared"])
def test_transaction_survives_takeover(booking_uri, takeover, tmp_path, protocol):
    script = tmp_path / "takeover.pgbench"
    # \gset aborts the client unless the query returns exactly one row.
    script.write_text(
        r"""
        BEGIN;
        SELECT seat FROM seats WHERE seat = 1 FOR UPDATE \gset
        UPDATE seats SET passenger = 'Ada' WHERE seat = 2;
        \shell echo ready >/dev/fd/3 && read line
        SELECT 1 AS has_own_write FROM seats WHERE passenger = 'Ada' \gset
        UPDATE seats SET passenger = 'Grace' WHERE seat = :seat;
        COMMIT;
        """
    )
    command = ["pgbench", "-n", "-t1", f"-M{protocol}", f"--file={script}", booking_uri]
    takeover.run_program(["sh", "-c", 'exec "$@" 3>&1 >&2', "sh", *command])
