#pragma once

#include <cstddef>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

namespace holdfast::fuzz {

using Strings = std::vector<std::string>;

// Separates the parts of an input that holds several messages or values.
inline constexpr std::string_view kSeparator = "\n~";

struct FuzzTarget {
  std::string_view name;
  // Returns if the product accepts `input` or rejects it with the documented exception type.
  // Throws or aborts otherwise.
  void (*run_input)(std::string_view input);
  // Seeds come from the product's encoders where possible, so that they follow format changes.
  Strings (*make_seeds)();
  Strings (*make_dictionary)() = [] { return Strings{}; };
  // The number of mutated inputs that ctest runs.
  std::size_t quick_input_count = 20'000;
};

std::vector<FuzzTarget> make_protocol_targets();
std::vector<FuzzTarget> make_storage_targets();
std::vector<FuzzTarget> make_value_targets();
std::vector<FuzzTarget> make_tree_targets();
std::vector<FuzzTarget> make_catalog_targets();
std::vector<FuzzTarget> make_engine_targets();
std::vector<FuzzTarget> make_mirror_targets();
std::vector<FuzzTarget> make_logical_targets();
std::vector<FuzzTarget> make_routing_targets();
const std::vector<FuzzTarget>& get_all_targets();

class PropertyViolation : public std::logic_error {
 public:
  using std::logic_error::logic_error;
};

// Throws PropertyViolation with `description` unless `is_satisfied`.
void check_property(bool is_satisfied, std::string_view description);
// Throws PropertyViolation with `description` and both strings unless they are equal.
void check_equal(std::string_view actual, std::string_view expected, std::string_view description);

// Returns whether `action` returned, and false if it threw an `Expected`.
template <typename Expected, typename Action>
bool run_allowing(const Action& action) {
  try {
    action();
    return true;
  } catch (const Expected&) {
    return false;
  }
}

// Removes and returns the first byte of `input`, or returns 0 if it is empty.
std::size_t take_byte(std::string_view& input);
std::vector<std::string_view> split_parts(std::string_view input);
std::string join_parts(const Strings& parts);
// Returns the lines of tests/fuzz/seeds/`file_name`, without empty ones and "--" comments.
Strings read_seed_lines(std::string_view file_name);

}  // namespace holdfast::fuzz
