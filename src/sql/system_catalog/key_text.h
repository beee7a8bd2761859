#pragma once

// Describes the target of a lock as a condition on the columns of a tree's key.

#include <span>
#include <string>

#include "sql/types/format_settings.h"
#include "sql/types/key_encoding.h"
#include "txn/lock_request.h"

namespace holdfast::sql {

struct NamedKeyColumn {
  std::string name;
  TypeId type;
  KeyOrder order;
};

// Returns text such as "(train, seat) = (7, 12)", "(train) >= (7) AND (train, seat) < (9, 3)" or
// "all". The comparisons are in key order. A bound that lies between two keys with equal `columns`,
// or that was truncated, is widened to the nearest one that `columns` can express.
std::string format_lock_target(const LockTarget& target, std::span<const NamedKeyColumn> columns,
                               const FormatSettings& settings);

}  // namespace holdfast::sql
