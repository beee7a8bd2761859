#pragma once

#include <algorithm>
#include <string_view>

#include "common/check.h"
#include "sql/planner/plan.h"

namespace holdfast::sql {

struct CommandNames {
  std::string_view tag;
  std::string_view write_name;  // For the error of a read-only transaction.
};

inline CommandNames get_command_names(CommandKind kind) {
  switch (kind) {
    case CommandKind::kSelect:
      return {"SELECT", "SELECT FOR UPDATE"};
    case CommandKind::kInsert:
      return {"INSERT 0", "INSERT"};
    case CommandKind::kUpdate:
      return {"UPDATE", "UPDATE"};
    case CommandKind::kDelete:
      return {"DELETE", "DELETE"};
    case CommandKind::kMerge:
      return {"MERGE", "MERGE"};
  }
  HOLDFAST_UNREACHABLE();
}

inline bool has_nested_write(const StatementPlan& plan) {
  return plan.command == CommandKind::kSelect &&
         std::ranges::any_of(plan.ctes, &CtePlan::is_data_modifying);
}

}  // namespace holdfast::sql
