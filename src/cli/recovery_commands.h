#pragma once

#include "cli/command.h"

namespace holdfast::cli {

// Adds `promote` and `confirm-recovery`, for a pair that cannot recover by itself.
void add_recovery_commands(CLI::App& parent);

}  // namespace holdfast::cli
