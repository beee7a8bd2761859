#include "sql/resolved/expression_syntax.h"

#include <map>

#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

using enum ImplicitCasts;

bool has_syntax(const ResolvedExpression& expression, resolved::CallSyntax syntax) {
  const auto* call = expression.find_node<resolved::Call>();
  return call != nullptr && call->syntax == syntax;
}

// Returns 1 for binary + and -, 2 for *, / and %, and 0 for any other expression.
int get_arithmetic_precedence(const ResolvedExpression& expression) {
  if (!has_syntax(expression, resolved::CallSyntax::kOperator) ||
      expression.arguments.size() != 2) {
    return 0;
  }
  const std::string_view name = get_callee(expression).name;
  if (name == "+" || name == "-") return 1;
  return name == "*" || name == "/" || name == "%" ? 2 : 0;
}

}  // namespace

bool needs_parentheses(const ResolvedExpression& parent, std::size_t index,
                       const ResolvedExpression& operand) {
  using Kind = ast::BooleanOperation::Kind;
  const auto* parent_operation = parent.find_node<resolved::BooleanOperation>();
  if (const auto* operation = operand.find_node<resolved::BooleanOperation>()) {
    return parent_operation == nullptr || parent_operation->kind == Kind::kNot ||
           (operation->kind == Kind::kOr && parent_operation->kind != Kind::kOr);
  }
  if (has_syntax(operand, resolved::CallSyntax::kOperator) ||
      operand.has_node<resolved::ValueTest, resolved::DistinctTest, resolved::Subquery>()) {
    const int outer = get_arithmetic_precedence(parent);
    const int inner = get_arithmetic_precedence(operand);
    if (outer > 0) return inner < outer || (inner == outer && index > 0);
    return parent_operation == nullptr;
  }
  return operand.has_node<resolved::ArrayComparison, resolved::RowComparison,
                          resolved::SharedOperands, resolved::Collate>();
}

const char* find_special_syntax(std::string_view function_name, std::size_t argument_count) {
  static const std::map<std::pair<std::string_view, std::size_t>, const char*> kPatterns = {
      {{"btrim", 1}, "TRIM(BOTH FROM 0)"},
      {{"btrim", 2}, "TRIM(BOTH 1 FROM 0)"},
      {{"ltrim", 1}, "TRIM(LEADING FROM 0)"},
      {{"ltrim", 2}, "TRIM(LEADING 1 FROM 0)"},
      {{"rtrim", 1}, "TRIM(TRAILING FROM 0)"},
      {{"rtrim", 2}, "TRIM(TRAILING 1 FROM 0)"},
      {{"overlay", 3}, "OVERLAY(0 PLACING 1 FROM 2)"},
      {{"overlay", 4}, "OVERLAY(0 PLACING 1 FROM 2 FOR 3)"},
      {{"position", 2}, "POSITION((1) IN (0))"},
      {{"substring", 2}, "SUBSTRING(0 FROM 1)"},
      {{"substring", 3}, "SUBSTRING(0 FROM 1 FOR 2)"}};
  const auto entry = kPatterns.find({function_name, argument_count});
  return entry != kPatterns.end() ? entry->second : nullptr;
}

ImplicitCasts get_cast_visibility(const Function& function, const ResolvedExpression& operand) {
  const TypeId type = operand.type.id;
  const bool is_date_or_time =
      get_type_info(is_array_type(type) ? get_element_type(type) : type).category ==
      TypeCategory::kDateTime;
  return function.comparison_kind != ComparisonKind::kNone && is_date_or_time ? kHide : kShow;
}

bool has_call_syntax(const ResolvedExpression& expression) {
  if (const auto* call = expression.find_node<resolved::RoutineCall>())
    return call->syntax == resolved::CallSyntax::kFunction;
  return expression
             .has_node<resolved::KeywordCall, resolved::NullIf, resolved::ConditionalFunction>() ||
         (expression.has_node<resolved::Call>() &&
          !has_syntax(expression, resolved::CallSyntax::kOperator));
}

}  // namespace holdfast::sql
