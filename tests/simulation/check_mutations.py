"""Breaks each safety rule in a copy of the sources, and prints which check catches it.

Exits with 1 if a broken rule passes the simulation, the unit tests and those of real threads.
A mutant compiles only the objects that its edits affect, and takes the others from build/.
"""

import argparse
import json
import os
import re
import shlex
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from functools import cache, partial
from pathlib import Path

from mutations import MUTATIONS, mutate_sources

REPOSITORY = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = REPOSITORY / "build"
SIMULATOR = "tests/simulation/holdfast_simulate"
UNIT_TESTS = (
    "tests/unit/failover/failover_test",
    "tests/unit/replication/replication_test",
    "tests/unit/client/client_test",
    "tests/simulation/suite/simulation_test",
    "tests/unit/engine/engine_test",
    "tests/unit/storage/storage_test",
)
# The simulator runs the seeds of these suites.
SCRIPTED_TEST_FILTER = "--gtest_filter=-SimulationTest.*:CoverageTest.*"
TEST_TIMEOUT_S = 180  # A mutant may never end.
# Concurrent clusters would miss their time bounds, which would count as catching a mutant.
CLUSTER_LOCK = threading.Lock()


def run_program(*command, **options):
    return subprocess.run(
        command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, errors="replace", **options
    )


def run_build_step(*command):
    result = run_program(*command, cwd=BUILD_DIRECTORY)
    if result.returncode != 0:
        raise RuntimeError(result.stdout)
    return result.stdout


@cache
def list_build_commands(program):
    """Return the commands that build `program`, in their order, by output file."""
    commands = {}
    for line in run_build_step("ninja", "-t", "commands", program).splitlines():
        for arguments in map(shlex.split, line.split(" && ")):
            if "-o" in arguments:
                commands[arguments[arguments.index("-o") + 1]] = arguments
            elif arguments[1:2] == ["qc"]:  # The options of ar.
                commands[arguments[2]] = arguments
    return commands


@cache
def list_dependencies():
    """Return the set of source files that each object was compiled from."""
    dependencies = {}
    for block in run_build_step("ninja", "-t", "deps").strip().split("\n\n"):
        heading, *paths = block.split("\n    ")
        dependencies[heading.partition(":")[0]] = {
            os.path.normpath(BUILD_DIRECTORY / path) for path in paths if "/src/" in path
        }
    return dependencies


class Mutant:
    """The sources with `edits` applied, and the programs built from them, in `directory`."""

    def __init__(self, directory, edits):
        self.directory = directory
        self.edited_paths = {str(REPOSITORY / "src" / name) for name, _, _ in edits}
        self.rebuilt_names = set()
        shutil.copytree(REPOSITORY / "src", directory / "src")
        for path, content in mutate_sources(directory, edits).items():
            path.write_text(content)

    def redirect_argument(self, argument):
        if argument.removesuffix(".d") in self.rebuilt_names:
            return self.directory / argument
        return argument.replace(str(REPOSITORY / "src"), str(self.directory / "src"))

    def build_program(self, program):
        """Repeat each step whose inputs the edits affect, and return the program's path."""
        for name, arguments in list_build_commands(program).items():
            has_edited_source = self.edited_paths & list_dependencies().get(name, set())
            has_rebuilt_input = self.rebuilt_names.intersection(arguments)
            if name not in self.rebuilt_names and (has_edited_source or has_rebuilt_input):
                self.rebuilt_names.add(name)
                (self.directory / name).parent.mkdir(parents=True, exist_ok=True)
                options = ["-w", "-O1", "-g0"] if has_edited_source else []
                run_build_step(*map(self.redirect_argument, arguments), *options)
        return (self.directory if program in self.rebuilt_names else BUILD_DIRECTORY) / program


def find_simulation_failure(scenario, seeds, mutant):
    program = mutant.build_program(SIMULATOR)
    for seed in seeds:
        result = run_program(
            program, f"--scenario={scenario}", f"--seed={seed}", timeout=TEST_TIMEOUT_S
        )
        if result.returncode != 0:
            message = re.search(
                r"(?:^seed \d+: |invariant violated: )(.{1,70})", result.stdout, re.M
            )
            return f"seed {seed}: {message.group(1) if message else 'crash'}"
    return None


def find_unit_test_failure(test, mutant):
    result = run_program(
        mutant.build_program(test),
        "--gtest_fail_fast",
        SCRIPTED_TEST_FILTER,
        timeout=TEST_TIMEOUT_S,
    )
    if result.returncode == 0:
        return None
    names = re.findall(r"\[  FAILED  \] (\S+\.[\w/]+)", result.stdout)
    return (names or re.findall(r"\[ RUN      \] (\S+)", result.stdout))[-1]


