#include "sql/text_search/english.h"

#include <algorithm>
#include <array>
#include <map>
#include <set>

#include <absl/strings/str_split.h>
#include "sql/types/utf8.h"

namespace holdfast::sql {
namespace {

struct SuffixRule {
  std::string_view suffix;
  std::string_view replacement;
  std::string_view preceding_letters;  // Empty: any.
};

bool is_one_of(char letter, std::string_view letters) {
  return letters.find(letter) != std::string_view::npos;
}
bool is_vowel(char letter) { return is_one_of(letter, "aeiouy"); }

// In `word_`, Y stands for a y that is a consonant.
class Stemmer {
 public:
  explicit Stemmer(std::string word) : word_(std::move(word)) {
    for (std::size_t index = 0; index < word_.size(); ++index) {
      if (word_[index] == 'y' && (index == 0 || is_vowel(word_[index - 1]))) word_[index] = 'Y';
    }
    first_region_ = find_region(0);
    for (const std::string_view prefix : {"gener", "commun", "arsen"}) {
      if (word_.starts_with(prefix)) first_region_ = prefix.size();
    }
    second_region_ = find_region(first_region_);
  }

  std::string compute_stem() {
    constexpr auto kInvariantWords = std::to_array<std::string_view>(
        {"inning", "outing", "canning", "herring", "earring", "proceed", "exceed", "succeed"});
    remove_plural();
    if (std::ranges::count(kInvariantWords, word_) > 0) return word_;
    remove_participle();
    if (word_.size() > 2 && is_one_of(word_.back(), "yY") && !is_vowel(word_[word_.size() - 2]))
      word_.back() = 'i';
    remove_derivations();
    const std::size_t last = word_.size() - 1;
    if ((last >= second_region_ && (word_.ends_with('e') || word_.ends_with("ll"))) ||
        (last >= first_region_ && word_.ends_with('e') && !has_short_syllable_before(last))) {
      word_.pop_back();
    }
    std::ranges::replace(word_, 'Y', 'y');
    return word_;
  }

 private:
  // Returns the offset after the first consonant that follows a vowel at or after `offset`.
  [[nodiscard]] std::size_t find_region(std::size_t offset) const {
    for (; offset + 1 < word_.size(); ++offset) {
      if (is_vowel(word_[offset]) && !is_vowel(word_[offset + 1]))
        return offset + 1 +
               get_character_prefix(std::string_view(word_).substr(offset + 1), 1).size();
    }
    return word_.size();
  }

  [[nodiscard]] bool has_vowel_before(std::size_t offset) const {
    return word_.find_first_of("aeiouy") < offset;
  }

  [[nodiscard]] bool has_short_syllable_before(std::size_t offset) const {
    while (offset > 1 && (word_[offset - 1] & 0xC0) == 0x80) --offset;
    if (offset < 2 || is_vowel(word_[offset - 1]) || !is_vowel(word_[offset - 2])) return false;
    return offset == 2 || (!is_vowel(word_[offset - 3]) && !is_one_of(word_[offset - 1], "wxY"));
  }

  // Only the rule with the longest suffix applies, and only if that starts at or after `region`.
  void apply_rules(std::size_t region, std::initializer_list<SuffixRule> rules) {
    const auto get_match_size = [&](const SuffixRule& rule) {
      return word_.ends_with(rule.suffix) ? rule.suffix.size() : 0;
    };
    const SuffixRule rule = std::ranges::max(rules, {}, get_match_size);
    const std::size_t offset = word_.size() - get_match_size(rule);
    if (offset < word_.size() && offset >= region &&
        (rule.preceding_letters.empty() || is_one_of(word_[offset - 1], rule.preceding_letters))) {
      word_.replace(offset, std::string::npos, rule.replacement);
    }
  }

  void remove_plural() {
    const std::size_t size = word_.size();
    if (word_.ends_with("sses")) {
      word_.resize(size - 2);
    } else if (word_.ends_with("ied") || word_.ends_with("ies")) {
      word_.resize(size - (size > 4 ? 2 : 1));
    } else if (word_.ends_with('s') && !is_one_of(word_[size - 2], "us") &&
               has_vowel_before(size - 2)) {
      word_.pop_back();
    }
  }

