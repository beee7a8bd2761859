#include "sql/binder/text_upgrader.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "common/fiber.h"
#include "sql/binder/expression_builder.h"
#include "sql/catalog/expression_upgrade.h"
#include "sql/parser/sql_text.h"
#include "sql/parser/token_editor.h"
#include "sql/regex/re2_translation.h"
#include "sql/types/format_settings.h"
#include "sql/types/interval.h"
#include "sql/types/type_info.h"
#include "sql/types/wire_format.h"

namespace holdfast::sql {
namespace {

// Returns the canonical text of the value, or nothing if `settings` reject `text`.
std::optional<std::string> normalize_input(std::string_view text, ResolvedType type,
                                           const FormatSettings& settings) {
  try {
    const Value value =
        type.type_id == TypeId::kInterval
            ? Value::from_interval(parse_interval(text, type.type_modifier, settings.input_rules))
            : parse_text_value(type.type_id, text, settings);
    return format_text_value(type.type_id, value, {});
  } catch (const SqlException& exception) {
    const SqlState sqlstate = exception.get_error().sqlstate;
    if (!sqlstate.code.starts_with("22") && sqlstate != sqlstate::kFeatureNotSupported) throw;
  }
  return std::nullopt;
}

// Like normalize_input(), but "yesterday", "today" and "tomorrow" stay relative. Returns nothing if
// the value depends on the clock in any other way.
std::optional<std::string> normalize_relative_input(std::string_view text, ResolvedType type,
                                                    const FormatSettings& settings) {
  if (auto result = normalize_input(text, type, settings)) return result;
  const auto normalize_at = [&](absl::CivilHour hour) {
    const WallTime time(std::chrono::hours(hour - absl::CivilHour(1970)));
    std::optional<std::string> result = normalize_input(text, type, settings.copy_with_time(time));
    const auto format_day = [&](int offset) {
      return absl::FormatCivilTime(absl::CivilDay(hour) + offset);
    };
    if (result) {
      absl::StrReplaceAll(
          {{format_day(-1), "yesterday"}, {format_day(0), "today"}, {format_day(1), "tomorrow"}},
          &*result);
    }
    return result;
  };
  // The two times differ in the hour, for "now", and in the season, for a zone with summer time.
  const std::optional<std::string> result = normalize_at(absl::CivilHour(2030, 1, 15, 10));
  return result == normalize_at(absl::CivilHour(2030, 7, 15, 14)) ? result : std::nullopt;
}

// Like normalize_relative_input(), but a timestamptz that is in the session's zone stays so.
std::optional<std::string> normalize_literal(std::string_view text, ResolvedType type,
                                             InputRules rules) {
  std::optional<std::string> result = normalize_relative_input(text, type, {.input_rules = rules});
  const FormatSettings other_zone{.time_zone = make_fixed_time_zone(1), .input_rules = rules};
  if (result == normalize_relative_input(text, type, other_zone)) return result;
  return normalize_relative_input(
      text, {is_array_type(type.type_id) ? TypeId::kTimestampArray : TypeId::kTimestamp},
      {.input_rules = rules});
}

bool has_ignore_case_flag(const ast::FunctionCall& call) {
  const std::size_t flags_index = call.name == "regexp_replace" ? 3 : 2;
  if (call.arguments.size() <= flags_index) return false;
  const ast::Expression* flags = call.arguments[flags_index].get();
  if (const auto* cast = std::get_if<ast::Cast>(&flags->node)) flags = cast->operand.get();
  const auto* literal = std::get_if<ast::Literal>(&flags->node);
  return literal != nullptr && literal->text.find('i') != std::string::npos;
}

// Text that is made of string literals alone, through || and casts that change no character.
struct ConstantText {
  std::vector<const ast::Expression*> literals;
  std::string text;
  std::size_t max_size = SIZE_MAX;  // A cast with a length may truncate a longer text.

