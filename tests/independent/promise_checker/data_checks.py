"""Checks of what was read and stored. Each yields one message per violation."""

import graphlib
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import pairwise

from promise_checker.analysis import Analysis, Append, Outcome
from promise_checker.history import Action

MAXIMUM_CYCLE_COUNT = 20


def check_durability(analysis: Analysis) -> Iterator[str]:
    """An acknowledged commit is stored whole, and one of unknown outcome whole or not at all."""
    for effects in analysis.effects:
        write_count = len(effects.appends) + len(effects.sales)
        stored_count = analysis.count_stored_writes(effects)
        if analysis.has_committed(effects) and stored_count != write_count:
            yield f"{effects.name} committed {write_count} writes, but {stored_count} are stored"


def check_aborted_writes(analysis: Analysis) -> Iterator[str]:
    """Nothing that was refused or rolled back is stored, or was visible to another transaction."""
    committed = [effects for effects in analysis.effects if analysis.has_committed(effects)]
    appends = {append for effects in committed for append in effects.appends}
    sales = {sale for effects in committed for sale in effects.sales}
    for key, elements in analysis.final_lists.items():
        for element in elements:
            if Append(key, element) not in appends:
                yield f"key {key} stores element {element}, which no transaction committed"
    for sale in set(analysis.final_sales) - sales:
        yield f"ticket {sale} is stored, but no transaction committed it"
    for effects in analysis.effects:
        for read in effects.reads:
            final_list, elements = analysis.final_lists.get(read.key, []), read.foreign_elements
            if elements != final_list[: len(elements)]:
                yield f"{effects.name} read {read}, which is no prefix of the final {final_list}"
    for effects, request in analysis.requests:
        if request.action == Action.READ_TICKETS:
            for row in request.rows:
                if tuple(map(int, row)) not in sales:
                    yield f"{effects.name} read ticket {row}, which no transaction committed"


def check_single_execution(analysis: Analysis) -> Iterator[str]:
    """No append ran twice."""
    lists = [(read.key, read.elements) for effects in analysis.effects for read in effects.reads]
    for key, elements in (*analysis.final_lists.items(), *lists):
        if len(set(elements)) != len(elements):
            yield f"key {key} holds an element twice: {elements}"


def check_own_writes(analysis: Analysis) -> Iterator[str]:
    """A transaction reads its own writes, except those that it rolled back to a savepoint."""
    for effects in analysis.effects:
        sent_elements = {
            request.arguments[1]
            for request in effects.transaction.requests
            if request.action == Action.APPEND
        }
        for read in effects.reads:
            foreign_elements = read.foreign_elements
            has_own_suffix = read.elements == foreign_elements + read.own_elements
            if not has_own_suffix or not sent_elements.isdisjoint(foreign_elements):
                yield f"{effects.name} read {read}"


def check_cursors(analysis: Analysis) -> Iterator[str]:
    """Each FETCH continues where the previous one ended."""
    for effects in analysis.effects:
        next_number = 0
        list_keys: list[int] = []
        for request in effects.transaction.requests:
            if request.sqlstate is not None:
                break
            if request.action == Action.DECLARE_NUMBERS:
                next_number = request.arguments[0]
            elif request.action == Action.FETCH_NUMBERS:
                expected = range(next_number, next_number + request.arguments[0])
                if [int(row[0]) for row in request.rows] != list(expected):
                    yield f"{effects.name} fetched {request.rows}, expected {expected}"
                next_number = expected.stop
            elif request.action == Action.FETCH_LISTS:
                list_keys += (int(row[0]) for row in request.rows)
        if list_keys != sorted(set(list_keys)):
            yield f"{effects.name} fetched the keys {list_keys}, which do not ascend"


def check_seats(analysis: Analysis) -> Iterator[str]:
    """No seat has two tickets, stored or acknowledged."""
    sales = set(analysis.final_sales)
    for effects in analysis.effects:
        if effects.outcome == Outcome.COMMITTED:
            sales.update(effects.sales)
    for (service, seat), count in Counter(sale[1:] for sale in sales).items():
        if count > 1:
            yield f"seat {seat} of service {service} was sold {count} times"


def build_dependency_graph(analysis: Analysis) -> dict[str, dict[str, str]]:
    """Maps each committed transaction to its predecessors and the reason for each."""
    committed = [effects for effects in analysis.effects if analysis.has_committed(effects)]
    writers = {append: effects.name for effects in committed for append in effects.appends}
    graph: dict[str, dict[str, str]] = defaultdict(dict)

    def add_edge(source: str | None, target: str | None, reason: str) -> None:
        if source and target and source != target:
            graph[target][source] = reason

    def get_writer(key: int, index: int) -> str | None:
        elements = analysis.final_lists.get(key, [])
        return writers.get(Append(key, elements[index])) if 0 <= index < len(elements) else None

    for key, elements in analysis.final_lists.items():
        for index in range(1, len(elements)):
            add_edge(get_writer(key, index - 1), get_writer(key, index), f"write-write {key}")
    for effects in committed:
        for read in effects.reads:
            length = len(read.foreign_elements)
            add_edge(get_writer(read.key, length - 1), effects.name, f"write-read {read.key}")
            add_edge(effects.name, get_writer(read.key, length), f"read-write {read.key}")

    # A chain of one vertex per acknowledgement gives the real-time order in linear size.
    acknowledgements = sorted(
        (effects.transaction.requests[-1].end_time, effects.name)
        for effects in committed
        if effects.outcome == Outcome.COMMITTED
    )
    for (_, earlier), (_, later) in pairwise(acknowledgements):
        add_edge(f"after {earlier}", f"after {later}", "time")
    for _, name in acknowledgements:
        add_edge(name, f"after {name}", "time")
    for effects in committed:
        index = bisect_left(acknowledgements, (effects.transaction.requests[0].start_time, ""))
        if index > 0:
            add_edge(f"after {acknowledgements[index - 1][1]}", effects.name, "time")
    return graph


def check_serializability(analysis: Analysis) -> Iterator[str]:
    """The dependencies and the real-time order of committed transactions have no cycle."""
    graph = build_dependency_graph(analysis)
    for _ in range(MAXIMUM_CYCLE_COUNT):
        try:
            graphlib.TopologicalSorter(graph).prepare()
            return
        except graphlib.CycleError as error:
            edges = [edge for edge in pairwise(error.args[1]) if not edge[0].startswith("after")]
        steps = (f"{source} -({graph[target][source]})->" for source, target in edges)
        yield "dependency cycle: " + " ".join(steps)
        del graph[edges[0][0]]  # Breaks this cycle, so that it does not hide the next one.
