// The libFuzzer program for all targets. libFuzzer ignores options that start with two dashes.
//
//   holdfast_fuzz                                  lists the targets
//   holdfast_fuzz --target=NAME --export=DIRECTORY writes DIRECTORY/corpus and DIRECTORY/dictionary
//   holdfast_fuzz --target=NAME ARGUMENT...        runs libFuzzer

#include <fmt/format.h>
#include <fmt/os.h>

#include <algorithm>
#include <cstdint>
#include <cstdlib>
#include <filesystem>
#include <memory>
#include <span>

#include "fuzz/fuzz_target.h"
#include "fuzz/mutator.h"

namespace {

using holdfast::fuzz::FuzzTarget;
using holdfast::fuzz::get_all_targets;

const FuzzTarget* selected_target = nullptr;
std::unique_ptr<holdfast::fuzz::Mutator> mutator;

std::string_view find_option(std::span<char*> arguments, std::string_view prefix) {
  for (const std::string_view argument : arguments) {
    if (argument.starts_with(prefix)) return argument.substr(prefix.size());
  }
  return {};
}

void export_seeds_and_dictionary(const FuzzTarget& target, const std::filesystem::path& directory) {
  std::filesystem::create_directories(directory / "corpus");
  std::size_t seed_count = 0;
  for (const std::string& seed : target.make_seeds()) {
    fmt::output_file(fmt::format("{}/corpus/seed-{}", directory.string(), ++seed_count))
        .print("{}", seed);
  }
  holdfast::fuzz::Strings entries = target.make_dictionary();
  entries.emplace_back(holdfast::fuzz::kSeparator);
  auto dictionary = fmt::output_file((directory / "dictionary").string());
  for (const std::string& entry : entries) {
    const std::vector<std::uint8_t> bytes(entry.begin(), entry.end());
    dictionary.print("\"\\x{:02x}\"\n", fmt::join(bytes, "\\x"));
  }
}

}  // namespace

// libFuzzer defines the names and the signatures.
// NOLINTBEGIN(readability-identifier-naming,readability-non-const-parameter)
extern "C" {

std::size_t LLVMFuzzerMutate(std::uint8_t* data, std::size_t size, std::size_t max_size);

int LLVMFuzzerInitialize(int* argument_count, char*** argument_values) {
  const std::span<char*> arguments(*argument_values, *argument_count);
  const std::string_view name = find_option(arguments, "--target=");
  const auto target = std::ranges::find(get_all_targets(), name, &FuzzTarget::name);
  if (target == get_all_targets().end()) {
    if (!name.empty()) fmt::print(stderr, "Target \"{}\" does not exist. The targets are:\n", name);
    for (const FuzzTarget& other : get_all_targets()) fmt::print("{}\n", other.name);
    std::exit(name.empty() ? EXIT_SUCCESS : EXIT_FAILURE);
  }
  if (const std::string_view directory = find_option(arguments, "--export="); !directory.empty()) {
    export_seeds_and_dictionary(*target, directory);
    std::exit(EXIT_SUCCESS);
  }
  selected_target = &*target;
  mutator = std::make_unique<holdfast::fuzz::Mutator>(*target);
  return 0;
}

int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  selected_target->run_input({reinterpret_cast<const char*>(data), size});
  return 0;
}

std::size_t LLVMFuzzerCustomMutator(std::uint8_t* data, std::size_t size, std::size_t max_size,
                                    unsigned int seed) {
  if (seed % 2 == 0) return LLVMFuzzerMutate(data, size, max_size);
  holdfast::testing::SeededRandom random(seed);
  std::string input(data, data + size);
  mutator->mutate_input(input, random);
  return input.copy(reinterpret_cast<char*>(data), max_size);
}
}
// NOLINTEND(readability-identifier-naming,readability-non-const-parameter)