  // Returns false if `expression` is anything else.
  bool append_expression(const ast::Expression& expression) {
    check_stack_depth();
    if (const auto* cast = std::get_if<ast::Cast>(&expression.node)) {
      for (const std::int32_t length : cast->type.modifiers)
        max_size = std::min(max_size, static_cast<std::size_t>(length));
      if (cast->type.is_array || !append_expression(*cast->operand)) return false;
      // A conversion of char(n) removes its padding, and with it the operand's trailing spaces.
      return cast->type.name == "text" || cast->type.name == "varchar" ||
             (cast->type.name == "bpchar" && !text.ends_with(' '));
    }
    if (const auto* call = std::get_if<ast::OperatorCall>(&expression.node)) {
      return call->name == "||" && call->left != nullptr && append_expression(*call->left) &&
             append_expression(*call->right);
    }
    const auto* literal = std::get_if<ast::Literal>(&expression.node);
    if (literal == nullptr || literal->kind != ast::Literal::Kind::kString ||
        expression.location == ast::kNoLocation)
      return false;
    literals.push_back(&expression);
    text += literal->text;
    return text.size() <= max_size;
  }
};

}  // namespace

ExpressionPtr TextUpgrader::upgrade_literal(const Expression& expression, ResolvedType target) {
  const TypeId scalar_type =
      is_array_type(target.type_id) ? get_element_type(target.type_id) : target.type_id;
  if (expression.kind != ExpressionKind::kConstant || expression.type_id != TypeId::kUnknown ||
      expression.constant.is_null() || expression.location == ast::kNoLocation ||
      (scalar_type != TypeId::kInterval &&
       get_type_info(scalar_type).category != TypeCategory::kDateTime)) {
    return nullptr;
  }
  const auto normalize = [&](InputRules rules) {
    return normalize_literal(expression.constant.get_string(), target, rules);
  };
  std::optional<std::string> text = normalize(InputRules::kSecondRelease);
  if (auto first_text = normalize(InputRules::kFirstRelease);
      first_text && first_text != text && (!text || find_rules_() == InputRules::kFirstRelease)) {
    text = std::move(first_text);
  }
  if (!text || text == normalize(InputRules::kCurrent)) return nullptr;
  literals_[expression.location] = *text;
  return make_constant(Value::from_string(*text), TypeId::kUnknown);
}

void TextUpgrader::upgrade_text_operand(const ast::Expression& operand, TypeId target,
                                        bool is_text) {
  if (const auto* cast = std::get_if<ast::Cast>(&operand.node);
      cast != nullptr && cast->type.is_array && is_array_type(target) &&
      cast->type.modifiers.empty() && (cast->type.name == "text" || cast->type.name == "varchar"))
    return upgrade_text_operand(*cast->operand, target, /*is_text=*/true);
  if (const auto* array = std::get_if<ast::ArrayConstructor>(&operand.node);
      array != nullptr && is_array_type(target)) {
    for (const ast::ExpressionPtr& element : array->elements)
      upgrade_text_operand(*element, get_element_type(target), is_text);
  }
  ConstantText constant;
  const bool is_untyped = !is_text && std::holds_alternative<ast::Literal>(operand.node);
  if (is_untyped || !constant.append_expression(operand)) return;
  const Expression literal{.constant = Value::from_string(constant.text),
                           .location = constant.literals.front()->location};
  const ExpressionPtr result = upgrade_literal(literal, {target});
  if (result == nullptr) return;
  literals_.erase(literal.location);
  if (result->constant.get_string().size() <= constant.max_size)
    replace_literals(constant.literals, std::string(result->constant.get_string()));
}

void TextUpgrader::replace_literals(std::span<const ast::Expression* const> literals,
                                    std::string text) {
  for (const ast::Expression* literal : literals)
    literals_[literal->location] = std::exchange(text, {});
}

bool TextUpgrader::upgrade_null_if(ast::Location location, TypeId value_type,
                                   TypeId compared_type) {
  if (location == ast::kNoLocation || value_type == compared_type) return false;
  null_if_types_[location] = compared_type;
  return true;
}

void TextUpgrader::upgrade_patterns(const ast::Expression& expression) {
  if (const auto* operation = std::get_if<ast::OperatorCall>(&expression.node)) {
    if (operation->left && is_regex_operator(operation->name))
      upgrade_pattern(*operation->right, operation->name.ends_with('*'));
  } else if (const auto* comparison = std::get_if<ast::ArrayComparison>(&expression.node)) {
    if (is_regex_operator(comparison->operator_name))
      upgrade_pattern(*comparison->array, comparison->operator_name.ends_with('*'));
  } else if (const auto* call = std::get_if<ast::FunctionCall>(&expression.node)) {
    if ((call->name.starts_with("regexp_") && call->arguments.size() >= 2) ||
        (call->name == "substring" && call->arguments.size() == 2))
      upgrade_pattern(*call->arguments[1], has_ignore_case_flag(*call));
  }
}

void TextUpgrader::upgrade_pattern(const ast::Expression& operand, bool ignores_case) {
  if (const auto* cast = std::get_if<ast::Cast>(&operand.node)) {
    upgrade_pattern(*cast->operand, ignores_case);
  } else if (const auto* array = std::get_if<ast::ArrayConstructor>(&operand.node)) {
    for (const ast::ExpressionPtr& element : array->elements)
      upgrade_pattern(*element, ignores_case);
  } else if (ConstantText constant; constant.append_expression(operand)) {
    if (regex::is_valid_pattern(constant.text) &&
        (!regex::has_other_meaning_in_re2(constant.text) ||
         find_rules_() != InputRules::kFirstRelease))
      return;
    if (auto pattern = regex::translate_re2_pattern(constant.text, ignores_case);
        pattern && pattern->size() <= constant.max_size)
      replace_literals(constant.literals, std::move(*pattern));
  }
}

std::string TextUpgrader::apply_edits(std::string_view text) const {
  TokenEditor editor(text, 0);
  editor.visit_entries(literals_, [&](std::size_t index, const std::string& literal) {
    editor.replace_item(index, format_string_literal(literal));
  });
  editor.visit_entries(null_if_types_, [&](std::size_t index, TypeId type) {
    editor.replace_tokens(index, index + 2, "CAST(NULLIF(");
    for (int depth = 0; ++index, !editor.get_token(index).empty();) {
      depth += static_cast<int>(editor.get_token(index) == "(");
      if (editor.get_token(index) == ")" && --depth == 0) break;
    }
    editor.replace_tokens(index, index + 1, fmt::format(") AS {})", format_type_name(type)));
  });
  return editor.make_text();
}

}  // namespace holdfast::sql
