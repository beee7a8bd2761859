#include "sql/catalog/standard_functions.h"
#include "sql/functions/builtin_functions.h"
#include "sql/functions/function_registry.h"
#include "sql/types/ascii.h"
#include "sql/types/numeric.h"
#include "sql/types/try_compute.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

using enum TypeId;

// Returns an empty string if `input` does not start with an identifier.
std::string read_identifier(std::string_view& input) {
  std::string name;
  for (std::string_view separator; ascii::consume_character(input, '"'); separator = "\"") {
    name.append(separator).append(
        ascii::consume_while(input, [](char character) { return character != '"'; }));
    if (!ascii::consume_character(input, '"')) return "";
  }
  if (!name.empty() || input.substr(0, 1).find_first_of("0123456789$") == 0) return name;
  return ascii::convert_to_lower(ascii::consume_while(input, [](char character) {
    return ascii::is_letter(character) || ascii::is_digit(character) || character == '_' ||
           character == '$' || character < 0;
  }));
}

Value parse_qualified_name(Arguments arguments, const CallContext& /*context*/) {
  const auto require_syntax = [&](bool is_valid) {
    if (!is_valid)
      throw_sql_error(sqlstate::kInvalidParameterValue, "string is not a valid identifier: " +
                                                            quote_input(arguments[0].get_string()));
  };
  std::string_view input = arguments[0].get_string();
  std::vector<Value> names;
  while (names.empty() || ascii::consume_character(input, '.')) {
    ascii::skip_spaces(input);
    require_syntax(
        !names.emplace_back(Value::from_string(read_identifier(input))).get_string().empty());
    ascii::skip_spaces(input);
    check_value_size(names.size() * sizeof(Value));
  }
  require_syntax(input.empty() || (arguments.size() > 1 && !arguments[1].get_bool()));
  return Value::from_array(std::move(names));
}

std::int64_t parse_size(std::string_view text) {
  constexpr auto kUnits = std::to_array<std::string_view>({"b", "kb", "mb", "gb", "tb", "pb"});
  const std::string input = ascii::convert_to_lower(ascii::trim_spaces(text));
  const std::size_t unit_offset = input.find_last_of("0123456789. ") + 1;
  const std::string name = input.substr(unit_offset);
  const auto* unit = std::ranges::find(kUnits, name.empty() || name == "bytes" ? "b" : name);
  const auto number = try_compute([&] { return parse_numeric(input.substr(0, unit_offset)); });
  if (unit == kUnits.end() || !number)
    throw_sql_error(sqlstate::kInvalidParameterValue, "invalid size: " + quote_input(text));
  return convert_numeric_to_integer(
      multiply_numerics(*number, make_numeric(std::int64_t{1} << 10 * (unit - kUnits.begin()))),
      kInt8);
}

std::unique_ptr<RowGenerator> generate_fields(Arguments arguments, const CallContext& context) {
  const Value fields = get_function_registry()
                           .resolve_function("string_to_array", context.argument_types)
                           .function->evaluate(arguments, context);
  return make_element_generator(fields.is_null() ? Value::from_array({}) : fields);
}

}  // namespace

void add_text_parsing_functions(FunctionBuilder& builder) {
  builder.add_with_optional_parameter("parse_ident", {kText, kBool}, kTextArray,
                                      parse_qualified_name);
  builder.add_function("pg_size_bytes", {kText}, kInt8, call_adapted<parse_size>);
  for (const std::size_t count : {2, 3})
    builder.add_generator("string_to_table", std::vector(count, kText), kText, generate_fields)
        .is_strict = false;
}

}  // namespace holdfast::sql
