#pragma once

#include <CLI/App.hpp>

namespace holdfast::cli {

// Adds `promote`, which prints and with --force executes failover/forced_promotion.h.
void add_promote_command(CLI::App& parent);

}  // namespace holdfast::cli
