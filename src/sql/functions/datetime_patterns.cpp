#include "sql/functions/datetime_patterns.h"

#include <array>

#include "sql/types/ascii.h"
#include "sql/types/utf8.h"

namespace holdfast::sql {
namespace {

using enum PatternField;

// A keyword precedes its prefixes.
constexpr auto kPatterns = std::to_array<DateTimePattern>({
    {"A.D.", kEra, 4},
    {"A.M.", kMeridiem, 4},
    {"AD", kEra, 2},
    {"AM", kMeridiem, 2},
    {"B.C.", kEra, 4},
    {"BC", kEra, 2},
    {"CC", kCentury, 2},
    {"DAY", kWeekdayName, 9},
    {"DDD", kDayOfYear, 3},
    {"DD", kDay, 2},
    {"DY", kWeekdayName, 3},
    {"D", kDayOfWeek, 1},
    {"FF1", kFraction, 1},
    {"FF2", kFraction, 2},
    {"FF3", kFraction, 3},
    {"FF4", kFraction, 4},
    {"FF5", kFraction, 5},
    {"FF6", kFraction, 6},
    {"HH24", kHour, 2},
    {"HH12", kClockHour, 2},
    {"HH", kClockHour, 2},
    {"IDDD", kIsoDayOfYear, 3},
    {"ID", kIsoDayOfWeek, 1},
    {"IW", kIsoWeek, 2},
    {"IYYY", kIsoYear, 4},
    {"IYY", kIsoYear, 3},
    {"IY", kIsoYear, 2},
    {"I", kIsoYear, 1},
    {"J", kJulianDay, 1},
    {"MI", kMinute, 2},
    {"MM", kMonth, 2},
    {"MONTH", kMonthName, 9},
    {"MON", kMonthName, 3},
    {"MS", kFraction, 3},
    {"OF", kZoneOffset, 0},
    {"P.M.", kMeridiem, 4},
    {"PM", kMeridiem, 2},
    {"Q", kQuarter, 1},
    {"RM", kRomanMonth, 4},
    {"SSSSS", kSecondOfDay, 1},
    {"SSSS", kSecondOfDay, 1},
    {"SS", kSecond, 2},
    {"TZH", kZoneHour, 2},
    {"TZM", kZoneMinute, 2},
    {"TZ", kZoneName, 0},
    {"US", kFraction, 6},
    {"WW", kWeekOfYear, 2},
    {"W", kWeekOfMonth, 1},
    {"Y,YYY", kGroupedYear, 3},
    {"YYYY", kYear, 4},
    {"YYY", kYear, 3},
    {"YY", kYear, 2},
    {"Y", kYear, 1},
});

}  // namespace

std::optional<FormatItem> FormatReader::read_item() {
  FormatItem item;
  while (true) {
    while (ascii::consume_character(format_, '"')) is_in_quotes_ = !is_in_quotes_;
    if (is_in_quotes_) break;
    item.is_fill_mode = !consume_keyword("FM").empty();
    item.is_translated = !item.is_fill_mode && !consume_keyword("TM").empty();
    if (!consume_keyword("FX").empty()) {
      is_fixed_format_ = true;
    } else if (!format_.starts_with('"')) {
      break;
    }
  }
  if (format_.empty()) return std::nullopt;
  item.is_quoted = is_in_quotes_;
  if (!is_in_quotes_ && ascii::is_letter(format_.front())) {
    for (const DateTimePattern& pattern : kPatterns) {
      item.text = consume_keyword(pattern.keyword);
      if (item.text.empty()) continue;
      item.pattern = &pattern;
      item.ordinal_suffix = consume_keyword("TH");
      if (item.ordinal_suffix.empty()) ascii::consume_prefix(format_, "SP");  // It has no effect.
      return item;
    }
  }
  if (format_.size() > 1 && (is_in_quotes_ || format_[1] == '"'))
    ascii::consume_character(format_, '\\');
  item.text = get_character_prefix(format_, 1);
  format_.remove_prefix(item.text.size());
  return item;
}

// A keyword is in uppercase or lowercase. Those of month and day names may also be capitalized.
std::string_view FormatReader::consume_keyword(std::string_view keyword) {
  const std::string_view text = format_.substr(0, keyword.size());
  if (!ascii::equals_ignoring_case(text, keyword)) return {};
  if (text != keyword && text != ascii::convert_to_lower(keyword) && text != "Month" &&
      text != "Mon" && text != "Day" && text != "Dy") {
    return {};
  }
  format_.remove_prefix(text.size());
  return text;
}

}  // namespace holdfast::sql
