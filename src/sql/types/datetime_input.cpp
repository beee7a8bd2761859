// Text input of dates, times and timestamps.
#include <algorithm>
#include <cmath>
#include <vector>

#include "sql/types/ascii.h"
#include "sql/types/datetime.h"
#include "sql/types/datetime_fields.h"
#include "sql/types/format_settings.h"
#include "sql/types/quoted_input.h"
#include "sql/types/time_zone_database.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

constexpr int kMaxOffsetHours = 15;
constexpr std::int64_t kJulianDayOfYear2000 = 2451545;

// The default abbreviations with a fixed offset that PostgreSQL marks as daylight saving time.
constexpr std::string_view kDaylightSavingAbbreviations =
    " acdt acsst adt aedt aesst akdt almst awsst azost bdst brst bst cadt cdt cest cetdst chadt"
    " clst edt eest eetdst egst fjst fnst idt kdt kgst mdt mest mesz metdst msd must ndt nzdt pdt"
    " pkst pmdt pyst sadt ulast uyst uzst wadt wdt wetdst wgst yekst ";

// Returns the index of the name that equals `word` or starts with the three letters of `word`.
std::optional<int> find_name_index(std::span<const std::string_view> names, std::string_view word) {
  for (int index = 0; index < std::ssize(names); ++index) {
    if (ascii::equals_ignoring_case(word, names[index]) ||
        ascii::equals_ignoring_case(word, names[index].substr(0, 3))) {
      return index;
    }
  }
  return std::nullopt;
}

// Accepts ISO 8601, month/day/year or day/month/year, and dates with month names, followed by a
// time and a zone.
class DateTimeParser {
 public:
  DateTimeParser(TypeId type, std::string_view text, const FormatSettings& settings)
      : type_(type),
        text_(text),
        input_(trim_field_separators(text)),
        zone_(settings.time_zone),
        is_day_first_(settings.is_day_first),
        current_time_(settings.transaction_time),
        rules_(settings.input_rules),
        rejects_zone_abbreviations_(settings.rejects_zone_abbreviations) {}

  std::int64_t parse_value() {
    if (const auto timestamp = parse_special_value()) {
      return convert_datetime(*timestamp, TypeId::kTimestampTz, type_, zone_);
    }
    // The fields after a numbered day must be valid after any other date.
    const std::string fields = parse_numbered_day() ? fmt::format("2000-01-01{}", input_) : "";
    if (!fields.empty()) skip_field_separators(input_);
    while (!input_.empty()) {
      parse_token();
      skip_field_separators(input_);
    }
    require_syntax(
        rules_ != InputRules::kCurrent ||
        has_valid_datetime_fields(type_, fields.empty() ? text_ : std::string_view(fields)));
    if (type_ == TypeId::kTime) {
      if (!time_) throw_invalid_input(type_, text_);
      // Its date must be one field.
      require_syntax_since(InputRules::kCurrent,
                           date_numbers_.empty() || date_separator_.value_or(' ') != ' ');
      // Only a date determines the offset of a region.
      absl::TimeZone::CivilTransition transition;
      require_syntax_since(
          InputRules::kCurrent,
          is_date_complete() || zone_name_.find('/') == std::string_view::npos ||
              !get_named_zone(0).NextTransition(absl::InfinitePast(), &transition));
      if (!date_numbers_.empty()) get_day();
      return *time_;
    }
    if (type_ == TypeId::kDate) return check_date_range(convert_civil_day_to_date(get_day()));
    std::int64_t local = join_timestamp({get_day(), time_.value_or(0)});
    if (type_ == TypeId::kTimestamp) return check_timestamp_range(local);
    if (is_daylight_saving_) local = subtract_checked(local, kMicrosecondsPerHour, type_);
    // The written second decides the offset, also if its fraction rounds up to the next one.
    const std::int64_t carry =
        rules_ >= InputRules::kThirdRelease && fraction_ == kMicrosecondsPerSecond ? 1 : 0;
    if (!zone_name_.empty()) {
      require_syntax(!rejects_zone_abbreviations_ || !is_local_abbreviation(zone_name_));
      zone_ = get_named_zone(local - carry);
    }
    if (!offset_seconds_)
      return check_timestamp_range(convert_local_to_utc(local - carry, zone_) + carry);
    return check_timestamp_range(
        subtract_checked(local, *offset_seconds_ * kMicrosecondsPerSecond, type_));
  }

