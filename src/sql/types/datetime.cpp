// Calendar arithmetic and text output.
#include "sql/types/datetime.h"

#include <algorithm>
#include <array>
#include <chrono>

#include "common/decimal_text.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

constexpr absl::CivilDay kEpochDay(2000, 1, 1);
constexpr std::int64_t kMinDate = -kJulianDayOfEpoch;
constexpr std::int64_t kEndDate = 2147483494 - kJulianDayOfEpoch;
constexpr std::int64_t kEndTimestamp = (109203528 - kJulianDayOfEpoch) * kMicrosecondsPerDay;

std::int64_t divide_floor(std::int64_t dividend, std::int64_t divisor) {
  return dividend / divisor - (dividend % divisor < 0 ? 1 : 0);
}

std::int64_t add_seconds(std::int64_t timestamp, std::int64_t seconds) {
  return add_checked(timestamp, seconds * kMicrosecondsPerSecond, TypeId::kTimestamp);
}

// Writes the text of one date or time into kMaxDateTimeSize bytes.
class DateTimeText {
 public:
  explicit DateTimeText(char* address) : end_(address) {}

  void append_text(std::string_view text) { end_ += text.copy(end_, text.size()); }
  void append_character(char character) { *end_++ = character; }
  // Appends `number` with leading zeros up to 2 * kPairCount digits.
  template <std::size_t kPairCount>
  void append_number(std::uint64_t number) {
    constexpr std::array<std::uint64_t, 4> kLimits = {1, 100, 10'000, 1'000'000};
    if (number >= kLimits[kPairCount]) {
      end_ = write_decimal(end_, static_cast<std::int64_t>(number));
      return;
    }
    auto remainder = static_cast<std::uint32_t>(number);
    for (std::size_t index = kPairCount; index-- > 0; remainder /= 100) {
      write_digit_pair(end_ + 2 * index, remainder % 100);
    }
    end_ += 2 * kPairCount;
  }
  void append_civil_day(absl::CivilDay day) {
    append_number<2>(day.year() > 0 ? day.year() : 1 - day.year());
    append_two_digits('-', day.month());
    append_two_digits('-', day.day());
  }
  void append_time_of_day(std::uint64_t microseconds) {
    const std::uint64_t seconds = microseconds / kMicrosecondsPerSecond;
    const std::uint64_t fraction = microseconds % kMicrosecondsPerSecond;
    append_number<1>(seconds / 3600);
    append_two_digits(':', seconds / 60 % 60);
    append_two_digits(':', seconds % 60);
    if (fraction == 0) return;
    append_character('.');
    append_number<3>(fraction);
    while (end_[-1] == '0') --end_;
  }
  void append_zone_offset(int offset_seconds, bool always_has_minutes) {
    const int seconds = std::abs(offset_seconds);
    append_two_digits(offset_seconds < 0 ? '-' : '+', seconds / 3600);
    if (always_has_minutes || seconds % 3600 != 0) append_two_digits(':', seconds / 60 % 60);
    if (seconds % 60 != 0) append_two_digits(':', seconds % 60);
  }
  [[nodiscard]] char* get_end() const { return end_; }

 private:
  void append_two_digits(char separator, std::uint64_t number) {
    append_character(separator);
    append_number<1>(number);
  }

  char* end_;
};

int get_zone_offset(std::int64_t timestamp, const absl::TimeZone& zone) {
  return zone == absl::UTCTimeZone() ? 0 : get_zone_info(timestamp, zone).offset;
}

}  // namespace

std::int64_t check_date_range(std::int64_t date) {
  if (date < kMinDate || date >= kEndDate) throw_out_of_range(TypeId::kDate);
  return date;
}

std::int64_t check_timestamp_range(std::int64_t timestamp) {
  if (timestamp < kMinDate * kMicrosecondsPerDay || timestamp >= kEndTimestamp) {
    throw_out_of_range(TypeId::kTimestamp);
  }
  return timestamp;
}

absl::CivilDay make_civil_day(std::int64_t year, std::int64_t month, std::int64_t day) {
  if (!std::in_range<std::int32_t>(year) || month < 1 || month > 12 || day < 1 ||
      day > count_days_in_month(absl::CivilMonth(year, month))) {
    throw_formatted_error(sqlstate::kDatetimeFieldOverflow,
                          "date field value out of range: {}-{:02}-{:02}", year, month, day);
  }
  return absl::CivilDay(year, month, day);
}

