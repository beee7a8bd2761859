"""Shows that each check can fail: a valid history passes, and a doctored copy does not."""

import math
from collections.abc import Callable

import pytest

from promise_checker import wire
from promise_checker.history import (
    NO_ANSWER,
    Action,
    Fault,
    FaultKind,
    History,
    Reply,
    ReplyStatus,
    Request,
    Transaction,
    Transport,
    Workload,
)
from promise_checker.report import CHECKS, check_history

Step = tuple[Action, list[int], list[list[object]]]
BEGIN: Step = (Action.BEGIN, [], [])
COMMIT: Step = (Action.COMMIT, [], [])
SAVEPOINT: Step = (Action.SAVEPOINT, [], [])
ROLLBACK_TO_SAVEPOINT: Step = (Action.ROLLBACK_TO_SAVEPOINT, [], [])


def create_append(key: int, elements: str) -> Step:
    """Appends the last of `elements`, and gets all of them back."""
    return (Action.APPEND, [key, int(elements.split()[-1])], [[key, elements]])


def create_read(key: int, elements: str) -> Step:
    return (Action.READ, [key, key], [[key, elements]] if elements else [])


class Example:
    """A valid history. Each step starts 1 s after the previous one and takes 0.1 s."""

    def __init__(self) -> None:
        self.transactions: dict[str, Transaction] = {}
        self.faults = [Fault(FaultKind.NO_STANDBY, "", 100, 101, 108, 109)]
        self.final_lists = {1: "10 11", 2: "20 22", 3: "30 31 32"}
        self.final_tickets = [[70, 1, 1]]
        self.add_transaction("first", 0, BEGIN, create_append(1, "10"), COMMIT)
        self.add_transaction("second", 5, create_append(1, "10 11"))
        self.add_transaction("reader", 7, create_read(1, "10 11"))
        self.add_transaction(
            "long",
            10,
            BEGIN,
            (Action.DECLARE_NUMBERS, [5], []),
            create_append(2, "20"),
            (Action.FETCH_NUMBERS, [2], [[5], [6]]),
            SAVEPOINT,
            create_append(2, "20 21"),
            ROLLBACK_TO_SAVEPOINT,
            create_append(2, "20 22"),
            (Action.FETCH_NUMBERS, [1], [[7]]),
            COMMIT,
        )
        self.add_transaction("probe", 13, (Action.LOCK_NOWAIT, [2], []))[0].sqlstate = "55P03"
        self.add_transaction("booking", 30, BEGIN, (Action.SELL, [70, 1, 1], []), COMMIT)
        holder_commit = self.add_transaction(
            "holder", 39, BEGIN, create_append(3, "30"), COMMIT, workload=Workload.LOCK_QUEUE
        )[2]
        holder_commit.start_time, holder_commit.end_time = 49.8, 49.9
        self.add_waiter("waiter1", 41, "30 31")
        self.add_waiter("waiter2", 43, "30 31 32")
        self.add_transaction("counter", 43.5, (Action.COUNT_WAITERS, [3], [[1]]))
        refused_commit = self.add_transaction("refused", 102, create_append(4, "40"))[0]
        refused_commit.rows, refused_commit.sqlstate, refused_commit.end_time = [], "40000", 107.01
        self.get_request("first", 2).replies = [Reply(0, 1, 0, "a", 2.1), Reply(1, 2, 0, "a", 3)]

    def add_transaction(
        self, name: str, start_time: float, *steps: Step, workload: Workload = Workload.PRIVATE
    ) -> list[Request]:
        transaction = self.transactions[name] = Transaction(name, workload, Transport.PROTOCOL)
        for index, (action, arguments, rows) in enumerate(steps):
            request = Request(action, arguments, "", start_time + index, start_time + index + 0.1)
            request.rows = [list(map(str, row)) for row in rows]
            transaction.requests.append(request)
        return transaction.requests

    def add_waiter(self, name: str, start_time: float, elements: str) -> None:
        append = create_append(3, elements)
        (request,) = self.add_transaction(name, start_time, append, workload=Workload.LOCK_QUEUE)
        request.end_time = 50
        self.transactions[name].enqueue_time = start_time + 1

    def get_request(self, name: str, index: int = 0) -> Request:
        return self.transactions[name].requests[index]

    def get_failed_checks(self) -> set[str]:
        lists: list[list[object]] = [list(item) for item in self.final_lists.items()]
        tickets: list[list[object]] = [list(ticket) for ticket in self.final_tickets]
        for step in ((Action.READ, [0, 9], lists), (Action.READ_TICKETS, [0, 9], tickets)):
            self.add_transaction(step[0], 200, step, workload=Workload.FINAL_READ)
        return set(check_history(History(list(self.transactions.values()), self.faults)).violations)


