#include <fmt/format.h>

#include "sql/functions/builtin_functions.h"
#include "sql/functions/parsed_arguments.h"
#include "sql/json_path/evaluation.h"
#include "sql/types/json.h"

namespace holdfast::sql {
namespace {

using enum TypeId;

// The arguments are the document, the path, the variables and `silent`.
template <auto kEvaluate = evaluate_json_path>
PathResult evaluate_arguments(Arguments arguments, const CallContext& context,
                              bool is_silent = false) {
  const std::string_view variables = arguments.size() > 2 ? arguments[2].get_string() : "{}";
  if (!variables.starts_with('{'))
    throw_sql_error(sqlstate::kInvalidParameterValue, "\"vars\" argument is not an object");
  PathResult result =
      kEvaluate(*parse_repeated_argument<parse_json_path>(arguments[1].get_string()),
                arguments[0].get_string(), variables, context);
  if (result.error && !(arguments.size() > 3 ? arguments[3].get_bool() : is_silent))
    throw SqlException(*result.error);
  return result;
}

template <bool kIsOperator>
Value test_existence(Arguments arguments, const CallContext& context) {
  const PathResult result = evaluate_arguments<test_json_path>(arguments, context, kIsOperator);
  return result.error ? Value() : Value::from_bool(!result.items.empty());
}

template <bool kIsOperator>
Value test_match(Arguments arguments, const CallContext& context) {
  const std::vector<std::string> items = evaluate_arguments(arguments, context, kIsOperator).items;
  const std::string item = items.size() == 1 ? items[0] : "";
  if (item == "true" || item == "false") return Value::from_bool(item == "true");
  if (item == "null" || kIsOperator || (arguments.size() > 3 && arguments[3].get_bool())) return {};
  throw_sql_error(SqlState{"22038"}, "single boolean result is expected");
}

Value query_first_item(Arguments arguments, const CallContext& context) {
  const std::vector<std::string> items = evaluate_arguments(arguments, context).items;
  return items.empty() ? Value() : Value::from_string(items[0]);
}

// Normalizing enforces kMaxJsonDepth.
Value query_array(Arguments arguments, const CallContext& context) {
  return Value::from_string(normalize_jsonb(
      fmt::format("[{}]", fmt::join(evaluate_arguments(arguments, context).items, ","))));
}

std::unique_ptr<RowGenerator> generate_items(Arguments arguments, const CallContext& context) {
  std::vector<Value> values;
  for (const std::string& item : evaluate_arguments(arguments, context).items)
    values.push_back(Value::from_string(item));
  return make_element_generator(Value::from_array(std::move(values)));
}

}  // namespace

void add_json_path_functions(FunctionBuilder& builder) {
  builder.add_operator("@?", {kJsonb, kJsonPath}, kBool, test_existence<true>);
  builder.add_operator("@@", {kJsonb, kJsonPath}, kBool, test_match<true>);
  for (std::vector types = {kJsonb, kJsonPath, kJsonb, kBool}; types.size() >= 2;
       types.pop_back()) {
    builder.add_function("jsonb_path_exists", types, kBool, test_existence<false>);
    builder.add_function("jsonb_path_match", types, kBool, test_match<false>);
    builder.add_function("jsonb_path_query_first", types, kJsonb, query_first_item);
    builder.add_function("jsonb_path_query_array", types, kJsonb, query_array);
    builder.add_generator("jsonb_path_query", types, kJsonb, generate_items);
  }
}

}  // namespace holdfast::sql
