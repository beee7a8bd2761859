#include "sql/functions/builtin_functions.h"

#include "sql/functions/function_registry.h"

namespace holdfast::sql {

FunctionTable make_builtin_functions() {
  FunctionBuilder builder;
  add_administration_functions(builder);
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
  add_range_functions(builder);
  add_network_functions(builder);
  add_bit_functions(builder);
  add_number_functions(builder);
  add_regression_aggregates(builder);
  add_array_editing_functions(builder);
  add_period_functions(builder);
  add_uuid_functions(builder);
  add_unicode_functions(builder);
  add_text_search_functions(builder);
  add_trigram_functions(builder);
  add_crypto_functions(builder);
  add_unaccent_functions(builder);
  add_citext_functions(builder);
  add_zoned_time_functions(builder);
  add_json_path_functions(builder);
  add_json_editing_functions(builder);
  add_text_parsing_functions(builder);
  add_ordered_set_aggregates(builder);
  add_subscript_assignment(builder);
  add_series_functions(builder);
  add_session_functions(builder);
  add_string_functions(builder);
  add_transaction_functions(builder);
  return builder.take_table();
}

}  // namespace holdfast::sql