  // Returns nothing unless the whole input is a numeric offset.
  std::optional<std::int64_t> parse_whole_offset() {
    parse_offset();
    return input_.empty() ? offset_seconds_ : std::nullopt;
  }

 private:
  [[noreturn]] void throw_field_overflow(std::string hint = "") const {
    throw SqlException({.sqlstate = sqlstate::kDatetimeFieldOverflow,
                        .message = "date/time field value out of range: " + quote_input(text_),
                        .hint = std::move(hint)});
  }

  void require_syntax(bool is_valid) const {
    if (!is_valid) throw_invalid_input(type_, text_);
  }

  // For a condition that the releases before `first_rules` did not check.
  void require_syntax_since(InputRules first_rules, bool is_valid) const {
    require_syntax(is_valid || rules_ < first_rules);
  }

  [[nodiscard]] std::int64_t convert_digits(std::string_view digits) const {
    require_syntax(!digits.empty());
    const auto number = ascii::parse_number<std::int32_t>(digits);
    if (!number) throw_field_overflow();
    return *number;
  }

  std::int64_t read_number() { return convert_digits(ascii::consume_digits(input_)); }

  [[nodiscard]] std::int64_t get_current_timestamp() const {
    if (!current_time_) {
      throw_unsupported(
          fmt::format("date/time value {} outside a transaction", quote_input(text_)));
    }
    return convert_wall_time_to_timestamp(*current_time_);
  }

  std::optional<std::int64_t> parse_special_value() {
    if (ascii::equals_ignoring_case(input_, "now")) return get_current_timestamp();
    if (type_ == TypeId::kTime) return std::nullopt;
    if (ascii::equals_ignoring_case(input_, "infinity")) return INT64_MAX;
    if (ascii::equals_ignoring_case(input_, "-infinity")) return INT64_MIN;
    if (!ascii::equals_ignoring_case(input_, "epoch")) return std::nullopt;
    zone_ = absl::UTCTimeZone();
    return kUnixEpochTimestamp;
  }

  // Reads a Julian day or a day of the year, if the input starts with one.
  bool parse_numbered_day() {
    return rules_ == InputRules::kCurrent && type_ != TypeId::kTime &&
           (parse_julian_day() || parse_day_of_year());
  }

  // Such as J2458851, or J2458851.5 for noon.
  bool parse_julian_day() {
    std::string_view rest = input_;
    const std::string_view word = ascii::consume_while(rest, ascii::is_letter);
    if (!ascii::equals_ignoring_case(word, "j") && !ascii::equals_ignoring_case(word, "jd") &&
        !ascii::equals_ignoring_case(word, "julian"))
      return false;
    ascii::skip_spaces(rest);
    julian_day_ = convert_date_to_civil_day(convert_digits(ascii::consume_digits(rest)) -
                                            kJulianDayOfYear2000);
    if (ascii::consume_character(rest, '.')) {
      const std::string_view digits = ascii::consume_digits(rest);
      require_syntax(!digits.empty());
      const double fraction = ascii::parse_number<double>("0." + std::string(digits)).value_or(0);
      time_ = static_cast<std::int64_t>(fraction * kMicrosecondsPerDay);
      hour_ = *time_ / kMicrosecondsPerHour;
    }
    input_ = rest;
    if (input_.starts_with('-')) {
      time_ = time_.value_or(0);  // PostgreSQL accepts no time after this offset.
      parse_offset();
    }
    require_syntax(!input_.starts_with('/') && !input_.starts_with('.') &&
                   !input_.starts_with(':'));
    return true;
  }

