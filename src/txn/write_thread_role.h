#pragma once

// Lets Clang's -Wthread-safety, which scripts/lint enables, check what runs on the write thread.

#include <absl/base/thread_annotations.h>

namespace holdfast {

struct ABSL_LOCKABLE ThreadRole{};
inline constexpr ThreadRole kWriteThreadRole;

}  // namespace holdfast

// Marks a function or a lambda that only the write thread may run. Its caller needs the same mark,
// or must have called a function with HOLDFAST_ASSERTS_WRITE_THREAD.
#define HOLDFAST_ON_WRITE_THREAD ABSL_EXCLUSIVE_LOCKS_REQUIRED(::holdfast::kWriteThreadRole)
// Marks a function that aborts on any other thread.
#define HOLDFAST_ASSERTS_WRITE_THREAD ABSL_ASSERT_EXCLUSIVE_LOCK(::holdfast::kWriteThreadRole)
