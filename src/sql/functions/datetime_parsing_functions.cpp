// to_date and to_timestamp with a format.
#include <algorithm>

#include "sql/functions/builtin_functions.h"
#include "sql/types/ascii.h"
#include "sql/types/datetime.h"
#include "sql/types/format_settings.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

using std::int64_t;
using std::string_view;

enum class Field : std::uint8_t {
  kYear,
  kShortYear,
  kMonth,
  kMonthName,
  kDay,
  kDayOfYear,
  kWeekdayName,
  kHour,
  kClockHour,
  kMeridiem,
  kMinute,
  kSecond,
  kFraction,
  kZoneHour,
  kZoneMinute,
};

struct Pattern {
  string_view keyword;
  Field field;
  std::size_t width;  // The digits of a number, or the letters of an abbreviated name.

  [[nodiscard]] bool is_number() const {
    return field != Field::kMonthName && field != Field::kWeekdayName && field != Field::kMeridiem;
  }
};

constexpr std::size_t kFullName = string_view::npos;

// A keyword precedes its prefixes.
constexpr auto kPatterns = std::to_array<Pattern>({
    {"YYYY", Field::kYear, 4},      {"YY", Field::kShortYear, 2},
    {"MM", Field::kMonth, 2},       {"MONTH", Field::kMonthName, kFullName},
    {"MON", Field::kMonthName, 3},  {"DDD", Field::kDayOfYear, 3},
    {"DD", Field::kDay, 2},         {"DAY", Field::kWeekdayName, kFullName},
    {"DY", Field::kWeekdayName, 3}, {"HH24", Field::kHour, 2},
    {"HH12", Field::kClockHour, 2}, {"HH", Field::kClockHour, 2},
    {"AM", Field::kMeridiem, 2},    {"PM", Field::kMeridiem, 2},
    {"MI", Field::kMinute, 2},      {"SS", Field::kSecond, 2},
    {"MS", Field::kFraction, 3},    {"US", Field::kFraction, 6},
    {"FF3", Field::kFraction, 3},   {"FF6", Field::kFraction, 6},
    {"TZH", Field::kZoneHour, 2},   {"TZM", Field::kZoneMinute, 2},
});

bool starts_with_ignoring_case(string_view text, string_view prefix) {
  return ascii::equals_ignoring_case(text.substr(0, prefix.size()), prefix);
}

const Pattern* find_pattern(string_view format) {
  // These start with a supported keyword, but mean something else.
  if (starts_with_ignoring_case(format, "SSSS")) return nullptr;
  const auto* pattern = std::ranges::find_if(kPatterns, [&](const Pattern& candidate) {
    return starts_with_ignoring_case(format, candidate.keyword);
  });
  return pattern == kPatterns.end() ? nullptr : pattern;
}

bool is_separator(char character) {
  return character >= ' ' && character <= '~' && !ascii::is_letter(character) &&
         !ascii::is_digit(character);
}

// As in PostgreSQL, extra spaces are skipped, any separator matches any other, and the fields after
// the end of the input keep their defaults.
class FormattedInputParser {
 public:
  FormattedInputParser(string_view text, string_view format, const CallContext& context)
      : text_(text), input_(text), format_(format) {
    ascii::skip_spaces(input_);
    while (!format_.empty() && !input_.empty()) {
      context.check_interrupts();
      parse_item();
    }
  }

  [[nodiscard]] DateTimeFields get_fields() const {
    int64_t hour = find_value(Field::kHour).value_or(0);
    if (find_value(Field::kClockHour) || find_value(Field::kMeridiem)) {
      hour = find_value(Field::kClockHour).value_or(hour);
      if (hour < 1 || hour > 12) throw_invalid_value("the 12-hour clock");
      hour = hour % 12 + 12 * find_value(Field::kMeridiem).value_or(0);
    }
    const int64_t seconds = check_range(hour, 23) * 3600 +
                            get_bounded_value(Field::kMinute, 59) * 60 +
                            get_bounded_value(Field::kSecond, 59);
    return {get_day(), seconds * kMicrosecondsPerSecond +
                           get_bounded_value(Field::kFraction, kMicrosecondsPerSecond - 1)};
  }

