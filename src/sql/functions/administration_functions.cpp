// Positions in the log, restore points, statistics and the reload of the configuration.

#include <absl/strings/numbers.h>

#include <string>

#include "sql/catalog/authorizer.h"
#include "sql/distribution/restore_points.h"
#include "sql/execution_context.h"
#include "sql/functions/builtin_functions.h"
#include "sql/node_services.h"
#include "sql/types/datetime.h"
#include "sql/types/numeric.h"
#include "sql/types/pg_lsn.h"
#include "sql/types/type_info.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

void check_administrator(const CallContext& context, std::string_view function_name) {
  if (is_administrator(*context.execution)) return;
  throw_formatted_error(sqlstate::kInsufficientPrivilege, "permission denied for function {}",
                        function_name);
}

// Later frames may be lost, and their LSNs reused, so no subscriber could confirm them.
Value get_current_lsn(const CallContext& context) {
  DataAccess& access = context.execution->access;
  return make_lsn_value(get_snapshot_position(access.get_published_sequence()));
}

Value create_restore_point(std::string_view name, const CallContext& context) {
  check_administrator(context, "pg_create_restore_point");
  if (name.size() > kMaxNameSize) {
    throw_formatted_error(sqlstate::kInvalidParameterValue,
                          "value too long for restore point (maximum {} characters)", kMaxNameSize);
  }
  if (context.execution->distribution == nullptr)
    return make_lsn_value(
        get_frame_end_position(context.execution->session.create_restore_point(name)));
  choose_restore_time(std::string(name), *context.execution);
  return get_current_lsn(context);
}

std::int64_t create_restore_time(const CallContext& context) {
  check_administrator(context, "holdfast_create_restore_time");
  return convert_wall_time_to_timestamp(choose_restore_time(std::nullopt, *context.execution));
}

bool reload_configuration(const CallContext& context) {
  check_administrator(context, "pg_reload_conf");
  return context.execution->session.get_node_services().request_reload();
}

Value reset_statement_statistics(const CallContext& context) {
  check_administrator(context, "pg_stat_statements_reset");
  context.execution->session.get_node_services().statement_statistics->clear_entries(
      [&] { context.execution->access.get_scheduler().yield_if_due(); });
  return Value::from_string("");
}

Value convert_lsn_to_numeric(const Value& lsn) {
  return parse_numeric(std::to_string(to_integer(get_lsn(lsn))));
}

Value subtract_lsns(const Value& left, const Value& right) {
  return subtract_numerics(convert_lsn_to_numeric(left), convert_lsn_to_numeric(right));
}

Value convert_numeric_to_lsn(const Value& number) {
  std::string digits;
  append_numeric(digits, round_numeric(number, 0));
  if (digits.ends_with("NaN") || digits.ends_with("Infinity"))
    throw_formatted_error(sqlstate::kFeatureNotSupported, "cannot convert {} to pg_lsn", digits);
  std::uint64_t position = 0;
  if (!absl::SimpleAtoi(digits, &position))
    throw_sql_error(sqlstate::kInvalidParameterValue, "pg_lsn out of range");
  return make_lsn_value(LogPosition{position});
}

template <auto kOperator>
Value move_lsn(const Value& lsn, const Value& distance) {
  return convert_numeric_to_lsn(kOperator(convert_lsn_to_numeric(lsn), distance));
}

}  // namespace

void add_administration_functions(FunctionBuilder& builder) {
  using enum TypeId;
  constexpr Volatility kVolatile = Volatility::kVolatile;
  for (const char* name :
       {"pg_current_wal_lsn", "pg_current_wal_flush_lsn", "pg_current_wal_insert_lsn"})
    builder.add_function(name, {}, kPgLsn, call_adapted<get_current_lsn>, kVolatile);
  builder.add_function("holdfast_create_restore_time", {}, kTimestampTz,
                       call_adapted<create_restore_time>, kVolatile);
  builder.add_function("pg_create_restore_point", {kText}, kPgLsn,
                       call_adapted<create_restore_point>, kVolatile);
  builder.add_function("pg_stat_statements_reset", {}, kVoid,
                       call_adapted<reset_statement_statistics>, kVolatile);
  builder.add_function("pg_reload_conf", {}, kBool, call_adapted<reload_configuration>, kVolatile);

  constexpr ScalarFunction kAdd = call_adapted<move_lsn<add_numerics>>;
  builder.add_operator("+", {kPgLsn, kNumeric}, kPgLsn, kAdd);
  builder.add_operator("+", {kNumeric, kPgLsn}, kPgLsn, call_commuted<kAdd>);
  builder.add_operator("-", {kPgLsn, kNumeric}, kPgLsn, call_adapted<move_lsn<subtract_numerics>>);
  builder.add_operator("-", {kPgLsn, kPgLsn}, kNumeric, call_adapted<subtract_lsns>);
  builder.add_function("pg_wal_lsn_diff", {kPgLsn, kPgLsn}, kNumeric, call_adapted<subtract_lsns>);
  builder.add_function("pg_lsn", {kNumeric}, kPgLsn, call_adapted<convert_numeric_to_lsn>);
}

}  // namespace holdfast::sql