  // Such as 2020-002.
  bool parse_day_of_year() {
    constexpr std::int64_t kMaxDaysPerYear = 366;
    std::string_view rest = input_;
    const std::string_view year = ascii::consume_digits(rest);
    if (year.size() < 3 || year.size() > 5 || rest.find_first_of("-./ ") != 0) return false;
    rest.remove_prefix(1);
    const std::string_view day = ascii::consume_digits(rest);
    if (day.size() != 3 || rest.find_first_of("-./:") == 0) return false;
    require_syntax(convert_digits(day) >= 1 && convert_digits(day) <= kMaxDaysPerYear);
    days_after_date_ = convert_digits(day) - 1;
    date_numbers_ = {year, "1", "1"};
    is_year_first_ = true;
    input_ = rest;
    return true;
  }

  [[nodiscard]] bool is_date_complete() const {
    return relative_day_ || julian_day_ || date_numbers_.size() + (month_ ? 1 : 0) >= 3;
  }

  void parse_token() {
    if (ascii::is_letter(input_.front())) {
      parse_word();
    } else if (ascii::is_digit(input_.front())) {
      parse_digits();
    } else {
      parse_offset();
    }
  }

  // Punctuation joins all fields of a date or none. It varies only after a leading month name.
  void set_date_separator(char separator) {
    const char previous = std::exchange(date_separator_, separator).value_or(separator);
    require_syntax_since(
        InputRules::kCurrent,
        previous == separator || (is_month_name_first_ && previous != ' ' && separator != ' '));
  }

  void skip_date_separator() {
    if (is_date_complete())
      return require_syntax_since(InputRules::kThirdRelease,
                                  !is_hyphen_in_date_ || !input_.starts_with('-'));
    if (input_.size() < 2 || (input_[0] != '-' && input_[0] != '/' && input_[0] != '.')) {
      is_hyphen_in_date_ = true;
      return set_date_separator(' ');
    }
    set_date_separator(input_[0]);
    require_syntax_since(InputRules::kCurrent,
                         ascii::is_digit(input_[1]) || ascii::is_letter(input_[1]));
    is_hyphen_in_date_ |= input_[0] == '-' || date_numbers_.empty();
    input_.remove_prefix(1);
  }

  // Returns whether `digits`, which precede `input_`, are the year of a date instead of a compact
  // time with a fraction or an offset.
  [[nodiscard]] bool starts_date(std::string_view digits) const {
    if (rules_ != InputRules::kCurrent || digits.data() != trim_field_separators(text_).data())
      return input_.starts_with('-');
    std::string_view rest = input_;
    if (ascii::consume_character(rest, '-'))
      return ascii::consume_digits(rest).empty() || !rest.empty();
    if (ascii::consume_character(rest, '/'))
      return !rest.empty() && (ascii::is_digit(rest.front()) || ascii::is_letter(rest.front()));
    return ascii::consume_character(rest, '.') && !ascii::consume_digits(rest).empty() &&
           rest.starts_with('.');
  }

