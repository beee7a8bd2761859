#include "sql/planner/equal_rows.h"

#include <algorithm>
#include <array>
#include <string_view>

#include "common/fiber.h"
#include "sql/binder/expression_analysis.h"

namespace holdfast::sql {
namespace {

// An omission in any of these lists is safe.

// Of numbers. The scale of a quotient, and so its value, depends on the scale of the operands.
constexpr auto kNumberFunctionNames =
    std::to_array<std::string_view>({"+", "-", "*", "%", "abs", "ceil", "ceiling", "floor", "round",
                                     "sign", "trunc", "mod", "div"});
constexpr auto kContainerFunctionNames = std::to_array<std::string_view>(
    {"->", "#>", "@>", "<@", "&&", "?", "?|", "?&", "jsonb_typeof", "cardinality"});

// Returns whether equal values of `type` are identical.
bool has_unique_representation(TypeId type) {
  using enum TypeId;
  return type == kBool || type == kInt2 || type == kInt4 || type == kInt8 || type == kText ||
         type == kVarchar || type == kDate || type == kTime || type == kTimestamp ||
         type == kTimestampTz || type == kUuid || type == kBytea;
}

bool is_number_type(TypeId type) {
  using enum TypeId;
  return type == kInt2 || type == kInt4 || type == kInt8 || type == kNumeric || type == kFloat4 ||
         type == kFloat8;
}

// Returns whether `call` has equal results for equal arguments.
bool preserves_equality(const Expression& call) {
  const Function& function = *call.function;
  if (function.comparison_kind != ComparisonKind::kNone) return function.has_shared_key_encoding;
  if (std::ranges::count(kContainerFunctionNames, function.name) > 0) return true;
  const bool is_cast = function.name == "cast";
  if (call.argument_types[0] == TypeId::kBpchar)
    return (is_cast && call.type_id == TypeId::kText) || function.name == "length";
  return is_number_type(call.type_id) && std::ranges::all_of(call.argument_types, is_number_type) &&
         (is_cast || std::ranges::count(kNumberFunctionNames, function.name) > 0);
}

// How the results of an expression for two equal rows relate, from the strongest guarantee down.
enum class Similarity : std::uint8_t { kIdentical, kEqual, kUnknown };

// Equal values of citext can differ as text.
Similarity relabel_equal_values(TypeId source_type, TypeId target_type) {
  return source_type == target_type || have_same_family(source_type, target_type)
             ? Similarity::kEqual
             : Similarity::kUnknown;
}

Similarity find_similarity(const Expression& expression, const std::vector<TypedSlot>& columns) {
  check_stack_depth();
  if (expression.kind == ExpressionKind::kSlot) {
    const auto column = std::ranges::find(columns, expression.index, &TypedSlot::slot);
    if (column == columns.end() || has_unique_representation(column->type_id))
      return Similarity::kIdentical;
    return relabel_equal_values(column->type_id, expression.type_id);
  }
  if (expression.kind == ExpressionKind::kLet) {
    const Expression& value = *expression.arguments[0];
    const Similarity similarity = find_similarity(value, columns);
    if (similarity == Similarity::kUnknown) return similarity;
    std::vector<TypedSlot> body_columns = columns;
    if (similarity == Similarity::kEqual) body_columns.push_back({expression.index, value.type_id});
    return find_similarity(*expression.arguments[1], body_columns);
  }
  Similarity similarity = Similarity::kIdentical;
  for (const ExpressionPtr& argument : expression.arguments)
    similarity = std::max(similarity, find_similarity(*argument, columns));
  if (similarity != Similarity::kEqual) return similarity;
  if (expression.kind == ExpressionKind::kIsNull) return Similarity::kIdentical;
  if (expression.kind == ExpressionKind::kSubquery) return Similarity::kUnknown;
  if (expression.kind == ExpressionKind::kCoalesce && expression.arguments.size() == 1)
    return relabel_equal_values(expression.arguments[0]->type_id, expression.type_id);
  if (expression.function == nullptr) return similarity;
  if (!preserves_equality(expression)) return Similarity::kUnknown;
  return has_unique_representation(expression.type_id) ? Similarity::kIdentical : similarity;
}

}  // namespace

bool treats_equal_rows_alike(const Expression& condition, const std::vector<TypedSlot>& columns) {
  return find_similarity(condition, columns) == Similarity::kIdentical;
}

}  // namespace holdfast::sql