  [[nodiscard]] std::optional<int64_t> get_offset_seconds() const {
    if (!find_value(Field::kZoneHour) && !find_value(Field::kZoneMinute)) return std::nullopt;
    constexpr int kMaxOffsetHours = 15;
    const int64_t hours = find_value(Field::kZoneHour).value_or(0);
    const int64_t minutes = find_value(Field::kZoneMinute).value_or(0);
    if (hours < 0 || hours > kMaxOffsetHours || minutes < 0 || minutes > 59) {
      throw_formatted_error(sqlstate::kInvalidTimeZoneDisplacementValue,
                            "time zone displacement out of range: {}", quote_input(text_));
    }
    return (is_offset_negative_ ? -1 : 1) * (hours * 3600 + minutes * 60);
  }

 private:
  [[noreturn]] void throw_invalid_value(string_view subject) const {
    throw_formatted_error(sqlstate::kInvalidDatetimeFormat, "invalid value for {} in {}", subject,
                          quote_input(text_));
  }

  [[nodiscard]] int64_t check_range(int64_t value, int64_t max_value) const {
    if (value >= 0 && value <= max_value) return value;
    throw_formatted_error(sqlstate::kDatetimeFieldOverflow,
                          "date/time field value out of range: {}", quote_input(text_));
  }

  [[nodiscard]] std::optional<int64_t> find_value(Field field) const {
    return values_.at(static_cast<std::size_t>(field));
  }
  [[nodiscard]] int64_t get_bounded_value(Field field, int64_t max_value) const {
    return check_range(find_value(field).value_or(0), max_value);
  }

  // A zero stands for an absent field, and the year 0 is 1 BC.
  [[nodiscard]] absl::CivilDay get_day() const {
    int64_t year = find_value(Field::kYear).value_or(0);
    if (year < 0) ++year;
    const int64_t month = get_bounded_value(Field::kMonth, 12);
    const int64_t day = get_bounded_value(Field::kDay, 31);
    const int64_t day_of_year =
        get_bounded_value(Field::kDayOfYear, absl::GetYearDay(absl::CivilDay(year, 12, 31)));
    if (day_of_year != 0 && month == 0 && day == 0) return absl::CivilDay(year, 1, day_of_year);
    return make_civil_day(year, std::max<int64_t>(month, 1), std::max<int64_t>(day, 1));
  }

  void parse_item() {
    if (starts_with_ignoring_case(format_, "FM")) {
      format_.remove_prefix(2);
    } else if (const Pattern* pattern = find_pattern(format_)) {
      format_.remove_prefix(pattern->keyword.size());
      ascii::skip_spaces(input_);
      parse_field(*pattern);
      ascii::skip_spaces(input_);
    } else if (ascii::consume_character(format_, '"')) {
      const string_view literal =
          ascii::consume_while(format_, [](char next) { return next != '"'; });
      ascii::consume_character(format_, '"');
      input_.remove_prefix(std::min(literal.size(), input_.size()));
    } else if (is_separator(format_.front())) {
      format_.remove_prefix(1);
      const Pattern* next = find_pattern(format_);
      const bool is_sign =
          next != nullptr && next->field == Field::kZoneHour && input_.front() == '-';
      if (is_separator(input_.front()) && !is_sign) input_.remove_prefix(1);
    } else if (format_.front() == 'T' && !format_.starts_with("TZ") && !format_.starts_with("TH")) {
      format_.remove_prefix(1);
      input_.remove_prefix(1);
    } else {
      throw_unsupported(fmt::format("the date/time input pattern at {}", quote_input(format_)));
    }
  }

