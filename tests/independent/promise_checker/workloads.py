"""The transactions of the load. Each function runs one iteration.

Every row of `lists` is a list of unique elements, so a read reveals the whole version history of
its key. The contended keys move with time, which keeps the lists short and makes each range read
race with inserts.
"""

import asyncio

from promise_checker.history import Action, Workload, get_time
from promise_checker.recorder import Recorder

KEYS_PER_SECOND = 24
ZIPF_WEIGHTS = [1 / rank for rank in range(1, KEYS_PER_SECOND + 1)]
# Above all contended keys, and so in no range that another session reads.
FIRST_PRIVATE_KEY = 10**12
POLL_INTERVAL = 0.001


def choose_contended_key(client: Recorder) -> int:
    offset = client.random.choices(range(KEYS_PER_SECOND), ZIPF_WEIGHTS)[0]
    return int(get_time()) * KEYS_PER_SECOND + offset


def create_private_key(client: Recorder) -> int:
    return FIRST_PRIVATE_KEY + client.create_unique_id()


async def sleep_randomly(client: Recorder, maximum_duration: float) -> None:
    await asyncio.sleep(client.random.uniform(0, maximum_duration))


async def access_contended_key(client: Recorder, append_probability: float) -> None:
    key = choose_contended_key(client)
    if client.random.random() < append_probability:
        await client.append_element(key)
    else:
        await client.run_action(Action.READ, key, key + client.random.choice((0, 0, 3)))


async def scan_with_cursor(client: Recorder, append_probability: float) -> None:
    first_key = choose_contended_key(client)
    await client.run_action(Action.DECLARE_LISTS, first_key, first_key + 4)
    await access_contended_key(client, append_probability)
    while await client.run_action(Action.FETCH_LISTS, 2):
        await sleep_randomly(client, 0.004)


async def run_contended_block(client: Recorder) -> None:
    async with client.record_transaction(Workload.CONTENDED):
        await client.run_action(Action.BEGIN)
        for _ in range(client.random.randint(1, 4)):
            uses_savepoint = client.random.random() < 0.15
            if uses_savepoint:
                await client.run_action(Action.SAVEPOINT)
            await access_contended_key(client, 0.5)
            await sleep_randomly(client, 0.004)
            if uses_savepoint:
                await client.run_action(Action.ROLLBACK_TO_SAVEPOINT)
        if client.random.random() < 0.15:
            await scan_with_cursor(client, 0.5)
        await client.run_action(Action.COMMIT if client.random.random() < 0.9 else Action.ROLLBACK)


async def run_contended_statement(client: Recorder) -> None:
    is_append = client.random.random() < 0.3
    async with client.record_transaction(Workload.CONTENDED if is_append else Workload.SNAPSHOT):
        await access_contended_key(client, float(is_append))
    await sleep_randomly(client, 0.01)


async def run_snapshot_block(client: Recorder) -> None:
    async with client.record_transaction(Workload.SNAPSHOT):
        await client.run_action(Action.BEGIN)
        await client.run_action(Action.SET_READ_ONLY)
        for _ in range(4):
            await access_contended_key(client, 0)
            await sleep_randomly(client, 0.1)
        await scan_with_cursor(client, 0)
        await client.run_action(Action.COMMIT)


async def run_private_statement(client: Recorder) -> None:
    async with client.record_transaction(Workload.PRIVATE):
        await client.append_element(create_private_key(client))
    await sleep_randomly(client, 0.004)


async def run_infrequent_statements(client: Recorder) -> None:
    """Idles through a takeover, so that the old primary gets the next number of a session."""
    key = create_private_key(client)
    async with client.record_transaction(Workload.PRIVATE):
        await client.append_element(key)
    await sleep_randomly(client, 2)
    await client.session.repeat_last_request()
    async with client.record_transaction(Workload.PRIVATE):
        await client.run_action(Action.READ, key, key)
    await sleep_randomly(client, 2)


