#include "sql/types/interval.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "sql/types/ascii.h"
#include "sql/types/datetime.h"
#include "sql/types/datetime_fields.h"
#include "sql/types/quoted_input.h"
#include "sql/types/time_unit.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

constexpr TypeId kType = TypeId::kInterval;
constexpr std::int32_t kAllFields = 0x7FFF;
constexpr std::int32_t kFullPrecision = 0xFFFF;

struct IntervalField {
  std::int32_t mask;
  std::string_view name;
  TimeUnit unit;
};

constexpr auto kFields = std::to_array<IntervalField>({{1 << 2, "year", TimeUnit::kYear},
                                                       {1 << 1, "month", TimeUnit::kMonth},
                                                       {1 << 3, "day", TimeUnit::kDay},
                                                       {1 << 10, "hour", TimeUnit::kHour},
                                                       {1 << 11, "minute", TimeUnit::kMinute},
                                                       {1 << 12, "second", TimeUnit::kSecond}});

struct FieldRange {
  const IntervalField* first = nullptr;
  const IntervalField* last = &kFields.back();
};

FieldRange get_field_range(TypeModifier modifier) {
  FieldRange range;
  for (const IntervalField& field : kFields) {
    if ((modifier >> 16 & field.mask) == 0) continue;
    if (range.first == nullptr) range.first = &field;
    range.last = &field;
  }
  return range;
}

template <typename Operation>
Interval scale_interval(const Interval& interval, Operation scale) {
  const auto round_to_microseconds = [](double number) { return std::rint(number * 1e6) / 1e6; };
  constexpr double kSecondsPerDay = 86400;
  const double months = scale(interval.months);
  const double days = scale(interval.days);
  const double extra_days = round_to_microseconds((months - std::trunc(months)) * kDaysPerMonth);
  double extra_seconds = round_to_microseconds(
      (days - std::trunc(days) + extra_days - std::trunc(extra_days)) * kSecondsPerDay);
  const double carried_days = std::trunc(extra_seconds / kSecondsPerDay);
  extra_seconds -= carried_days * kSecondsPerDay;
  const double microseconds = scale(static_cast<double>(interval.microseconds));
  return {truncate_checked(std::rint(microseconds + extra_seconds * 1e6), kType),
          truncate_checked<std::int32_t>(std::trunc(days) + std::trunc(extra_days) + carried_days,
                                         kType),
          truncate_checked<std::int32_t>(months, kType)};
}

// The part of an ISO 8601 duration before or after its T.
struct IsoPart {
  std::string_view designators;
  // These describe the alternative format, which has no designators.
  std::array<TimeUnit, 3> units;
  char separator;
  std::size_t unseparated_digit_count;
};

constexpr IsoPart kIsoDatePart{"YMWD", {TimeUnit::kYear, TimeUnit::kMonth, TimeUnit::kDay}, '-', 8};
constexpr IsoPart kIsoTimePart{
    "HMS", {TimeUnit::kHour, TimeUnit::kMinute, TimeUnit::kSecond}, ':', 6};

class IntervalParser {
 public:
  IntervalParser(std::string_view text, TypeModifier modifier, InputRules rules)
      : text_(text),
        input_(trim_field_separators(text)),
        range_(get_field_range(modifier)),
        checks_fields_(rules == InputRules::kCurrent),
        has_strict_numbers_(rules >= InputRules::kThirdRelease) {}

  Interval parse_value() {
    require_syntax(!checks_fields_ || has_valid_interval_fields(text_));
    if (ascii::consume_character(input_, 'P')) {
      parse_iso_duration();
    } else {
      while (skip_field_separators(input_), !input_.empty()) parse_quantity();
    }
    require_syntax(used_units_ != 0 && !needs_hours_);
    const int sign = is_ago_ ? -1 : 1;
    const Interval interval{narrow_field<std::int64_t>(sign * microseconds_),
                            narrow_field<std::int32_t>(sign * days_),
                            narrow_field<std::int32_t>(sign * months_)};
    if (is_infinity_encoding(interval)) throw_field_overflow();
    return interval;
  }

 private:
  struct Number {
    bool is_negative = false;
    std::int64_t integer = 0;
    double fraction = 0;
    bool has_decimal_point = false;
  };

