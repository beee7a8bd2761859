#include "sql/resolved/field_changes.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "sql/resolved/row_types.h"
#include "sql/types/record_input.h"
#include "sql/types/type_info.h"
#include "sql/types/utf8.h"
#include "sql/types/wire_format.h"

namespace holdfast::sql {
namespace {

using Numbers = std::vector<ColumnNumber>;

std::optional<std::size_t> find_index(const Numbers& numbers, ColumnNumber number) {
  const auto match = std::ranges::find(numbers, number);
  return match != numbers.end() ? std::optional<std::size_t>(match - numbers.begin())
                                : std::nullopt;
}

Value adapt_record_text(const Value& text, const Numbers& stored_numbers, const Numbers& numbers) {
  if (text.is_null()) return text;
  const FieldInputs inputs = split_record_text(text.get_string(), stored_numbers.size());
  std::vector<std::string> fields;
  for (const ColumnNumber number : numbers) {
    std::string& field = fields.emplace_back();
    const std::optional<std::size_t> index = find_index(stored_numbers, number);
    if (!index || !inputs[*index]) continue;
    field = *inputs[*index];
    if (field.empty() || field.find_first_of("\"\\(), \t\n\v\f\r") != std::string::npos)
      field = fmt::format("\"{}\"", absl::StrReplaceAll(field, {{"\"", "\"\""}, {"\\", "\\\\"}}));
  }
  return Value::from_string(fmt::format("({})", fmt::join(fields, ",")));
}

Value adapt_array_text(const Value& text, const Numbers& stored_numbers, const Numbers& numbers) {
  const Value array = parse_text_value(TypeId::kTextArray, text.get_string(), {});
  std::vector<Value> elements;
  for (const Value& element : array.get_elements())
    elements.push_back(adapt_record_text(element, stored_numbers, numbers));
  return Value::from_string(format_text_value(
      TypeId::kTextArray, Value::from_array(std::move(elements), array.is_zero_based()), {}));
}

ResolvedPtr adapt_literal(const ResolvedExpression& expression, resolved::Cast cast,
                          CatalogReader& catalog) {
  const auto* literal = expression.arguments[0]->find_node<resolved::Constant>();
  const Numbers stored_numbers =
      std::exchange(cast.field_numbers, list_field_numbers(expression.type.id, catalog));
  if (literal == nullptr || literal->value.is_null() || stored_numbers == cast.field_numbers)
    return nullptr;
  const auto adapt_text = is_array_type(expression.type.id) ? adapt_array_text : adapt_record_text;
  const resolved::Constant text{adapt_text(literal->value, stored_numbers, cast.field_numbers)};
  return make_resolved(std::move(cast), expression.type, {make_resolved(text, {})});
}

ResolvedPtr adapt_constructor(const ResolvedExpression& expression, Numbers stored_numbers,
                              CatalogReader& catalog) {
  const Numbers numbers = list_field_numbers(expression.type.id, catalog);
  const ResolvedList& arguments = expression.arguments;
  // An earlier release stored no numbers, so only a longer row shows a change.
  if (stored_numbers.size() != arguments.size()) {
    if (arguments.size() >= numbers.size()) return nullptr;
    stored_numbers.assign(numbers.begin(), numbers.begin() + std::ssize(arguments));
  }
  if (stored_numbers == numbers) return nullptr;
  ResolvedList values;
  for (const RecordField& field :
       list_row_fields(RowType{get_definition_id(expression.type.id)}, catalog)) {
    const std::optional<std::size_t> index = find_index(stored_numbers, field.number);
    values.push_back(index ? arguments[*index]
                           : make_resolved(resolved::Constant{}, {field.type_id}));
  }
  return make_resolved(resolved::RowConstructor{numbers}, expression.type, std::move(values));
}

}  // namespace

std::vector<ColumnNumber> list_field_numbers(TypeId type, CatalogReader& catalog) {
  Numbers numbers;
  for (const RecordField& field : list_row_fields(RowType{get_definition_id(type)}, catalog))
    numbers.push_back(field.number);
  return numbers;
}

ResolvedPtr adapt_to_present_fields(const ResolvedExpression& expression, CatalogReader& catalog) {
  if (!has_row_elements(expression.type.id)) return nullptr;
  if (const auto* constructor = expression.find_node<resolved::RowConstructor>())
    return adapt_constructor(expression, constructor->field_numbers, catalog);
  const auto* cast = expression.find_node<resolved::Cast>();
  return cast != nullptr && !cast->field_numbers.empty() ? adapt_literal(expression, *cast, catalog)
                                                         : nullptr;
}

std::vector<std::string> list_present_aliases(const resolved::FunctionTable& source,
                                              const std::vector<std::string>& stored_names,
                                              CatalogReader& catalog) {
  std::vector<std::string> aliases;
  const auto add_new_alias = [&](const std::string& name) {
    std::string alias = name;
    for (int number = 1;
         std::ranges::count(stored_names, alias) + std::ranges::count(aliases, alias) > 0;
         ++number) {
      const std::string suffix = fmt::format("_{}", number);
      alias = std::string(truncate_utf8(name, kMaxNameSize - suffix.size())) + suffix;
    }
    aliases.push_back(std::move(alias));
  };
  std::size_t first_index = 0;
  for (std::size_t index = 0; index < source.expansions.size(); ++index) {
    const std::vector<RecordField>& stored_fields = source.expansions[index].fields;
    const auto& row_type = source.calls[index]->type.row_type;
    if (stored_fields.empty() || row_type == nullptr) {
      aliases.push_back(stored_names.at(first_index++));
      continue;
    }
    for (const RecordField& field : list_row_fields(*row_type, catalog)) {
      const auto match = std::ranges::find(stored_fields, field.number, &RecordField::number);
      match == stored_fields.end()
          ? add_new_alias(field.name)
          : aliases.push_back(stored_names.at(first_index + (match - stored_fields.begin())));
    }
    first_index += stored_fields.size();
  }
  std::ranges::copy(stored_names | std::views::drop(first_index), std::back_inserter(aliases));
  return aliases;
}

}  // namespace holdfast::sql
