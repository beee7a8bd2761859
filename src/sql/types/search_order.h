#pragma once

#include <string>
#include <string_view>

#include "sql/types/type_id.h"

namespace holdfast::sql {

constexpr bool is_search_type(TypeId type) {
  return type == TypeId::kTsVector || type == TypeId::kTsQuery;
}

// Returns a string whose byte order is PostgreSQL's order of the tsvector or tsquery with the
// binary format `bytes`. Queries that differ only in weights or prefix marks, which PostgreSQL
// takes for equal, are adjacent.
std::string make_search_sort_key(TypeId type, std::string_view bytes);

}  // namespace holdfast::sql
