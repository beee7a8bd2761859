#pragma once

namespace holdfast::cli {

// Runs the holdfast command. Returns 0 on success, 2 for a usage error, and otherwise 1.
int run_command_line(int argument_count, char** arguments);

}  // namespace holdfast::cli
