"""Breaks each safety rule in a copy of the sources, and runs the test or seed that detects it.

mutation_checks.json names that check. If it no longer fails, other tests and seeds are searched.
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
from functools import cache
from pathlib import Path

from mutations import MUTATIONS, mutate_sources

REPOSITORY = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = REPOSITORY / "build"
RECORD_PATH = Path(__file__).with_name("mutation_checks.json")
SIMULATOR = "tests/simulation/holdfast_simulate"
UNIT_TEST_PATHS = (
    "tests/unit/failover/failover_test",
    "tests/unit/replication/replication_test",
    "tests/unit/client/client_test",
    "tests/simulation/suite/simulation_test",
    "tests/unit/engine/engine_test",
    "tests/unit/storage/storage_test",
)
UNIT_TESTS = {Path(path).name: path for path in UNIT_TEST_PATHS}
# The simulator runs the seeds of these suites.
SCRIPTED_TEST_FILTER = "-SimulationTest.*:CoverageTest.*"
TEST_TIMEOUT_S = 180  # A mutant may never end.
# Concurrent clusters would miss their time bounds, which would count as catching a mutant.
CLUSTER_LOCK = threading.Lock()


def run_program(*command, **options):
    return subprocess.run(
        command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, errors="replace", **options
    )


def run_test_program(*command):
    return run_program("timeout", "--signal=KILL", str(TEST_TIMEOUT_S), *command)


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
            elif arguments[1:2] in (["qc"], ["qcT"]):  # The options of ar.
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


def check_seeds(mutant, scenario, first_seed, last_seed=None):
    program = mutant.build_program(SIMULATOR)
    for seed in range(int(first_seed), int(last_seed or first_seed) + 1):
        if run_test_program(program, f"--scenario={scenario}", f"--seed={seed}").returncode != 0:
            return f"seeds {scenario} {seed}"
    return None


def check_unit_tests(mutant, program_name, test_filter=SCRIPTED_TEST_FILTER):
    program = mutant.build_program(UNIT_TESTS[program_name])
    result = run_test_program(program, "--gtest_fail_fast", f"--gtest_filter={test_filter}")
    if result.returncode == 0:
        return None
    names = re.findall(r"\[  FAILED  \] (\S+\.[\w/]+)", result.stdout)
    names = names or re.findall(r"\[ RUN      \] (\S+)", result.stdout)
    return f"unit {program_name} {names[-1]}"


def check_processes(mutant, test_id):
    environment = {**os.environ, "HOLDFAST_PROGRAM": str(mutant.build_program("holdfast"))}
    with CLUSTER_LOCK:
        result = run_program(
            sys.executable, "-m", "pytest", "--exitfirst", test_id, env=environment, cwd=REPOSITORY
        )
    if result.returncode == 0:
        return None
    failed_id = re.search(r"^(?:FAILED|ERROR) (\S+::\S+)", result.stdout, re.M)
    if not failed_id:
        raise RuntimeError(result.stdout)
    return f"pytest {failed_id.group(1)}"


# A check is a key of this table and that function's arguments, separated by spaces. The function
# returns the narrowest check that failed, which is one seed or one test, or None.
CHECK_FUNCTIONS = {"seeds": check_seeds, "unit": check_unit_tests, "pytest": check_processes}
# In the order in which a search tries them.
SEARCHED_CHECKS = [
    *(f"unit {name}" for name in UNIT_TESTS),
    "seeds overlapping 1 60",
    *(
        f"seeds {scenario} 1 20"
        for scenario in "no-standby switchover single stepwise primary-crash restores".split()
    ),
    "pytest tests/fault/test_workers.py",
    "seeds overlapping 61 1500",
]


def find_failure(edits, checks):
    """Return the first seed or test of `checks` that fails with `edits`, or None."""
    with tempfile.TemporaryDirectory(prefix="mutant-", dir=BUILD_DIRECTORY) as directory:
        mutant = Mutant(Path(directory), edits)
        for kind, *arguments in map(str.split, checks):
            if failed_check := CHECK_FUNCTIONS[kind](mutant, *arguments):
                return failed_check
    return None


def find_detecting_check(rule, recorded_check):
    """Return a check that passes with `rule` and fails without it, or raise RuntimeError."""
    check = find_failure(MUTATIONS[rule], filter(None, [recorded_check, *SEARCHED_CHECKS]))
    if check is None:
        raise RuntimeError("no check fails without this rule")
    if find_failure([], [check]):
        raise RuntimeError(f"{check!r} also fails on the unchanged sources")
    return check


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "rule_pattern", nargs="?", default="", help="a regular expression that selects rules"
    )
    parser.add_argument("--jobs", type=int, default=4, help="parallel mutants (default: 4)")
    parser.add_argument("--record", action="store_true", help=f"update {RECORD_PATH.name}")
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
    recorded_checks = json.loads(RECORD_PATH.read_text())
    checks_by_rule = {rule: recorded_checks.get(rule) for rule in MUTATIONS}
    for rule in arguments.rules:
        mutate_sources(REPOSITORY, MUTATIONS[rule])  # Fails early if an edit is outdated.
    run_build_step("ninja", f"-j{arguments.jobs}", "holdfast", SIMULATOR, *UNIT_TESTS.values())

    def check_rule(rule):
        start_time = time.monotonic()
        try:
            checks_by_rule[rule] = find_detecting_check(rule, checks_by_rule[rule])
        except RuntimeError as error:
            print(f"FAILED {rule}: {error}", flush=True)
            return False
        print(f"{rule}: {checks_by_rule[rule]} ({time.monotonic() - start_time:.0f} s)", flush=True)
        return True

    with ThreadPoolExecutor(arguments.jobs) as executor:
        failure_count = list(executor.map(check_rule, arguments.rules)).count(False)
    if arguments.record:
        RECORD_PATH.write_text(json.dumps(checks_by_rule, indent=2) + "\n")
    print(f"mutations: {len(arguments.rules) - failure_count} passed, {failure_count} failed")
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())
