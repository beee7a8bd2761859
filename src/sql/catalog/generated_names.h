#pragma once

#include <absl/functional/function_ref.h>

#include <string>
#include <string_view>

#include "sql/catalog/definitions.h"

namespace holdfast::sql {

// Joins the three parts as PostgreSQL does, with the lowest number for which `is_taken` is false.
std::string generate_name(std::string_view table_part, std::string_view column_part,
                          std::string_view suffix,
                          absl::FunctionRef<bool(const std::string&)> is_taken);

// Gives each NOT NULL column without a constraint name a generated one.
// A generated name is replaced if another constraint has taken it.
void update_not_null_names(TableDefinition& table);

}  // namespace holdfast::sql
