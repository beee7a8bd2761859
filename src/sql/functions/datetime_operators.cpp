#include "sql/functions/builtin_functions.h"
#include "sql/types/datetime.h"
#include "sql/types/format_settings.h"
#include "sql/types/interval.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

using enum TypeId;
using std::int64_t;

template <auto kFunction>
void add_commutative_operator(FunctionBuilder& builder, std::string_view name, TypeId left_type,
                              TypeId right_type, TypeId result_type) {
  const Volatility volatility = get_zone_volatility(result_type);
  builder.add_operator(name, {left_type, right_type}, result_type, call_adapted<kFunction>,
                       volatility);
  builder.add_operator(name, {right_type, left_type}, result_type,
                       call_commuted<call_adapted<kFunction>>, volatility);
}

int64_t add_days(int64_t date, int64_t day_count) {
  return is_finite_date(date) ? check_date_range(date + day_count) : date;
}

int64_t add_interval(int64_t value, Interval interval, const CallContext& context) {
  const TypeId type = context.argument_types[0];
  if (type == kTime) {
    return (value + interval.microseconds % kMicrosecondsPerDay + kMicrosecondsPerDay) %
           kMicrosecondsPerDay;
  }
  return add_interval_to_timestamp(convert_datetime(value, type, context.result_type, {}), interval,
                                   get_zone_of_type(type, context));
}

int64_t add_time_to_date(int64_t date, int64_t time) {
  return add_interval_to_timestamp(convert_datetime(date, kDate, kTimestamp, {}), {time});
}

void require_finite_operands(bool are_finite) {
  if (are_finite) return;
  throw_sql_error(sqlstate::kDatetimeFieldOverflow, "cannot subtract infinite dates or timestamps");
}

Interval subtract_timestamps(int64_t left, int64_t right) {
  require_finite_operands(is_finite_timestamp(left) && is_finite_timestamp(right));
  const int64_t difference = subtract_checked(left, right, kInterval);
  return {difference % kMicrosecondsPerDay,
          static_cast<std::int32_t>(difference / kMicrosecondsPerDay)};
}

}  // namespace

absl::TimeZone get_zone_of_type(TypeId type, const CallContext& context) {
  return type == kTimestampTz ? context.get_format_settings().time_zone : absl::TimeZone();
}

void add_datetime_operators(FunctionBuilder& builder) {
  add_commutative_operator<add_days>(builder, "+", kDate, kInt4, kDate);
  add_commutative_operator<add_time_to_date>(builder, "+", kDate, kTime, kTimestamp);
  builder.add_operator("-", {kDate, kInt4}, kDate,
                       [](int64_t date, int64_t day_count) { return add_days(date, -day_count); });
  builder.add_operator("-", {kDate, kDate}, kInt4, [](int64_t left, int64_t right) {
    require_finite_operands(is_finite_date(left) && is_finite_date(right));
    return left - right;
  });
  for (const TypeId type : {kDate, kTime, kTimestamp, kTimestampTz}) {
    const TypeId result_type = type == kDate ? kTimestamp : type;
    add_commutative_operator<add_interval>(builder, "+", type, kInterval, result_type);
    builder.add_operator(
        "-", {type, kInterval}, result_type,
        [](int64_t value, Interval interval, const CallContext& context) {
          return add_interval(value, subtract_intervals({}, interval), context);
        },
        get_zone_volatility(type));
  }
  for (const TypeId type : {kTimestamp, kTimestampTz}) {
    builder.add_operator("-", {type, type}, kInterval, call_adapted<subtract_timestamps>);
  }
  builder.add_operator("-", {kTime, kTime}, kInterval,
                       [](int64_t left, int64_t right) { return Interval{left - right}; });

  builder.add_operator("+", {kInterval, kInterval}, kInterval, call_adapted<add_intervals>);
  builder.add_operator("-", {kInterval, kInterval}, kInterval, call_adapted<subtract_intervals>);
  builder.add_operator("-", {kInterval}, kInterval,
                       [](Interval interval) { return subtract_intervals({}, interval); });
  add_commutative_operator<multiply_interval>(builder, "*", kInterval, kFloat8, kInterval);
  builder.add_operator("/", {kInterval, kFloat8}, kInterval, call_adapted<divide_interval>);
}

}  // namespace holdfast::sql
