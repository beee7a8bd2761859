"""Damages a node's files, or makes its disk stall or fail through disk_fault_injector.cpp."""

import os
import re
from contextlib import contextmanager, suppress
from enum import IntFlag
from pathlib import Path

from holdfast_tools.cluster import HOLDFAST_PROGRAM, wait_until

INJECTOR_LIBRARY = HOLDFAST_PROGRAM.parent / "tests/fault/libdisk_fault_injector.so"
STALL = 0
COPY_MESSAGE = "installed the data copy"


class Operation(IntFlag):
    READ = 1
    WRITE = 2
    SYNC = 4
    ALL = READ | WRITE | SYNC
    DIRECTORY_SYNC = 8


def preload_injector(monkeypatch):
    """Load the injector into the processes that the test starts from now on."""
    assert INJECTOR_LIBRARY.exists(), "build the target disk_fault_injector"
    monkeypatch.setenv("LD_PRELOAD", str(INJECTOR_LIBRARY))
    asan_options = os.environ.get("ASAN_OPTIONS", "")
    monkeypatch.setenv("ASAN_OPTIONS", f"{asan_options}:verify_asan_link_order=0")


@contextmanager
def inject_disk_fault(node, operations, error_number, skipped_count=0):
    """After `skipped_count` successes, `operations` fail with `error_number`, which may be STALL.

    Yields a function that waits until an operation has been affected.
    """
    control_path = Path(f"{node.data_directory}.fault")
    trigger_path = Path(f"{node.data_directory}.triggered")
    trigger_path.unlink(missing_ok=True)
    control_path.write_text(f"{operations.value} {error_number} {skipped_count}\n")
    try:
        yield lambda: wait_until(trigger_path.exists)
    finally:
        control_path.unlink()


def delay_disk_operations(node, operations, delay_ms):
    return inject_disk_fault(node, operations, -delay_ms)


def limit_disk_capacity(node, capacity):
    """Make the node's directory act as a file system of `capacity` bytes."""
    # While the file is empty, the node would see the free space of the machine.
    path = Path(f"{node.data_directory}.new_capacity")
    path.write_text(f"{capacity}\n")
    path.replace(f"{node.data_directory}.capacity")


def measure_used_size(node):
    """Return the bytes that count against the capacity."""
    used_size = 0
    for path in Path(node.data_directory).iterdir():
        with suppress(FileNotFoundError):
            used_size += path.stat().st_blocks * 512
    return used_size


def invert_bytes(path, offsets):
    assert offsets
    with path.open("r+b", buffering=0) as file:
        for offset in offsets:
            [byte] = os.pread(file.fileno(), 1, offset)
            os.pwrite(file.fileno(), bytes([byte ^ 0xFF]), offset)
        os.fsync(file.fileno())


def damage_cold_page(directory):
    """Change one row of the large table, in every stored version of its page."""
    path = directory / "data"
    invert_bytes(path, [match.end() for match in re.finditer(b"row-2000-", path.read_bytes())])
