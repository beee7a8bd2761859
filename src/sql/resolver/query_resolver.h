#pragma once

#include <memory>

#include "sql/resolver/name_scope.h"

namespace holdfast::sql {

enum class UnknownOutputs : std::uint8_t {
  kResolveAsText,
  kKeep,  // The caller gives them a type, as for INSERT or an input of UNION.
};

// These resolve a query or a DML statement in a new child of `parent`.
std::shared_ptr<ResolvedQuery> resolve_nested_query(
    NameScope& parent, const ast::Query& node,
    UnknownOutputs unknown_outputs = UnknownOutputs::kResolveAsText);
ResolvedQueryPtr resolve_cte_query(NameScope& parent, CteEntry& cte);

// Throws 42601 unless `row` of VALUES, which has `value_count` values, is as long as the first.
void check_row_length(const ast::ExpressionList& row, std::size_t value_count,
                      std::size_t first_value_count);

}  // namespace holdfast::sql
