#include "fuzz/fuzz_target.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <fstream>

namespace holdfast::fuzz {

const std::vector<FuzzTarget>& get_all_targets() {
  static const std::vector<FuzzTarget> kTargets = [] {
    std::vector<FuzzTarget> targets;
    for (const auto& group :
         {make_protocol_targets(), make_storage_targets(), make_value_targets(),
          make_tree_targets(), make_catalog_targets(), make_engine_targets(), make_mirror_targets(),
          make_logical_targets(), make_routing_targets()}) {
      targets.insert(targets.end(), group.begin(), group.end());
    }
    return targets;
  }();
  return kTargets;
}

void check_property(bool is_satisfied, std::string_view description) {
  if (!is_satisfied) throw PropertyViolation(fmt::format("violated: {}", description));
}

void check_equal(std::string_view actual, std::string_view expected, std::string_view description) {
  if (actual == expected) return;
  throw PropertyViolation(fmt::format(R"(violated: {}: got "{}", expected "{}")", description,
                                      absl::CHexEscape(std::string(actual)),
                                      absl::CHexEscape(std::string(expected))));
}

std::size_t take_byte(std::string_view& input) {
  if (input.empty()) return 0;
  const auto byte = static_cast<unsigned char>(input.front());
  input.remove_prefix(1);
  return byte;
}

std::vector<std::string_view> split_parts(std::string_view input) {
  std::vector<std::string_view> parts;
  for (std::size_t end = 0; (end = input.find(kSeparator)) != std::string_view::npos;) {
    parts.push_back(input.substr(0, end));
    input.remove_prefix(end + kSeparator.size());
  }
  parts.push_back(input);
  return parts;
}

std::string join_parts(const Strings& parts) {
  return fmt::format("{}", fmt::join(parts, kSeparator));
}

Strings read_seed_lines(std::string_view file_name) {
  const std::string path = fmt::format("{}/{}", HOLDFAST_FUZZ_SEED_DIRECTORY, file_name);
  std::ifstream file(path);
  if (!file) throw std::runtime_error("could not open " + path);
  Strings lines;
  for (std::string line; std::getline(file, line);) {
    if (!line.empty() && !line.starts_with("--")) lines.push_back(line);
  }
  return lines;
}

}  // namespace holdfast::fuzz
