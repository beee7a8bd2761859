"""The files that `cmake --install` and the Debian package deliver, used outside the checkout."""

import os
import re
import shutil
import subprocess
import sys

import pytest
from holdfast_tools.cluster import HOLDFAST_PROGRAM, REPOSITORY_ROOT, run_holdfast
from markdown_links import list_broken_links

BUILD_DIRECTORY = HOLDFAST_PROGRAM.parent


def run_program(*arguments, **options):
    result = subprocess.run(arguments, capture_output=True, text=True, **options)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout + result.stderr


def list_files(root):
    return {str(path.relative_to(root)) for path in root.rglob("*") if path.is_file()}


@pytest.fixture(scope="module")
def prefix(tmp_path_factory):
    directory = tmp_path_factory.mktemp("prefix")
    run_program("cmake", "--install", BUILD_DIRECTORY, "--prefix", directory, "--strip")
    yield directory
    shutil.rmtree(directory)


@pytest.fixture
def configuration_directory(prefix, tmp_path):
    """The example files and their credentials, with every host name replaced by an address."""
    hosts = "--nodes db --gateways app --administrators operator".split()
    run_holdfast("certificates", "create", "--output-directory", tmp_path / "pki", *hosts)
    (tmp_path / "node-tls").symlink_to("pki/node-db")
    (tmp_path / "gateway-tls").symlink_to("pki/gateway-app")
    for name in ["cluster_secret", "password"]:
        (tmp_path / name).touch(0o600)
        (tmp_path / name).write_text("0123456789abcdef\n")
    for path in prefix.glob("share/holdfast/examples/*.toml"):
        text = re.sub(r"(THIS_HOST|db\d):", "127.0.0.1:", path.read_text())
        (tmp_path / path.name).write_text(text.replace("/etc/holdfast/", ""))
    return tmp_path


def test_installed_program_keeps_transactions_across_a_takeover(prefix, tmp_path):
    environment = os.environ | {
        "HOLDFAST_PROGRAM": str(prefix / "bin/holdfast"),
        "PYTHONPATH": str(REPOSITORY_ROOT / "python"),
    }
    output = run_program(sys.executable, "-m", "holdfast_tools.demo", cwd=tmp_path, env=environment)
    assert "ok  A commits: COMMIT" in output


def test_links_of_the_installed_manual_resolve(prefix):
    pages = list(prefix.rglob("*.md"))
    assert prefix / "share/doc/holdfast/docs/monitoring.md" in pages
    assert [(page, link) for page in pages for link in list_broken_links(page)] == []


def test_units_are_valid(prefix, tmp_path):
    # systemd searches only its own PATH for a program without a directory.
    shutil.copytree(prefix / "lib/systemd/system", tmp_path / "units")
    units = sorted(tmp_path.glob("units/*.service"))
    for unit in units:
        unit.write_text(unit.read_text().replace("=holdfast ", f"={prefix}/bin/holdfast "))
    assert len(units) == 4
    assert run_program("systemd-analyze", "verify", *units) == ""


@pytest.mark.parametrize("command", ["node", "arbiter", "gateway", "etcd-proxy"])
def test_example_configuration_is_valid(prefix, configuration_directory, command):
    path = configuration_directory / f"{command}.toml"
    assert run_program(prefix / "bin/holdfast", command, "--config", path, "--check") == ""


@pytest.mark.parametrize(
    "old_text, new_text, expected_message",
    [
        ("buffer_pool", "bufer_pool", ':11: unknown key "bufer_pool"; did you mean "buffer_pool"?'),
        ("THIS_ZONE", "a ", ':9: zone: "a " starts or ends with a space'),
        ("127.0.0.1:7412", "0.0.0.0:7412", ":7: peer_address: other machines cannot connect"),
        ("127.0.0.1:2379", "192.0.2.1:2379", ":6: client_address: other machines cannot connect"),
    ],
)
def test_check_names_the_line(configuration_directory, old_text, new_text, expected_message):
    path = configuration_directory / "node.toml"
    path.write_text(path.read_text().replace(old_text, new_text))
    result = run_holdfast("node", "--config", path, "--check")
    assert result.returncode == 1
    assert f"{path}{expected_message}" in result.stderr


def test_status_waits_for_every_node(cluster, monkeypatch):
    monkeypatch.setenv("HOLDFAST_CONFIG", str(cluster.directory / "config/admin.toml"))
    cluster.kill_node("spare")
    result = run_holdfast("status", "--wait=1s")
    assert result.returncode == 1
    assert "not ready after 1s: pair1" in result.stderr
    cluster.start_processes()
    assert run_holdfast("status", "--wait=1m").returncode == 0


def test_package_adds_its_configuration_to_the_installed_files(prefix, tmp_path):
    run_program("cpack", "--config", BUILD_DIRECTORY / "CPackConfig.cmake", "-B", tmp_path)
    [package] = tmp_path.glob("holdfast_*.deb")
    root = tmp_path / "root"
    run_program("dpkg-deb", "--raw-extract", package, root)
    assert list_files(root / "usr") == list_files(prefix)
    configuration_paths = {f"/etc/{path}" for path in list_files(root / "etc")}
    assert set((root / "DEBIAN/conffiles").read_text().split()) == configuration_paths
    dependencies = run_program("dpkg-deb", "--field", package, "Depends")
    package_names = set(re.findall(r"[\w.+-]+", dependencies))
    assert {"libssl3", "tzdata"} <= package_names
    # A sanitizer replaces the allocator.
    has_sanitizer = b"__sanitizer_" in (root / "usr/bin/holdfast").read_bytes()
    assert ("libjemalloc2" in package_names) != has_sanitizer
