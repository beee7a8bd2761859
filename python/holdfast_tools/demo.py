"""Kills the primary under four open bookings, and then both primaries of a journey."""

import signal
import sys
import tempfile
import time
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import psycopg

from holdfast_tools.cluster import Cluster, Connection, run_cluster
from holdfast_tools.demo_checks import DemoError, get_sqlstate, query_column, verify_value
from holdfast_tools.journey_demo import run_journey_demo

WAITER_NAMES = ["B", "C", "D"]
RESULT_TIMEOUT_S = 30

NEXT_STEPS = """
To get a cluster for psql:
  psql "$(build/holdfast cluster start --data-dir ~/holdfast-data)"
  build/holdfast cluster stop --data-dir ~/holdfast-data"""


def create_seats(connection: Connection) -> None:
    connection.execute(
        "CREATE TABLE seats (seat int PRIMARY KEY, booking text, waitlist text NOT NULL)"
    )
    connection.execute("INSERT INTO seats SELECT n, NULL, '' FROM generate_series(1, 9) AS n")


def open_booking(booking: Connection) -> None:
    booking.execute("BEGIN")
    booking.execute("DECLARE seat_map CURSOR FOR SELECT seat FROM seats ORDER BY seat FOR UPDATE")
    seats = query_column(booking, "FETCH 3 FROM seat_map")
    verify_value("booking A locks seats through a cursor", seats, [1, 2, 3])
    seats = query_column(booking, "UPDATE seats SET booking = 'A' WHERE seat = 2 RETURNING seat")
    verify_value("booking A takes a seat, and does not commit", seats, [2])


def join_waitlist(connection: Connection, name: str) -> None:
    with connection.transaction():
        connection.execute("UPDATE seats SET waitlist = waitlist || %s WHERE seat = 2", [name])


def run_takeover(cluster: Cluster, booking: Connection, observer: Connection) -> None:
    old_primary = cluster.find_node("primary")
    print(f"\nSIGKILL the primary, {old_primary.name} (pid {old_primary.pid})")
    kill_time = time.monotonic()
    old_primary.send_signal(signal.SIGKILL)
    seats = query_column(booking, "FETCH 3 FROM seat_map")
    stall_ms = 1000 * (time.monotonic() - kill_time)
    new_primary = cluster.find_node("primary")
    if new_primary.name == old_primary.name:
        raise DemoError(f"{old_primary.name} is still the primary")
    print(f"  {new_primary.name} took over; measured stall: {stall_ms:.0f} ms")

    print("\nAfter the takeover, on the same connections and in the same transactions")
    verify_value("cursor position: A's next FETCH", seats, [4, 5, 6])
    booked_seats = "SELECT seat FROM seats WHERE booking = 'A'"
    verify_value("own writes: A sees its seat", query_column(booking, booked_seats), [2])
    verify_value("isolation: others do not", query_column(observer, booked_seats), [])
    sqlstate = get_sqlstate(observer, "SELECT 1 FROM seats WHERE seat = 1 FOR UPDATE NOWAIT")
    verify_value("locks: NOWAIT on A's seat 1 fails with SQLSTATE", sqlstate, "55P03")


def commit_bookings(booking: Connection, observer: Connection, waiters: list[Future[None]]) -> None:
    verify_value("bookings still waiting", sum(not waiter.done() for waiter in waiters), 3)
    verify_value("A commits", booking.execute("COMMIT").statusmessage, "COMMIT")
    for waiter in waiters:
        waiter.result(RESULT_TIMEOUT_S)
    [(owner, waitlist)] = observer.execute("SELECT booking, waitlist FROM seats WHERE seat = 2")
    verify_value("seat 2 belongs to booking", owner, "A")
    verify_value("waiter order: the others committed as", list(waitlist), WAITER_NAMES)


def run_demo(cluster: Cluster, executor: ThreadPoolExecutor, resources: ExitStack) -> None:
    def open_connection() -> Connection:
        connection = cluster.open_connection()
        resources.callback(connection.close)
        return connection

    booking, observer = open_connection(), open_connection()
    create_seats(observer)
    print(f"\nBefore, through psycopg {psycopg.__version__}")
    open_booking(booking)
    waiters = []
    for name in WAITER_NAMES:
        waiters.append(executor.submit(join_waitlist, open_connection(), name))
        cluster.wait_for_lock_waiters(len(waiters))
    print(f"  ok  bookings {', '.join(WAITER_NAMES)} wait for the lock on seat 2, in that order")
    run_takeover(cluster, booking, observer)
    commit_bookings(booking, observer, waiters)


def run_program() -> int:
    print("Starting etcd, a primary, a standby, a spare and a gateway")
    try:
        # Exits in reverse order: stopping the cluster ends any statement that a thread awaits.
        with (
            tempfile.TemporaryDirectory(prefix="holdfast-demo-") as directory,
            ExitStack() as connections,
            ThreadPoolExecutor() as executor,
            run_cluster(Path(directory)) as cluster,
        ):
            run_demo(cluster, executor, connections)
        print("\nStarting one database on two pairs")
        with (
            tempfile.TemporaryDirectory(prefix="holdfast-demo-") as directory,
            run_cluster(Path(directory), pairs=2, arguments=["--database=rail"]) as cluster,
        ):
            run_journey_demo(cluster)
    except (DemoError, psycopg.Error, RuntimeError, TimeoutError) as error:
        print(f"FAILED: {error}", file=sys.stderr)
        return 1
    print("\nThe clusters are stopped and their files are removed.")
    print(NEXT_STEPS)
    return 0


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    sys.exit(run_program())
