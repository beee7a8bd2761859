#pragma once

#include <bitset>
#include <utility>
#include <vector>

#include "sql/types/unicode.h"

namespace holdfast::sql::regex {

// The characters that one literal, class escape, bracket expression or "." matches.
class CharacterSet {
 public:
  struct Members {
    std::vector<std::pair<char32_t, char32_t>> ranges;  // Inclusive, in any order.
    std::vector<CharacterClass> classes;
    std::vector<CharacterClass> complemented_classes;
    bool is_negated = false;
  };
  static constexpr char32_t kAsciiCount = 128;

  CharacterSet(Members members, Locale locale);

  [[nodiscard]] bool contains(char32_t code_point) const {
    return code_point < kAsciiCount ? ascii_members_[code_point] : search_members(code_point);
  }
  [[nodiscard]] const std::bitset<kAsciiCount>& get_ascii_members() const { return ascii_members_; }

 private:
  [[nodiscard]] bool search_members(char32_t code_point) const;

  Members members_;  // Both bounds of the ranges ascend.
  Locale locale_;
  std::bitset<kAsciiCount> ascii_members_;
};

}  // namespace holdfast::sql::regex
