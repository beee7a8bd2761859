// to_char for timestamps and numbers.
#include <algorithm>

#include "sql/functions/builtin_functions.h"
#include "sql/types/ascii.h"
#include "sql/types/datetime.h"
#include "sql/types/numeric.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

using enum TypeId;
using std::string_view;

bool consume_keyword(string_view& format, string_view keyword) {
  return ascii::consume_prefix(format, keyword) ||
         ascii::consume_prefix(format, ascii::convert_to_lower(keyword));
}

class TimestampFormatter {
 public:
  TimestampFormatter(std::int64_t timestamp, TypeId type, const absl::TimeZone& zone)
      : fields_(split_timestamp(convert_utc_to_local(timestamp, zone))),
        zone_info_(get_zone_info(timestamp, zone)),
        has_zone_(type == kTimestampTz) {}

  std::string format_timestamp(string_view format, const CallContext& context) {
    for (format_ = format; !format_.empty(); context.check_interrupts()) {
      is_fill_mode_ = consume_keyword(format_, "FM");
      if (!append_name_field() && !append_zone_field() && !append_number_field()) append_literal();
      check_value_size(output_.size());
    }
    return std::move(output_);
  }

 private:
  // `keyword` is capitalized. The case in which the format spells it applies to `name`.
  bool append_name(string_view keyword, string_view name, std::size_t width) {
    if (ascii::consume_prefix(format_, ascii::convert_to_upper(keyword))) {
      output_ += ascii::convert_to_upper(name);
    } else if (ascii::consume_prefix(format_, ascii::convert_to_lower(keyword))) {
      output_ += ascii::convert_to_lower(name);
    } else if (ascii::consume_prefix(format_, keyword)) {
      output_ += name;
    } else {
      return false;
    }
    if (!is_fill_mode_ && width > name.size()) output_.append(width - name.size(), ' ');
    return true;
  }

  bool append_name_field() {
    const string_view month = kMonthNames.at(fields_.day.month() - 1);
    const string_view weekday = kWeekdayNames.at(get_day_of_week(fields_.day));
    const string_view meridiem = fields_.time < kMicrosecondsPerDay / 2 ? "AM" : "PM";
    const string_view era = fields_.day.year() > 0 ? "AD" : "BC";
    return append_name("Month", month, 9) || append_name("Mon", month.substr(0, 3), 0) ||
           append_name("Day", weekday, 9) || append_name("Dy", weekday.substr(0, 3), 0) ||
           append_name("AM", meridiem, 0) || append_name("PM", meridiem, 0) ||
           append_name("AD", era, 0) || append_name("BC", era, 0);
  }

  bool append_zone_field() {
    const int offset = zone_info_.offset;
    if (consume_keyword(format_, "OF")) {
      append_zone_offset(output_, offset / 60 * 60);
    } else if (consume_keyword(format_, "TZH")) {
      output_ += fmt::format("{}{:02}", offset < 0 ? '-' : '+', std::abs(offset) / 3600);
    } else if (consume_keyword(format_, "TZM")) {
      ascii::append_integer(output_, std::abs(offset) / 60 % 60, 2);
    } else {
      return append_name("TZ", has_zone_ ? zone_info_.zone_abbr : "", 0);
    }
    return true;
  }

