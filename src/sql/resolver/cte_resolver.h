#pragma once

// Resolves WITH, and enforces PostgreSQL's restrictions on recursive queries.

#include <optional>

#include "sql/resolver/name_scope.h"

namespace holdfast::sql {

void resolve_with_clause(NameScope& scope, const ast::Query& node);

// If `name` is that of a visible WITH query, adds a reference to scope.query and returns its entry.
std::optional<FromEntry> resolve_cte_reference(NameScope& scope, const ast::RelationName& name);

// Called between the two inputs of the UNION that defines `cte`. Allows a recursive reference.
void begin_recursive_term(CteEntry& cte, const ResolvedQuery& initial_term);

}  // namespace holdfast::sql
