"""Forces a promotion that loses commits of one pair of a distributed database, and repairs it."""

import shutil
from contextlib import contextmanager, nullcontext, suppress

import pytest
from holdfast_tools.cluster import wait_until
from node_tools import kill_nodes, start_without_waiting
from psycopg import errors
from recovery_tools import wait_for_promotion

SEAT_QUERY = "SELECT count(*) FROM seats"


def stop_spare(cluster, pair_index):
    """Kill the pair's spare once it has all commits so far."""
    spare = cluster.find_node("spare", pair_index)
    end_lsn = cluster.find_node("primary", pair_index).fetch_status()["stream"]["end_lsn"]
    wait_until(lambda: spare.fetch_status()["stream"]["durable_lsn"] >= end_lsn)
    kill_nodes(cluster, [spare])


def promote_spares(cluster, *pair_indexes, fault=None):
    """Destroy both members of each pair, and promote its stopped spare.

    `fault` is a context manager that is active during the promotions.
    """
    roles = ("standby", "primary")
    members = [cluster.find_node(role, index) for index in pair_indexes for role in roles]
    kill_nodes(cluster, members)
    for node in members:
        shutil.rmtree(node.data_directory)
    with start_without_waiting(cluster) as command:
        with fault or nullcontext():
            for pair_index in pair_indexes:
                options = [f"--pair=pair{pair_index + 1}", "--in-doubt=keep"]
                result = wait_for_promotion(cluster, *options)
                assert "part of distributed database rail" in result.stdout
                assert "lost its rows of a transaction across pairs" in result.stdout
        assert command.wait(60) == 0


@contextmanager
def lose_pair_commits(cluster, *pair_indexes, fault=None):
    """After the block, each of the pairs loses both members, and with them the block's commits."""
    for pair_index in pair_indexes:
        stop_spare(cluster, pair_index)
    yield
    promote_spares(cluster, *pair_indexes, fault=fault)


@contextmanager
def lose_commits(database, *pair_indexes):
    """Like `lose_pair_commits`, and yield a connection."""
    with lose_pair_commits(
        database.cluster, *pair_indexes
    ), database.open_connection() as connection:
        yield connection


def read_refusal(database):
    """Return the detail of the error with which a query of all pairs must fail."""
    with database.open_connection() as connection:
        with pytest.raises(errors.ObjectNotInPrerequisiteState) as failure:
            connection.execute(SEAT_QUERY)
    return failure.value.diag.message_detail


def repair_database(database, *statements):
    """Run `statements` without the comparisons, and wait until the database serves again."""
    with database.open_connection() as connection:
        connection.execute("SET holdfast.compare_catalogs = off")
        for statement in statements:
            connection.execute(statement)

    def is_serving():
        with database.open_connection() as connection:
            with suppress(errors.ObjectNotInPrerequisiteState):
                return connection.execute(SEAT_QUERY)

    wait_until(is_serving)
    database.check_pairs()
