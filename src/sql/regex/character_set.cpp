#include "sql/regex/character_set.h"

#include <algorithm>

namespace holdfast::sql::regex {

CharacterSet::CharacterSet(Members members, Locale locale)
    : members_(std::move(members)), locale_(locale) {
  std::ranges::sort(members_.ranges);
  char32_t max_last = 0;
  for (auto& [first, last] : members_.ranges) {
    last = max_last = std::max(last, max_last);
    for (char32_t code = first; code <= last && code < kAsciiCount; ++code)
      ascii_members_.set(code);
  }
  if (members_.is_negated) ascii_members_.flip();
  if (members_.classes.empty() && members_.complemented_classes.empty()) return;
  for (std::vector<CharacterClass>* classes : {&members_.classes, &members_.complemented_classes}) {
    std::ranges::sort(*classes);
    classes->erase(std::ranges::unique(*classes).begin(), classes->end());
  }
  for (char32_t code = 0; code < kAsciiCount; ++code) ascii_members_[code] = search_members(code);
}

bool CharacterSet::search_members(char32_t code_point) const {
  const auto has_class = [&](CharacterClass character_class) {
    return is_in_class(code_point, character_class, locale_);
  };
  const auto next_range = std::ranges::upper_bound(members_.ranges, code_point, {},
                                                   &std::pair<char32_t, char32_t>::first);
  const bool is_listed =
      (next_range != members_.ranges.begin() && code_point <= next_range[-1].second) ||
      std::ranges::any_of(members_.classes, has_class) ||
      !std::ranges::all_of(members_.complemented_classes, has_class);
  return is_listed != members_.is_negated;
}

}  // namespace holdfast::sql::regex
