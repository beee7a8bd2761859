#pragma once

// Inspects and rewrites bound expressions.

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "sql/binder/expression.h"

namespace holdfast::sql {

using SlotSet = std::set<Slot>;
using SlotSubstitution = std::map<Slot, ExpressionPtr>;

// Returns the replacement of a subtree, or null to descend into its arguments.
using ExpressionRewriter = std::function<ExpressionPtr(const ExpressionPtr&)>;

ExpressionPtr rewrite_expression(const ExpressionPtr& expression,
                                 const ExpressionRewriter& rewriter);
ExpressionPtr substitute_slots(const ExpressionPtr& expression,
                               const SlotSubstitution& substitution);

// Adds the slots that `expression` reads, except those that its own kLet nodes assign.
void collect_slots(const Expression& expression, SlotSet& slots);
SlotSet get_slots(const Expression& expression);
bool reads_any_slot(const Expression& expression, const SlotSet& slots);

// Appends the operands of a top-level AND, or else `condition` itself. Omits a constant true.
void append_conjuncts(const ExpressionPtr& condition, ExpressionList& conjuncts);

// Removes wrappers that only change the type.
const ExpressionPtr& strip_relabeling(const ExpressionPtr& expression);

// What a comparison of trees does with literal parameters whose current values differ.
enum class LiteralMatch : std::uint8_t {
  kKeepParameters,    // For a caller that is correct even if it takes equal trees for different.
  kRequireConstants,  // The default for volatile trees and set-returning calls.
};

// Returns whether the trees compute the same value. A literal parameter is compared by its current
// value, and is marked as constant if the answer depends on that.
bool are_expressions_equal(const ExpressionPtr& left, const ExpressionPtr& right);
// Returns whether the values are also compared alike, unlike `x` and `x::bpchar`.
bool are_keys_equal(const ExpressionPtr& left, const ExpressionPtr& right,
                    LiteralMatch literal_match = LiteralMatch::kKeepParameters);
// By are_keys_equal().
bool contains_expression(const ExpressionList& list, const ExpressionPtr& expression);

// Marks every literal parameter in `expression` as constant, so that the statement is bound again.
void require_constant_literals(const Expression& expression);

// Returns whether `condition` cannot be true while all of `slots` are NULL.
bool rejects_null_slots(const Expression& condition, const SlotSet& slots);

// A comparison that agrees with compare_values, as `operand kind value`.
struct KeyComparison {
  ComparisonKind kind = ComparisonKind::kNone;
  ExpressionPtr operand;
  ExpressionPtr value;  // An array if `is_any`.
  TypeId operand_type = TypeId::kUnspecified;
  bool is_any = false;
};

// Returns `condition` as written and, unless it is an ANY, also with its operands swapped. Returns
// nothing for any other expression.
std::vector<KeyComparison> get_key_comparisons(const Expression& condition);

bool have_same_family(TypeId left, TypeId right);

}  // namespace holdfast::sql
