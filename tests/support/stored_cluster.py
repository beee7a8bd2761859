"""Stores the directories of a cluster's nodes, arbiters and etcd, and opens them again.

This is the fixture format since 0.3.0. released_cluster.py opens that of earlier releases.
"""

import json
import lzma
import re
import shutil
import tarfile

from released_cluster import (
    CLUSTER_OPTIONS,
    compute_digest,
    has_record_in_etcd,
    install_released_cluster,
)

VOTER_SLOT_SIZE = 32 << 10
RESOURCE_ID_PATTERN = re.compile(rb'("(?:directory|socket|address|hardware)_id":)\d+')


def make_port_range(first_port):
    """Stored records contain addresses, so each fixture has its own ports below PORT_RANGE."""
    return range(first_port, first_port + 20)


def store_cluster(cluster, output_directory):
    """Stop what still runs, and archive the data. Secrets are left out."""
    cluster.stop_processes()
    shutil.copyfile(cluster.directory / "cluster.json", output_directory / "cluster.json")
    with tarfile.open(output_directory / "data.tar.xz", "w:xz") as archive:
        archive.add(cluster.directory / "data", "data")


def release_member_resources(voter_path):
    """Erase the ids that bind each member to its inode and machine, as an orderly stop does."""
    with voter_path.open("r+b") as file:
        for offset in 0, VOTER_SLOT_SIZE:
            file.seek(offset)
            lines = file.read(VOTER_SLOT_SIZE).rstrip(b"\0 \n").splitlines(keepends=True)
            if not lines:
                continue
            body = b"".join(lines[:-1])
            assert compute_digest(body) == int(lines[-1], 16)
            body = RESOURCE_ID_PATTERN.sub(rb"\g<1>0", body)
            file.seek(offset)
            file.write((body + b"%016x\n" % compute_digest(body)).ljust(VOTER_SLOT_SIZE, b"\0"))


def install_stored_cluster(create_cluster, fixture_directory):
    """Return a stopped cluster with the stored data and new secrets."""
    settings = json.loads((fixture_directory / "cluster.json").read_text())
    options = {
        "pairs": settings["pair_count"],
        "spares": settings["spare_count"],
        "port_range": make_port_range(settings["port"]),
    }
    cluster = create_cluster(**CLUSTER_OPTIONS | options)
    cluster.stop_processes()
    shutil.rmtree(cluster.directory / "data")
    for path in cluster.directory.glob("run/gateway*.directory.json*"):
        path.unlink()
    with tarfile.open(fixture_directory / "data.tar.xz") as archive:
        archive.extractall(cluster.directory)
    for path in cluster.directory.glob("data/*/voter-*"):
        release_member_resources(path)
    return cluster


def open_data_directories(create_cluster, release_directory, tmp_path):
    if has_record_in_etcd(release_directory):
        records = json.loads((release_directory / "etcd.json").read_text())
        cluster = install_released_cluster(create_cluster, release_directory, records)
    else:
        cluster = install_stored_cluster(create_cluster, release_directory)
    cluster.start_processes()
    return cluster


def restore_backup(create_cluster, release_directory, tmp_path):
    path = tmp_path / "backup"
    path.write_bytes(lzma.decompress((release_directory / "backup.xz").read_bytes()))
    return create_cluster(**CLUSTER_OPTIONS, backups=[path])


def restore_archive(create_cluster, release_directory, tmp_path):
    shutil.unpack_archive(release_directory / "archive.tar.xz", tmp_path)
    return create_cluster(**CLUSTER_OPTIONS, arguments=[f"--from-archive={tmp_path.as_uri()}"])
