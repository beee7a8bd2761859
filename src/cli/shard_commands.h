#pragma once

#include <CLI/App.hpp>

namespace holdfast::cli {

// Adds `shard` to `program`, and add-pair, drain-pair and rebalance to its command `database`.
void add_shard_commands(CLI::App& program, CLI::App& database);

}  // namespace holdfast::cli
