#pragma once

// The 0A000 of a statement that a single pair would run. A handler for OTHERS must not catch it, or
// the statement would commit without some of its writes, depending on where its rows are.

#include <string_view>
#include <utility>

#include "common/sql_error.h"

namespace holdfast::sql {

// In SqlError::routine, which RAISE cannot set.
inline constexpr std::string_view kRoutingRefusalSource = "throw_routing_refusal";

[[noreturn]] inline void throw_routing_refusal(SqlError error) {
  error.sqlstate = sqlstate::kFeatureNotSupported;
  error.routine = kRoutingRefusalSource;
  throw SqlException(std::move(error));
}

[[nodiscard]] inline bool is_routing_refusal(const SqlError& error) {
  return error.routine == kRoutingRefusalSource;
}

}  // namespace holdfast::sql
