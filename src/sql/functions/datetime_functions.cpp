#include <array>
#include <cmath>

#include "sql/execution_context.h"
#include "sql/functions/builtin_functions.h"
#include "sql/functions/session_zone_variants.h"
#include "sql/types/datetime.h"
#include "sql/types/format_settings.h"
#include "sql/types/interval.h"
#include "sql/types/time_unit.h"
#include "sql/types/time_zone_database.h"
#include "sql/types/type_info.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

using enum TypeId;
using enum TimeUnit;
using std::int64_t;

TimeUnit get_time_unit(std::string_view name, TimeUnit max_unit = kTimeZoneMinute) {
  if (const auto unit = find_time_unit(name); unit && *unit <= max_unit) return *unit;
  throw_formatted_error(sqlstate::kInvalidParameterValue, "unit {} not recognized",
                        quote_input(name));
}

[[noreturn]] void throw_unsupported_unit(std::string_view name, TypeId type) {
  throw_unsupported(fmt::format("unit {} for type {}", quote_input(name), format_type_name(type)));
}

// The extract_* functions return a numeric, or nothing if the type does not have `unit`.

std::optional<Value> extract_time_field(TimeUnit unit, int64_t time) {
  if (unit <= kSecond)
    return make_scaled_numeric(time % kMicrosecondsPerMinute, 3 * static_cast<int>(unit));
  if (unit == kMinute) return make_numeric(time / kMicrosecondsPerMinute % 60);
  if (unit == kHour) return make_numeric(time / kMicrosecondsPerHour);
  if (unit == kEpoch) return make_scaled_numeric(time, 6);
  return std::nullopt;
}

// Numbers the periods of `length` years from 1 AD upwards and from 1 BC downwards, without a zero.
int64_t get_period_number(int64_t year, int64_t length) {
  return year > 0 ? (year + length - 1) / length : -((length - year) / length);
}

int64_t get_decade(int64_t year) { return (year >= 0 ? year : year - 9) / 10; }

std::optional<Value> extract_day_field(TimeUnit unit, absl::CivilDay day) {
  switch (unit) {
    case kDay:
      return make_numeric(day.day());
    case kWeek:
      return make_numeric((absl::GetYearDay(get_iso_week_thursday(day)) + 6) / 7);
    case kMonth:
      return make_numeric(day.month());
    case kQuarter:
      return make_numeric((day.month() + 2) / 3);
    case kYear:
    case kCentury:
    case kMillennium:
      return make_numeric(get_period_number(day.year(), get_unit_months(unit) / 12));
    case kDecade:
      return make_numeric(get_decade(day.year()));
    case kEpoch:
      return make_numeric(absl::CivilSecond(day) - absl::CivilSecond(1970));
    case kDayOfWeek:
      return make_numeric(get_day_of_week(day));
    case kIsoDayOfWeek:
      return make_numeric((get_day_of_week(day) + 6) % 7 + 1);
    case kDayOfYear:
      return make_numeric(absl::GetYearDay(day));
    case kIsoYear:
      return make_numeric(get_period_number(get_iso_week_thursday(day).year(), 1));
    case kJulianDay:
      return make_numeric(convert_civil_day_to_date(day) + kJulianDayOfEpoch);
    default:
      return std::nullopt;
  }
}

std::optional<Value> extract_timestamp_field(TimeUnit unit, int64_t timestamp, TypeId type,
                                             const absl::TimeZone& zone) {
  if (unit == kEpoch) return make_scaled_numeric(Int128{timestamp} - kUnixEpochTimestamp, 6);
  if (unit >= kTimeZone) {
    if (type != kTimestampTz) return std::nullopt;
    const int offset = get_zone_info(timestamp, zone).offset;
    if (unit == kTimeZone) return make_numeric(offset);
    return make_numeric(unit == kTimeZoneHour ? offset / 3600 : offset / 60 % 60);
  }
  const auto [day, time] = split_timestamp(convert_utc_to_local(timestamp, zone));
  if (unit <= kHour) return extract_time_field(unit, time);
  if (unit != kJulianDay) return extract_day_field(unit, day);
  return add_numerics(*extract_day_field(unit, day),
                      divide_numerics(make_numeric(time), make_numeric(kMicrosecondsPerDay)));
}

std::optional<Value> extract_interval_field(TimeUnit unit, const Interval& interval) {
  if (unit <= kHour) return extract_time_field(unit, interval.microseconds);
  if (unit == kDay) return make_numeric(interval.days);
  if (unit == kMonth) return make_numeric(interval.months % 12);
  if (unit == kQuarter) return make_numeric(interval.months % 12 / 3 + 1);
  if (unit >= kYear && unit <= kMillennium)
    return make_numeric(interval.months / get_unit_months(unit));
  if (unit != kEpoch) return std::nullopt;
  // A whole year has 365.25 days rather than 360.
  const Int128 excess = Int128{interval.months / 12} * (21 * kMicrosecondsPerDay / 4);
  return make_scaled_numeric(get_interval_span(interval) + excess, 6);
}

