// to_char for timestamps and numbers.
#include <algorithm>

#include <cmath>
#include <limits>

#include "sql/execution_context.h"
#include "sql/functions/builtin_functions.h"
#include "sql/functions/datetime_patterns.h"
#include "sql/types/ascii.h"
#include "sql/types/datetime.h"
#include "sql/types/numeric.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

using enum PatternField;
using enum TypeId;
using std::string_view;

// Abseil names a fixed offset after its value, and PostgreSQL after the start of the setting.
std::string get_zone_abbreviation(const absl::TimeZone::CivilInfo& zone_info,
                                  const CallContext& context) {
  const std::string setting =
      context.execution == nullptr ? "" : context.execution->get_time_zone_text().value_or("");
  if (setting.starts_with('<')) return setting.substr(1, setting.find('>') - 1);
  const absl::TimeZone zone = context.get_format_settings().time_zone;
  if (setting.empty() || zone != make_fixed_time_zone(zone_info.offset)) return zone_info.zone_abbr;
  string_view name = setting;
  return std::string(ascii::consume_while(name, ascii::is_letter));
}

class TimestampFormatter {
 public:
  TimestampFormatter(std::int64_t timestamp, const absl::TimeZone& zone, const CallContext& context)
      : fields_(split_timestamp(convert_utc_to_local(timestamp, zone))),
        zone_info_(get_zone_info(timestamp, zone)),
        context_(context) {}

  std::string format_timestamp(string_view format) {
    for (FormatReader reader(format); const auto item = reader.read_item();
         context_.check_interrupts()) {
      if (item->pattern == nullptr) {
        output_ += item->text;
      } else if (item->pattern->is_number()) {
        append_number(*item);
      } else {
        append_name(*item);
      }
      check_value_size(output_.size());
    }
    return std::move(output_);
  }

 private:
  // The case in which the format spells the keyword applies to the name.
  void append_name(const FormatItem& item) {
    const DateTimePattern& pattern = *item.pattern;
    std::string name = get_name(item);
    if (item.text == pattern.keyword) {
      name = ascii::convert_to_upper(name);
    } else if (item.text.front() != pattern.keyword.front()) {
      name = ascii::convert_to_lower(name);
    }
    const bool is_padded =
        !item.is_fill_mode && (!item.is_translated || pattern.field == kRomanMonth);
    if (is_padded && name.size() < pattern.width) name.resize(pattern.width, ' ');
    output_ += name;
  }

  [[nodiscard]] std::string get_name(const FormatItem& item) const {
    constexpr std::array kRomanMonths = {"I",   "II",   "III", "IV", "V",  "VI",
                                         "VII", "VIII", "IX",  "X",  "XI", "XII"};
    const auto add_periods = [&](string_view name) {
      return item.text.ends_with('.') ? fmt::format("{}.{}.", name[0], name[1]) : std::string(name);
    };
    switch (item.pattern->field) {
      case kMonthName:
        return std::string(kMonthNames.at(fields_.day.month() - 1).substr(0, item.pattern->width));
      case kRomanMonth:
        return kRomanMonths.at(fields_.day.month() - 1);
      case kWeekdayName:
        return std::string(
            kWeekdayNames.at(get_day_of_week(fields_.day)).substr(0, item.pattern->width));
      case kMeridiem:
        return add_periods(fields_.time < kMicrosecondsPerDay / 2 ? "AM" : "PM");
      case kEra:
        return add_periods(fields_.day.year() > 0 ? "AD" : "BC");
      case kZoneName:
        return context_.argument_types[0] == kTimestampTz
                   ? get_zone_abbreviation(zone_info_, context_)
                   : "";
      default:
        return format_zone_offset(item);
    }
  }

  [[nodiscard]] std::string format_zone_offset(const FormatItem& item) const {
    const int minutes = std::abs(zone_info_.offset) / 60;
    const bool is_whole_offset = item.pattern->field == kZoneOffset;
    std::string text = zone_info_.offset < 0 ? "-" : "+";
    ascii::append_integer(text, minutes / 60, is_whole_offset && item.is_fill_mode ? 0 : 2);
    if (is_whole_offset && minutes % 60 != 0)
      ascii::append_integer(text.append(":"), minutes % 60, 2);
    return text;
  }

