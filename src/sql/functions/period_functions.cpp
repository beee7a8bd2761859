// OVERLAPS, date_bin and the justification of intervals.

#include "sql/functions/builtin_functions.h"
#include "sql/types/datetime.h"
#include "sql/types/format_settings.h"
#include "sql/types/interval.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

using enum TypeId;
using std::int64_t;

// Moves whole units from `small` to `large`, so that both have the same sign.
void carry_units(Int128& small, Int128& large, int64_t ratio) {
  const Int128 total = large * ratio + small;
  large = total / ratio;
  small = total % ratio;
}

template <bool kCarriesHours, bool kCarriesDays>
Interval justify_interval(Interval interval) {
  Int128 microseconds = interval.microseconds;
  Int128 days = interval.days;
  Int128 months = interval.months;
  if (kCarriesDays) days += std::exchange(months, 0) * kDaysPerMonth;
  if (kCarriesHours) carry_units(microseconds, days, kMicrosecondsPerDay);
  if (kCarriesDays) carry_units(days, months, kDaysPerMonth);
  return {static_cast<int64_t>(microseconds),
          add_checked<std::int32_t>(static_cast<int64_t>(days), 0, kInterval),
          add_checked<std::int32_t>(static_cast<int64_t>(months), 0, kInterval)};
}

int64_t find_bin_start(Interval stride, int64_t timestamp, int64_t origin) {
  if (!is_finite_timestamp(timestamp)) return timestamp;
  if (!is_finite_timestamp(origin))
    throw_sql_error(sqlstate::kDatetimeFieldOverflow, "origin out of range");
  if (stride.months != 0)
    throw_sql_error(sqlstate::kFeatureNotSupported,
                    "timestamps cannot be binned into intervals containing months or years");
  const int64_t width = add_checked(multiply_checked(stride.days, kMicrosecondsPerDay, kInterval),
                                    stride.microseconds, kInterval);
  if (width <= 0)
    throw_sql_error(sqlstate::kDatetimeFieldOverflow, "stride must be greater than zero");
  const int64_t remainder = subtract_checked(timestamp, origin, kInterval) % width;
  return check_timestamp_range(
      subtract_checked(timestamp, remainder < 0 ? remainder + width : remainder, kTimestamp));
}

// A period with one known end starts there. Its other end may be an interval.
std::pair<Value, Value> get_period(Arguments arguments, std::size_t index,
                                   const CallContext& context) {
  const Value& start = arguments[index];
  Value end = arguments[index + 1];
  const TypeId type = context.argument_types[index];
  if (context.argument_types[index + 1] == kInterval && !end.is_null()) {
    if (start.is_null()) return {};
    end = Value::from_integer(
        type == kTime
            ? (start.get_integer() + end.get_interval().microseconds % kMicrosecondsPerDay +
               kMicrosecondsPerDay) %
                  kMicrosecondsPerDay
            : add_interval_to_timestamp(start.get_integer(), end.get_interval(),
                                        get_zone_of_type(type, context)));
  }
  const bool is_reversed =
      start.is_null() || (!end.is_null() && end.get_integer() < start.get_integer());
  return is_reversed ? std::pair(end, start) : std::pair(start, end);
}

Value test_period_overlap(Arguments arguments, const CallContext& context) {
  auto earlier = get_period(arguments, 0, context);
  auto later = get_period(arguments, 2, context);
  if (earlier.first.is_null() || later.first.is_null()) return {};
  if (later.first.get_integer() < earlier.first.get_integer()) std::swap(earlier, later);
  const bool has_same_start = earlier.first.get_integer() == later.first.get_integer();
  if (earlier.second.is_null() || (has_same_start && later.second.is_null())) return {};
  return Value::from_bool(has_same_start ||
                          later.first.get_integer() < earlier.second.get_integer());
}

template <bool kIsSubtraction>
Value shift_timestamp(Arguments arguments, const CallContext& context) {
  const Interval interval = arguments[1].get_interval();
  return Value::from_integer(add_interval_to_timestamp(
      arguments[0].get_integer(), kIsSubtraction ? subtract_intervals({}, interval) : interval,
      arguments.size() > 2 ? get_time_zone_or_abbreviation(arguments[2].get_string(), INT64_MAX)
                           : context.get_format_settings().time_zone));
}

}  // namespace

void add_period_functions(FunctionBuilder& builder) {
  builder.add_function("justify_hours", {kInterval}, kInterval,
                       call_adapted<justify_interval<true, false>>);
  builder.add_function("justify_days", {kInterval}, kInterval,
                       call_adapted<justify_interval<false, true>>);
  builder.add_function("justify_interval", {kInterval}, kInterval,
                       call_adapted<justify_interval<true, true>>);
  builder.add_with_optional_parameter("date_add", {kTimestampTz, kInterval, kText}, kTimestampTz,
                                      shift_timestamp<false>, Volatility::kStable);
  builder.add_with_optional_parameter("date_subtract", {kTimestampTz, kInterval, kText},
                                      kTimestampTz, shift_timestamp<true>, Volatility::kStable);
  for (const TypeId type : {kTime, kTimestamp, kTimestampTz}) {
    if (type != kTime)
      builder.add_function("date_bin", {kInterval, type, type}, type, call_adapted<find_bin_start>);
    for (const TypeId first_end : {type, kInterval}) {
      for (const TypeId second_end : {type, kInterval}) {
        builder
            .add_function("overlaps", {type, first_end, type, second_end}, kBool,
                          test_period_overlap,
                          first_end == type && second_end == type ? Volatility::kImmutable
                                                                  : get_zone_volatility(type))
            .is_strict = false;
      }
    }
  }
}

}  // namespace holdfast::sql
