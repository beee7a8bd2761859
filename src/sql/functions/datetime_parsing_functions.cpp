// to_date and to_timestamp with a format.
#include <algorithm>
#include <utility>

#include "sql/functions/builtin_functions.h"
#include "sql/functions/datetime_patterns.h"
#include "sql/types/ascii.h"
#include "sql/types/datetime.h"
#include "sql/types/format_settings.h"
#include "sql/types/utf8.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

using std::int64_t;
using std::string_view;
using Field = PatternField;
using Pattern = DateTimePattern;

constexpr std::array kSupportedFields = {
    Field::kYear,        Field::kMonth,    Field::kMonthName, Field::kDay,       Field::kDayOfYear,
    Field::kWeekdayName, Field::kHour,     Field::kClockHour, Field::kMeridiem,  Field::kMinute,
    Field::kSecond,      Field::kFraction, Field::kZoneHour,  Field::kZoneMinute};

bool starts_with_ignoring_case(string_view text, string_view prefix) {
  return ascii::equals_ignoring_case(text.substr(0, prefix.size()), prefix);
}

// Returns the year nearest to 2020 that ends with the digits of `year`.
int64_t complete_year(int64_t year) {
  if (year < 100) return year + (year < 70 ? 2000 : 1900);
  return year + (year < 520 ? 2000 : 1000);
}

bool is_separator(char character) {
  if (ascii::is_space(character)) return true;
  return character >= ' ' && character <= '~' && !ascii::is_letter(character) &&
         !ascii::is_digit(character);
}

// As in PostgreSQL, extra spaces are skipped, any separator matches any other, and the fields after
// the end of the input keep their defaults.
class FormattedInputParser {
 public:
  FormattedInputParser(string_view text, string_view format, const CallContext& context)
      : text_(text), input_(text), reader_(format) {
    for (bool is_first = true; const auto item = reader_.read_item(); is_first = false) {
      context.check_interrupts();
      if (item->pattern != nullptr &&
          std::ranges::count(kSupportedFields, item->pattern->field) == 0) {
        throw_unsupported(fmt::format("the date/time input pattern {}", item->text));
      }
      if (reader_.is_fixed_format()) throw_unsupported("the date/time input pattern FX");
      if (input_.empty()) continue;
      if (is_first || item->pattern != nullptr) skip_spaces();
      if (item->pattern == nullptr) {
        skip_literal(*item);
        continue;
      }
      parse_field(*item);
      excess_skip_count_ = 0;
      skip_spaces();
    }
  }

  // Returns the number of fractional digits to which FF1 to FF6 round.
  [[nodiscard]] int get_precision() const { return precision_; }

  [[nodiscard]] DateTimeFields get_fields() const {
    int64_t hour = find_value(Field::kHour).value_or(0);
    if (find_value(Field::kClockHour) || find_value(Field::kMeridiem)) {
      if (hour < 1 || hour > 12) throw_invalid_value("the 12-hour clock");
      hour = hour % 12 + 12 * find_value(Field::kMeridiem).value_or(0);
    }
    const int64_t seconds = check_range(hour, 23) * 3600 +
                            get_bounded_value(Field::kMinute, 59) * 60 +
                            get_bounded_value(Field::kSecond, 59);
    return {get_day(),
            seconds * kMicrosecondsPerSecond +
                check_range(find_value(Field::kFraction).value_or(0) + milliseconds_fraction_,
                            kMicrosecondsPerSecond - 1)};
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
    int64_t month = std::max<int64_t>(get_bounded_value(Field::kMonth, 12), 1);
    int64_t day = std::max<int64_t>(get_bounded_value(Field::kDay, 31), 1);
    if (find_value(Field::kDayOfYear).value_or(0) != 0 && (month == 1 || day == 1)) {
      if (year == 0) throw_invalid_value("a day of the year without a year");
      const absl::CivilDay numbered_day(
          year, 1,
          get_bounded_value(Field::kDayOfYear, absl::GetYearDay(absl::CivilDay(year, 12, 31))));
      if (month == 1) month = numbered_day.month();
      if (day == 1) day = numbered_day.day();
    }
    return make_civil_day(year, month, day);
  }

