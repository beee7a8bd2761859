#pragma once

#include <cstdint>

#include "sql/types/value.h"

namespace holdfast::sql {

// Like compare_values, without the inline case.
int compare_values_by_family(TypeId type, const Value& left, const Value& right);

// Returns a negative number, zero or a positive number in PostgreSQL's sort order with the C
// collation. NULL equals NULL and follows every other value, as in ORDER BY and GROUP BY.
inline int compare_values(TypeId type, const Value& left, const Value& right) {
  if (left.get_kind() == Value::Kind::kInteger && right.get_kind() == Value::Kind::kInteger) {
    return static_cast<int>(left.get_integer() > right.get_integer()) -
           static_cast<int>(left.get_integer() < right.get_integer());
  }
  return compare_values_by_family(type, left, right);
}

}  // namespace holdfast::sql
