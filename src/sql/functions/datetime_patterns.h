#pragma once

// Splits the format of to_char, to_date or to_timestamp into patterns and literal characters.

#include <cstdint>
#include <optional>
#include <string_view>

namespace holdfast::sql {

enum class PatternField : std::uint8_t {
  // Numbers.
  kYear,
  kGroupedYear,
  kIsoYear,
  kCentury,
  kQuarter,
  kMonth,
  kWeekOfYear,
  kWeekOfMonth,
  kIsoWeek,
  kDayOfYear,
  kIsoDayOfYear,
  kDay,
  kDayOfWeek,
  kIsoDayOfWeek,
  kJulianDay,
  kHour,
  kClockHour,
  kMinute,
  kSecond,
  kSecondOfDay,
  kFraction,
  kZoneMinute,
  // Others.
  kZoneHour,
  kZoneOffset,
  kZoneName,
  kMonthName,
  kRomanMonth,
  kWeekdayName,
  kMeridiem,
  kEra,
};

struct DateTimePattern {
  std::string_view keyword;  // In uppercase.
  PatternField field;
  std::size_t width;  // The digits of a number, or the letters of the longest name.

  [[nodiscard]] bool is_number() const { return field < PatternField::kZoneHour; }
};

struct FormatItem {
  const DateTimePattern* pattern = nullptr;  // Null for a literal character.
  std::string_view text;                     // The keyword as spelled, or the character.
  std::string_view ordinal_suffix;           // "TH", "th" or empty.
  bool is_quoted = false;
  bool is_fill_mode = false;   // FM.
  bool is_translated = false;  // TM.
};

class FormatReader {
 public:
  explicit FormatReader(std::string_view format) : format_(format) {}

  // Returns nothing at the end.
  std::optional<FormatItem> read_item();
  // Returns whether FX precedes the last item.
  [[nodiscard]] bool is_fixed_format() const { return is_fixed_format_; }

 private:
  std::string_view consume_keyword(std::string_view keyword);

  std::string_view format_;
  bool is_in_quotes_ = false;
  bool is_fixed_format_ = false;
};

}  // namespace holdfast::sql
