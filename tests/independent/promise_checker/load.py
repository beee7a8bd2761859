"""Runs the workloads in worker processes and writes their history."""

import asyncio
import contextlib
import gc
import itertools
import multiprocessing
from collections.abc import Awaitable, Callable, Iterator
from pathlib import Path

import psycopg

from promise_checker import workloads
from promise_checker.history import Action, Transport, Workload, get_time, write_records
from promise_checker.pair_client import ClusterAddress, PairClient
from promise_checker.recorder import DROP_SCHEMA, SCHEMA, Recorder
from promise_checker.sessions import GatewaySession, ProtocolSession

SESSION_INDEXES_PER_PROCESS = 100
MAXIMUM_PROCESS_COUNT = 64
MAXIMUM_KEY = 2**62

Iteration = Callable[..., Awaitable[None]]

# For each transport of each process: the function, its instance count, its session count.
WORKLOAD_MIX: list[tuple[Iteration, int, int]] = [
    (workloads.run_contended_block, 2, 1),
    (workloads.run_contended_statement, 1, 1),
    (workloads.run_snapshot_block, 1, 1),
    (workloads.run_private_statement, 1, 1),
    (workloads.run_infrequent_statements, 5, 1),
    (workloads.run_long_transaction, 2, 1),
    (workloads.run_booking, 2, 1),
    (workloads.run_slow_lock_queue, 1, 6),
    (workloads.run_fast_lock_queue, 1, 10),
]


async def repeat_until(end_time: float, iteration: Iteration, clients: list[Recorder]) -> None:
    while get_time() < end_time:
        await iteration(*clients)
    for client in clients:
        await client.close_session()


async def run_worker(
    address: ClusterAddress, seed: int, end_time: float, process_index: int, output_directory: Path
) -> None:
    pair_clients = {
        Transport.PROTOCOL: PairClient(address, broadcast=False),
        Transport.BROADCAST: PairClient(address, broadcast=True),
    }
    session_indexes = itertools.count(1 + process_index * SESSION_INDEXES_PER_PROCESS)
    recorders: list[Recorder] = []

    def create_recorder(transport: Transport) -> Recorder:
        session = (
            ProtocolSession(pair_clients[transport])
            if transport in pair_clients
            else GatewaySession(address.gateway_uri)
        )
        recorders.append(Recorder(next(session_indexes), seed, transport, session))
        return recorders[-1]

    loops = [
        repeat_until(end_time, iteration, [create_recorder(transport) for _ in range(size)])
        for transport in Transport
        for iteration, instance_count, size in WORKLOAD_MIX
        for _ in range(instance_count)
    ]
    try:
        async with asyncio.TaskGroup() as group:
            tasks = [
                group.create_task(client.maintain_connections()) for client in pair_clients.values()
            ]
            await asyncio.gather(*loops)
            for task in tasks:
                task.cancel()
    finally:
        transactions = [item for recorder in recorders for item in recorder.transactions]
        write_records(output_directory / f"transactions-{process_index}.jsonl", transactions)


async def record_final_state(address: ClusterAddress, output_directory: Path) -> None:
    client = Recorder(0, 0, Transport.GATEWAY, GatewaySession(address.gateway_uri))
    for action in (Action.READ, Action.READ_TICKETS):
        async with client.record_transaction(Workload.FINAL_READ):
            await client.run_action(action, 0, MAXIMUM_KEY)
    await client.close_session()
    write_records(output_directory / "transactions-final.jsonl", client.transactions)


@contextlib.contextmanager
def run_load(
    address: ClusterAddress, seed: int, duration: float, process_count: int, output_directory: Path
) -> Iterator[float]:
    """Runs the load beside the body, to which it yields the end time. Then reads all tables."""
    with psycopg.connect(address.gateway_uri) as connection:
        connection.execute(DROP_SCHEMA)
        connection.execute(SCHEMA.encode())
    end_time = get_time() + duration

    def run_process(index: int) -> None:
        # A full collection scans the whole history, and would be recorded as a stall of seconds.
        gc.set_threshold(*gc.get_threshold()[:2], 2**31 - 1)
        asyncio.run(run_worker(address, seed, end_time, index, output_directory))

    context = multiprocessing.get_context("fork")
    processes = [
        context.Process(target=run_process, args=(index,), daemon=True)
        for index in range(process_count)
    ]
    for process in processes:
        process.start()
    yield end_time
    for process in processes:
        process.join()
        if process.exitcode != 0:
            raise RuntimeError(f"load process {process.pid} exited with {process.exitcode}")
    asyncio.run(record_final_state(address, output_directory))