  void skip_spaces() {
    excess_skip_count_ += std::ssize(ascii::consume_while(input_, ascii::is_space));
  }
  void skip_characters(std::size_t count) {
    input_.remove_prefix(get_character_prefix(input_, count).size());
  }

  // Any other character of the format matches any one of the input, such as a skipped space.
  void skip_literal(const FormatItem& item) {
    const bool skips_character = !item.is_quoted && is_separator(item.text.front())
                                     ? !input_.empty() && is_separator(input_.front())
                                     : excess_skip_count_ <= 0;
    if (skips_character) {
      skip_characters(1);
    } else {
      --excess_skip_count_;
    }
  }

  void parse_zone_sign() {
    if (input_.starts_with('+') || input_.starts_with('-')) {
      is_offset_negative_ = ascii::consume_sign(input_);
      ascii::skip_spaces(input_);
    } else {
      // A separator of the format may have taken the sign.
      is_offset_negative_ =
          excess_skip_count_ > 0 && text_[text_.size() - input_.size() - 1] == '-';
    }
  }

  void parse_field(const FormatItem& item) {
    constexpr auto kMeridiemNames = std::to_array<string_view>({"AM", "PM"});
    constexpr auto kDottedMeridiemNames = std::to_array<string_view>({"A.M.", "P.M."});
    const Pattern& pattern = *item.pattern;
    switch (pattern.field) {
      case Field::kMonthName:
        return set_value(pattern, Field::kMonth, read_name(pattern, kMonthNames) + 1);
      case Field::kWeekdayName:
        return set_value(pattern, pattern.field, read_name(pattern, kWeekdayNames) + 1);
      case Field::kMeridiem:
        return set_value(
            pattern, pattern.field,
            read_name(pattern, item.text.ends_with('.') ? kDottedMeridiemNames : kMeridiemNames));
      case Field::kZoneHour:
        parse_zone_sign();
        break;
      default:
        break;
    }
    const std::size_t input_size = input_.size();
    int64_t number = read_number(item);
    const std::size_t digit_count = input_size - input_.size();
    if (pattern.field == Field::kYear && pattern.width < 4 && digit_count < 4)
      number = complete_year(number);
    if (pattern.field == Field::kFraction) {
      if (pattern.keyword.starts_with("FF")) precision_ = static_cast<int>(pattern.width);
      std::size_t scale =
          pattern.keyword == "MS" ? std::min(digit_count, pattern.width) : digit_count;
      for (; scale < 6; ++scale) number *= 10;
    }
    if (pattern.keyword == "MS") {
      check_repeated_value(pattern, std::exchange(milliseconds_fraction_, number), number);
    } else {
      set_value(pattern, pattern.field, number);
    }
    if (pattern.field == Field::kClockHour) set_value(pattern, Field::kHour, number);
    if (pattern.field < Field::kZoneMinute) skip_characters(item.ordinal_suffix.size());
  }

  static void check_repeated_value(const Pattern& pattern, int64_t old_value, int64_t value) {
    if (old_value == 0 || old_value == value) return;
    throw_formatted_error(sqlstate::kInvalidDatetimeFormat,
                          "conflicting values for \"{}\" field in formatting string",
                          pattern.keyword);
  }

  void set_value(const Pattern& pattern, Field field, int64_t value) {
    check_repeated_value(pattern, find_value(field).value_or(0), value);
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
  int64_t read_number(const FormatItem& item) {
    const Pattern& pattern = *item.pattern;
    const std::optional<FormatItem> next = FormatReader(reader_).read_item();
    const bool has_fixed_width = !item.is_fill_mode && item.ordinal_suffix.empty() && next &&
                                 (next->pattern != nullptr ? next->pattern->is_number()
                                                           : ascii::is_digit(next->text.front()));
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
  FormatReader reader_;
  // Since the last field: the skipped characters of the input minus the literals of the format.
  int64_t excess_skip_count_ = 0;
  int64_t milliseconds_fraction_ = 0;  // MS in microseconds. It adds to Field::kFraction.
  int precision_ = 6;
  std::array<std::optional<int64_t>, static_cast<std::size_t>(Field::kEra) + 1> values_;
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
  const absl::TimeZone zone =
      offset ? make_fixed_time_zone(*offset) : context.get_format_settings().time_zone;
  return round_microseconds(convert_local_to_utc(local, zone), parser.get_precision());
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
