"""node-postgres with pg-cursor. The assertions are in node/tests.js."""

import re
import subprocess
from pathlib import Path

import pytest

SOURCE_PATH = Path(__file__).with_name("node") / "tests.js"
TEST_NAMES = re.findall(r"^  async (test\w+)\(", SOURCE_PATH.read_text(), re.MULTILINE)

pytestmark = pytest.mark.usefixtures("node_directory")


@pytest.mark.parametrize("name", TEST_NAMES)
def test_javascript_function(booking_uri, name):
    subprocess.run(["node", SOURCE_PATH, booking_uri, name], check=True)


@pytest.mark.parametrize("name", ["runTakeoverTransaction", "runTakeoverWithoutBegin"])
def test_transaction_survives_takeover(booking_uri, takeover, name):
    takeover.run_program(["node", SOURCE_PATH, booking_uri, name])
