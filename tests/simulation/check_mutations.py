"""Breaks each safety rule in a copy of the sources, and prints which check catches it.

Exits with 1 if a broken rule passes the simulation and the unit tests.
"""

import argparse
import re
import subprocess
import sys
from collections import Counter
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
SEED_COUNTS = (60, 1500)  # The second batch runs only if the first finds nothing.
UNIT_TESTS = (
    "unit/engine/engine_test",
    "unit/failover/failover_test",
    "unit/replication/replication_test",
    "unit/client/client_test",
    "simulation/suite/simulation_test",
)

STREAM = "replication/primary_stream.cpp"
PERMIT = "replication/reply_permit.cpp"
PUBLICATION = "replication/publication_rule.cpp"
CONTROLLER = "failover/role_controller.cpp"
RESOURCES = "failover/replica_resources.cpp"
TRANSITIONS = "failover/transitions.cpp"
RECOVERY = "failover/recovery.cpp"
RECOVERY_STEPS = "failover/role_controller_recovery.cpp"
WORKER = "engine/session_worker.cpp"
COMMITS = "request/commit_coordinator.cpp"

# For each rule: (file, text, replacement). Whitespace in the text matches any whitespace.
MUTATIONS = {
    "replies wait for the standby": [(PERMIT, "mirror_progress.received_lsn", "Lsn{~0ULL}")],
    "replies are held during an admission": [
        (STREAM, "(!mirror_) return make_solo", "(!are_commits_enabled()) return make_solo")
    ],
    "a permit without a mirror ends at the open frame": [
        (PERMIT, "= open_frame_lsn", "= get_successor(open_frame_lsn)")
    ],
    "publication waits for the standby's sync": [
        (PUBLICATION, "std::min(received_marker_, mirror_durable_lsn_)", "received_marker_")
    ],
    "the flush marker follows the sync": [
        (STREAM, ".flushed_lsn = log_.get_durable_entry_lsn()", ".flushed_lsn = log_.get_end_lsn()")
    ],
    "publication waits until the standby has the marker": [
        (PUBLICATION, "std::min(received_marker_,", "std::min(sent_marker_,")
    ],
    "a takeover publishes up to the marker": [
        (CONTROLLER, "data.get_log().get_flush_marker()", "Lsn{}")
    ],
    "nothing is published during an eviction": [
        (PUBLICATION, "if (!are_commits_enabled_) return Lsn{};", ""),
    ],
    "an epoch start voids pending commits": [
        ("txn/version_store.cpp", "table_.void_pending_commits();", "apply_publication(lsn);")
    ],
    "no commit record without a standby": [
        (COMMITS, "is_enabled_ = is_enabled;", "is_enabled_ |= is_enabled;")
    ],
    "a pending commit record is never refused": [
        (
            COMMITS,
            "signal.wait_for_notification();",
            "if (!signal.wait_until_deadline(deadline)) "
            "throw SqlException(make_standby_timeout_error(standby_wait_timeout_));",
        )
    ],
    "a commit is refused after 5 s": [
        (COMMITS, "start_time + standby_wait_timeout_", "start_time + 2 * standby_wait_timeout_")
    ],
    "the standby stops acknowledging before it takes over": [
        (RESOURCES, "prepare_promotion() { receiver_.reset();", "prepare_promotion() {"),
        (RESOURCES, "if (!primary_) primary_ =", "receiver_.reset(); if (!primary_) primary_ ="),
    ],
    "the WAL is synced before a compare-and-swap": [
        ("replication/local_log.cpp", "!= position) wal_->sync_entries();", "!= position) {}")
    ],
    "an unanswered compare-and-swap is repeated": [
        (
            "failover/configuration_tracker.cpp",
            "while (get_epoch() <= replaced_epoch)",
            "while (get_epoch() <= replaced_epoch && (!has_warned || !latest_))",
        ),
        (
            CONTROLLER,
            "member, barrier), configuration_.epoch)) return;",
            "member, barrier), configuration_.epoch)) return primary.cancel_admission();",
        ),
    ],
    "members are named by incarnation": [
        (
            TRANSITIONS,
            "configuration.standby == self.member",
            "configuration.standby && configuration.standby->node_name == self.member.node_name",
        )
    ],
    "an admission waits for its barrier": [
        (STREAM, "mirror_->progress.durable_lsn) >= barrier.lsn", "barrier.lsn) >= Lsn{}")
    ],
    "an admission needs the volatile state": [
        (STREAM, "feed->is_live() && has_state &&", "(has_state || feed->is_live()) &&")
    ],
    "recovery needs the start position": [
        (RECOVERY, "!longer_log.contains_position(configuration.start_position)", "false"),
        (RECOVERY, "(log.contains_position(configuration.start_position)", "(true"),
    ],
    "the only member acts on no record older than its log": [
        ("failover/witnessed_commits.cpp", "log.end_position.epoch > record.epoch", "false")
    ],
    "a member serves only with every witnessed commit": [
        (RECOVERY, "!has_role || self.missing_commits.empty()", "has_role || true")
    ],
    "a recovery needs proof that a member has ended": [
        (RECOVERY, "member.resources == ExclusiveResources{}", "true")
    ],
    "a slow etcd still gets the position": [
        (
            "failover/progress_recorder.cpp",
            "(*record, timeout)",
            "(*record, context_.options.store_timeout)",
        )
    ],
    "recovery catches up from a spare": [
        (RECOVERY, "peer.log.end_position > end_position", "peer.log.end_position < Position{}")
    ],
    "recovery respects a start position that has advanced": [
        (
            "failover/configuration_tracker.cpp",
            "next.start_position < latest_->configuration.start_position",
            "false",
        )
    ],
    "recovery first equalizes both logs": [
        (RECOVERY, "if (is_behind) return select_catch_up(observation, *peer);", ""),
        (
            RECOVERY,
            "was_primary && peer->log.end_position == log.end_position && "
            "peer->log.durable_lsn >= log.end_position.lsn",
            "was_primary && log.contains_position(configuration.start_position)",
        ),
    ],
    "recovery compares epochs before LSNs": [
        (
            RECOVERY,
            "log.end_position < peer->log.end_position",
            "log.end_position.lsn < peer->log.end_position.lsn",
        )
    ],
    "recovery keeps the published LSN of etcd": [
        (RECOVERY, "Recover{configuration.published_lsn}", "Recover{log.end_position.lsn}")
    ],
    "a node follows no older epoch": [
        (
            RECOVERY,
            "primary->log.end_position.epoch < observation.self.log.end_position.epoch",
            "false",
        )
    ],
    "a returning node truncates its log where it diverges": [
        (RECOVERY_STEPS, "follow.common_lsn < end_position.lsn", "follow.common_lsn < Lsn{}")
    ],
    "a checkpoint covers only stable positions": [
        (
            "replication/checkpoint_scheduler.cpp",
            "return stable_lsn_ >= captured_lsn_;",
            "return true;",
        )
    ],
    "replies need a recent acknowledgement": [
        (PERMIT, "+ failure_timeout", "+ 1'000'000 * failure_timeout")
    ],
    "clients drop replies of superseded epochs": [
        ("client/primary_router.cpp", "stamped->epoch >= highest_epoch_", "true")
    ],
    "a repeated request does not run again": [
        (WORKER, "if (is_next) {", "if (is_next || !is_busy) {")
    ],
    "an unknown number is rejected": [(WORKER, "== get_successor(last_number)", "!= last_number")],
    "an unfinished statement is undone": [
        (
            "request/request_runner.cpp",
            "session_.progress->first_write_id)",
            "WriteId{~0ULL})",
        )
    ],
    "a repeated statement keeps its time": [
        (
            "request/request_runner.cpp",
            "RequestRunner::undo_step() {",
            "RequestRunner::undo_step() { "
            "session_.progress.edit().arrival_time = loop_.get_wall_time();",
        )
    ],
    "a role change first checks that etcd answers": [
        (CONTROLLER, "if (!tracker_.check_availability())", "if (false)")
    ],
    "a follower that loses its primary reads etcd": [
        (
            CONTROLLER,
            "remain.needs_polling || has_lost_source",
            "remain.needs_polling && resources_.get_receiver() == nullptr",
        )
    ],
    "an isolated node waits longer": [
        (TRANSITIONS, "loss.duration >= timeout_count *", "loss.duration >= 0 * timeout_count *")
    ],
    "a promoted node waits for the fence": [(TRANSITIONS, "observation.is_fence_pending", "false")],
    "replies wait for a recent read of the record": [
        (STREAM, "context_.reply_deadline", "TimePoint::max()")
    ],
    "a handover offer is valid only in its epoch": [
        (TRANSITIONS, "&& primary->handover->epoch == configuration.epoch", "")
    ],
    "an abandoned handover keeps the published commits": [
        (
            CONTROLLER,
            "published_lsn = resources_.get_data()->get_state()->get_published_lsn();",
            "published_lsn = Lsn{};",
        )
    ],
    "a primary that hands over drops its unfinished steps": [(WORKER, "if (image.empty())", "")],
    "a stalled data file replaces its member": [
        ("replication/monitored_disk.cpp", "if (pending_operations_.empty())", "if (true)")
    ],
    "locks are mirrored": [
        (
            "engine/session_mirror.cpp",
            "sessions_.find_by_id(lock_record.session_id) != nullptr",
            "false",
        )
    ],
    "a waiter keeps its position": [
        (
            "request/request_runner.cpp",
            "RequestRunner::undo_step() {",
            "RequestRunner::undo_step() { "
            "environment_.transactions.locks.cancel_wait(session_.id);",
        )
    ],
    "cursor positions are mirrored": [
        ("session/session_state.h", "visit(state.portal_positions),", "")
    ],
    "omitted rows are regenerated": [(WORKER, "if (!session.reply.lacks_rows())", "if (true)")],
    "a joining follower gets every row description": [
        ("engine/session_encoder.h", "descriptions_.forget_sent_entries();", "")
    ],
    "timeouts continue across a takeover": [
        ("engine/session_mirror.cpp", "- content.elapsed_time", "+ std::chrono::hours(1)")
    ],
    "a commit's outcome outlives its session": [
        ("engine/ended_sessions.cpp", "reply.payload = std::move(outcome->reply);", "")
    ],
}