// Only the fields that grow monotonically have a value.
Value extract_infinite_field(TimeUnit unit, bool is_negative) {
  if ((unit < kYear || unit > kEpoch) && unit != kIsoYear && unit != kJulianDay) return {};
  return make_special_numeric(is_negative ? NumericClass::kNegativeInfinity
                                          : NumericClass::kPositiveInfinity);
}

Value extract_field(std::string_view name, const Value& value, const CallContext& context) {
  const TimeUnit unit = get_time_unit(name);
  const TypeId type = context.argument_types[1];
  std::optional<Value> field;
  if (type == kInterval) {
    field = extract_interval_field(unit, value.get_interval());
  } else if (type == kTime) {
    field = extract_time_field(unit, value.get_integer());
  } else if (type == kDate && unit <= kHour && context.result_type == kNumeric) {
    throw_unsupported_unit(name, type);
  } else if (type == kDate ? !is_finite_date(value.get_integer())
                           : !is_finite_timestamp(value.get_integer())) {
    field = extract_infinite_field(unit, value.get_integer() < 0);
  } else if (type != kDate) {
    field =
        extract_timestamp_field(unit, value.get_integer(), type, get_zone_of_type(type, context));
  } else if (unit <= kHour) {
    field = make_numeric(0);  // Unlike extract, date_part treats a date as a timestamp.
  } else {
    field = extract_day_field(unit, convert_date_to_civil_day(value.get_integer()));
  }
  if (!field) throw_unsupported_unit(name, type);
  if (field->is_null() || context.result_type == kNumeric) return *field;
  return Value::from_float(convert_numeric_to_float(*field));
}

absl::CivilDay truncate_day(absl::CivilDay day, TimeUnit unit) {
  if (unit == kDay) return day;
  if (unit == kWeek) return get_iso_week_thursday(day) - 3;
  const int64_t month_count = get_unit_months(unit);
  if (unit <= kYear)
    return absl::CivilDay(day.year(), day.month() - (day.month() - 1) % month_count);
  if (unit == kDecade) return absl::CivilDay(get_decade(day.year()) * 10);
  const int64_t year_count = month_count / 12;
  const int64_t period = get_period_number(day.year(), year_count);
  return absl::CivilDay((period > 0 ? period - 1 : period) * year_count + 1);
}

enum class Abbreviations : std::uint8_t { kDefault, kSessionFirst };

// An abbreviation with several offsets stands for its zone at all times. So MSK is Europe/Moscow
// also while that zone had summer time.
absl::TimeZone get_truncation_zone(std::string_view name, Abbreviations abbreviations,
                                   const CallContext& context) {
  if (abbreviations == Abbreviations::kSessionFirst) {
    const absl::TimeZone session_zone = context.get_format_settings().time_zone;
    if (has_several_offsets(name, session_zone)) return session_zone;
    if (const auto zone = find_abbreviation_at_instant(name, session_zone, 0)) return *zone;
  }
  return get_time_zone_or_abbreviation(name, INT64_MAX);
}

template <Abbreviations kAbbreviations>
Value truncate_timestamp(Arguments arguments, const CallContext& context) {
  const TimeUnit unit = get_time_unit(arguments[0].get_string(), kMillennium);
  const int64_t timestamp = arguments[1].get_integer();
  if (!is_finite_timestamp(timestamp)) return arguments[1];
  const absl::TimeZone zone =
      arguments.size() > 2 ? get_truncation_zone(arguments[2].get_string(), kAbbreviations, context)
                           : get_zone_of_type(context.result_type, context);
  const auto [day, time] = split_timestamp(convert_utc_to_local(timestamp, zone));
  if (unit <= kHour) return Value::from_integer(timestamp - time % get_unit_microseconds(unit));
  return Value::from_integer(convert_local_to_utc(join_timestamp({truncate_day(day, unit)}), zone));
}

Interval truncate_interval_by_name(std::string_view name, Interval interval) {
  const TimeUnit unit = get_time_unit(name, kMillennium);
  if (unit == kWeek) throw_unsupported_unit(name, kInterval);
  return truncate_interval(interval, unit);
}