  bool append_number_field() {
    struct NumberField {
      string_view keyword;
      std::int64_t value;
      int width;
    };
    const absl::CivilDay day = fields_.day;
    const absl::CivilDay thursday = get_iso_week_thursday(day);
    const std::int64_t year = day.year() > 0 ? day.year() : 1 - day.year();
    const std::int64_t seconds = fields_.time / kMicrosecondsPerSecond;
    const std::int64_t fraction = fields_.time % kMicrosecondsPerSecond;
    const std::int64_t clock_hour = (seconds / 3600 + 11) % 12 + 1;
    // A keyword precedes its prefixes.
    const auto fields =
        std::to_array<NumberField>({{"YYYY", year, 4},
                                    {"YYY", year % 1000, 3},
                                    {"YY", year % 100, 2},
                                    {"Y", year % 10, 1},
                                    {"IYYY", thursday.year(), 4},
                                    {"IW", (absl::GetYearDay(thursday) + 6) / 7, 2},
                                    {"ID", (get_day_of_week(day) + 6) % 7 + 1, 1},
                                    {"MM", day.month(), 2},
                                    {"DDD", absl::GetYearDay(day), 3},
                                    {"DD", day.day(), 2},
                                    {"D", get_day_of_week(day) + 1, 1},
                                    {"HH24", seconds / 3600, 2},
                                    {"HH12", clock_hour, 2},
                                    {"HH", clock_hour, 2},
                                    {"MI", seconds / 60 % 60, 2},
                                    {"SSSSS", seconds, 1},
                                    {"SSSS", seconds, 1},
                                    {"SS", seconds % 60, 2},
                                    {"MS", fraction / 1000, 3},
                                    {"US", fraction, 6},
                                    {"FF3", fraction / 1000, 3},
                                    {"FF6", fraction, 6},
                                    {"Q", (day.month() + 2) / 3, 1},
                                    {"WW", (absl::GetYearDay(day) + 6) / 7, 2},
                                    {"W", (day.day() + 6) / 7, 1},
                                    {"CC", (year + 99) / 100, 2},
                                    {"J", convert_civil_day_to_date(day) + kJulianDayOfEpoch, 1}});
    for (const auto& [keyword, value, width] : fields) {
      if (!consume_keyword(format_, keyword)) continue;
      const bool is_fraction = keyword == "MS" || keyword == "US" || keyword.starts_with("FF");
      ascii::append_integer(output_, value, is_fill_mode_ && !is_fraction ? 0 : width);
      constexpr auto kSuffixes = std::to_array<string_view>({"th", "st", "nd", "rd"});
      append_name(
          "TH", kSuffixes.at(value % 10 > 3 || value < 0 || value % 100 / 10 == 1 ? 0 : value % 10),
          0);
      return true;
    }
    return false;
  }

  void append_literal() {
    for (const string_view keyword :
         {"A.M.", "P.M.", "A.D.", "B.C.", "RM", "TM", "FF", "FX", "I"}) {
      if (consume_keyword(format_, keyword))
        throw_unsupported(fmt::format("to_char pattern {}", keyword));
    }
    if (ascii::consume_character(format_, '"')) {
      output_ += ascii::consume_while(format_, [](char character) { return character != '"'; });
      ascii::consume_character(format_, '"');
    } else if (!format_.empty()) {
      if (format_.starts_with("\\\"")) format_.remove_prefix(1);
      output_.push_back(format_.front());
      format_.remove_prefix(1);
    }
  }

  DateTimeFields fields_;
  absl::TimeZone::CivilInfo zone_info_;
  bool has_zone_;
  string_view format_;
  std::string output_;
  bool is_fill_mode_ = false;
};

Value format_timestamp(std::int64_t timestamp, string_view format, const CallContext& context) {
  if (format.empty() || !is_finite_timestamp(timestamp)) return {};
  const TypeId type = context.argument_types[0];
  return Value::from_string(TimestampFormatter(timestamp, type, get_zone_of_type(type, context))
                                .format_timestamp(format, context));
}

// Supports an optional FM, digits (9 and 0), group separators (, and G) and a point (. and D).
std::string format_number(const Value& value, string_view format_text) {
  string_view rest = format_text;
  const bool is_fill_mode = consume_keyword(rest, "FM");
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
  const bool is_negative = ascii::consume_sign(fraction);
  string_view integer = ascii::consume_digits(fraction);
  if (integer == "0" && !fraction.empty()) integer = "";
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

}  // namespace

void add_formatting_functions(FunctionBuilder& builder) {
  for (const TypeId type : {kTimestamp, kTimestampTz}) {
    builder.add_function("to_char", {type, kText}, kText, call_adapted<format_timestamp>,
                         Volatility::kStable);
  }
  builder.add_function("to_char", {kNumeric, kText}, kText, call_adapted<format_number>);
  for (const TypeId type : {kInt4, kInt8}) {
    builder.add_function("to_char", {type, kText}, kText,
                         [](std::int64_t number, string_view format) {
                           return format_number(make_numeric(number), format);
                         });
  }
  builder.add_function("to_char", {kFloat8, kText}, kText, [](double number, string_view format) {
    // A float rounds half to even, unlike a numeric.
    const std::size_t point_index = format.find_first_of(".Dd");
    const std::size_t scale =
        point_index == string_view::npos ? 0 : format.size() - point_index - 1;
    return format_number(parse_numeric(fmt::format("{:.{}f}", number,
                                                   std::min<std::size_t>(scale, kMaxNumericScale))),
                         format);
  });
}

}  // namespace holdfast::sql
