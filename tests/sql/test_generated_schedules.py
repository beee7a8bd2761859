"""Concurrent sessions delete, reinsert and move rows. ORACLE_SEEDS=100:500 selects other seeds."""

import os

import pytest
from sql_oracle.schedules import ComparedSchedule, ContendedSchedule

SEEDS = range(*map(int, os.environ.get("ORACLE_SEEDS", "0:4").split(":")))
SNAPSHOT_LEVELS = ["READ COMMITTED", "REPEATABLE READ"]
ROUND_COUNT = 20
STEP_COUNT = 30


def run_rounds(schedule):
    try:
        for _ in range(ROUND_COUNT):
            schedule.run_round(STEP_COUNT)
    except Exception:
        print("\n".join(schedule.log))
        raise
    finally:
        schedule.close_connections()
    print(dict(schedule.counts))


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("levels", [SNAPSHOT_LEVELS[:1], SNAPSHOT_LEVELS], ids=" and ".join)
def test_outcomes_match_postgres(server_uris, levels, seed):
    schedule = ComparedSchedule(server_uris, seed, levels)
    run_rounds(schedule)
    assert schedule.counts["compared after a wait"] > 0
    assert schedule.counts["compared"] > 2 * schedule.counts["undone"]


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize(
    "levels", [["SERIALIZABLE"], [*SNAPSHOT_LEVELS, "SERIALIZABLE"]], ids=" and ".join
)
def test_indexes_references_and_counters_stay_consistent(server_uris, levels, seed):
    schedule = ContendedSchedule(server_uris[-1], seed, levels)
    run_rounds(schedule)
    assert schedule.counts["waits"] > 0