// Subtracts field by field, borrowing the length of the earlier timestamp's month.
Interval get_age(int64_t end, int64_t start, const CallContext& context) {
  if (!is_finite_timestamp(end) || !is_finite_timestamp(start)) throw_out_of_range(kTimestamp);
  if (end < start) return subtract_intervals({}, get_age(start, end, context));
  const absl::TimeZone zone = get_zone_of_type(context.argument_types[0], context);
  const DateTimeFields later = split_timestamp(convert_utc_to_local(end, zone));
  const DateTimeFields earlier = split_timestamp(convert_utc_to_local(start, zone));
  const absl::CivilMonth month(earlier.day);
  Interval age{later.time - earlier.time, later.day.day() - earlier.day.day(),
               static_cast<std::int32_t>(absl::CivilMonth(later.day) - month)};
  if (age.microseconds < 0) age = add_intervals(age, {kMicrosecondsPerDay, -1, 0});
  if (age.days < 0) age = add_intervals(age, {0, count_days_in_month(month), -1});
  return age;
}

int64_t shift_time_zone(const Value& zone_value, int64_t timestamp, const CallContext& context) {
  const auto get_named_zone =
      context.argument_types[1] == kTimestamp ? get_zone_of_local_time : get_zone_of_utc_time;
  const absl::TimeZone zone =
      context.argument_types[0] == kText
          ? get_named_zone(zone_value.get_string(), timestamp)
          : make_fixed_time_zone(static_cast<int64_t>(get_interval_span(zone_value.get_interval()) /
                                                      kMicrosecondsPerSecond));
  return convert_datetime(timestamp, context.argument_types[1], context.result_type, zone);
}

int64_t shift_time_zone_in_session(const Value& zone_name, int64_t timestamp,
                                   const CallContext& context) {
  if (!is_finite_timestamp(timestamp)) return timestamp;
  const TypeId source_type = context.argument_types[1];
  const auto find_zone =
      source_type == kTimestamp ? find_abbreviation_in_zone : find_abbreviation_at_instant;
  const auto zone =
      find_zone(zone_name.get_string(), context.get_format_settings().time_zone, timestamp);
  return zone ? convert_datetime(timestamp, source_type, context.result_type, *zone)
              : shift_time_zone(zone_name, timestamp, context);
}

int64_t convert_seconds(double seconds, TypeId type) {
  return truncate_checked(std::rint(seconds * kMicrosecondsPerSecond), type);
}

int64_t make_date(int64_t year, int64_t month, int64_t day) {
  if (year == 0) throw_out_of_range(kDate);
  return check_date_range(
      convert_civil_day_to_date(make_civil_day(year < 0 ? year + 1 : year, month, day)));
}

int64_t make_time(int64_t hour, int64_t minute, double second) {
  if (hour < 0 || hour > 24 || minute < 0 || minute > 59 || !(second >= 0 && second <= 60))
    throw_out_of_range(kTime);
  const int64_t time =
      (hour * 60 + minute) * kMicrosecondsPerMinute + convert_seconds(second, kTime);
  if (time > kMicrosecondsPerDay) throw_out_of_range(kTime);
  return time;
}

// Unlike in AT TIME ZONE, a positive number is east of UTC.
absl::TimeZone get_constructor_zone(std::string_view name, int64_t local_timestamp,
                                    absl::TimeZone session_zone) {
  if (const auto zone = find_abbreviation_in_zone(name, session_zone, local_timestamp))
    return *zone;
  if (name.find_first_of("+-0123456789") != 0) return get_zone_of_local_time(name, local_timestamp);
  if (const auto seconds_east = parse_iso_zone_offset(name))
    return make_fixed_time_zone(*seconds_east);
  throw_formatted_error(sqlstate::kInvalidParameterValue,
                        "numeric time zone {} must have a sign and be below 16 hours",
                        quote_input(name));
}

Value make_timestamp(Arguments arguments, const CallContext& context) {
  const int64_t date = call_adapted<make_date>(arguments, context).get_integer();
  const int64_t time = call_adapted<make_time>(arguments.subspan(3), context).get_integer();
  const int64_t local = join_timestamp({convert_date_to_civil_day(date), time});
  absl::TimeZone zone = get_zone_of_type(context.result_type, context);
  if (arguments.size() > 6) zone = get_constructor_zone(arguments[6].get_string(), local, zone);
  return Value::from_integer(convert_local_to_utc(local, zone));
}

// The arguments are any prefix of years, months, weeks, days, hours, minutes and seconds.
Value make_interval(Arguments arguments, const CallContext&) {
  const auto get_field = [&](std::size_t index) {
    return index < arguments.size() ? arguments[index].get_integer() : 0;
  };
  const int64_t minutes =
      multiply_checked(get_field(4) * 60 + get_field(5), kMicrosecondsPerMinute, kInterval);
  const int64_t seconds =
      arguments.size() > 6 ? convert_seconds(arguments[6].get_float(), kInterval) : 0;
  return Value::from_interval(
      {add_checked(minutes, seconds, kInterval),
       add_checked<std::int32_t>(get_field(2) * 7, get_field(3), kInterval),
       add_checked<std::int32_t>(get_field(0) * 12, get_field(1), kInterval)});
}

