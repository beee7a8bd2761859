#pragma once

#include <CLI/App.hpp>

namespace holdfast::cli {

// Adds the subcommands of `pair` and `pool`.
void add_fleet_commands(CLI::App& parent);

}  // namespace holdfast::cli
