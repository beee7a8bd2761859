#pragma once

#include <CLI/App.hpp>

namespace holdfast::cli {

void add_switchover_command(CLI::App& parent);

}  // namespace holdfast::cli