void add_constructors(FunctionBuilder& builder) {
  builder.add_function("make_date", {kInt4, kInt4, kInt4}, kDate, call_adapted<make_date>);
  builder.add_function("make_time", {kInt4, kInt4, kFloat8}, kTime, call_adapted<make_time>);
  FunctionBuilder::Types types = {kInt4, kInt4, kInt4, kInt4, kInt4, kFloat8};
  builder.add_function("make_timestamp", types, kTimestamp, make_timestamp);
  types.push_back(kText);
  builder.add_with_optional_parameter("make_timestamptz", types, kTimestampTz, make_timestamp,
                                      Volatility::kStable);
  for (types = {kInt4, kInt4, kInt4, kInt4, kInt4, kInt4, kFloat8}; !types.empty();
       types.pop_back()) {
    builder.add_function("make_interval", types, kInterval, make_interval);
  }
  builder.add_function("to_timestamp", {kFloat8}, kTimestampTz, [](double seconds) -> int64_t {
    if (std::isinf(seconds)) return seconds < 0 ? INT64_MIN : INT64_MAX;
    return check_timestamp_range(convert_seconds(
        seconds + static_cast<double>(kUnixEpochTimestamp) / kMicrosecondsPerSecond, kTimestamp));
  });
}

}  // namespace

void add_datetime_functions(FunctionBuilder& builder) {
  add_constructors(builder);
  for (const TypeId type : {kDate, kTime, kTimestamp, kTimestampTz, kInterval}) {
    builder.add_function("extract", {kText, type}, kNumeric, call_adapted<extract_field>,
                         get_zone_volatility(type));
    builder.add_function("date_part", {kText, type}, kFloat8, call_adapted<extract_field>,
                         get_zone_volatility(type));
  }
  for (const TypeId type : {kTimestamp, kTimestampTz}) {
    builder.add_function("date_trunc", {kText, type}, type,
                         truncate_timestamp<Abbreviations::kDefault>, get_zone_volatility(type));
    builder.add_function("age", {type, type}, kInterval, call_adapted<get_age>,
                         get_zone_volatility(type));
    const auto get_age_today = [](int64_t start, const CallContext& context) {
      const absl::TimeZone zone = get_zone_of_type(kTimestampTz, context);
      const int64_t today =
          convert_datetime(convert_wall_time_to_timestamp(context.execution->transaction_time),
                           kTimestampTz, kDate, zone);
      return get_age(convert_datetime(today, kDate, context.argument_types[0], zone), start,
                     context);
    };
    builder.add_function("age", {type}, kInterval, get_age_today, Volatility::kStable);
    builder.add_function("isfinite", {type}, kBool, call_adapted<is_finite_timestamp>);
    for (const TypeId zone_type : {kText, kInterval}) {
      builder.add_function("timezone", {zone_type, type},
                           type == kTimestamp ? kTimestampTz : kTimestamp,
                           call_adapted<shift_time_zone>);
    }
  }
  builder.add_function("isfinite", {kDate}, kBool, call_adapted<is_finite_date>);
  builder.add_function("date_trunc", {kText, kTimestampTz, kText}, kTimestampTz,
                       truncate_timestamp<Abbreviations::kDefault>);
  builder.add_function("date_trunc", {kText, kInterval}, kInterval,
                       call_adapted<truncate_interval_by_name>);
}

std::span<const SessionZoneVariant> get_session_zone_variants() {
  const auto make_variant = [](std::string_view unique_name, Function function,
                               std::size_t zone_index) {
    function.volatility = Volatility::kStable;
    return SessionZoneVariant{make_internal_function(unique_name, std::move(function)), zone_index};
  };
  static const std::array kVariants = {
      make_variant(
          "timezone of timestamp in session",
          {"timezone", {kText, kTimestamp}, kTimestampTz, call_adapted<shift_time_zone_in_session>},
          0),
      make_variant(
          "timezone of timestamptz in session",
          {"timezone", {kText, kTimestampTz}, kTimestamp, call_adapted<shift_time_zone_in_session>},
          0),
      make_variant("date_trunc in session",
                   {"date_trunc",
                    {kText, kTimestampTz, kText},
                    kTimestampTz,
                    truncate_timestamp<Abbreviations::kSessionFirst>},
                   2)};
  return kVariants;
}

}  // namespace holdfast::sql
