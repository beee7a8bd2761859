#pragma once

// What a process tells its peers when its event loop cannot (see journal/long-steps.md).

#include <array>
#include <variant>

namespace holdfast {

// Identifies a task's work to other processes.
using TaskLabel = std::array<char, 16>;

// The event loop is in a long step and is making progress, so its silence is no sign of failure.
struct BusyNotice {};

// The process is ending because of a fault in the task with this label.
struct CrashNotice {
  TaskLabel label{};
};

// The messages of a connection after Connection::enable_notices().
template <typename Message>
using NoticeOrMessage = std::variant<BusyNotice, CrashNotice, Message>;

}  // namespace holdfast
