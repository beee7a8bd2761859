"""An archive in a directory, and the commands that read it."""

import re
import shutil
import uuid
from contextlib import contextmanager
from datetime import datetime

from holdfast_tools.cluster import run_cluster, run_holdfast, wait_until
from numbered_commits import get_time
from recovery_tools import list_sales, run_command


class Archive:
    def __init__(self, directory):
        self.directory = directory
        self.url = f"file://{directory}"
        self.options = []

    def create_key(self):
        self.key_path = self.directory.with_name("key")
        self.key_path.touch(0o600)
        self.key_path.write_text(f"{uuid.uuid4()}\n")
        self.options.append(f"--key-file={self.key_path}")

    def enable_for(self, cluster, *options):
        run_command(cluster, "archive", "enable", "--url", self.url, *self.options, *options)

    def run_command(self, name, *options):
        return run_holdfast("archive", name, "--url", self.url, *self.options, *options)

    def list_intervals(self, *options):
        output = self.run_command("status", *options).stdout
        matches = re.findall(r"from (.*?) \(LSN \d+\) to (.*?) \(", output)
        return [tuple(map(datetime.fromisoformat, match)) for match in matches]

    def wait_until_current(self, *options):
        """Wait until a time after the call is restorable, and return it."""
        min_time = get_time()

        def find_end_time():
            intervals = self.list_intervals(*options)
            return intervals and intervals[-1][1] > min_time and intervals[-1][1]

        return wait_until(find_end_time)

    def list_objects(self, kind):
        return sorted(path for path in self.directory.glob(f"*/{kind}/**/*") if path.is_file())

    @contextmanager
    def run_restored_cluster(self, target_time=None, arguments=(), **options):
        arguments = [f"--from-archive={self.url}", *self.options, *arguments]
        if target_time:
            arguments.append(f"--target-time={target_time}")
        directory = self.directory.with_name("restored")
        with run_cluster(directory, spares=0, arguments=arguments, **options) as cluster:
            yield cluster
        shutil.rmtree(directory)

    def restore_sales(self, target_time=None):
        with self.run_restored_cluster(target_time) as cluster:
            return list_sales(cluster)

    def get_restore_error(self, *options):
        node_directory = self.directory.with_name("node")
        result = self.run_command("restore", "--node-dir", node_directory, *options)
        assert result.returncode != 0
        assert not list(self.directory.parent.glob("node*"))
        return result.stderr
