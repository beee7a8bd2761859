"""Free loopback ports below the ephemeral range, safe among concurrent processes."""

import socket
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

HOST = "127.0.0.1"
PORT_RANGE = range(22000, 23000)


def reserve_port(port: int, reservations: ExitStack) -> None:
    """Raise OSError unless TCP `port` is free and unreserved.

    The reservation is a UDP socket on the same number, as in tests/support/reserved_port.cpp.
    """
    reservations.enter_context(socket.socket(type=socket.SOCK_DGRAM)).bind((HOST, port))
    socket.create_server((HOST, port)).close()


@contextmanager
def reserve_ports(port_count: int, port_range: range = PORT_RANGE) -> Iterator[int]:
    """Reserve `port_count` consecutive ports, and yield the first."""
    for first_port in range(port_range.start, port_range.stop - port_count + 1):
        with ExitStack() as reservations:
            try:
                for port in range(first_port, first_port + port_count):
                    reserve_port(port, reservations)
            except OSError:
                continue
            yield first_port
            return
    raise RuntimeError(f"{port_range} has no {port_count} consecutive free ports")