Mutation = Callable[[Example], object]
MUTATIONS: list[tuple[str, Mutation]] = []


def register_mutation(expected_check: str) -> Callable[[Mutation], None]:
    return lambda mutation: MUTATIONS.append((expected_check, mutation))


@register_mutation("check_durability")
def lose_acknowledged_append(example: Example) -> None:
    example.final_lists[1] = "10"


@register_mutation("check_durability")
def lose_acknowledged_sale(example: Example) -> None:
    example.final_tickets.clear()


@register_mutation("check_durability")
def store_half_of_unknown_commit(example: Example) -> None:
    example.get_request("long", -1).sqlstate = NO_ANSWER
    example.final_lists[2] = "20"


@register_mutation("check_aborted_writes")
def store_refused_commit(example: Example) -> None:
    example.final_lists[4] = "40"


@register_mutation("check_aborted_writes")
def store_commit_of_session_reported_as_rolled_back(example: Example) -> None:
    example.get_request("booking", 2).sqlstate = "40P02"


@register_mutation("check_aborted_writes")
def read_refused_commit(example: Example) -> None:
    example.add_transaction("dirty", 103, create_read(4, "40"))


@register_mutation("check_aborted_writes")
def store_write_after_savepoint_rollback(example: Example) -> None:
    example.final_lists[2] = "20 21 22"


@register_mutation("check_aborted_writes")
def store_unsold_ticket(example: Example) -> None:
    example.final_tickets.append([71, 1, 2])


@register_mutation("check_aborted_writes")
def read_unsold_ticket(example: Example) -> None:
    example.add_transaction("dirty", 60, (Action.READ_TICKETS, [1, 1], [[71, 1, 2]]))


@register_mutation("check_single_execution")
def run_append_twice(example: Example) -> None:
    example.final_lists[1] = "10 11 11"


@register_mutation("check_own_writes")
def lose_own_write(example: Example) -> None:
    example.get_request("long", 7).rows = [["2", "22"]]


@register_mutation("check_own_writes")
def ignore_savepoint_rollback(example: Example) -> None:
    example.get_request("long", 7).rows = [["2", "20 21 22"]]


@register_mutation("check_cursors")
def rewind_cursor(example: Example) -> None:
    example.get_request("long", 8).rows = [["5"]]


@register_mutation("check_cursors")
def fetch_list_twice(example: Example) -> None:
    fetch: Step = (Action.FETCH_LISTS, [1], [[1, "10 11"]])
    example.add_transaction("scan", 60, BEGIN, (Action.DECLARE_LISTS, [1, 2], []), fetch, fetch)


@register_mutation("check_seats")
def sell_seat_twice(example: Example) -> None:
    example.add_transaction("resale", 60, (Action.SELL, [71, 1, 1], []))


@register_mutation("check_serializability")
def read_stale_list(example: Example) -> None:
    example.get_request("reader").rows = [["1", "10"]]


@register_mutation("check_serializability")
def skip_row_in_cursor(example: Example) -> None:
    declare: Step = (Action.DECLARE_LISTS, [1, 2], [])
    fetch: Step = (Action.FETCH_LISTS, [1], [[2, "20 22"]])
    example.add_transaction("scan", 60, BEGIN, declare, fetch, COMMIT)


@register_mutation("check_serializability")
def insert_phantoms_into_each_others_range(example: Example) -> None:
    for key in (5, 6):
        read: Step = (Action.READ, [5, 6], [])
        example.add_transaction(f"skew{key}", 60, BEGIN, read, create_append(key, "50"), COMMIT)
        example.final_lists[key] = "50"


@register_mutation("check_serializability")
def read_future_write(example: Example) -> None:
    example.add_transaction("early", 3, create_read(1, "10 11"))


@register_mutation("check_serializability")
def see_key_absent_before_savepoint_rollback_and_present_after(example: Example) -> None:
    steps = (SAVEPOINT, create_append(5, "50"), ROLLBACK_TO_SAVEPOINT, create_read(5, "51"))
    example.add_transaction("probing", 60, BEGIN, *steps, COMMIT)
    example.add_transaction("inserting", 63.5, create_append(5, "51"))
    example.final_lists[5] = "51"


@register_mutation("check_lock_exclusion")
def grant_held_lock(example: Example) -> None:
    example.get_request("probe").sqlstate = None


@register_mutation("check_lock_exclusion")
def release_lock_at_savepoint_rollback(example: Example) -> None:
    steps = (SAVEPOINT, create_append(1, "10 11 12"), ROLLBACK_TO_SAVEPOINT)
    example.add_transaction("saving", 60, BEGIN, *steps, COMMIT)
    example.add_transaction("taking", 63.5, (Action.LOCK_NOWAIT, [1], []))


