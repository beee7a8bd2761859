#include "sql/types/trigrams.h"

#include <algorithm>

#include "sql/types/unicode.h"
#include "sql/types/utf8.h"
#include "sql/types/value.h"

namespace holdfast::sql {
namespace {

constexpr int kCodePointBitCount = 21;
constexpr Trigram kCodePointMask = (Trigram{1} << kCodePointBitCount) - 1;

class TrigramCollector {
 public:
  void add_character(char32_t code_point) {
    if (!is_in_class(code_point, CharacterClass::kAlphanumeric, Locale::kUnicode))
      return end_word();
    if (state_ == State::kBetweenWords) {
      shift_window(' ');
      shift_window(' ');
    }
    state_ = State::kInWord;
    shift_window(map_to_lowercase(code_point, Locale::kUnicode));
  }

  // A wildcard may be part of a word, so it adds no padding.
  void add_wildcard() {
    state_ = State::kAfterWildcard;
    window_size_ = 0;
  }

  std::vector<Trigram> take_trigrams() {
    end_word();
    return std::move(trigrams_);
  }

 private:
  enum class State : std::uint8_t { kBetweenWords, kInWord, kAfterWildcard };

  void end_word() {
    if (state_ == State::kInWord) shift_window(' ');
    state_ = State::kBetweenWords;
    window_size_ = 0;
  }

  void shift_window(char32_t code_point) {
    window_ = (window_ << kCodePointBitCount | code_point) & INT64_MAX;
    if (++window_size_ < 3) return;
    trigrams_.push_back(window_);
    check_value_size(trigrams_.size() * sizeof(Trigram));
  }

  State state_ = State::kBetweenWords;
  Trigram window_ = 0;
  std::size_t window_size_ = 0;
  std::vector<Trigram> trigrams_;
};

}  // namespace

std::vector<Trigram> list_trigrams(std::string_view text) {
  TrigramCollector collector;
  while (!text.empty()) collector.add_character(read_code_point(text));
  return collector.take_trigrams();
}

std::vector<Trigram> list_pattern_trigrams(std::string_view pattern) {
  TrigramCollector collector;
  while (!pattern.empty()) {
    const char32_t code_point = read_code_point(pattern);
    if (code_point == '%' || code_point == '_') {
      collector.add_wildcard();
    } else {
      collector.add_character(code_point == '\\' && !pattern.empty() ? read_code_point(pattern)
                                                                     : code_point);
    }
  }
  return collector.take_trigrams();
}

std::vector<Trigram> sort_distinct_trigrams(std::vector<Trigram> trigrams) {
  std::ranges::sort(trigrams);
  trigrams.erase(std::ranges::unique(trigrams).begin(), trigrams.end());
  return trigrams;
}

std::string format_trigram(Trigram trigram) {
  std::string text;
  for (const int index : {2, 1, 0}) {
    const auto code_point =
        static_cast<char32_t>(trigram >> (index * kCodePointBitCount) & kCodePointMask);
    code_point <= INT8_MAX ? text.push_back(static_cast<char>(code_point))
                           : append_code_point(text, code_point);
  }
  return text;
}

}  // namespace holdfast::sql
