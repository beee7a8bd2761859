#pragma once

// AT TIME ZONE and date_trunc look an abbreviation up in the session's zone first. The functions
// that SQL names use only the default abbreviations, so that an index can call them. The binder
// replaces them with these stable variants elsewhere, unless that could change no result.

#include <cstddef>
#include <span>

#include "sql/functions/function.h"

namespace holdfast::sql {

struct SessionZoneVariant {
  // Internal. It has the name and the parameters of the function that it replaces.
  Function function;
  std::size_t zone_argument_index = 0;
};

std::span<const SessionZoneVariant> get_session_zone_variants();

}  // namespace holdfast::sql
