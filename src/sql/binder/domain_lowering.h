#pragma once

#include "sql/binder/binder_state.h"

namespace holdfast::sql {

// Returns `value`, or fails with 23502 or 23514 if that violates a constraint of the domain.
ExpressionPtr bind_domain_checks(BinderState& state, ObjectId domain_id, ExpressionPtr value);
// Returns the length or the scale that a domain gives its base type, or nothing for kNoObject.
std::optional<TypeModifier> find_domain_modifier(ObjectId domain_id, CatalogReader& catalog);
// Returns the default of `column`, or else that of its domain.
StoredExpression find_effective_default(const ColumnDefinition& column, CatalogReader& catalog);

// Throws 23514 for the constraint `name`, or 23502 if that is empty.
[[noreturn]] void throw_domain_violation(std::string_view domain_name, std::string_view name);
// Returns the internal function that reports a violation.
const Function& get_domain_check_function();

}  // namespace holdfast::sql
