#pragma once

#include <optional>

#include "common/sql_error.h"
#include "sql/functions/function.h"
#include "sql/json_path/syntax.h"

namespace holdfast::sql {

struct PathResult {
  std::vector<std::string> items;  // As jsonb. After an error, those that preceded it.
  std::optional<SqlError> error;   // Only of class 22, which a caller can suppress.
};

// `document` and the object `variables` are jsonb.
PathResult evaluate_json_path(const JsonPath& path, std::string_view document,
                              std::string_view variables, const CallContext& context);
// Likewise, but the result has one item if the path has any, and then no error.
PathResult test_json_path(const JsonPath& path, std::string_view document,
                          std::string_view variables, const CallContext& context);

}  // namespace holdfast::sql
