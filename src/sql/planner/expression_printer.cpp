#include "sql/planner/expression_printer.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <vector>

#include "common/check.h"
#include "common/fiber.h"
#include "sql/functions/function_registry.h"
#include "sql/types/type_info.h"
#include "sql/types/wire_format.h"

namespace holdfast::sql {
namespace {

std::string format_constant(const Expression& constant) {
  if (constant.constant.is_null()) return "NULL";
  if (constant.type_id == TypeId::kBool) return constant.constant.get_bool() ? "true" : "false";
  std::string text = format_text_value(constant.type_id, constant.constant, {});
  if (get_type_info(constant.type_id).category == TypeCategory::kNumeric) return text;
  return fmt::format("'{}'", absl::StrReplaceAll(text, {{"'", "''"}}));
}

}  // namespace

std::string ExpressionPrinter::format_slot(Slot slot) const {
  if (!slot_names_[slot].empty()) return slot_names_[slot];
  const auto definition = definitions_.find(slot);
  if (definition == definitions_.end()) return fmt::format("#{}", slot);
  return format_expression(*definition->second);
}

std::string ExpressionPrinter::format_list(const ExpressionList& expressions,
                                           std::string_view separator) const {
  std::vector<std::string> parts;
  parts.reserve(expressions.size());
  for (const ExpressionPtr& expression : expressions)
    parts.push_back(format_expression(*expression));
  return fmt::format("{}", fmt::join(parts, separator));
}

std::string ExpressionPrinter::format_call(const Expression& call) const {
  const std::string_view name = call.function->name;
  if (name == "cast" || call.function == &FunctionRegistry::get_type_modifier_function()) {
    return fmt::format("{}::{}", format_expression(*call.arguments[0]),
                       format_type_name(call.type_id, call.type_modifier));
  }
  if (absl::ascii_isalpha(static_cast<unsigned char>(name.front())) || name.front() == '_') {
    return fmt::format("{}({})", name, format_list(call.arguments));
  }
  if (call.arguments.size() == 1) return fmt::format("({} {})", name, format_list(call.arguments));
  return fmt::format("({})", format_list(call.arguments, fmt::format(" {} ", name)));
}

std::string ExpressionPrinter::format_case(const ExpressionList& arguments) const {
  std::string text = "CASE";
  for (std::size_t index = 0; index + 1 < arguments.size(); index += 2) {
    text += fmt::format(" WHEN {} THEN {}", format_expression(*arguments[index]),
                        format_expression(*arguments[index + 1]));
  }
  return fmt::format("{} ELSE {} END", text, format_expression(*arguments.back()));
}

std::string ExpressionPrinter::format_expression(const Expression& expression) const {
  check_stack_depth();
  const ExpressionList& arguments = expression.arguments;
  switch (expression.kind) {
    case ExpressionKind::kConstant:
      return format_constant(expression);
    case ExpressionKind::kParameter:
      return fmt::format("${}", expression.index + 1);
    case ExpressionKind::kSlot:
      return format_slot(expression.index);
    case ExpressionKind::kCall:
      return format_call(expression);
    case ExpressionKind::kAnd:
      return fmt::format("({})", format_list(arguments, " AND "));
    case ExpressionKind::kOr:
      return fmt::format("({})", format_list(arguments, " OR "));
    case ExpressionKind::kNot:
      return fmt::format("(NOT {})", format_list(arguments));
    case ExpressionKind::kIsNull:
      return fmt::format("({} IS NULL)", format_list(arguments));
    case ExpressionKind::kCase:
      return format_case(arguments);
    case ExpressionKind::kCoalesce:
      if (arguments.size() == 1) return format_list(arguments);
      return fmt::format("COALESCE({})", format_list(arguments));
    case ExpressionKind::kGreatest:
      return fmt::format("GREATEST({})", format_list(arguments));
    case ExpressionKind::kLeast:
      return fmt::format("LEAST({})", format_list(arguments));
    case ExpressionKind::kArray:
      return fmt::format("ARRAY[{}]", format_list(arguments));
    case ExpressionKind::kAny:
    case ExpressionKind::kAll:
      return fmt::format("({} {} {} ({}))", format_expression(*arguments[0]),
                         expression.function->name,
                         expression.kind == ExpressionKind::kAny ? "ANY" : "ALL",
                         format_expression(*arguments[1]));
    case ExpressionKind::kLet:
      // The parameter of a subquery has the name of the column that it copies.
      if (!slot_names_[expression.index].empty()) return format_expression(*arguments[1]);
      return fmt::format("(LET #{} = {})", expression.index, format_list(arguments, " IN "));
    case ExpressionKind::kCached:
      return format_list(arguments);
    case ExpressionKind::kSubquery:
      if (arguments.empty()) return fmt::format("(SubPlan {})", expression.index + 1);
      return fmt::format("({} ANY (SubPlan {}))", format_list(arguments), expression.index + 1);
  }
  HOLDFAST_UNREACHABLE();
}

}  // namespace holdfast::sql
