#pragma once

#include <optional>

#include "common/sql_error.h"
#include "sql/types/value.h"

namespace holdfast::sql {

// Returns nothing if `compute` rejects its input with SQLSTATE class 22, or with 0A000, as
// parse_text_value does for 'now'.
template <typename Compute>
std::optional<Value> try_compute(const Compute& compute) {
  try {
    return compute();
  } catch (const SqlException& exception) {
    const SqlState state = exception.get_error().sqlstate;
    if (!state.code.starts_with("22") && state != sqlstate::kFeatureNotSupported) throw;
  }
  return std::nullopt;
}

}  // namespace holdfast::sql
