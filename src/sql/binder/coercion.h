#pragma once

// Casts, the types of untyped literals and parameters, and calls with constant folding.

#include <string_view>

#include "sql/binder/binder_state.h"

namespace holdfast::sql {

ExpressionPtr bind_literal(BinderState& state, const ast::Literal& literal, ast::Location location);
ExpressionPtr bind_parameter(const BinderState& state, int number, ast::Location location);

// Returns null if `context` allows no such cast. kNoTypeModifier leaves the value as it is.
ExpressionPtr try_coerce(BinderState& state, const ExpressionPtr& expression, ResolvedType target,
                         CastContext context);
// Throws 42846 if there is no explicit cast.
ExpressionPtr coerce_explicitly(BinderState& state, const ExpressionPtr& expression,
                                ResolvedType target, ast::Location location);
// Applies the implicit cast that overload or common-type resolution has selected.
ExpressionPtr coerce_implicitly(BinderState& state, const ExpressionPtr& expression, TypeId target);
// For the argument of `construct`, such as WHERE or LIMIT. Throws 42804.
ExpressionPtr coerce_argument(BinderState& state, const ExpressionPtr& expression, TypeId target,
                              std::string_view construct, ast::Location location);
// For a value that is stored in a column. Throws 42804.
ExpressionPtr coerce_to_column(BinderState& state, const ExpressionPtr& expression,
                               ResolvedType target, std::string_view column_name,
                               ast::Location location);
// Makes an untyped literal or parameter text.
ExpressionPtr resolve_unknown_type(BinderState& state, const ExpressionPtr& expression);

// Casts all of `expressions` to their common type. The modifier is one that they all share.
ResolvedType coerce_to_common_type(BinderState& state, ExpressionList& expressions,
                                   std::string_view construct, ast::Location location);

std::vector<TypeId> get_types(const ExpressionList& expressions);

// Casts the arguments, and evaluates an immutable scalar function of constants.
ExpressionPtr make_call(BinderState& state, const ResolvedCall& call, ExpressionList arguments);
ExpressionPtr make_function_call(BinderState& state, std::string_view name,
                                 ExpressionList arguments, ast::Location location);
ExpressionPtr make_operator_call(BinderState& state, std::string_view name, ExpressionPtr left,
                                 ExpressionPtr right, ast::Location location);

// Throws 42883 unless values of the expression's type can be sorted and grouped. `operation` is
// "equality" or "ordering".
void check_comparable(const BinderState& state, const Expression& expression,
                      std::string_view operation, ast::Location location);

// Throws 42804 unless the type has collations.
void check_collatable(TypeId type_id);
// Returns the variant of `function` for the collation of `arguments`.
const Function* select_locale_variant(const Function& function, const ExpressionList& arguments);

// Returns nothing if the text is invalid, or if its value depends on a setting or the clock.
std::optional<Value> parse_in_any_session(TypeId type_id, std::string_view text);

}  // namespace holdfast::sql
