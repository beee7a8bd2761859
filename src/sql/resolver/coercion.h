#pragma once

// Casts, common types and overload resolution.

#include <string_view>
#include <vector>

#include "sql/resolver/resolver_state.h"

namespace holdfast::sql {

// Returns null if `context` allows no such cast. With kNoTypeModifier, a value of the target type
// keeps its modifier unless the cast is explicit. `target.domain_id` only applies to an untyped
// parameter, so the caller must enforce that domain's constraints.
ResolvedPtr try_coerce(ResolverState& state, const ResolvedPtr& expression, ResolvedType target,
                       CastContext context);
// Throws 42846 if there is no explicit cast.
ResolvedPtr coerce_explicitly(ResolverState& state, const ResolvedPtr& expression,
                              ResolvedType target, ast::Location location);
// Applies the implicit cast that overload or common-type resolution has selected.
ResolvedPtr coerce_implicitly(ResolverState& state, const ResolvedPtr& expression, TypeId target);
// For the argument of `construct`, such as WHERE or LIMIT. Throws 42804.
ResolvedPtr coerce_argument(ResolverState& state, const ResolvedPtr& expression, TypeId target,
                            std::string_view construct, ast::Location location);
// For a value that is stored in a column. Throws 42804.
ResolvedPtr coerce_to_column(ResolverState& state, const ResolvedPtr& expression,
                             ResolvedType target, std::string_view column_name,
                             ast::Location location);
// Casts `value`, which has the base type of the domain, to it.
ResolvedPtr make_domain_cast(const ResolvedPtr& value, ObjectId domain_id, ast::Location location);
// Makes an untyped literal or parameter text.
ResolvedPtr resolve_unknown_type(ResolverState& state, const ResolvedPtr& expression);

// Casts all of `expressions` to their common type. The modifier is one that they all share.
ValueType coerce_to_common_type(ResolverState& state, ResolvedList& expressions,
                                std::string_view construct, ast::Location location);

std::vector<TypeId> get_types(const ResolvedList& expressions);

// Casts `arguments` to the types of `call`.
ResolvedPtr make_call(ResolverState& state, const ResolvedCall& call, resolved::CallSyntax syntax,
                      ResolvedList arguments, ast::Location location);
// These throw 42883 or 42725.
ResolvedCall select_function(const ResolverState& state, std::string_view name,
                             const ResolvedList& arguments, ast::Location location);
ResolvedCall select_operator(const ResolverState& state, std::string_view name, TypeId left_type,
                             TypeId right_type, ast::Location location);
ResolvedPtr make_operator_call(ResolverState& state, std::string_view name, ResolvedPtr left,
                               ResolvedPtr right, ast::Location location);

// Throws 42883 unless values of `type` can be compared. `operation` is "equality" or "ordering".
void check_comparable(const ResolverState& state, const ValueType& type, std::string_view operation,
                      ast::Location location);
// Like check_comparable(), for a value that is sorted or grouped. Also checks its collation.
void check_key_type(const ResolverState& state, const ValueType& type, std::string_view operation,
                    ast::Location location);

}  // namespace holdfast::sql
