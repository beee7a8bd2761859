"""Memory that a finished statement has left in a stack or a cache is bounded."""

import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from holdfast_tools.cluster import SLOWDOWN_FACTOR
from psycopg import errors

pytestmark = pytest.mark.skipif(SLOWDOWN_FACTOR > 1, reason="a sanitizer keeps freed memory")


def read_memory_mib(node, field_name):
    status = Path(f"/proc/{node.pid}/status").read_text()
    return int(re.search(rf"{field_name}:\s+(\d+)", status)[1]) >> 10


@pytest.fixture
def cluster(create_cluster):
    cluster = create_cluster(spares=0, buffer_pool="16MB")
    cluster.restart_with_node_options(workers="1", failure_timeout="2s")
    return cluster


def test_stacks_of_deep_recursions_are_returned(cluster):
    connection = cluster.open_connection()
    connection.execute(
        """CREATE FUNCTION descend(depth int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
            RETURN descend(depth + 1);
        EXCEPTION WHEN statement_too_complex THEN
            PERFORM pg_advisory_xact_lock_shared(1);
            RETURN depth;
        END $$;
        SELECT pg_advisory_lock(1)"""
    )
    primary = cluster.find_node("primary")
    callers = [cluster.open_connection() for _ in range(60)]
    with ThreadPoolExecutor(len(callers)) as executor:
        calls = [executor.submit(caller.execute, "SELECT descend(0)") for caller in callers]
        cluster.wait_for_lock_waiters(len(callers))
        peak_mib = read_memory_mib(primary, "VmRSS")
        connection.execute("SELECT pg_advisory_unlock(1)")
    for call in calls:
        call.result()
    assert count_stack_mib(primary) < 100 < peak_mib


def count_stack_mib(node):
    """Return the resident size of the mappings that exclude huge pages and have no swap reserve."""
    mappings = re.findall(
        r"^Rss:\s+(\d+) kB.*?^VmFlags:([^\n]*)",
        Path(f"/proc/{node.pid}/smaps").read_text(),
        re.MULTILINE | re.DOTALL,
    )
    return sum(int(size) for size, flags in mappings if " nh" in flags and " nr" in flags) >> 10


@pytest.mark.parametrize(
    "setup, statement",
    [
        (
            "",
            "SELECT ('{' || repeat('[1e16000,2e16000),', 40000) || 'empty}')::nummultirange",
        ),
        (
            "CREATE TYPE wide AS ({})".format(
                ", ".join(f"field{index} char(10000000)" for index in range(120))
            ),
            "SELECT ('(' || repeat('a,', 119) || 'a)')::wide",
        ),
    ],
    ids=["multirange", "record"],
)
def test_oversized_value_is_refused_while_it_is_built(cluster, setup, statement):
    connection = cluster.open_connection()
    connection.execute(setup)
    with pytest.raises(errors.ProgramLimitExceeded):
        connection.execute(statement)
    assert read_memory_mib(cluster.find_node("primary"), "VmHWM") < 700


@pytest.mark.parametrize("is_dynamic", [True, False], ids=["dynamic", "static"])
def test_cached_plans_of_routines_are_bounded(cluster, is_dynamic):
    connection = cluster.open_connection()
    connection.execute(
        """CREATE TABLE trips (day int, fare int, note text) PARTITION BY LIST (day);
        DO $$ BEGIN FOR day IN 1..300 LOOP
            EXECUTE format('CREATE TABLE trips_%1$s PARTITION OF trips FOR VALUES IN (%1$s)', day);
        END LOOP; END $$"""
    )
    for fare in range(300):
        query = f"SELECT count(*) FROM trips WHERE fare = {fare}"
        body = f"EXECUTE '{query}'" if is_dynamic else f"PERFORM ({query})"
        connection.execute(
            f"""CREATE PROCEDURE count_{fare}() LANGUAGE plpgsql AS $$ BEGIN {body}; END $$;
            CALL count_{fare}()"""
        )
    assert read_memory_mib(cluster.find_node("primary"), "VmHWM") < 400


def test_commit_counts_each_variable(cluster):
    copies = " ".join(f"copy{index} text := content;" for index in range(60))
    with pytest.raises(errors.OutOfMemory):
        cluster.open_connection().execute(
            f"DO $$ DECLARE content text := repeat('a', 20000000); {copies} BEGIN COMMIT; END $$"
        )
    assert read_memory_mib(cluster.find_node("primary"), "VmHWM") < 700