  void parse_field(const Pattern& pattern) {
    constexpr auto kMeridiemNames = std::to_array<string_view>({"AM", "PM"});
    switch (pattern.field) {
      case Field::kMonthName:
        return set_value(pattern, Field::kMonth, read_name(pattern, kMonthNames) + 1);
      case Field::kWeekdayName:
        return set_value(pattern, pattern.field, read_name(pattern, kWeekdayNames));
      case Field::kMeridiem:
        return set_value(pattern, pattern.field, read_name(pattern, kMeridiemNames));
      case Field::kZoneHour:
        is_offset_negative_ = ascii::consume_sign(input_);
        break;
      default:
        break;
    }
    const std::size_t input_size = input_.size();
    int64_t number = read_number(pattern);
    const std::size_t digit_count = input_size - input_.size();
    if (pattern.field == Field::kShortYear) {
      if (digit_count < 4 && number < 100) number += number < 70 ? 2000 : 1900;
      return set_value(pattern, Field::kYear, number);
    }
    if (pattern.field == Field::kFraction) {
      for (std::size_t scale = std::min(digit_count, pattern.width); scale < 6; ++scale)
        number *= 10;
    }
    set_value(pattern, pattern.field, number);
  }

  void set_value(const Pattern& pattern, Field field, int64_t value) {
    if (find_value(field).value_or(value) != value) throw_invalid_value(pattern.keyword);
    values_.at(static_cast<std::size_t>(field)) = value;
  }

  int64_t read_name(const Pattern& pattern, std::span<const string_view> names) {
    for (int64_t index = 0; index < std::ssize(names); ++index) {
      const string_view name = names[index].substr(0, pattern.width);
      if (!starts_with_ignoring_case(input_, name)) continue;
      input_.remove_prefix(name.size());
      return index;
    }
    throw_invalid_value(pattern.keyword);
  }

  // A number that another number follows directly has exactly the pattern's width.
  int64_t read_number(const Pattern& pattern) {
    const Pattern* next = find_pattern(format_);
    const bool has_fixed_width = next != nullptr && next->is_number();
    string_view rest = input_.substr(0, has_fixed_width ? pattern.width : input_.size());
    const std::size_t available_size = rest.size();
    const bool is_negative = ascii::consume_sign(rest);
    const string_view digits = ascii::consume_digits(rest);
    const std::size_t size = available_size - rest.size();
    if (digits.empty() || (has_fixed_width && size < pattern.width))
      throw_invalid_value(pattern.keyword);
    input_.remove_prefix(size);
    const int64_t number =
        check_range(ascii::parse_number<std::int32_t>(digits).value_or(-1), INT32_MAX);
    return is_negative ? -number : number;
  }

  string_view text_;
  string_view input_;
  string_view format_;
  std::array<std::optional<int64_t>, static_cast<std::size_t>(Field::kZoneMinute) + 1> values_;
  bool is_offset_negative_ = false;
};

int64_t parse_formatted_date(string_view text, string_view format, const CallContext& context) {
  const FormattedInputParser parser(text, format, context);
  return check_date_range(convert_civil_day_to_date(parser.get_fields().day));
}

int64_t parse_formatted_timestamp(string_view text, string_view format,
                                  const CallContext& context) {
  const FormattedInputParser parser(text, format, context);
  const int64_t local = join_timestamp(parser.get_fields());
  const std::optional<int64_t> offset = parser.get_offset_seconds();
  return convert_local_to_utc(
      local, offset ? make_fixed_time_zone(*offset) : context.get_format_settings().time_zone);
}

}  // namespace

void add_datetime_parsing_functions(FunctionBuilder& builder) {
  using enum TypeId;
  builder.add_function("to_date", {kText, kText}, kDate, call_adapted<parse_formatted_date>,
                       Volatility::kStable);
  builder.add_function("to_timestamp", {kText, kText}, kTimestampTz,
                       call_adapted<parse_formatted_timestamp>, Volatility::kStable);
}

}  // namespace holdfast::sql
