// Compares types, text, binary output and SQLSTATEs with those that record_expected.py obtained
// from PostgreSQL 15.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>

#include "common/check.h"
#include "common/sql_error.h"
#include "sql/functions/function_registry.h"
#include "sql/types/ascii.h"
#include "sql/types/type_info.h"
#include "sql/types/type_modifier.h"
#include "sql/types/wire_format.h"

namespace holdfast::sql {
namespace {

struct Column {
  TypeId type = TypeId::kUnknown;
  std::vector<Value> rows;
};

// Evaluates a subset of SQL that needs no binder:
//   select list  expression [" FROM " call " x"]
//   expression   operator term | term [" " operator " " term]
//   term         ('text' | number | NULL | x | call | "(" expression ")") {"::" type}
class Evaluator {
 public:
  explicit Evaluator(const FunctionRegistry& registry) : registry_(registry) {}

  Column evaluate_select_list(std::string_view text) {
    const std::size_t from_index = text.find(" FROM ");
    if (from_index != std::string_view::npos) {
      input_ = text.substr(from_index + 6);
      source_ = evaluate_term();
    }
    input_ = text.substr(0, from_index);
    Column result = evaluate_expression();
    HOLDFAST_CHECK(input_.empty());
    return result;
  }

 private:
  std::string_view read_word() {
    return ascii::consume_while(input_, [](char next) {
      return ascii::is_letter(next) || ascii::is_digit(next) || next == '_' || next == '.';
    });
  }

  Column cast_column(Column column, TypeId type) {
    const auto cast = registry_.find_cast(column.type, type, CastContext::kExplicit);
    if (!cast) throw_sql_error(sqlstate::kCannotCoerce, "no such cast");
    for (Value& value : column.rows) {
      if (cast->function == nullptr || value.is_null()) continue;
      value = cast->function->evaluate({&value, 1}, {{&column.type, 1}, type});
    }
    return {type, column.rows};
  }

  // Calls the function once for each row of the first argument.
  Column evaluate_call(const ResolvedCall& call, std::vector<Column> columns) {
    for (std::size_t index = 0; index < columns.size(); ++index) {
      columns[index] = cast_column(columns[index], call.argument_types[index]);
    }
    const Function& function = *call.function;
    const CallContext context{call.argument_types, call.result_type};
    const auto accumulator = function.is_aggregate() ? function.create_accumulator() : nullptr;
    Column result{call.result_type};
    for (std::size_t index = 0; index < (columns.empty() ? 1 : columns[0].rows.size()); ++index) {
      std::vector<Value> arguments;
      arguments.reserve(columns.size());
      for (const Column& column : columns)
        arguments.push_back(column.rows[index % column.rows.size()]);
      if (function.is_strict && std::ranges::any_of(arguments, &Value::is_null)) {
        if (function.evaluate != nullptr) result.rows.emplace_back();
      } else if (accumulator) {
        accumulator->add_row(arguments, context);
      } else if (function.is_set_returning()) {
        append_generated_rows(result, function, arguments, context);
      } else {
        result.rows.push_back(function.evaluate(arguments, context));
      }
    }
    if (accumulator) result.rows.push_back(accumulator->get_result(context));
    return result;
  }

  static void append_generated_rows(Column& result, const Function& function, Arguments arguments,
                                    const CallContext& context) {
    std::vector<TypeId> types;
    std::ranges::transform(function.output_columns, std::back_inserter(types),
                           &FunctionColumn::type);
    std::vector<Value> row(std::max<std::size_t>(types.size(), 1));
    for (const auto generator = function.create_generator(arguments, context);
         generator->read_next(row);) {
      result.rows.push_back(row.size() == 1 ? row[0] : Value::from_record(row, types));
    }
  }

  Column evaluate_expression() {
    if (ascii::consume_character(input_, '-')) {
      const Column operand = evaluate_term();
      return evaluate_call(registry_.resolve_prefix_operator("-", operand.type), {operand});
    }
    Column left = evaluate_term();
    if (!ascii::consume_character(input_, ' ')) return left;
    const std::string_view name = ascii::consume_while(input_, std::not_fn(ascii::is_space));
    ascii::skip_spaces(input_);
    const Column right = evaluate_term();
    return evaluate_call(registry_.resolve_operator(name, left.type, right.type), {left, right});
  }