  [[noreturn]] void throw_field_overflow() const {
    throw_formatted_error(sqlstate::kIntervalFieldOverflow, "interval field value out of range: {}",
                          quote_input(text_));
  }

  void require_syntax(bool is_valid) const {
    if (!is_valid) throw_invalid_input(kType, text_);
  }

  template <typename T>
  [[nodiscard]] T narrow_field(Int128 number) const {
    if (number != static_cast<T>(number)) throw_field_overflow();
    return static_cast<T>(number);
  }

  Number read_unsigned_number(bool is_negative) {
    const std::string_view digits = ascii::consume_digits(input_);
    const bool has_decimal_point = ascii::consume_character(input_, '.');
    const std::string_view fraction = has_decimal_point ? ascii::consume_digits(input_) : "";
    require_syntax(!digits.empty() || !fraction.empty());
    const auto integer = digits.empty() ? 0 : ascii::parse_number<std::int64_t>(digits);
    if (!integer) throw_field_overflow();
    return {is_negative, *integer,
            ascii::parse_number<double>("0." + std::string(fraction)).value_or(0),
            has_decimal_point && has_strict_numbers_};
  }

  Number read_number() {
    const bool is_negative = ascii::consume_sign(input_);
    ascii::skip_spaces(input_);
    return read_unsigned_number(is_negative);
  }

  void add_quantity(const Number& number, TimeUnit unit) {
    const unsigned unit_bit = 1U << static_cast<unsigned>(unit);
    require_syntax(unit <= TimeUnit::kMillennium && unit != TimeUnit::kQuarter &&
                   (used_units_ & unit_bit) == 0);
    require_syntax(!std::exchange(needs_hours_, false) || unit == TimeUnit::kHour);
    used_units_ |= unit_bit;
    const Int128 integer = number.is_negative ? -number.integer : number.integer;
    const double fraction = number.is_negative ? -number.fraction : number.fraction;
    if (unit >= TimeUnit::kYear) {
      const std::int64_t length = get_unit_months(unit);
      months_ += integer * length + std::llrint(fraction * static_cast<double>(length));
    } else if (unit == TimeUnit::kMonth) {
      months_ += integer;
      add_fractional_days(fraction * kDaysPerMonth);
    } else if (unit >= TimeUnit::kDay) {
      const int length = unit == TimeUnit::kWeek ? 7 : 1;
      days_ += integer * length;
      add_fractional_days(fraction * length);
    } else {
      const std::int64_t length = get_unit_microseconds(unit);
      microseconds_ += integer * length + std::llrint(fraction * static_cast<double>(length));
    }
  }

  void add_fractional_days(double days) {
    days_ += static_cast<int>(days);
    microseconds_ += std::llrint((days - std::trunc(days)) * kMicrosecondsPerDay);
  }

  void parse_quantity() {
    if (ascii::equals_ignoring_case(input_, "ago")) {
      is_ago_ = true;
      input_ = {};
      return;
    }
    const Number number = read_number();
    if (ascii::consume_character(input_, ':')) return parse_clock_time(number);
    if (ascii::consume_character(input_, '-')) {
      const Number months = read_unsigned_number(number.is_negative);
      require_syntax(!input_.starts_with('-') && !number.has_decimal_point &&
                     !months.has_decimal_point);
      if (months.integer > 11) throw_field_overflow();
      add_quantity(number, TimeUnit::kYear);
      return add_quantity(months, TimeUnit::kMonth);
    }
    require_syntax(!input_.starts_with('/'));
    skip_field_separators(input_);
    if (input_.empty() || ascii::equals_ignoring_case(input_, "ago")) {
      return add_quantity(number, range_.last->unit);
    }
    const std::string_view word = ascii::consume_while(input_, ascii::is_letter);
    // A number without a unit counts days if hours follow.
    const auto unit = word.empty() ? TimeUnit::kDay : find_time_unit(word);
    require_syntax(unit.has_value());
    add_quantity(number, *unit);
    needs_hours_ = word.empty() && has_strict_numbers_;
  }

