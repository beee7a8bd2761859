#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

namespace holdfast::cli {

enum class OptionKind {
  kScalar,
  kPath,  // In a file, a relative path is relative to that file's directory.
  kList,  // A repeated flag, or a TOML array.
};

// One option of a command: the flag --data-dir, and the TOML key data_dir.
struct OptionDefinition {
  std::string key;
  std::string value_name;
  std::string description;
  OptionKind kind = OptionKind::kScalar;
  bool is_required = false;
  // Called for each value. Throws a std::exception that describes an invalid one.
  std::function<void(const std::string&)> apply_value;
  // Optional. Called after the last value, and throws if the values are invalid together.
  std::function<void()> check_values;

  [[nodiscard]] std::string get_flag() const;
};

// The values on the command line, by OptionDefinition::key.
using FlagValues = std::map<std::string, std::vector<std::string>>;

// Applies each option from `flag_values`, or else from the TOML file `config_path`. Throws
// std::runtime_error, naming the flag or the file and line, for an unknown key, an invalid value
// or a missing required option. Returns the values of every key.
FlagValues apply_options(const std::vector<OptionDefinition>& definitions,
                         const FlagValues& flag_values,
                         const std::optional<std::filesystem::path>& config_path);

}  // namespace holdfast::cli
