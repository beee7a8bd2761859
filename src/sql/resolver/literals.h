#pragma once

// Literals and parameters, which are untyped until their context converts them.

#include <optional>
#include <string_view>

#include "sql/resolver/resolver_state.h"

namespace holdfast::sql {

ResolvedPtr resolve_literal(const ast::Literal& literal, ast::Location location);
ResolvedPtr resolve_parameter(ResolverState& state, int number, ast::Location location);
ResolvedPtr make_null_constant(ValueType type = {});
bool is_null_constant(const ResolvedExpression& expression);

// Gives `target.type_id` to an untyped constant or parameter. Only an interval constant also gets
// the modifier, which selects the unit of a bare number, as in INTERVAL '1' DAY.
// `target.domain_id` becomes the declared type of a parameter, but not the domain of the result.
ResolvedPtr assign_type(ResolverState& state, const ResolvedExpression& expression,
                        ResolvedType target);

// Returns nothing if the text is invalid, or if its value depends on a setting or the clock.
std::optional<Value> parse_in_any_session(TypeId type_id, std::string_view text);

}  // namespace holdfast::sql
