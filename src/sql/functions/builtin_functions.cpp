#include "sql/functions/builtin_functions.h"

#include "sql/functions/function_registry.h"

namespace holdfast::sql {

FunctionTable make_builtin_functions() {
  FunctionBuilder builder;
  add_aggregate_functions(builder);
  add_arithmetic_operators(builder);
  add_array_functions(builder);
  add_casts(builder);
  add_comparison_operators(builder);
  add_datetime_functions(builder);
  add_datetime_operators(builder);
  add_datetime_parsing_functions(builder);
  add_encoding_functions(builder);
  add_formatting_functions(builder);
  add_json_constructors(builder);
  add_json_operators(builder);
  add_math_functions(builder);
  add_pattern_functions(builder);
  add_regex_functions(builder);
  add_series_functions(builder);
  add_session_functions(builder);
  add_string_functions(builder);
  add_transaction_functions(builder);
  return builder.take_table();
}

}  // namespace holdfast::sql
