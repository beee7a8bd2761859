"""pgjdbc with HikariCP. The assertions are in java/JdbcTests.java."""

import re
import subprocess
from pathlib import Path

import pytest

SOURCE_PATH = Path(__file__).with_name("java") / "JdbcTests.java"
TEST_NAMES = re.findall(r"^  void (test\w+)\(", SOURCE_PATH.read_text(), re.MULTILINE)


@pytest.fixture(scope="module")
def java_command(java_class_path, tmp_path_factory):
    class_directory = tmp_path_factory.mktemp("classes")
    command = ["javac", "-Xlint:all,-path,-classfile", "-Werror", "-cp", java_class_path]
    subprocess.run([*command, "-d", class_directory, SOURCE_PATH], check=True)
    return ["java", "-cp", f"{java_class_path}:{class_directory}", "JdbcTests"]


@pytest.mark.parametrize("name", TEST_NAMES)
def test_java_method(java_command, booking_uri, name):
    subprocess.run([*java_command, booking_uri, name], check=True)


def test_transaction_survives_takeover(java_command, booking_uri, takeover):
    takeover.run_program([*java_command, booking_uri, "runTakeoverTransaction"])


def test_replication_stream_survives_takeover(java_class_path, cluster):
    path = SOURCE_PATH.with_name("ReplicationTests.java")
    command = ["java", "-cp", java_class_path, path, cluster.uri]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout.readline() == b"ready\n"
        cluster.kill_node("primary")
    assert process.returncode == 0
