#include "sql/system_catalog/constant_text.h"

#include "sql/binder/coercion.h"
#include "sql/parser/sql_text.h"
#include "sql/types/ascii.h"
#include "sql/types/type_info.h"
#include "sql/types/wire_format.h"

namespace holdfast::sql {
namespace {

using enum TypeId;

TypeId get_number_type(std::string_view text) {
  if (ascii::parse_number<std::int32_t>(text)) return kInt4;
  return ascii::parse_number<std::int64_t>(text) ? kInt8 : kNumeric;
}

// Returns whether the grammar reads `text` without quotes as one constant of `type`.
bool is_type_implied(TypeId type, std::string_view text) {
  if (text.starts_with('-')) return false;
  return type == kInt4 || (type == kNumeric && text.find('.') != std::string_view::npos);
}

std::optional<std::string> format_typed_constant(TypeId type, std::string_view input,
                                                 const FormatSettings& settings) {
  if (is_oid_alias_type(type) || is_oid_alias_type(get_element_type(type))) return std::nullopt;
  const std::optional<Value> value = parse_in_any_session(type, input);
  if (!value) return std::nullopt;
  if (type == kBool) return value->get_bool() ? "true" : "false";
  std::string text = format_text_value(type, *value, settings);
  if (is_type_implied(type, text)) return text;
  // `character` would mean character(1).
  const std::string type_name = type == kBpchar        ? "bpchar"
                                : type == kBpcharArray ? "bpchar[]"
                                                       : format_type_name(type);
  return format_string_literal(text) + "::" + type_name;
}

}  // namespace

std::optional<std::string> format_constant(const ast::Expression& expression,
                                           const FormatSettings& settings) {
  using Kind = ast::Literal::Kind;
  const auto* cast = std::get_if<ast::Cast>(&expression.node);
  const auto* literal = std::get_if<ast::Literal>(cast ? &cast->operand->node : &expression.node);
  if (literal == nullptr) return std::nullopt;
  if (cast == nullptr) {
    if (literal->kind != Kind::kInteger && literal->kind != Kind::kNumeric) return std::nullopt;
    return format_typed_constant(get_number_type(literal->text), literal->text, settings);
  }
  const std::optional<TypeId> type = find_type_by_name(cast->type.name);
  if (literal->kind != Kind::kString || !type || !cast->type.modifiers.empty()) return std::nullopt;
  return format_typed_constant(cast->type.is_array ? get_array_type(*type) : *type, literal->text,
                               settings);
}

}  // namespace holdfast::sql
