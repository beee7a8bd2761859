// Runs each fuzz target on its seeds and on a fixed sequence of mutations of them.
// HOLDFAST_FUZZ_SCALE multiplies the number of mutations.

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>

#include "fuzz/fuzz_target.h"
#include "fuzz/mutator.h"

namespace holdfast::fuzz {
namespace {

std::string input_description;

void print_input_description(int) {
  std::ignore = write(STDERR_FILENO, input_description.data(), input_description.size());
}

void run_input(const FuzzTarget& target, const std::string& input) {
  input_description = "The input was \"" + absl::CHexEscape(input) + "\"\n";
  EXPECT_NO_THROW(target.run_input(input)) << input_description;
}

class FuzzTest : public ::testing::TestWithParam<std::size_t> {};

TEST_P(FuzzTest, SeedsAndMutationsSatisfyTheProperties) {
  const FuzzTarget& target = get_all_targets()[GetParam()];
  const Mutator mutator(target);
  const Strings& seeds = mutator.get_seeds();
  ASSERT_FALSE(seeds.empty());
  std::signal(SIGABRT, print_input_description);
  for (const std::string& seed : seeds) run_input(target, seed);

  const char* scale = std::getenv("HOLDFAST_FUZZ_SCALE");
  const std::size_t input_count = target.quick_input_count * (scale ? std::stoul(scale) : 1);
  testing::SeededRandom random(1);
  for (std::size_t index = 0; index < input_count && !HasFailure(); ++index) {
    std::string input = seeds[random.generate_below(seeds.size())];
    for (auto count = random.generate_between(1, 3); count > 0; --count) {
      mutator.mutate_input(input, random);
    }
    run_input(target, input);
  }
}

INSTANTIATE_TEST_SUITE_P(Targets, FuzzTest,
                         ::testing::Range<std::size_t>(0, get_all_targets().size()),
                         [](const auto& parameter) {
                           return std::string(get_all_targets()[parameter.param].name);
                         });

}  // namespace
}  // namespace holdfast::fuzz