def mutate_sources(source_directory, edits):
    """Return the content of each file in `edits` with its edits applied, by path."""
    contents = {}
    for name, text, replacement in edits:
        path = source_directory / "src" / name
        pattern = r"\s+".join(re.escape(word) for word in text.split())
        content = contents.get(path) or path.read_text()
        contents[path], count = re.subn(pattern, lambda _: replacement, content)
        if count != 1:
            raise ValueError(f"{path} contains {count} matches of {text!r}, expected 1")
    return contents


def write_files(contents):
    for path, content in contents.items():
        path.write_text(content)


def run_program(*command):
    return subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def build_target(build_directory, target, job_count):
    result = run_program(
        "cmake", "--build", build_directory, f"--parallel={job_count}", "--target", target
    )
    if result.returncode != 0:
        sys.exit(result.stdout)


def find_simulation_failure(build_directory, job_count):
    build_target(build_directory, "holdfast_simulate", job_count)
    program = build_directory / "tests/simulation/holdfast_simulate"
    runs = [("overlapping", SEED_COUNTS[0]), ("no-standby", 20), ("overlapping", SEED_COUNTS[1])]
    for scenario, seed_count in runs:
        result = run_program(
            program, f"--scenario={scenario}", f"--count={seed_count}", f"--jobs={job_count}"
        )
        if result.returncode != 0:
            messages = re.findall(
                r"(?:^seed \d+: |invariant violated: )(.{1,70})", result.stdout, re.M
            )
            kinds = Counter(re.sub(r"\d+", "N", message) for message in messages)
            summary = re.search(r"\d+ of \d+ seeds", result.stdout).group()
            return f"{summary} ({scenario}): {kinds.most_common(1)[0][0]}"
    return None