  Column evaluate_term() {
    Column column = evaluate_primary();
    while (ascii::consume_prefix(input_, "::")) {
      TypeId type = get_type_by_name(read_word());
      std::vector<std::int32_t> modifiers;
      if (ascii::consume_character(input_, '(')) {
        for (const Column& modifier : evaluate_arguments()) {
          modifiers.push_back(static_cast<std::int32_t>(modifier.rows[0].get_integer()));
        }
      }
      if (ascii::consume_prefix(input_, "[]")) type = get_array_type(type);
      const TypeModifier modifier = pack_type_modifier(type, modifiers);
      column = cast_column(column, type);
      for (Value& value : column.rows) value = apply_type_modifier(type, modifier, value, true);
    }
    return column;
  }

  std::vector<Column> evaluate_arguments() {
    std::vector<Column> arguments;
    while (!ascii::consume_character(input_, ')')) {
      arguments.push_back(evaluate_expression());
      if (ascii::consume_character(input_, ',')) ascii::skip_spaces(input_);
    }
    return arguments;
  }

  Column evaluate_primary() {
    if (ascii::consume_character(input_, '(')) return evaluate_arguments().front();
    if (ascii::consume_character(input_, '\'')) {
      const std::string_view text = input_.substr(0, input_.find('\''));
      input_.remove_prefix(text.size() + 1);
      return {TypeId::kUnknown, {Value::from_string(text)}};
    }
    ascii::consume_character(input_, '"');
    const std::string_view word = read_word();
    HOLDFAST_CHECK(!word.empty());
    ascii::consume_character(input_, '"');
    if (word == "x") return source_;
    if (word == "NULL") return {TypeId::kUnknown, {Value()}};
    if (!ascii::consume_character(input_, '(')) {
      const TypeId type = ascii::parse_number<std::int32_t>(word)   ? TypeId::kInt4
                          : ascii::parse_number<std::int64_t>(word) ? TypeId::kInt8
                                                                    : TypeId::kNumeric;
      return {type, {parse_text_value(type, word, {})}};
    }
    const std::vector<Column> arguments = evaluate_arguments();
    std::vector<TypeId> types;
    std::ranges::transform(arguments, std::back_inserter(types), &Column::type);
    return evaluate_call(registry_.resolve_function(word, types), arguments);
  }

  const FunctionRegistry& registry_;
  std::string_view input_;
  Column source_;
};

std::string describe_column(const Column& column) {
  const std::string_view type_name = get_type_info(column.type).name;
  std::string text;
  for (const Value& value : column.rows) {
    if (&value != column.rows.data()) text += ';';
    for (const char character :
         value.is_null() ? "NULL" : format_text_value(column.type, value, {})) {
      text += character == '\n' ? "\\n" : std::string(1, character);
    }
  }
  std::string description = fmt::format("{} <{}>", type_name, text);
  if (std::ranges::count(std::array{"text", "json", "_text", "bool"}, type_name) > 0)
    return description;
  std::string binary;
  if (!column.rows.empty() && !column.rows[0].is_null()) {
    append_binary_value(binary, column.type, column.rows[0]);
  }
  ascii::append_hex(description += " x", binary);
  return description;
}

std::string describe_result(const FunctionRegistry& registry, std::string_view select_list) {
  try {
    return describe_column(Evaluator(registry).evaluate_select_list(select_list));
  } catch (const SqlException& exception) {
    return fmt::format("ERROR {}", exception.get_error().sqlstate.code);
  }
}

TEST(RecordedResultsTest, EqualThoseOfPostgresql) {
  constexpr std::string_view kSeparator = " => ";
  const FunctionRegistry registry;
  int case_count = 0;
  for (const auto& entry : std::filesystem::directory_iterator(DATA_DIRECTORY)) {
    std::ifstream file(entry.path());
    for (std::string line; std::getline(file, line); ++case_count) {
      const std::string select_list = line.substr(0, line.find(kSeparator));
      const std::string result = describe_result(registry, select_list);
      EXPECT_TRUE(result == line.substr(select_list.size() + kSeparator.size()))
          << "expected " << line << ", actual " << result;
    }
  }
  EXPECT_GT(case_count, 0);
}

}  // namespace
}  // namespace holdfast::sql