  void parse_digits() {
    const std::string_view digits = ascii::consume_digits(input_);
    const bool is_in_joined_date = rules_ == InputRules::kCurrent && !is_date_complete() &&
                                   date_separator_.value_or(' ') != ' ';
    if (!is_in_joined_date && ascii::consume_character(input_, ':')) {
      const std::int64_t minute = read_number();
      // Two fields with a fraction are minutes and seconds.
      if (input_.starts_with('.') && rules_ != InputRules::kFirstRelease)
        return set_time(0, convert_digits(digits), minute);
      const std::int64_t second = ascii::consume_character(input_, ':') ? read_number() : 0;
      return set_time(convert_digits(digits), minute, second);
    }
    const bool is_compact_time = digits.size() == 6 || digits.size() == 4;
    if (is_date_complete() || (type_ == TypeId::kTime && is_compact_time && date_numbers_.empty() &&
                               !starts_date(digits))) {
      require_syntax(is_compact_time);
      return set_time(convert_digits(digits.substr(0, 2)), convert_digits(digits.substr(2, 2)),
                      digits.size() == 6 ? convert_digits(digits.substr(4)) : 0);
    }
    if ((digits.size() == 8 || digits.size() == 6) && date_numbers_.empty() && !month_ &&
        !input_.starts_with('-')) {
      const std::size_t year_size = digits.size() - 4;
      date_numbers_ = {digits.substr(0, year_size), digits.substr(year_size, 2),
                       digits.substr(year_size + 2)};
      is_year_first_ = true;
      return;
    }
    if (date_numbers_.empty()) is_year_first_ = digits.size() > 2;
    date_numbers_.push_back(digits);
    skip_date_separator();
    // PostgreSQL reads these numbers as something other than the next field.
    const bool is_day_of_year =
        digits.size() == 3 && date_numbers_.size() == 2 && is_year_first_ && !month_;
    const bool has_several_fields = digits.size() >= 6 && date_separator_ == ' ';
    require_syntax_since(InputRules::kCurrent, !is_day_of_year && !has_several_fields);
  }

  // Also reads the fraction of the second.
  void set_time(std::int64_t hour, std::int64_t minute, std::int64_t second) {
    require_syntax(!time_);
    hour_ = hour;
    time_ = (hour * 3600 + minute * 60 + second) * kMicrosecondsPerSecond;
    if (ascii::consume_character(input_, '.')) {
      const auto fraction =
          ascii::parse_number<double>("0." + std::string(ascii::consume_digits(input_)));
      fraction_ = std::llrint(fraction.value_or(0) * kMicrosecondsPerSecond);
      *time_ += fraction_;
    }
    if (minute > 59 || second > 60 || *time_ > kMicrosecondsPerDay) throw_field_overflow();
  }

  void parse_offset() {
    require_syntax(!has_zone_ && (input_.starts_with('+') || input_.starts_with('-')));
    const bool is_negative = ascii::consume_sign(input_);
    ascii::skip_spaces(input_);
    const std::string_view digits = ascii::consume_digits(input_);
    std::int64_t hour = convert_digits(digits);
    std::int64_t minute = 0;
    std::int64_t second = 0;
    if (ascii::consume_character(input_, ':')) {
      minute = read_number();
      if (ascii::consume_character(input_, ':')) second = read_number();
    } else if (digits.size() > 2) {
      minute = hour % 100;
      hour /= 100;
    }
    if (hour > kMaxOffsetHours || minute > 59 || second > 59) {
      throw_formatted_error(sqlstate::kInvalidTimeZoneDisplacementValue,
                            "time zone displacement out of range: {}", quote_input(text_));
    }
    offset_seconds_ = (is_negative ? -1 : 1) * (hour * 3600 + minute * 60 + second);
    has_zone_ = true;
  }

