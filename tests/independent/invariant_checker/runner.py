"""Runs the sessions of one workload, and then its final check."""

import asyncio
import time

import psycopg

from invariant_checker.workload import RETRY_SQLSTATES, RollbackRequest, Session, Workload

# After the end of the load, for the transactions in progress.
DRAIN_TIMEOUT = 60


async def open_session(uri: str, seed: str) -> Session:
    connection = await psycopg.AsyncConnection.connect(uri, autocommit=True, prepare_threshold=1)
    return Session(connection, seed)


async def repeat_transactions(workload: Workload, session: Session, end_time: float) -> None:
    async with session.connection:
        while time.monotonic() < end_time and not workload.violations:
            try:
                await workload.run_transaction(session)
                workload.figures["commits"] += 1
            except RollbackRequest:
                workload.figures["rollbacks"] += 1
            except psycopg.Error as error:
                workload.figures[f"errors {error.sqlstate}"] += 1
                if error.sqlstate not in (*RETRY_SQLSTATES, *workload.expected_sqlstates):
                    workload.violations.append(f"unexpected error {error.sqlstate}: {error}")


async def run_sessions(workload: Workload, uri: str, seed: int, end_time: float) -> None:
    observer = await open_session(uri, str(seed))
    await workload.prepare_observer(observer)
    sessions = [
        await open_session(uri, f"{seed}/{index}") for index in range(workload.session_count)
    ]
    loops = [repeat_transactions(workload, session, end_time) for session in sessions]
    tasks, pending_tasks = await asyncio.wait(
        map(asyncio.create_task, loops), timeout=end_time - time.monotonic() + DRAIN_TIMEOUT
    )
    for task in tasks:
        task.result()
    workload.check_equal("sessions without a reply", len(pending_tasks), 0)
    async with observer.connection:
        if not workload.violations:
            await workload.check_final_state(observer)


def run_workload(
    workload_class: type[Workload], uri: str, seed: int, end_time: float
) -> tuple[list[str], dict[str, int]]:
    """Returns the violations and the figures. `end_time` is a value of time.monotonic()."""
    workload = workload_class()
    asyncio.run(run_sessions(workload, uri, seed, end_time))
    return workload.violations, dict(sorted(workload.figures.items()))
