"""The cluster and the exit status of a benchmark script."""

import shutil
import signal
import sys
import tempfile
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from holdfast_tools.cluster import Cluster


@contextmanager
def start_cluster(directory: Path, port: int, *flags: str) -> Iterator[Cluster]:
    cluster = Cluster(directory, port)
    try:
        cluster.start_processes(*flags)
        yield cluster
    finally:
        if (directory / "cluster.json").exists():
            cluster.stop_processes()


def run_benchmark(name: str, run_in_directory: Callable[[Path], bool]) -> int:
    """Return the exit status. The logs remain in a new directory under TMPDIR."""
    # SIGTERM, as from timeout(1), also stops the cluster.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    directory = Path(tempfile.mkdtemp(prefix=f"holdfast-{name}-"))
    try:
        return 0 if run_in_directory(directory) else 1
    except (RuntimeError, TimeoutError) as error:
        print(f"bench/{name}: {error}", file=sys.stderr)
        return 1
    finally:
        shutil.rmtree(directory / "data", ignore_errors=True)
        print(f"logs: {directory}", file=sys.stderr)
