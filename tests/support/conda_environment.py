"""Installs programs that Debian lacks from conda-forge."""

import fcntl
import shutil
import subprocess

import pytest
from holdfast_tools.cluster import REPOSITORY_ROOT


def install_conda_packages(name, packages):
    """Return the binary directory of `packages` in build/`name`, or skip the calling test."""
    prefix = REPOSITORY_ROOT / "build" / name
    marker_path = prefix / "installed"
    prefix.parent.mkdir(exist_ok=True)
    with prefix.with_suffix(".lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not marker_path.exists():
            if not shutil.which("micromamba"):
                pytest.skip(f"installing {name} from conda-forge requires micromamba on PATH")
            shutil.rmtree(prefix, ignore_errors=True)
            command = ["micromamba", "create", "--yes", "--quiet", "--prefix", prefix]
            command += ["--override-channels", "--channel=conda-forge", *packages]
            subprocess.run(command, check=True)
            marker_path.touch()
    return prefix / "bin"