def find_unit_test_failure(build_directory, job_count):
    for test in UNIT_TESTS:
        build_target(build_directory, Path(test).name, job_count)
        result = run_program(build_directory / "tests" / test, "--gtest_fail_fast")
        if result.returncode != 0:
            name = re.search(r"\[  FAILED  \] (\S+)", result.stdout)
            return f"unit test {name.group(1) if name else test}"
    return None


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("work_directory", type=Path, help="receives the copy and its build")
    parser.add_argument(
        "rule_pattern", nargs="?", default="", help="a regular expression that selects rules"
    )
    parser.add_argument(
        "--jobs", type=int, default=4, help="parallel compilations and seeds (default: 4)"
    )
    parser.add_argument(
        "--unit-tests-only", action="store_true", help="skip the simulation's random seeds"
    )
    arguments = parser.parse_args()
    if arguments.jobs < 1:
        parser.error(f"--jobs is {arguments.jobs}, expected at least 1")
    arguments.rules = [rule for rule in MUTATIONS if re.search(arguments.rule_pattern, rule)]
    if not arguments.rules:
        parser.error(f"rule_pattern {arguments.rule_pattern!r} matches no rule")
    return arguments


def main():
    arguments = parse_arguments()
    source_directory = arguments.work_directory.resolve() / "source"
    build_directory = source_directory / "build"
    source_directory.mkdir(parents=True, exist_ok=True)
    entries = ["CMakeLists.txt", "bench", "cmake", "src", "tests"]
    subprocess.run(["cp", "--recursive", *entries, source_directory], cwd=REPOSITORY, check=True)
    subprocess.run(
        ["cmake", "-S", source_directory, "-B", build_directory, "-G", "Ninja", "--log-level=ERROR"]
        + ["-DCMAKE_CXX_FLAGS=-w"],
        check=True,
    )

    def find_failure():
        if not arguments.unit_tests_only:
            if failure := find_simulation_failure(build_directory, arguments.jobs):
                return failure
        return find_unit_test_failure(build_directory, arguments.jobs)

    if failure := find_failure():
        sys.exit(f"the unchanged sources fail: {failure}")
    missed_count = 0
    for rule in arguments.rules:
        mutated_contents = mutate_sources(source_directory, MUTATIONS[rule])
        original_contents = {path: path.read_text() for path in mutated_contents}
        write_files(mutated_contents)
        failure = find_failure()
        write_files(original_contents)
        missed_count += failure is None
        print(f"| {rule} | {failure or 'NOT CAUGHT'} |", flush=True)
    return 1 if missed_count else 0


if __name__ == "__main__":
    sys.exit(main())
