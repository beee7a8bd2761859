"""Seeds that show an open bug. Another schedule or compiler can hide it."""

import subprocess

import pytest
from check_mutations import BUILD_DIRECTORY, SIMULATOR


@pytest.mark.xfail(raises=AssertionError, reason="the pair keeps waiting for a quorum")
def test_pair_is_created_despite_two_power_failures():
    command = [BUILD_DIRECTORY / SIMULATOR, "--scenario=overlapping", "--seed=1352101888"]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout
