"""psql: describe commands, \\copy, and the variables that change what it sends."""

import re
import subprocess
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from postgres_tools import run_psql

SCRIPT_DIRECTORY = Path(__file__).with_name("psql")


@pytest.mark.parametrize("name", sorted(path.stem for path in SCRIPT_DIRECTORY.glob("*.sql")))
def test_script_prints_the_output_of_postgres(booking_uri, name, tmp_path):
    """Each .out file was recorded from PostgreSQL 15."""
    result = subprocess.run(
        ["psql", "-X", "--echo-all", "--no-align", booking_uri],
        input=(SCRIPT_DIRECTORY / f"{name}.sql").read_text(),
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        cwd=tmp_path,
        check=True,
    )
    output = result.stdout.replace(f"|{urlsplit(booking_uri).username}", "|OWNER")
    assert output == (SCRIPT_DIRECTORY / f"{name}.out").read_text()


def test_database_list_has_the_current_database(uri):
    parts = urlsplit(uri)
    name = parts.path.lstrip("/")
    assert (
        run_psql(uri, f"--command=\\l {name}") == f"{name}|{parts.username}|UTF8|C|C.UTF-8||libc|\n"
    )
    assert f"{name}|" in run_psql(uri, "--list")


def test_verbose_lists_have_sizes(booking_uri):
    for command in [r"\dt+ seats", r"\di+ seats_passenger_key"]:
        assert re.search(r"\|[1-9]\d* (bytes|kB)\|", run_psql(booking_uri, f"--command={command}"))


def test_transaction_survives_takeover(booking_uri, takeover, tmp_path):
    script = tmp_path / "takeover.sql"
    script.write_text(
        rf"""
        \o {tmp_path}/rows.txt
        BEGIN;
        SELECT seat FROM seats WHERE seat = 1 FOR UPDATE \gset
        UPDATE seats SET passenger = 'Ada' WHERE seat = 2;
        DECLARE all_seats CURSOR FOR SELECT seat FROM seats ORDER BY seat;
        FETCH 10 FROM all_seats;
        \! echo ready && read line
        FETCH ALL FROM all_seats;
        SELECT passenger FROM seats WHERE seat = 2;
        UPDATE seats SET passenger = 'Grace' WHERE seat = :seat;
        COMMIT;
        """
    )
    variables = ["--set=ON_ERROR_STOP=1", "--set=ON_ERROR_ROLLBACK=on"]
    takeover.run_program(["psql", "-XAtq", *variables, f"--file={script}", booking_uri])
    assert (tmp_path / "rows.txt").read_text().split() == [*map(str, range(1, 101)), "Ada"]
