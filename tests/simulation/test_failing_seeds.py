"""Seeds that show an open bug. A change of the simulator's schedule can hide it."""

import subprocess

import pytest
from check_mutations import BUILD_DIRECTORY, SIMULATOR


@pytest.mark.xfail(raises=AssertionError, reason="a forced promotion can lower the next id")
def test_transaction_id_that_a_forced_promotion_lost_has_a_null_status():
    command = [BUILD_DIRECTORY / SIMULATOR, "--scenario=restores", "--seed=910109163"]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout
