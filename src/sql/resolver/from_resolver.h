#pragma once

#include <string>
#include <vector>

#include "sql/resolver/name_scope.h"

namespace holdfast::sql {

// Resolves FROM or USING into scope.query, and adds its names to `scope`.
void resolve_from_items(NameScope& scope, const std::vector<ast::FromItemPtr>& items);

// Adds `table` to the relations of scope.query, and returns its entry. `alias` may be empty.
FromEntry add_table(NameScope& scope, const TablePtr& table, const std::string& alias,
                    bool is_only = false);

}  // namespace holdfast::sql
