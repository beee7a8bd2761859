#include "sql/execution_context.h"
#include "sql/functions/builtin_functions.h"
#include "sql/types/datetime.h"
#include "sql/types/value_errors.h"
#include "sql/types/zoned_time.h"

namespace holdfast::sql {
namespace {

using enum TypeId;

std::int64_t add_to_time(std::int64_t time, std::int64_t microseconds) {
  return (time + microseconds % kMicrosecondsPerDay + kMicrosecondsPerDay) % kMicrosecondsPerDay;
}

template <int kSign>
Value add_interval(const Value& value, Interval interval) {
  const auto [time, offset] = decode_zoned_time(value);
  return encode_zoned_time(
      {add_to_time(time, kSign * (interval.microseconds % kMicrosecondsPerDay)), offset});
}

std::int64_t add_to_date(std::int64_t date, const Value& value) {
  const auto [time, offset] = decode_zoned_time(value);
  return add_interval_to_timestamp(convert_datetime(date, kDate, kTimestamp, {}),
                                   {time - offset * kMicrosecondsPerSecond});
}

Value convert_from_timestamp(std::int64_t timestamp, const CallContext& context) {
  if (!is_finite_timestamp(timestamp)) return {};
  const absl::TimeZone zone = context.get_format_settings().time_zone;
  return encode_zoned_time({convert_datetime(timestamp, kTimestampTz, kTime, zone),
                            get_zone_info(timestamp, zone).offset});
}

Value get_current_time(const CallContext& context) {
  return convert_from_timestamp(convert_wall_time_to_timestamp(context.execution->transaction_time),
                                context);
}

}  // namespace

void add_zoned_time_functions(FunctionBuilder& builder) {
  constexpr Volatility kStable = Volatility::kStable;
  builder.add_function("current_time", {}, kTimeTz, call_adapted<get_current_time>, kStable);
  builder.add_cast(kTimestampTz, kTimeTz, CastContext::kAssignment,
                   call_adapted<convert_from_timestamp>, kStable);
  builder.add_cast(kTimeTz, kTime, CastContext::kAssignment,
                   [](const Value& value) { return decode_zoned_time(value).time; });
  builder.add_cast(
      kTime, kTimeTz, CastContext::kImplicit,
      [](std::int64_t time, const CallContext& context) {
        return encode_zoned_time({time, decode_zoned_time(get_current_time(context)).offset});
      },
      kStable);
  builder.add_operator("+", {kTimeTz, kInterval}, kTimeTz, call_adapted<add_interval<1>>);
  builder.add_operator("+", {kInterval, kTimeTz}, kTimeTz,
                       call_commuted<call_adapted<add_interval<1>>>);
  builder.add_operator("-", {kTimeTz, kInterval}, kTimeTz, call_adapted<add_interval<-1>>);
  builder.add_operator("+", {kDate, kTimeTz}, kTimestampTz, call_adapted<add_to_date>);
  builder.add_operator("+", {kTimeTz, kDate}, kTimestampTz,
                       call_commuted<call_adapted<add_to_date>>);
}

}  // namespace holdfast::sql