  void remove_participle() {
    if (word_.ends_with("eed") || word_.ends_with("eedly"))
      return apply_rules(first_region_, {{"eed", "ee"}, {"eedly", "ee"}});
    for (const std::string_view suffix : {"ed", "edly", "ing", "ingly"}) {
      const std::size_t size = word_.size() - suffix.size();
      if (!word_.ends_with(suffix) || !has_vowel_before(size)) continue;
      word_.resize(size);
      if (size > 1 && word_.back() == word_[size - 2] && is_one_of(word_.back(), "bdfgmnprt")) {
        word_.pop_back();
      } else if (word_.ends_with("at") || word_.ends_with("bl") || word_.ends_with("iz") ||
                 (size == first_region_ && has_short_syllable_before(size))) {
        word_.push_back('e');
      }
      return;
    }
  }

  void remove_derivations() {
    apply_rules(
        first_region_,
        {{"tional", "tion"}, {"enci", "ence"},   {"anci", "ance"},   {"abli", "able"},
         {"entli", "ent"},   {"izer", "ize"},    {"ization", "ize"}, {"ational", "ate"},
         {"ation", "ate"},   {"ator", "ate"},    {"alism", "al"},    {"aliti", "al"},
         {"alli", "al"},     {"fulness", "ful"}, {"ousli", "ous"},   {"ousness", "ous"},
         {"iveness", "ive"}, {"iviti", "ive"},   {"biliti", "ble"},  {"bli", "ble"},
         {"ogi", "og", "l"}, {"fulli", "ful"},   {"lessli", "less"}, {"li", "", "cdeghkmnrt"}});
    apply_rules(word_.ends_with("ative") ? second_region_ : first_region_, {{"tional", "tion"},
                                                                            {"ational", "ate"},
                                                                            {"alize", "al"},
                                                                            {"icate", "ic"},
                                                                            {"iciti", "ic"},
                                                                            {"ical", "ic"},
                                                                            {"ful"},
                                                                            {"ness"},
                                                                            {"ative"}});
    apply_rules(second_region_, {{"al"},
                                 {"ance"},
                                 {"ence"},
                                 {"er"},
                                 {"ic"},
                                 {"able"},
                                 {"ible"},
                                 {"ant"},
                                 {"ement"},
                                 {"ment"},
                                 {"ent"},
                                 {"ism"},
                                 {"ate"},
                                 {"iti"},
                                 {"ous"},
                                 {"ive"},
                                 {"ize"},
                                 {"ion", "", "st"}});
  }

  std::string word_;
  std::size_t first_region_ = 0;
  std::size_t second_region_ = 0;
};

}  // namespace

bool is_english_stop_word(std::string_view word) {
  static const std::set<absl::string_view> kWords = absl::StrSplit(
      "a about above after again against all am an and any are as at be because been before being "
      "below between both but by can did do does doing don down during each few for from further "
      "had has have having he her here hers herself him himself his how i if in into is it its "
      "itself just me more most my myself no nor not now of off on once only or other our ours "
      "ourselves out over own s same she should so some such t than that the their theirs them "
      "themselves then there these they this those through to too under until up very was we were "
      "what when where which while who whom why will with you your yours yourself yourselves",
      ' ');
  return kWords.contains({word.data(), word.size()});
}

std::string stem_english_word(const std::string& word) {
  static const std::map<std::string_view, std::string> kExceptions = {
      {"skis", "ski"},    {"skies", "sky"},  {"dying", "die"},    {"lying", "lie"},
      {"tying", "tie"},   {"idly", "idl"},   {"gently", "gentl"}, {"ugly", "ugli"},
      {"early", "earli"}, {"only", "onli"},  {"singly", "singl"}, {"sky", "sky"},
      {"news", "news"},   {"howe", "howe"},  {"atlas", "atlas"},  {"cosmos", "cosmos"},
      {"bias", "bias"},   {"andes", "andes"}};
  if (const auto exception = kExceptions.find(word); exception != kExceptions.end())
    return exception->second;
  return count_characters(word) < 3 ? word : Stemmer(word).compute_stem();
}

}  // namespace holdfast::sql
