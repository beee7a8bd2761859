"""Builds a local cluster from the data directories and etcd records of a release up to 0.2.0."""

import ctypes
import functools
import json
import shutil
import subprocess
import tarfile
from pathlib import Path

from node_tools import kill_nodes
from released_data import (
    COMPATIBILITY_DIRECTORY,
    DIRECTORY_KEY,
    PAIR_KEY,
    call_etcd,
    read_etcd_value,
    write_etcd_value,
)

RELEASE_DIRECTORIES = sorted((COMPATIBILITY_DIRECTORY / "releases").iterdir())
CURRENT_DIRECTORY_KEY = "/holdfast/fleet"
CLUSTER_OPTIONS = {"spares": 0, "buffer_pool": "16MB"}


def has_record_in_etcd(fixture_directory):
    return (fixture_directory / "etcd.json").exists()


def encode_varint(value):
    return bytes([value]) if value < 128 else bytes([value % 128 + 128]) + encode_varint(value >> 7)


def encode_string(text):
    return encode_varint(len(text)) + text.encode()


def compute_digest(*inputs):
    compute_hash = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
    compute_hash.argtypes = [ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64]
    compute_hash.restype = ctypes.c_uint64
    return functools.reduce(lambda seed, data: compute_hash(data, len(data), seed), inputs, 0)


def compute_directory_id(node):
    """Return the releases' hash of the machine name, and the directory's inode and birth time."""
    output = subprocess.check_output(["stat", "--format=%i.%.9W", node.data_directory], text=True)
    inode, seconds, nanoseconds = map(int, output.split("."))
    inputs = [encode_string(node.name) + encode_varint(inode)]
    if seconds:
        inputs.append(encode_varint(2 * seconds) + encode_varint(nanoseconds))
    return compute_digest(*inputs)


def relocate_members(nodes, directory, released_record):
    """Return the record with the ids of the data directories and peer addresses of `nodes`."""
    record = json.loads(released_record)
    nodes_by_name = {node.name: node for node in nodes}
    for member in (record["primary"], record["standby"]):
        name = member["node_name"]
        ids = {
            "directory_id": compute_directory_id(nodes_by_name[name]),
            "address_id": compute_digest(encode_string(directory["nodes"][name]["peer_address"])),
        }
        member |= {key: ids[key] for key in ids.keys() & member.keys()}
    return json.dumps(record)


def install_released_cluster(create_cluster, release_directory, records):
    """Return a stopped cluster with the release's data directories, and `records` in etcd."""
    directory = json.loads(records[DIRECTORY_KEY])
    cluster = create_cluster(
        **CLUSTER_OPTIONS | {"spares": int("pair1-node3" in directory["nodes"])}
    )
    nodes = cluster.fetch_pair().nodes
    kill_nodes(cluster, nodes + cluster.list_arbiters())
    for arbiter in cluster.list_arbiters():
        shutil.rmtree(arbiter.data_directory)
        (cluster.directory / f"config/{arbiter.name}.toml").unlink()
    for node in nodes:
        if "directory_id" in records[PAIR_KEY]:
            # The directory itself stays, because the pair's record identifies it by its inode.
            for path in Path(node.data_directory).iterdir():
                path.unlink()
        else:
            shutil.rmtree(node.data_directory)
    with tarfile.open(release_directory / "data.tar.xz") as archive:
        archive.extractall(cluster.directory / "data")

    current_nodes = {
        node.name: json.loads(
            read_etcd_value(cluster, f"{CURRENT_DIRECTORY_KEY}/nodes/{node.name}")
        )
        for node in nodes
    }
    for name, node in directory["nodes"].items():
        current_node = current_nodes.get(name, node)
        node |= {key: current_node[key] for key in node if key.endswith("_address")}
    write_etcd_value(cluster, DIRECTORY_KEY, json.dumps(directory))
    write_etcd_value(cluster, PAIR_KEY, relocate_members(nodes, directory, records[PAIR_KEY]))
    call_etcd(cluster, "deleterange", key=CURRENT_DIRECTORY_KEY)
    cluster.stop_processes()
    (cluster.directory / "run/gateway1.directory.json").write_text(json.dumps(directory))
    return cluster