  // Parses the rest of HH:MM, HH:MM:SS or MM:SS.fraction.
  void parse_clock_time(const Number& first) {
    Number hours = first;
    Number minutes = read_unsigned_number(first.is_negative);
    Number seconds;
    if (ascii::consume_character(input_, ':')) {
      seconds = read_unsigned_number(first.is_negative);
    } else if (minutes.has_decimal_point || minutes.fraction != 0 ||
               (range_.first == &kFields[4] && range_.last == &kFields[5])) {
      seconds = std::exchange(minutes, std::exchange(hours, {}));
    }
    require_syntax(!hours.has_decimal_point && !minutes.has_decimal_point);
    if (minutes.integer > 59 || seconds.integer > 60) throw_field_overflow();
    add_quantity(hours, TimeUnit::kHour);
    add_quantity(minutes, TimeUnit::kMinute);
    add_quantity(seconds, TimeUnit::kSecond);
  }

  void parse_iso_duration() {
    if (!input_.starts_with('T')) parse_iso_part(kIsoDatePart);
    if (ascii::consume_character(input_, 'T') && !input_.empty()) parse_iso_part(kIsoTimePart);
    require_syntax(input_.empty());
  }

  void parse_iso_part(const IsoPart& part) {
    const std::string_view text = input_.substr(0, input_.find('T'));
    if (std::ranges::none_of(text, ascii::is_letter)) return parse_iso_alternative_format(part);
    while (!input_.empty() && !input_.starts_with('T')) {
      const Number number = read_number();
      require_syntax(!input_.empty() &&
                     part.designators.find(input_.front()) != std::string_view::npos);
      add_quantity(number,
                   input_.front() == 'M' ? part.units[1] : *find_time_unit(input_.substr(0, 1)));
      input_.remove_prefix(1);
    }
  }

  // Parses up to three separated fields, as in 0001-02-03 or 04:05, or all without separators.
  void parse_iso_alternative_format(const IsoPart& part) {
    std::string_view unsigned_input = input_.substr(input_.starts_with('-') ? 1 : 0);
    const std::size_t digit_count = ascii::consume_digits(unsigned_input).size();
    const Number first = read_number();
    if (digit_count == part.unseparated_digit_count && !input_.starts_with(part.separator)) {
      // PostgreSQL takes the fraction of an unseparated time for microseconds, unlike ISO 8601.
      const bool is_time = part.units[2] == TimeUnit::kSecond;
      add_quantity({first.is_negative, first.integer / 10000}, part.units[0]);
      add_quantity({first.is_negative, first.integer / 100 % 100}, part.units[1]);
      add_quantity({first.is_negative, first.integer % 100, first.fraction}, part.units[2]);
      return require_syntax(!is_time || first.fraction == 0);
    }
    add_quantity(first, part.units[0]);
    for (const TimeUnit unit : {part.units[1], part.units[2]}) {
      if (ascii::consume_character(input_, part.separator)) add_quantity(read_number(), unit);
    }
  }

  std::string_view text_;
  std::string_view input_;
  FieldRange range_;
  bool checks_fields_;
  bool has_strict_numbers_;  // Early releases ignored a decimal point without a fraction.
  Int128 months_ = 0;
  Int128 days_ = 0;
  Int128 microseconds_ = 0;
  unsigned used_units_ = 0;
  bool is_ago_ = false;
  bool needs_hours_ = false;
};

}  // namespace

Int128 get_interval_span(const Interval& interval) {
  return Int128{interval.months * kDaysPerMonth + interval.days} * kMicrosecondsPerDay +
         interval.microseconds;
}

Interval add_intervals(const Interval& left, const Interval& right) {
  return {add_checked(left.microseconds, right.microseconds, kType),
          add_checked<std::int32_t>(left.days, right.days, kType),
          add_checked<std::int32_t>(left.months, right.months, kType)};
}

Interval subtract_intervals(const Interval& left, const Interval& right) {
  return {subtract_checked(left.microseconds, right.microseconds, kType),
          subtract_checked<std::int32_t>(left.days, right.days, kType),
          subtract_checked<std::int32_t>(left.months, right.months, kType)};
}

Interval multiply_interval(const Interval& interval, double factor) {
  return scale_interval(interval, [&](double field) { return field * factor; });
}

Interval divide_interval(const Interval& interval, double divisor) {
  if (divisor == 0) throw_division_by_zero();
  return scale_interval(interval, [&](double field) { return field / divisor; });
}