absl::CivilDay convert_date_to_civil_day(std::int64_t date) {
  // std::chrono needs no loop over centuries, years and months, but its years end at 32767.
  constexpr std::int64_t kMaxChronoDate = 10'000'000;
  if (date < -kMaxChronoDate || date > kMaxChronoDate) return kEpochDay + date;
  constexpr std::chrono::sys_days kEpoch = std::chrono::year(2000) / 1 / 1;
  const std::chrono::year_month_day day(kEpoch + std::chrono::days(date));
  return absl::CivilDay(int{day.year()}, unsigned{day.month()}, unsigned{day.day()});
}

std::int64_t convert_civil_day_to_date(absl::CivilDay day) { return day - kEpochDay; }

int count_days_in_month(absl::CivilMonth month) { return (absl::CivilDay(month + 1) - 1).day(); }

int get_day_of_week(absl::CivilDay day) {
  return (static_cast<int>(absl::GetWeekday(day)) + 1) % 7;
}

absl::CivilDay get_iso_week_thursday(absl::CivilDay day) {
  return day + 3 - static_cast<int>(absl::GetWeekday(day));
}

DateTimeFields split_timestamp(std::int64_t timestamp) {
  const std::int64_t date = divide_floor(timestamp, kMicrosecondsPerDay);
  return {convert_date_to_civil_day(date), timestamp - date * kMicrosecondsPerDay};
}

std::int64_t join_timestamp(const DateTimeFields& fields) {
  const std::int64_t midnight = multiply_checked(convert_civil_day_to_date(fields.day),
                                                 kMicrosecondsPerDay, TypeId::kTimestamp);
  const std::int64_t timestamp = add_checked(midnight, fields.time, TypeId::kTimestamp);
  if (!is_finite_timestamp(timestamp)) throw_out_of_range(TypeId::kTimestamp);
  return timestamp;
}

std::int64_t convert_wall_time_to_timestamp(WallTime time) {
  return time.time_since_epoch().count() + kUnixEpochTimestamp;
}

std::int64_t round_microseconds(std::int64_t microseconds, int precision) {
  std::int64_t unit = 1;
  for (; precision < 6; ++precision) unit *= 10;
  return add_checked(microseconds, (microseconds < 0 ? -unit : unit) / 2, TypeId::kInterval) /
         unit * unit;
}

absl::TimeZone::CivilInfo get_zone_info(std::int64_t timestamp, const absl::TimeZone& zone) {
  return zone.At(absl::FromUnixSeconds(divide_floor(timestamp, kMicrosecondsPerSecond) -
                                       kUnixEpochTimestamp / kMicrosecondsPerSecond));
}

std::int64_t convert_utc_to_local(std::int64_t timestamp, const absl::TimeZone& zone) {
  if (!is_finite_timestamp(timestamp)) return timestamp;
  return check_timestamp_range(add_seconds(timestamp, get_zone_offset(timestamp, zone)));
}

std::int64_t convert_local_to_utc(std::int64_t local_timestamp, const absl::TimeZone& zone) {
  if (!is_finite_timestamp(local_timestamp)) return local_timestamp;
  const absl::CivilSecond local =
      absl::CivilSecond(kEpochDay) + divide_floor(local_timestamp, kMicrosecondsPerSecond);
  const absl::TimeZone::TimeInfo info = zone.At(local);
  const absl::Time instant = info.kind == absl::TimeZone::TimeInfo::REPEATED ? info.post : info.pre;
  const std::int64_t offset = (local - absl::CivilSecond(1970)) - absl::ToUnixSeconds(instant);
  return check_timestamp_range(add_seconds(local_timestamp, -offset));
}