  void append_number(const FormatItem& item) {
    const auto [keyword, field, width] = *item.pattern;
    std::int64_t number = get_number(*item.pattern);
    if (number < 0) output_ += '-';
    number = std::abs(number);
    if (field == kGroupedYear) {
      output_ += fmt::format("{},", number / 1000);
      number %= 1000;
    }
    const bool is_padded =
        !item.is_fill_mode || field == kFraction || field == kGroupedYear || field == kZoneMinute;
    ascii::append_integer(output_, number, is_padded ? static_cast<int>(width) : 0);
    if (item.ordinal_suffix.empty() || field == kZoneMinute) return;
    constexpr auto kSuffixes = std::to_array<string_view>({"th", "st", "nd", "rd"});
    const string_view suffix =
        kSuffixes.at(number % 10 > 3 || number % 100 / 10 == 1 ? 0 : number % 10);
    output_ += item.ordinal_suffix == "TH" ? ascii::convert_to_upper(suffix) : std::string(suffix);
  }

  [[nodiscard]] std::int64_t get_number(const DateTimePattern& pattern) const {
    constexpr std::array kPowersOfTen = {1, 10, 100, 1'000, 10'000, 100'000};
    const absl::CivilDay day = fields_.day;
    const std::int64_t seconds = fields_.time / kMicrosecondsPerSecond;
    const auto get_year_digits = [&](std::int64_t year) {
      if (year <= 0) year = 1 - year;
      return pattern.keyword.size() < 4 ? year % kPowersOfTen.at(pattern.width) : year;
    };
    const auto get_iso_week = [&] {
      return (absl::GetYearDay(get_iso_week_thursday(day)) + 6) / 7;
    };
    const auto get_iso_weekday = [&] { return (get_day_of_week(day) + 6) % 7 + 1; };
    switch (pattern.field) {
      case kYear:
      case kGroupedYear:
        return get_year_digits(day.year());
      case kIsoYear:
        return get_year_digits(get_iso_week_thursday(day).year());
      case kCentury:
        return day.year() > 0 ? (day.year() + 99) / 100 : day.year() / 100 - 1;
      case kQuarter:
        return (day.month() + 2) / 3;
      case kMonth:
        return day.month();
      case kWeekOfYear:
        return (absl::GetYearDay(day) + 6) / 7;
      case kWeekOfMonth:
        return (day.day() + 6) / 7;
      case kIsoWeek:
        return get_iso_week();
      case kDayOfYear:
        return absl::GetYearDay(day);
      case kIsoDayOfYear:
        return (get_iso_week() - 1) * 7 + get_iso_weekday();
      case kDay:
        return day.day();
      case kDayOfWeek:
        return get_day_of_week(day) + 1;
      case kIsoDayOfWeek:
        return get_iso_weekday();
      case kJulianDay:
        return convert_civil_day_to_date(day) + kJulianDayOfEpoch;
      case kHour:
        return seconds / 3600;
      case kClockHour:
        return (seconds / 3600 + 11) % 12 + 1;
      case kMinute:
        return seconds / 60 % 60;
      case kSecond:
        return seconds % 60;
      case kSecondOfDay:
        return seconds;
      case kFraction:
        return fields_.time % kMicrosecondsPerSecond / kPowersOfTen.at(6 - pattern.width);
      default:
        return std::abs(zone_info_.offset) / 60 % 60;
    }
  }

  DateTimeFields fields_;
  absl::TimeZone::CivilInfo zone_info_;
  const CallContext& context_;
  std::string output_;
};

Value format_timestamp(std::int64_t timestamp, string_view format, const CallContext& context) {
  if (format.empty() || !is_finite_timestamp(timestamp)) return {};
  const absl::TimeZone zone = get_zone_of_type(context.argument_types[0], context);
  return Value::from_string(TimestampFormatter(timestamp, zone, context).format_timestamp(format));
}

// Supports an optional FM, digits (9 and 0), group separators (, and G) and a point (. and D).
std::string format_number(const Value& value, string_view format_text,
                          bool has_minus_sign = false) {
  string_view rest = format_text;
  const bool is_fill_mode = ascii::consume_prefix(rest, "FM") || ascii::consume_prefix(rest, "fm");
  std::string format = ascii::convert_to_upper(rest);
  std::ranges::replace(format, 'G', ',');
  std::ranges::replace(format, 'D', '.');
  const std::size_t point_index = std::min(format.find('.'), format.size());
  const string_view fraction_format =
      string_view(format).substr(std::min(point_index + 1, format.size()));
  if (format.find_first_of("90.") != 0 || format.find_first_not_of("90,") < point_index ||
      fraction_format.find_first_not_of("90") != string_view::npos || !is_finite_numeric(value)) {
    throw_unsupported(
        fmt::format("to_char of this number with format {}", quote_input(format_text)));
  }
  std::string text;
  append_numeric(text, round_numeric(value, static_cast<int>(fraction_format.size())));
  string_view fraction = text;
  const bool is_negative = ascii::consume_sign(fraction) || has_minus_sign;
  string_view integer = ascii::consume_digits(fraction);
  if (integer == "0" && !fraction.empty() && point_index > 0) integer = "";
  if (is_fill_mode && !fraction.empty()) {
    fraction = fraction.substr(
        0, std::max(fraction.find_last_not_of('0'), fraction_format.rfind('0') + 1) + 1);
  }
  if (integer.empty() && fraction == ".") integer = "0";
  std::string result = format.substr(0, point_index);
  const std::size_t first_zero_index = result.find('0');
  std::size_t start = point_index;
  for (; start > 0 && (!integer.empty() || start > first_zero_index); --start) {
    if (result[start - 1] == ',') continue;
    result[start - 1] = integer.empty() ? '0' : integer.back();
    if (!integer.empty()) integer.remove_suffix(1);
  }
  if (integer.empty()) {
    result = result.substr(start).append(fraction);
  } else {
    result = format;
    std::ranges::replace_if(result, ascii::is_digit, '#');
  }
  const std::size_t padding_size = is_fill_mode ? 0 : start + (is_negative ? 0 : 1);
  return std::string(padding_size, ' ').append(is_negative ? "-" : "").append(result);
}

// Unlike a numeric, a float rounds half to even, keeps its sign if it rounds to zero, and has no
// decimals beyond the precision of its type.
template <typename Float>
std::string format_float(double number, string_view format) {
  constexpr std::size_t kPrecision = std::numeric_limits<Float>::digits10;
  std::size_t scale = 0;
  if (const std::size_t point_index = format.find_first_of(".Dd");
      point_index != string_view::npos &&
      format.find_first_not_of("90", point_index + 1) == string_view::npos) {
    const std::size_t digit_count = fmt::formatted_size("{:.0f}", std::abs(number));
    scale =
        std::min(format.size() - point_index - 1, kPrecision - std::min(digit_count, kPrecision));
    format = format.substr(0, point_index + 1 + scale);
  }
  return format_number(parse_numeric(fmt::format("{:.{}f}", number, scale)), format,
                       std::signbit(number));
}

}  // namespace

void add_formatting_functions(FunctionBuilder& builder) {
  for (const TypeId type : {kTimestamp, kTimestampTz}) {
    builder.add_function("to_char", {type, kText}, kText, call_adapted<format_timestamp>,
                         Volatility::kStable);
  }
  builder.add_function(
      "to_char", {kNumeric, kText}, kText,
      [](const Value& number, string_view format) { return format_number(number, format); });
  for (const TypeId type : {kInt4, kInt8}) {
    builder.add_function("to_char", {type, kText}, kText,
                         [](std::int64_t number, string_view format) {
                           return format_number(make_numeric(number), format);
                         });
  }
  builder.add_function("to_char", {kFloat4, kText}, kText, call_adapted<format_float<float>>);
  builder.add_function("to_char", {kFloat8, kText}, kText, call_adapted<format_float<double>>);
}

}  // namespace holdfast::sql
