"""Hosts in private network namespaces, joined by a router that can drop their packets.

The namespaces have no names and no link to the machine's own network. The kernel frees them when
their last process and descriptor are gone, so even a killed test leaves no configuration behind.
"""

import ctypes
import os
import subprocess
from contextlib import ExitStack, contextmanager
from pathlib import Path

CLONE_NEWNET = 0x40000000
NETWORK = "10.213.0.0/16"
THREAD_NAMESPACE_PATH = "/proc/thread-self/ns/net"

libc = ctypes.CDLL(None, use_errno=True)


def call_libc(function_name, *arguments):
    if getattr(libc, function_name)(*arguments) != 0:
        error_number = ctypes.get_errno()
        raise OSError(error_number, f"{function_name}: {os.strerror(error_number)}")


@contextmanager
def switch_namespace(namespace=None):
    """Move this thread into the open file `namespace`, or into a new one, during the block.

    Its new sockets, threads and child processes stay there.
    """
    with open(THREAD_NAMESPACE_PATH) as previous_namespace:
        if namespace:
            call_libc("setns", namespace.fileno(), CLONE_NEWNET)
        else:
            call_libc("unshare", CLONE_NEWNET)
        try:
            yield
        finally:
            call_libc("setns", previous_namespace.fileno(), CLONE_NEWNET)


def can_create_namespaces():
    try:
        with switch_namespace():
            return True
    except PermissionError:
        return False


def run_script(command, *lines):
    subprocess.run([*command, "-"], input="\n".join(lines) + "\n", text=True, check=True)


def run_ip_commands(*lines):
    run_script(["ip", "-batch"], *lines)


class Network:
    """A context manager. Its block runs on the router, which reaches every host despite any cut."""

    def __init__(self, host_names):
        self.subnets = {name: f"10.213.{index}" for index, name in enumerate(host_names, start=1)}
        self.namespaces = {}

    def __enter__(self):
        with ExitStack() as resources:
            resources.enter_context(switch_namespace())
            self.router = resources.enter_context(open(THREAD_NAMESPACE_PATH))
            # /proc/sys/net refers to the namespace of the calling thread.
            Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
            run_ip_commands("link set lo up")
            for host in self.subnets:
                with switch_namespace():
                    self.namespaces[host] = resources.enter_context(open(THREAD_NAMESPACE_PATH))
                self.connect_host(host)
            self.heal_links()
            self.resources = resources.pop_all()
        return self

    def __exit__(self, *exception):
        self.resources.close()

    def connect_host(self, host):
        namespace_path = f"/proc/{os.getpid()}/fd/{self.namespaces[host].fileno()}"
        run_ip_commands(
            f"link add name {host} type veth peer name uplink netns {namespace_path}",
            f"address add {self.subnets[host]}.1/24 dev {host}",
            f"link set dev {host} up",
        )
        with self.enter_host(host):
            run_ip_commands(
                "link set lo up",
                f"address add {self.get_address(host)}/24 dev uplink",
                "link set dev uplink up",
                f"route add {NETWORK} via {self.subnets[host]}.1",
            )

    def get_address(self, host):
        return f"{self.subnets[host]}.2"

    def enter_host(self, host):
        return switch_namespace(self.namespaces[host])

    def enter_router(self):
        return switch_namespace(self.router)

    def set_dropped_links(self, links, conditions=()):
        """Atomically drop exactly the packets of `links`, which are (source, destination) hosts,
        and those that match one of the nftables expressions in `conditions`.

        Senders get no reset and no ICMP error.
        """
        link_conditions = [
            f"ip saddr {self.get_address(source)} ip daddr {self.get_address(destination)}"
            for source, destination in links
        ]
        with self.enter_router():
            run_script(
                ["nft", "--file"],
                "add table ip faults",
                "add chain ip faults links { type filter hook forward priority 0; }",
                "flush chain ip faults links",
                *[
                    f"add rule ip faults links {condition} drop"
                    for condition in [*link_conditions, *conditions]
                ],
            )

    def limit_bandwidth(self, hosts, megabits_per_second):
        """Limit the rate at which each of `hosts` receives. Excess packets are queued."""
        bucket = f"tbf rate {megabits_per_second}mbit burst 128kb limit 16mb"
        with self.enter_router():
            run_script(
                ["tc", "-batch"], *[f"qdisc replace dev {host} root {bucket}" for host in hosts]
            )

    def heal_links(self):
        self.set_dropped_links([])

    @contextmanager
    def drop_links(self, links):
        self.set_dropped_links(links)
        yield
        self.heal_links()


def list_one_way_links(sources, destinations):
    return [(source, target) for source in sources for target in destinations if source != target]


def list_two_way_links(hosts, other_hosts):
    return list_one_way_links(hosts, other_hosts) + list_one_way_links(other_hosts, hosts)
