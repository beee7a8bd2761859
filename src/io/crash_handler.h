#pragma once

#include <exception>

#include <csignal>

namespace holdfast {

// Ends the process if the receiving thread runs a labelled task, and is otherwise ignored.
inline constexpr int kStuckTaskSignal = SIGXCPU;

// From now on, a fatal signal on a thread that runs a labelled task broadcasts a CrashNotice before
// the signal's previous action ends the process.
void install_crash_handler();

// Gives the calling thread a stack on which the handler can run after a stack overflow. Idempotent.
void install_signal_stack();

// Logs `failure` and aborts. In a scheduler's failure handler, that names the failed task.
[[noreturn]] void abort_with_exception(const std::exception_ptr& failure);

}  // namespace holdfast
