#pragma once

#include <string_view>

namespace holdfast::sql {

// The key of WITHIN GROUP becomes the last argument of such a call, and its ORDER BY.
constexpr bool is_ordered_set_aggregate(std::string_view name) {
  return name == "mode" || name == "percentile_cont" || name == "percentile_disc";
}

}  // namespace holdfast::sql
