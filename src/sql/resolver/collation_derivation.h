#pragma once

// PostgreSQL's rules for the collation of an expression: an explicit collation overrides an
// implicit one, which overrides the default.

#include "sql/resolver/resolver_state.h"

namespace holdfast::sql {

// The collation of an operation's operands. Empty if none of them has a collatable type.
using InputCollation = std::optional<DerivedCollation>;

// Throws 42P21 if two of `operands` have different explicit collations.
InputCollation derive_collation(const ResolvedList& operands);

// Returns the type of a value that is computed from operands with `input_collation`.
ValueType make_value_type(ResolvedType type, InputCollation input_collation = {});
ValueType make_array_type(const ValueType& element_type);

// Returns the type of a reference to a value of `type`, such as a column of a derived table. Its
// collation is implicit.
ValueType make_reference_type(ValueType type);

// Throws 42P22 if `collation`, which `operation` needs, is indeterminate.
void check_collation_determinate(DerivedCollation collation, std::string_view operation);

// Returns the variant of `function` for operands of `input_collation`. Throws 42P22 if that is
// indeterminate, and `function` compares strings or has a locale.
FunctionId select_locale_variant(const Function& function, InputCollation input_collation);

// For a value that is sorted or grouped. Throws 42P21 if `collation` is indeterminate.
void check_key_collation(DerivedCollation collation, ast::Location location);

}  // namespace holdfast::sql