def find_thread_test_failure(mutant):
    environment = {**os.environ, "HOLDFAST_PROGRAM": str(mutant.build_program("holdfast"))}
    test_path = REPOSITORY / "tests/fault/test_workers.py"
    with CLUSTER_LOCK:
        result = run_program(
            sys.executable, "-m", "pytest", "--exitfirst", test_path, env=environment
        )
    if result.returncode == 0:
        return None
    name = re.search(r"^(?:FAILED|ERROR) \S+::(\S+)", result.stdout, re.M)
    if not name:
        raise RuntimeError(result.stdout)
    return name.group(1)


# In the order in which they run.
CHECKS = {
    "overlapping": partial(find_simulation_failure, "overlapping", range(1, 61)),
    "no-standby": partial(find_simulation_failure, "no-standby", range(1, 21)),
    **{Path(test).name: partial(find_unit_test_failure, test) for test in UNIT_TESTS},
    **{
        scenario: partial(find_simulation_failure, scenario, range(1, 21))
        for scenario in ("switchover", "single", "stepwise", "primary-crash", "restores")
    },
    "test_workers.py": find_thread_test_failure,
    **{
        f"overlapping from {seed}": partial(
            find_simulation_failure, "overlapping", range(seed, seed + 240)
        )
        for seed in range(61, 1501, 240)
    },
}


def find_failure(work_directory, edits, check_names):
    """Return the name of the first check that fails with `edits` and its message, or None."""
    with tempfile.TemporaryDirectory(dir=work_directory) as directory:
        mutant = Mutant(Path(directory), edits)
        for name in check_names:
            try:
                if message := CHECKS[name](mutant):
                    return name, message
            except subprocess.TimeoutExpired:
                return name, f"no result within {TEST_TIMEOUT_S} s"
    return None


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "work_directory",
        type=Path,
        help="receives the mutants, and records each rule's check, which the next run tries first",
    )
    parser.add_argument(
        "rule_pattern", nargs="?", default="", help="a regular expression that selects rules"
    )
    parser.add_argument("--jobs", type=int, default=4, help="parallel mutants (default: 4)")
    arguments = parser.parse_args()
    if arguments.jobs < 1:
        parser.error(f"--jobs is {arguments.jobs}, expected at least 1")
    arguments.rules = [rule for rule in MUTATIONS if re.search(arguments.rule_pattern, rule)]
    if not arguments.rules:
        parser.error(f"rule_pattern {arguments.rule_pattern!r} matches no rule")
    if not (BUILD_DIRECTORY / "build.ninja").exists():
        parser.error(f"{BUILD_DIRECTORY} is not configured: run cmake -S . -B build -G Ninja")
    return arguments


def main():
    arguments = parse_arguments()
    work_directory = arguments.work_directory.resolve()
    work_directory.mkdir(parents=True, exist_ok=True)
    record_path = work_directory / "checks_by_rule.json"
    checks_by_rule = json.loads(record_path.read_text()) if record_path.exists() else {}
    for rule in arguments.rules:
        mutate_sources(REPOSITORY, MUTATIONS[rule])  # Fails early if an edit is outdated.
    run_build_step("ninja", f"-j{arguments.jobs}", "holdfast", SIMULATOR, *UNIT_TESTS)

    def check_rule(rule):
        start_time = time.monotonic()
        check_names = sorted(CHECKS, key=lambda name: name != checks_by_rule.get(rule))
        try:
            failure = find_failure(work_directory, MUTATIONS[rule], check_names)
        except RuntimeError as error:
            print(f"| {rule} | NOT CHECKED |\n{error}", flush=True)
            return False
        outcome = ", ".join(failure) if failure else "NOT CAUGHT"
        print(f"| {rule} | {outcome} | {time.monotonic() - start_time:.0f} s |", flush=True)
        checks_by_rule[rule] = failure and failure[0]
        return failure is not None

    def check_unchanged_sources(check_name):
        if failure := find_failure(work_directory, [], [check_name]):
            print(f"THE UNCHANGED SOURCES FAIL: {', '.join(failure)}", flush=True)
        return failure is None

    with ThreadPoolExecutor(arguments.jobs) as executor:
        futures = [executor.submit(check_rule, rule) for rule in arguments.rules]
        futures += [executor.submit(check_unchanged_sources, name) for name in CHECKS]
    record_path.write_text(json.dumps(checks_by_rule, indent=2))
    return 0 if all([future.result() for future in futures]) else 1


if __name__ == "__main__":
    sys.exit(main())
