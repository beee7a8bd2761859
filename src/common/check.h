#pragma once

namespace holdfast {

[[noreturn]] void abort_on_failed_check(const char* condition, const char* file, int line);

}  // namespace holdfast

// Aborts the process if an internal invariant is violated. Active in every build type.
// Never use it on input from a client, a peer or a file.
#define HOLDFAST_CHECK(condition)                    \
  (__builtin_expect(static_cast<bool>(condition), 1) \
       ? void()                                      \
       : ::holdfast::abort_on_failed_check(#condition, __FILE__, __LINE__))

#define HOLDFAST_UNREACHABLE() ::holdfast::abort_on_failed_check("unreachable", __FILE__, __LINE__)
