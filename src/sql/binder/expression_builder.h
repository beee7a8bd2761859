#pragma once

// Constructors of bound expressions. They check no types.

#include "sql/binder/expression.h"

namespace holdfast::sql {

// Bounds the recursion of the destructor, which cannot check the stack.
inline constexpr std::size_t kMaxExpressionDepth = 2000;

// Completes the tree properties of `expression` from its arguments. Throws 54001 past
// kMaxExpressionDepth.
ExpressionPtr make_expression(Expression expression);
ExpressionPtr make_expression(ExpressionKind kind, TypeId type_id, ExpressionList arguments);

ExpressionPtr make_constant(Value value, TypeId type_id, TypeModifier modifier = kNoTypeModifier);
ExpressionPtr make_boolean(bool value);
ExpressionPtr make_slot(Slot slot, TypeId type_id, TypeModifier modifier = kNoTypeModifier);
// Returns a reference to `slot` with the type and the modifier of `value`.
ExpressionPtr make_slot_like(Slot slot, const Expression& value);
ExpressionPtr make_let(Slot slot, ExpressionPtr value, ExpressionPtr body);
ExpressionPtr make_not(ExpressionPtr operand);
ExpressionPtr make_is_null(ExpressionPtr operand);
// These flatten nested operands of the same kind.
ExpressionPtr make_and(const ExpressionList& operands);
ExpressionPtr make_or(const ExpressionList& operands);
// Like make_and, but returns null for an empty list.
ExpressionPtr make_condition(const ExpressionList& conjuncts);
// Returns a constant if all elements are constants.
ExpressionPtr make_array(TypeId array_type, ExpressionList elements);

// Returns `expression` with another type that has the same representation.
ExpressionPtr relabel_expression(const ExpressionPtr& expression, TypeId type_id,
                                 TypeModifier modifier = kNoTypeModifier);
ExpressionPtr replace_arguments(const Expression& expression, ExpressionList arguments);

}  // namespace holdfast::sql