std::int64_t convert_datetime(std::int64_t value, TypeId source_type, TypeId target_type,
                              const absl::TimeZone& zone) {
  if (source_type == target_type) return value;
  std::int64_t local = value;
  if (source_type == TypeId::kTimestampTz) {
    local = convert_utc_to_local(value, zone);
  } else if (source_type == TypeId::kDate) {
    if (!is_finite_date(value)) return value < 0 ? INT64_MIN : INT64_MAX;
    local = check_timestamp_range(multiply_checked(value, kMicrosecondsPerDay, TypeId::kTimestamp));
  }
  switch (target_type) {
    case TypeId::kDate:
      if (!is_finite_timestamp(local)) return local < 0 ? INT32_MIN : INT32_MAX;
      return divide_floor(local, kMicrosecondsPerDay);
    case TypeId::kTime:
      return split_timestamp(local).time;
    case TypeId::kTimestampTz:
      return convert_local_to_utc(local, zone);
    default:
      return local;
  }
}

std::int64_t convert_datetime_saturating(std::int64_t value, TypeId source_type, TypeId target_type,
                                         const absl::TimeZone& zone) {
  try {
    return convert_datetime(value, source_type, target_type, zone);
  } catch (const SqlException&) {
    return value < 0 ? kMinDate * kMicrosecondsPerDay - 1 : kEndTimestamp;
  }
}

std::int64_t add_interval_to_timestamp(std::int64_t timestamp, const Interval& interval,
                                       const absl::TimeZone& zone) {
  if (!is_finite_timestamp(timestamp)) return timestamp;
  if (interval.months != 0) {
    DateTimeFields fields = split_timestamp(convert_utc_to_local(timestamp, zone));
    const absl::CivilMonth month = absl::CivilMonth(fields.day) + interval.months;
    fields.day =
        absl::CivilDay(month) + (std::min(fields.day.day(), count_days_in_month(month)) - 1);
    timestamp = convert_local_to_utc(join_timestamp(fields), zone);
  }
  if (interval.days != 0) {
    DateTimeFields fields = split_timestamp(convert_utc_to_local(timestamp, zone));
    fields.day += interval.days;
    timestamp = convert_local_to_utc(join_timestamp(fields), zone);
  }
  return check_timestamp_range(add_checked(timestamp, interval.microseconds, TypeId::kTimestamp));
}

void append_time_of_day(std::string& output, std::uint64_t microseconds) {
  std::array<char, kMaxDateTimeSize> buffer;
  DateTimeText text(buffer.data());
  text.append_time_of_day(microseconds);
  output.append(buffer.data(), text.get_end() - buffer.data());
}

void append_zone_offset(std::string& output, int offset_seconds, bool always_has_minutes) {
  std::array<char, kMaxDateTimeSize> buffer;
  DateTimeText text(buffer.data());
  text.append_zone_offset(offset_seconds, always_has_minutes);
  output.append(buffer.data(), text.get_end() - buffer.data());
}

[[gnu::flatten]] char* write_datetime(char* address, TypeId type, std::int64_t value,
                                      const absl::TimeZone& zone, DateTimeStyle style) {
  DateTimeText text(address);
  if (type == TypeId::kTime) {
    text.append_time_of_day(value);
    return text.get_end();
  }
  if (type == TypeId::kDate ? !is_finite_date(value) : !is_finite_timestamp(value)) {
    text.append_text(value < 0 ? "-infinity" : "infinity");
    return text.get_end();
  }
  const int offset = type == TypeId::kTimestampTz ? get_zone_offset(value, zone) : 0;
  const DateTimeFields fields = type == TypeId::kDate
                                    ? DateTimeFields{convert_date_to_civil_day(value)}
                                    : split_timestamp(add_seconds(value, offset));
  const bool is_json = style == DateTimeStyle::kJson;
  text.append_civil_day(fields.day);
  if (type != TypeId::kDate) {
    text.append_character(is_json ? 'T' : ' ');
    text.append_time_of_day(fields.time);
  }
  if (type == TypeId::kTimestampTz) text.append_zone_offset(offset, is_json);
  if (fields.day.year() <= 0) text.append_text(" BC");
  return text.get_end();
}

void append_datetime(std::string& output, TypeId type, std::int64_t value,
                     const absl::TimeZone& zone, DateTimeStyle style) {
  std::array<char, kMaxDateTimeSize> buffer;
  output.append(buffer.data(),
                write_datetime(buffer.data(), type, value, zone, style) - buffer.data());
}

}  // namespace holdfast::sql
