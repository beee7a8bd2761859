#include "sql/types/enum_type.h"

namespace holdfast::sql {

// A sort key is a fraction in printable digits. It never ends in the lowest digit, so there is
// always another key below it.
std::string make_enum_value(std::string_view label, std::string_view previous_value,
                            std::string_view next_value) {
  constexpr char kLowestDigit = '!';
  constexpr char kDigitLimit = '~';
  const std::string_view lower_key = previous_value.substr(0, previous_value.find(' '));
  std::string_view upper_key = next_value.substr(0, next_value.find(' '));
  for (std::string key;;) {
    const char lower_digit = key.size() < lower_key.size() ? lower_key[key.size()] : kLowestDigit;
    const char upper_digit = key.size() < upper_key.size() ? upper_key[key.size()] : kDigitLimit;
    if (upper_digit - lower_digit > 1) {
      key += static_cast<char>(lower_digit + 1);
      return key.append(" ").append(label);
    }
    key += lower_digit;
    if (lower_digit < upper_digit) upper_key = {};
  }
}

}  // namespace holdfast::sql
