"""node-postgres with pg-cursor. The assertions are in node/tests.js."""

import re
import subprocess
from pathlib import Path

import pytest

SOURCE_PATH = Path(__file__).with_name("node") / "tests.js"
TEST_NAMES = re.findall(r"^  async (test\w+)\(", SOURCE_PATH.read_text(), re.MULTILINE)


@pytest.fixture
def node_command(node_directory, booking_uri):
    return ["node", node_directory / SOURCE_PATH.name, booking_uri]


@pytest.mark.parametrize("name", TEST_NAMES)
def test_javascript_function(node_command, name):
    subprocess.run([*node_command, name], check=True)


@pytest.mark.parametrize("name", ["runTakeoverTransaction", "runTakeoverWithoutBegin"])
def test_transaction_survives_takeover(node_command, takeover, name):
    takeover.run_program([*node_command, name])
