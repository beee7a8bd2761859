#pragma once

// A defect in a built-in function fails its statement, and not the node.

#include <exception>

#include "sql/functions/function.h"

namespace holdfast::sql {

// Called in a handler for `exception`. Throws XX000, or rethrows an SqlException, a storage
// failure, or the exception of a volatile function, which may have changed shared state.
[[noreturn]] void rethrow_function_failure(const Function& function,
                                           const std::exception& exception);

// Returns `call()`, which runs code of `function`.
template <typename Call>
[[gnu::always_inline]] inline auto run_function_code(const Function& function, const Call& call) {
  try {
    return call();
  } catch (const std::exception& exception) {
    rethrow_function_failure(function, exception);
  }
}

}  // namespace holdfast::sql
