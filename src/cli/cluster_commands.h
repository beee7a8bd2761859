#pragma once

#include "cli/command.h"

namespace holdfast::cli {

// Adds `holdfast cluster start`, `status` and `stop`.
void add_cluster_commands(CLI::App& parent);

}  // namespace holdfast::cli
