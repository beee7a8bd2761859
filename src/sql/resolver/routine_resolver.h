#pragma once

#include "sql/resolver/name_scope.h"

namespace holdfast::sql {

// Resolves a call of a stored routine. Returns null if the call is one for the built-in functions.
// Throws 42883, 42725 or 42809.
ResolvedPtr try_resolve_routine_call(NameScope& scope, const ast::FunctionCall& node,
                                     ast::Location location);

// `call` is a result of that function.
bool is_declared_aggregate(const ResolvedExpression& call, CatalogReader& catalog);

// Returns the operator of CREATE OPERATOR that suits operands of `types` better than any built-in
// one, or null.
RoutinePtr find_declared_operator(const ResolverState& state, const ast::RelationName& name,
                                  std::span<const TypeId> types);
// Returns the operator that is declared on a domain and has exactly the types of `operands`, or
// null. It precedes the result of find_declared_operator().
RoutinePtr find_domain_operator(const ResolverState& state, const ast::RelationName& name,
                                const ResolvedList& operands);
// Throws 0A000 if find_domain_operator() has a result, for a construct that cannot call it.
void reject_domain_operator(const ResolverState& state, std::string_view name,
                            const ResolvedList& operands, ast::Location location);
// Returns the call of the result of find_domain_operator(), or null. Throws 0A000 if the operator
// does not yield a boolean.
ResolvedPtr try_compare_by_domain_operator(ResolverState& state, std::string_view name,
                                           const ResolvedList& operands, ast::Location location);
// Returns null if there is no such operator.
ResolvedPtr try_call_declared_operator(ResolverState& state, const ast::OperatorCall& node,
                                       const ResolvedList& operands, ast::Location location);

}  // namespace holdfast::sql