  void parse_word() {
    const std::string_view start = input_;
    const std::string word =
        ascii::convert_to_lower(ascii::consume_while(input_, ascii::is_letter));
    // A slash continues a date or the name of a zone, and any other word before it is no keyword.
    if (input_.starts_with('/') && !find_name_index(kMonthNames, word == "sept" ? "sep" : word)) {
      input_ = start;
      return parse_zone_name();
    }
    if (word == "t") {
      ascii::skip_spaces(input_);
      return require_syntax_since(InputRules::kThirdRelease,
                                  !input_.empty() && ascii::is_digit(input_.front()));
    }
    if (word == "at" || word == "ad" || find_name_index(kWeekdayNames, word)) return;
    if (word == "bc") {
      is_before_common_era_ = true;
    } else if (word == "allballs" && rules_ == InputRules::kCurrent) {
      require_syntax(!time_ && !std::exchange(has_zone_, true) && input_.find_first_of("-.") != 0);
      require_syntax(type_ == TypeId::kTime || is_date_complete());
      time_ = offset_seconds_ = 0;
    } else if (word == "dst" && rules_ == InputRules::kCurrent &&
               input_.find_first_of("+-.0123456789") != 0) {
      require_syntax(has_standard_offset() && !std::exchange(is_daylight_saving_, true));
    } else if (word == "am" || word == "pm") {
      if (rules_ < InputRules::kThirdRelease || !input_.starts_with('-'))
        return apply_meridiem(word == "pm");
      // PM-05:30 is one word, and names a POSIX zone.
      require_syntax(type_ == TypeId::kTime || is_date_complete());
      input_ = start;
      parse_zone_name();
    } else if (const auto index = find_name_index(kMonthNames, word == "sept" ? "sep" : word)) {
      require_syntax(!month_ && !is_date_complete());
      // Two short numbers do not say which is the year.
      require_syntax_since(InputRules::kCurrent,
                           date_numbers_.size() < 2 || (is_year_first_ && date_separator_ == ' '));
      month_ = *index + 1;
      is_month_name_first_ = date_numbers_.empty();
      skip_date_separator();
    } else if (word == "today" || word == "tomorrow" || word == "yesterday") {
      require_syntax(!relative_day_ && !julian_day_ && !month_ && date_numbers_.empty() &&
                     !input_.starts_with('-'));
      const int day_offset =
          static_cast<int>(word == "tomorrow") - static_cast<int>(word == "yesterday");
      relative_day_ =
          split_timestamp(convert_utc_to_local(get_current_timestamp(), zone_)).day + day_offset;
    } else {
      input_ = start;
      parse_zone_name();
    }
  }

  // Returns whether the zone that has been read is a fixed offset to which DST may add an hour.
  [[nodiscard]] bool has_standard_offset() const {
    if (zone_name_.empty()) return has_zone_;
    const std::string key = fmt::format(" {} ", ascii::convert_to_lower(zone_name_));
    return is_default_abbreviation(zone_name_) && !has_changing_offset(zone_name_) &&
           !has_several_offsets(zone_name_, zone_) &&
           kDaylightSavingAbbreviations.find(key) == std::string_view::npos;
  }

  // Rounding or a leap second may have carried `time_` into the next hour, so `hour_` decides.
  void apply_meridiem(bool is_afternoon) {
    require_syntax(time_.has_value());
    require_syntax_since(InputRules::kThirdRelease, !std::exchange(has_meridiem_, true));
    if (rules_ < InputRules::kThirdRelease) hour_ = *time_ / kMicrosecondsPerHour;
    constexpr std::int64_t kHoursPerHalfDay = 12;
    if (hour_ > kHoursPerHalfDay) throw_field_overflow();
    const std::int64_t hour = hour_ % kHoursPerHalfDay + (is_afternoon ? kHoursPerHalfDay : 0);
    *time_ += (hour - hour_) * kMicrosecondsPerHour;
    if (type_ == TypeId::kTime && *time_ > kMicrosecondsPerDay) throw_field_overflow();
  }

  void parse_zone_name() {
    const std::string_view name = ascii::consume_while(input_, [](char next) {
      return kFieldSeparators.find(next) == std::string_view::npos ||
             std::string_view("/:_").find(next) != std::string_view::npos;
    });
    require_syntax(!has_zone_);
    zone_name_ = name;
    has_zone_ = true;
    // Every type rejects an unknown name.
    if (find_time_zone_or_abbreviation(name, 0) || find_session_abbreviation(0)) return;
    require_syntax(name.find('/') != std::string_view::npos);
    get_named_zone(0);  // Throws.
  }

