#pragma once

#include <CLI/App.hpp>
#include <functional>
#include <string>
#include <vector>

#include "cli/option_set.h"

namespace holdfast::cli {

using ConfigPathGetter = std::function<std::optional<std::filesystem::path>()>;

// Returns the values that the parsed `command` has for `definitions`.
FlagValues get_flag_values(const CLI::App& command,
                           const std::vector<OptionDefinition>& definitions);

// Adds a command whose options are `definitions`. They are applied before `run_command` is called,
// from the flags and from the file that `get_config_path`, if set, returns after parsing.
CLI::App& add_command(CLI::App& parent, const std::string& name, const std::string& description,
                      std::vector<OptionDefinition> definitions, std::function<void()> run_command,
                      ConfigPathGetter get_config_path = {});

}  // namespace holdfast::cli
