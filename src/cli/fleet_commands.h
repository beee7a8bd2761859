#pragma once

#include <CLI/App.hpp>

namespace holdfast::cli {

// Adds `pair create`, `pair list`, `pool list` and `pool remove`.
void add_fleet_commands(CLI::App& parent);

}  // namespace holdfast::cli
