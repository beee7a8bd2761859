#include "sql/functions/builtin_functions.h"

#include "sql/functions/function_registry.h"

namespace holdfast::sql {

FunctionTable make_builtin_functions() {
  FunctionBuilder builder;
  add_aggregate_functions(builder);
  add_arithmetic_operators(builder);
  add_casts(builder);
  add_comparison_operators(builder);
  add_datetime_operators(builder);
  add_series_functions(builder);
  add_session_functions(builder);
  add_string_functions(builder);
  return builder.take_table();
}

}  // namespace holdfast::sql