async def run_long_transaction(client: Recorder) -> None:
    """Keeps writes, nested savepoints and a cursor open for about 5 s."""
    keys = [create_private_key(client) for _ in range(4)]
    async with client.record_transaction(Workload.PRIVATE):
        await client.run_action(Action.BEGIN)
        await client.run_action(Action.DECLARE_NUMBERS, client.random.randint(1, 1000))
        await client.run_action(Action.SAVEPOINT)
        for _ in range(client.random.randint(20, 80)):
            await client.append_element(client.random.choice(keys))
            await sleep_randomly(client, 0.1)
            await client.run_action(Action.FETCH_NUMBERS, client.random.randint(1, 20))
            if client.random.random() < 0.3:
                actions = (Action.SAVEPOINT, Action.ROLLBACK_TO_SAVEPOINT)
                await client.run_action(client.random.choice(actions))
            await sleep_randomly(client, 0.1)
            key = client.random.choice(keys)
            await client.run_action(Action.READ, key, key)
        await client.run_action(Action.COMMIT)


async def run_booking(client: Recorder) -> None:
    """Sells the lowest seat of a service for which it sees no ticket."""
    service = choose_contended_key(client)
    async with client.record_transaction(Workload.BOOKING):
        await client.run_action(Action.BEGIN)
        tickets = await client.run_action(Action.READ_TICKETS, service, service)
        await sleep_randomly(client, 0.03)
        seat = 1 + max((int(ticket[2]) for ticket in tickets), default=0)
        await client.run_action(Action.SELL, client.create_unique_id(), service, seat)
        await sleep_randomly(client, 0.01)
        await client.run_action(Action.COMMIT)


async def wait_for_lock(client: Recorder, key: int) -> None:
    async with client.record_transaction(Workload.LOCK_QUEUE):
        await client.run_action(Action.BEGIN)
        await client.append_element(key)
        await client.run_action(Action.COMMIT)


async def enqueue_waiter(
    observer: Recorder, waiter: Recorder, key: int, tasks: list[asyncio.Task[None]]
) -> None:
    """Starts an append to `key` by `waiter`, and returns when that is in the lock queue.

    `tasks` holds one task per waiter. Sessions run in parallel, so the order in which requests
    reach the primary does not show the order of the queue. The length of the queue does.
    """
    tasks.append(asyncio.create_task(wait_for_lock(waiter, key)))
    while not any(task.done() for task in tasks):
        await asyncio.sleep(POLL_INTERVAL)
        async with observer.record_transaction(Workload.PRIVATE):
            if await observer.run_action(Action.COUNT_WAITERS, key) == [[str(len(tasks))]]:
                waiter.transactions[-1].enqueue_time = get_time()
                return


async def run_lock_queue(
    probe_count: int, holder: Recorder, observer: Recorder, *waiters: Recorder
) -> None:
    """Holds a lock while `waiters` queue for it and `observer` tries `probe_count` times."""
    key = create_private_key(holder)
    tasks: list[asyncio.Task[None]] = []
    async with holder.record_transaction(Workload.PRIVATE):
        await holder.append_element(key)
    async with holder.record_transaction(Workload.LOCK_QUEUE):
        await holder.run_action(Action.BEGIN)
        await holder.append_element(key)
        for waiter in holder.random.sample(waiters, len(waiters)):
            await enqueue_waiter(observer, waiter, key, tasks)
        for _ in range(probe_count):
            await asyncio.sleep(0.1)
            async with observer.record_transaction(Workload.LOCK_QUEUE):
                await observer.run_action(Action.LOCK_NOWAIT, key)
        await holder.run_action(Action.COMMIT)
    await asyncio.gather(*tasks)


async def run_slow_lock_queue(*clients: Recorder) -> None:
    """Mostly waits, so that a takeover meets a full queue."""
    await run_lock_queue(clients[0].random.randint(5, 30), *clients)


async def run_fast_lock_queue(*clients: Recorder) -> None:
    """Never idles, so that a takeover meets a lock that is passing to the next waiter."""
    await run_lock_queue(0, *clients)