TypeModifier pack_interval_modifier(std::int32_t field_mask,
                                    std::optional<std::int32_t> precision) {
  if (field_mask == kAllFields && !precision) return kNoTypeModifier;
  const TypeModifier modifier =
      (field_mask & kAllFields) << 16 | precision.value_or(kFullPrecision);
  if (get_field_range(modifier).first == nullptr) {
    throw_sql_error(sqlstate::kInvalidParameterValue, "invalid INTERVAL type modifier");
  }
  return modifier;
}

std::optional<std::int32_t> find_interval_precision(TypeModifier modifier) {
  const std::int32_t precision = modifier & kFullPrecision;
  return precision == kFullPrecision ? std::nullopt : std::optional(precision);
}

std::string format_interval_modifier(TypeModifier modifier) {
  std::string text;
  const auto [first, last] = get_field_range(modifier);
  if (modifier >> 16 != kAllFields && first != nullptr) {
    text.append(" ").append(first->name);
    if (last != first) text.append(" to ").append(last->name);
  }
  const std::optional<std::int32_t> precision = find_interval_precision(modifier);
  return precision ? fmt::format("{}({})", text, *precision) : text;
}

Interval truncate_interval(Interval interval, TimeUnit unit) {
  if (unit >= TimeUnit::kMonth) {
    return {.months = static_cast<std::int32_t>(interval.months -
                                                interval.months % get_unit_months(unit))};
  }
  interval.microseconds -= unit == TimeUnit::kDay
                               ? interval.microseconds
                               : interval.microseconds % get_unit_microseconds(unit);
  return interval;
}

Interval apply_interval_modifier(Interval interval, TypeModifier modifier) {
  const TimeUnit unit = get_field_range(modifier).last->unit;
  if (unit != TimeUnit::kSecond) return truncate_interval(interval, unit);
  interval.microseconds = round_microseconds(interval.microseconds, modifier & kFullPrecision);
  return interval;
}

Interval parse_interval(std::string_view text, TypeModifier modifier, InputRules rules) {
  return IntervalParser(text, modifier, rules).parse_value();
}

void append_interval(std::string& output, const Interval& interval) {
  const std::size_t offset = output.size();
  bool is_previous_negative = false;
  const auto begin_field = [&](std::int64_t number) {
    if (output.size() > offset) output.push_back(' ');
    if (is_previous_negative && number > 0) output.push_back('+');
    is_previous_negative = number < 0;
  };
  const auto append_field = [&](std::int32_t number, std::string_view unit) {
    if (number == 0) return;
    begin_field(number);
    ascii::append_integer(output, number);
    output.append(unit).append(number == 1 ? "" : "s");
  };
  append_field(interval.months / 12, " year");
  append_field(interval.months % 12, " mon");
  append_field(interval.days, " day");
  if (interval.microseconds == 0 && output.size() > offset) return;
  begin_field(interval.microseconds);
  const auto bits = static_cast<std::uint64_t>(interval.microseconds);
  if (interval.microseconds < 0) output.push_back('-');
  append_time_of_day(output, interval.microseconds < 0 ? 0 - bits : bits);
}

void append_iso_interval(std::string& output, const Interval& interval) {
  const auto append_field = [&](std::int64_t number, char unit) {
    if (number == 0) return;
    ascii::append_integer(output, number);
    output.push_back(unit);
  };
  output.push_back('P');
  append_field(interval.months / 12, 'Y');
  append_field(interval.months % 12, 'M');
  append_field(interval.days, 'D');
  if (interval.microseconds == 0) {
    if (output.back() == 'P') output.append("T0S");
    return;
  }
  output.push_back('T');
  append_field(interval.microseconds / kMicrosecondsPerHour, 'H');
  append_field(interval.microseconds % kMicrosecondsPerHour / kMicrosecondsPerMinute, 'M');
  const std::int64_t microseconds = std::abs(interval.microseconds % kMicrosecondsPerMinute);
  if (microseconds == 0) return;
  output +=
      fmt::format("{}{}.{:06}", interval.microseconds < 0 ? "-" : "",
                  microseconds / kMicrosecondsPerSecond, microseconds % kMicrosecondsPerSecond);
  output.resize(output.find_last_not_of('0') + 1);
  if (output.back() == '.') output.pop_back();
  output.push_back('S');
}

}  // namespace holdfast::sql