  [[nodiscard]] std::optional<absl::TimeZone> find_session_abbreviation(
      std::int64_t local_timestamp) const {
    if (rules_ != InputRules::kCurrent) return std::nullopt;
    return find_abbreviation_in_zone(zone_name_, zone_, local_timestamp);
  }

  absl::TimeZone get_named_zone(std::int64_t local_timestamp) const {
    if (const auto zone = find_session_abbreviation(local_timestamp)) return *zone;
    if (rules_ >= InputRules::kThirdRelease)
      return get_zone_of_local_time(zone_name_, local_timestamp);
    return get_time_zone_or_abbreviation(zone_name_,
                                         rules_ == InputRules::kFirstRelease ? 0 : local_timestamp);
  }

  absl::CivilDay get_day() {
    require_syntax(is_date_complete());
    if (julian_day_) return *julian_day_;
    if (relative_day_) {
      return is_before_common_era_ && rules_ == InputRules::kCurrent
                 ? make_civil_day(1 - relative_day_->year(), relative_day_->month(),
                                  relative_day_->day())
                 : *relative_day_;
    }
    const std::string_view year_digits =
        is_year_first_ ? date_numbers_.front() : date_numbers_.back();
    date_numbers_.erase(is_year_first_ ? date_numbers_.begin() : date_numbers_.end() - 1);
    std::int64_t year = convert_digits(year_digits);
    if (year_digits.size() <= 2 && !is_before_common_era_) year += year < 70 ? 2000 : 1900;
    if (year == 0) throw_field_overflow();
    std::int64_t month = month_ ? *month_ : convert_digits(date_numbers_.front());
    std::int64_t day = convert_digits(date_numbers_.back());
    if (!month_ && !is_year_first_) {
      if (is_day_first_) std::swap(month, day);
      if (month > std::ssize(kMonthNames)) {
        throw_field_overflow(fmt::format("If the {} comes first, SET DateStyle = 'ISO, {}'.",
                                         is_day_first_ ? "month" : "day",
                                         is_day_first_ ? "MDY" : "DMY"));
      }
    }
    return make_civil_day(is_before_common_era_ ? 1 - year : year, month, day) + days_after_date_;
  }

  TypeId type_;
  std::string_view text_;
  std::string_view input_;
  absl::TimeZone zone_;
  bool is_day_first_;
  std::optional<WallTime> current_time_;
  InputRules rules_;
  bool rejects_zone_abbreviations_;

  std::vector<std::string_view> date_numbers_;
  std::optional<char> date_separator_;  // The last one. A space also stands for none.
  std::optional<int> month_;            // From a month name.
  std::optional<absl::CivilDay> relative_day_;
  std::optional<absl::CivilDay> julian_day_;
  std::int64_t days_after_date_ = 0;  // For a day of the year, whose `date_numbers_` are January 1.
  std::optional<std::int64_t> time_;
  std::int64_t hour_ = 0;      // As written.
  std::int64_t fraction_ = 0;  // The microseconds that the fraction of the second adds to `time_`.
  std::optional<std::int64_t> offset_seconds_;
  std::string_view zone_name_;
  bool is_year_first_ = false;
  bool is_month_name_first_ = false;
  bool is_before_common_era_ = false;
  bool has_zone_ = false;
  bool has_meridiem_ = false;
  bool is_daylight_saving_ = false;  // By the word DST.
  // A hyphen directly after the date would be one more separator, instead of the sign of an offset.
  bool is_hyphen_in_date_ = false;
};

}  // namespace

std::int64_t parse_datetime(TypeId type, std::string_view text, const FormatSettings& settings) {
  return DateTimeParser(type, text, settings).parse_value();
}

std::optional<std::int64_t> parse_iso_zone_offset(std::string_view text) {
  try {
    return DateTimeParser(TypeId::kTimestampTz, text, {}).parse_whole_offset();
  } catch (const SqlException&) {
    return std::nullopt;
  }
}

}  // namespace holdfast::sql
