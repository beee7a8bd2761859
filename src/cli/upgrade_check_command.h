#pragma once

#include "cli/command.h"

namespace holdfast::cli {

// Adds `check-upgrade`.
void add_upgrade_check_command(CLI::App& parent);

}  // namespace holdfast::cli
