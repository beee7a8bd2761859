#include "sql/types/datetime_fields.h"

#include <algorithm>
#include <cstdint>
#include <utility>

#include "sql/types/ascii.h"
#include "sql/types/datetime.h"

namespace holdfast::sql {
namespace {

enum class FieldKind : std::uint8_t {
  kNone,
  kNumber,
  kTime,          // 10:00:01.5
  kJoinedDigits,  // 2020/01/02, 2-Jan-2020, 1-2 or 103000-05
  kWord,
  kJoinedWord,  // Jan/2/2020 or Europe/Berlin
  kOffset,
};

struct Field {
  FieldKind kind = FieldKind::kNone;
  std::string_view text;
};

bool is_alphanumeric(char next) { return ascii::is_letter(next) || ascii::is_digit(next); }

bool starts_with_any(std::string_view input, std::string_view characters) {
  return !input.empty() && std::ranges::count(characters, input.front()) > 0;
}

bool starts_with_digit(std::string_view input) {
  return !input.empty() && ascii::is_digit(input.front());
}

void skip_run(std::string_view& input, bool (*is_included)(char), std::string_view punctuation) {
  ascii::consume_while(input, [&](char next) {
    return is_included(next) || std::ranges::count(punctuation, next) > 0;
  });
}

bool is_any_word(std::string_view word, std::initializer_list<std::string_view> words) {
  return std::ranges::any_of(
      words, [&](std::string_view other) { return ascii::equals_ignoring_case(word, other); });
}

bool starts_with_month(std::string_view text) {
  const std::string_view word = ascii::consume_while(text, ascii::is_letter);
  return std::ranges::any_of(kMonthNames, [&](std::string_view name) {
    return is_any_word(word, {name, name.substr(0, 3), "sept"});
  });
}

FieldKind skip_numeric_field(std::string_view& input) {
  ascii::consume_digits(input);
  if (input.starts_with(':')) {
    skip_run(input, ascii::is_digit, ":.");
    return FieldKind::kTime;
  }
  if (!starts_with_any(input, "-/.")) return FieldKind::kNumber;
  const std::string_view separator = input.substr(0, 1);
  input.remove_prefix(1);
  if (ascii::consume_digits(input).empty()) {
    skip_run(input, is_alphanumeric, separator);
  } else if (input.starts_with(separator)) {
    skip_run(input, ascii::is_digit, separator);
  } else if (separator == ".") {
    return FieldKind::kNumber;
  }
  return FieldKind::kJoinedDigits;
}

FieldKind skip_word_field(std::string_view& input) {
  const std::string_view word = ascii::consume_while(input, ascii::is_letter);
  // A number may directly follow a keyword of dates and times.
  const auto is_keyword = [&] {
    return starts_with_month(word) ||
           is_any_word(word, {"t", "y", "m", "mm", "d", "h", "s", "am", "pm", "ad", "bc", "at"}) ||
           is_any_word(word.substr(0, 3), {"tue", "wed", "thu", "fri", "sat", "sun"}) ||
           is_any_word(word, {"mon", "monday", "today", "tomorrow", "yesterday"});
  };
  if (!starts_with_any(input, "-/.") && (!starts_with_any(input, "+0123456789") || is_keyword()))
    return FieldKind::kWord;
  skip_run(input, is_alphanumeric, "+-/_.:");
  return FieldKind::kJoinedWord;
}

// Returns kNone at the end of `input`.
Field read_field(std::string_view& input) {
  ascii::consume_while(input, [](char next) {
    return !is_alphanumeric(next) && next != '+' && next != '-' && next != '.';
  });
  if (input.empty()) return {};
  const std::string_view start = input;
  FieldKind kind = FieldKind::kNumber;
  if (starts_with_digit(input)) {
    kind = skip_numeric_field(input);
  } else if (ascii::is_letter(input.front())) {
    kind = skip_word_field(input);
  } else if (ascii::consume_character(input, '.')) {
    ascii::consume_digits(input);
  } else {
    kind = FieldKind::kOffset;
    input.remove_prefix(1);
    ascii::skip_spaces(input);
    skip_run(input, ascii::is_digit, ":.-");
  }
  return {kind, start.substr(0, start.size() - input.size())};
}

bool is_valid_time(std::string_view text) {
  return std::ranges::count(text, ':') <= 2 && std::ranges::count(text, '.') <= 1 &&
         text.find(':', text.find('.')) == std::string_view::npos;
}

// A date has three parts, each of which a separator may follow.
bool is_valid_date(std::string_view text) {
  for (int part = 0; part < 3; ++part) {
    ascii::consume_while(text, [](char next) { return !is_alphanumeric(next); });
    if (text.empty()) return false;
    skip_run(text, starts_with_digit(text) ? ascii::is_digit : ascii::is_letter, "");
    if (!text.empty() && is_alphanumeric(text.front())) return false;
  }
  return text.size() <= 1;
}

}  // namespace

bool has_valid_datetime_fields(TypeId type, std::string_view text) {
  const bool is_time_type = type == TypeId::kTime;
  bool is_first = true;
  bool is_number = false;
  // After a date, the input of a time needs a time with colons next, or a joined field last.
  bool awaits_time = false;
  bool needs_joined_end = false;
  bool has_joined_end = false;
  for (Field field; (field = read_field(text)).kind != FieldKind::kNone; is_first = false) {
    const bool is_joined = field.kind == FieldKind::kJoinedDigits;
    const bool has_month = !is_joined && starts_with_month(field.text);
    // Such as 103000-05.
    const bool is_time_and_offset =
        is_joined && (is_time_type || !is_first) && std::ranges::count(field.text, '-') == 1;
    const bool is_date =
        (is_joined && !is_time_and_offset) || (field.kind == FieldKind::kJoinedWord && has_month);
    const bool follows_number = std::exchange(is_number, field.kind == FieldKind::kNumber);
    if (is_date && (follows_number || !is_valid_date(field.text))) return false;
    if (field.kind == FieldKind::kTime && !is_valid_time(field.text)) return false;
    if (!is_time_type) {
      if (is_first && is_any_word(field.text, {"t"})) return false;
      continue;
    }
    if (is_date ? !is_first : has_month) return false;
    needs_joined_end |= std::exchange(awaits_time, is_date) && field.kind != FieldKind::kTime;
    has_joined_end = is_joined || field.kind == FieldKind::kJoinedWord;
  }
  return has_joined_end || !needs_joined_end;
}

bool has_valid_interval_fields(std::string_view text) {
  if (text.starts_with('P')) return is_alphanumeric(text.back()) || text.back() == '.';
  bool is_number = false;
  for (Field field; (field = read_field(text)).kind != FieldKind::kNone;) {
    const bool is_signed = field.kind == FieldKind::kOffset;
    const bool is_signed_time = is_signed && std::ranges::count(field.text, ':') > 0;
    const bool has_signed_months = is_signed && std::ranges::count(field.text.substr(1), '-') > 0;
    const bool follows_number =
        std::exchange(is_number, is_signed ? !is_signed_time && !has_signed_months
                                           : field.kind == FieldKind::kNumber);
    if (is_signed_time && has_signed_months) return false;
    if (field.kind == FieldKind::kJoinedWord ||
        (field.kind == FieldKind::kTime && !is_valid_time(field.text)) ||
        (field.kind == FieldKind::kJoinedDigits &&
         field.text.find_first_not_of("0123456789.-") != std::string_view::npos) ||
        (field.kind == FieldKind::kWord && is_any_word(field.text.substr(0, 1), {"p"})) ||
        (follows_number && is_any_word(field.text, {"ago"})))
      return false;
  }
  return true;
}

}  // namespace holdfast::sql