@register_mutation("check_waiter_order")
def swap_waiters(example: Example) -> None:
    example.final_lists[3] = "30 32 31"


@register_mutation("check_queue_entry")
def drop_waiter_from_queue(example: Example) -> None:
    example.get_request("counter").rows = [["0"]]


@register_mutation("check_queue_entry")
def enqueue_waiter_late(example: Example) -> None:
    example.transactions["waiter2"].enqueue_time = 48
    example.add_transaction("late_counter", 46.1, (Action.COUNT_WAITERS, [3], [[1]]))


@register_mutation("check_survival")
def end_session_in_takeover(example: Example) -> None:
    example.faults.append(Fault(FaultKind.KILL, "", 6, 6, 8, 9))
    example.get_request("reader").sqlstate = NO_ANSWER


@register_mutation("check_survival")
def abort_transaction_without_conflict(example: Example) -> None:
    example.get_request("reader").sqlstate = "40001"


@register_mutation("check_survival")
def answer_commit_with_rollback(example: Example) -> None:
    example.get_request("booking", 2).command_tag = "ROLLBACK"


@register_mutation("check_refusals")
def refuse_early(example: Example) -> None:
    example.get_request("refused").end_time = 106.9


@register_mutation("check_refusals")
def refuse_with_standby(example: Example) -> None:
    example.faults.clear()


@register_mutation("check_refusals")
def acknowledge_without_standby(example: Example) -> None:
    example.add_transaction("unmirrored", 103, create_append(5, "50"))


@register_mutation("check_stalls")
def refuse_late(example: Example) -> None:
    example.get_request("refused").end_time = 107.6


@register_mutation("check_stalls")
def stall_statement(example: Example) -> None:
    example.get_request("reader").end_time = 10.01


@register_mutation("check_stalls")
def stall_read_without_standby(example: Example) -> None:
    example.add_transaction("slow", 102, create_read(1, "10 11"))[0].end_time = 106


@register_mutation("check_stalls")
def never_wake_waiter(example: Example) -> None:
    example.get_request("waiter2").end_time = math.inf


@register_mutation("check_stalls")
def wake_waiters_late(example: Example) -> None:
    for name in ("waiter1", "waiter2"):
        example.get_request(name).end_time = 53


@register_mutation("check_stalls")
def stall_locking_statement_without_a_holder(example: Example) -> None:
    example.transactions["reader"].workload = Workload.CONTENDED
    example.get_request("reader").end_time = 10.01


@register_mutation("check_repeated_replies")
def change_reply_on_retry(example: Example) -> None:
    example.get_request("first", 2).replies[1].digest = "b"


@register_mutation("check_repeated_replies")
def forget_commit_after_restart(example: Example) -> None:
    example.get_request("first", 2).replies.append(Reply(1, 3, ReplyStatus.SESSION_ENDED, "", 4))


@register_mutation("check_fencing")
def answer_from_old_primary(example: Example) -> None:
    example.get_request("reader").replies = [Reply(0, 1, 0, "a", 7.1)]


@register_mutation("check_fencing")
def answer_from_two_nodes_in_one_epoch(example: Example) -> None:
    example.get_request("reader").replies = [Reply(2, 2, 0, "a", 7.1)]


def test_valid_history_passes() -> None:
    assert Example().get_failed_checks() == set()


@pytest.mark.parametrize("is_stored", [False, True])
def test_unknown_outcome_after_loss_of_all_nodes_passes(is_stored: bool) -> None:
    example = Example()
    example.faults.append(Fault(FaultKind.ALL_NODES, "", 60, 60, 61, 62))
    example.add_transaction("lost", 60, create_append(5, "50"))[0].sqlstate = NO_ANSWER
    if is_stored:
        example.final_lists[5] = "50"
    assert example.get_failed_checks() == set()


@pytest.mark.parametrize(
    ("expected_check", "mutation"), MUTATIONS, ids=[item[1].__name__ for item in MUTATIONS]
)
def test_doctored_history_fails(expected_check: str, mutation: Mutation) -> None:
    example = Example()
    mutation(example)
    assert expected_check in example.get_failed_checks()


def test_every_check_has_a_doctored_history() -> None:
    assert {name for name, _ in MUTATIONS} == {check.__name__ for check in CHECKS}


def test_request_encoding_matches_the_documented_example() -> None:
    message = wire.encode_request(bytes(range(16)), 1, 0, wire.encode_query("BEGIN"))
    assert wire.encode_frame(message) == bytes.fromhex(
        "00000022 0000 000102030405060708090a0b0c0d0e0f 01000000 0b 51 0000000a 424547494e00"
    )
