// Runs a range of simulation seeds, each in its own process so that a crash names its seed.

#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <cstring>
#include <map>
#include <system_error>

#include "simulation/simulation.h"

namespace holdfast::testing {
namespace {

constexpr unsigned kSeedTimeoutSeconds = 300;

// In memory that the child processes share.
struct Totals {
  std::atomic<std::uint64_t> commit_count;
  std::atomic<std::uint64_t> refusal_count;
  std::array<std::atomic<std::uint64_t>, kCoveragePoints.size()> coverage_counts;
};

// Returns the exit code.
int run_seed(const SimulationOptions& options, Totals& totals) {
  const SimulationResult result = run_simulation(options);
  totals.commit_count += result.commit_count;
  totals.refusal_count += result.refusal_count;
  for (std::size_t index = 0; index < kCoveragePoints.size(); ++index) {
    totals.coverage_counts.at(index) += result.coverage_counts.at(index);
  }
  for (const std::string& violation : result.violations) {
    fmt::print(stderr, "seed {}: {}\n", options.seed, violation);
  }
  return result.violations.empty() ? 0 : 1;
}

// Returns the number of seeds that failed.
std::uint64_t run_seeds(SimulationOptions options, std::uint64_t seed_count, std::size_t job_count,
                        Totals& totals) {
  const std::uint64_t end_seed = options.seed + seed_count;
  std::uint64_t failure_count = 0;
  std::map<pid_t, std::uint64_t> seeds_by_process;
  while (options.seed < end_seed || !seeds_by_process.empty()) {
    if (options.seed < end_seed && seeds_by_process.size() < job_count) {
      const pid_t process_id = fork();
      if (process_id < 0) throw std::system_error(errno, std::generic_category(), "fork");
      if (process_id == 0) {
        alarm(kSeedTimeoutSeconds);
        _exit(run_seed(options, totals));
      }
      seeds_by_process[process_id] = options.seed++;
      continue;
    }
    int status = 0;
    const std::uint64_t seed = seeds_by_process.extract(wait(&status)).mapped();
    if (WIFSIGNALED(status)) fmt::print(stderr, "seed {}: {}\n", seed, strsignal(WTERMSIG(status)));
    if (status != 0) ++failure_count;
  }
  return failure_count;
}

int run_command(int argument_count, char** arguments) {
  const std::map<std::string, Scenario> scenarios = {
      {"primary-crash", Scenario::kPrimaryCrash},
      {"single", Scenario::kSingleFaults},
      {"stepwise", Scenario::kStepwiseFailures},
      {"lasting", Scenario::kLastingFaults},
      {"no-standby", Scenario::kNoStandby},
      {"switchover", Scenario::kSwitchovers},
      {"restores", Scenario::kRestores},
      {"degraded", Scenario::kDegradedLinks},
      {"random-policy", Scenario::kRandomPolicy},
      {"journey-takeovers", Scenario::kJourneyTakeovers},
      {"journey-faults", Scenario::kJourneyFaults},
      {"move-takeovers", Scenario::kMoveTakeovers},
      {"move-faults", Scenario::kMoveFaults},
      {"lossy", Scenario::kPacketLoss},
      {"overlapping", Scenario::kOverlappingFaults}};
  SimulationOptions options{.seed = 1};
  std::string scenario_name = "overlapping";
  std::uint64_t seed_count = 1;
  std::size_t job_count = 1;
  CLI::App app("Runs the deterministic simulation of a pair under faults.");
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", options.seed, "First seed");
  app.add_option("--count", seed_count, "Number of consecutive seeds");
  app.add_option("--jobs", job_count, "Seeds to run at once")->check(CLI::PositiveNumber);
  app.add_option("--scenario", scenario_name, "Faults to inject")->check(CLI::IsMember(scenarios));
  app.add_flag("--log", options.should_print_log, "Print node logs, faults and statements");
  CLI11_PARSE(app, argument_count, arguments);
  options.scenario = scenarios.at(scenario_name);

  void* memory =
      mmap(nullptr, sizeof(Totals), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (memory == MAP_FAILED) throw std::system_error(errno, std::generic_category(), "mmap");
  Totals& totals = *new (memory) Totals{};
  // A single seed runs in this process, for a debugger.
  const std::uint64_t failure_count = seed_count == 1
                                          ? run_seed(options, totals)
                                          : run_seeds(options, seed_count, job_count, totals);
  for (std::size_t index = 0; index < kCoveragePoints.size(); ++index) {
    fmt::print("{:>10}  {}\n", totals.coverage_counts.at(index).load(),
               kCoveragePoints.at(index).name);
  }
  fmt::print("{} of {} seeds failed; {} commits, {} refusals\n", failure_count, seed_count,
             totals.commit_count.load(), totals.refusal_count.load());
  return failure_count == 0 ? 0 : 1;
}

}  // namespace
}  // namespace holdfast::testing

int main(int argument_count, char** arguments) {
  return holdfast::testing::run_command(argument_count, arguments);
}
