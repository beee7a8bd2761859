"""Django on psycopg2. The assertions are in django_project/scenarios.py."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

SOURCE_PATH = Path(__file__).with_name("django_project") / "scenarios.py"
TEST_NAMES = re.findall(r"^def (test\w+)\(", SOURCE_PATH.read_text(), re.MULTILINE)


def make_environment(uri):
    return os.environ | {"DATABASE_URL": uri, "DJANGO_SETTINGS_MODULE": "settings"}


@pytest.mark.parametrize("name", TEST_NAMES)
def test_scenario(uri, name):
    subprocess.run([sys.executable, SOURCE_PATH, name], env=make_environment(uri), check=True)


def test_transaction_survives_takeover(booking_uri, takeover):
    command = [sys.executable, SOURCE_PATH, "run_takeover_transaction"]
    takeover.run_program(command, env=make_environment(booking_uri))
