#include "fuzz/mutator.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <cstdint>

namespace holdfast::fuzz {
namespace {

enum TokenKind : std::uint8_t { kKeyword, kName, kConstant, kPunctuation, kTokenKindCount };

TokenKind get_token_kind(std::string_view token) {
  const char first = token.front();
  if (absl::ascii_isupper(first)) return kKeyword;
  if (absl::ascii_islower(first)) return kName;
  return absl::ascii_isdigit(first) || first == '\'' || first == '(' ? kConstant : kPunctuation;
}

// Returns the size of the word, number, quoted string or single byte that starts `text`.
std::size_t get_token_size(std::string_view text) {
  if (text.front() == '\'') return std::min(text.find('\'', 1), text.size() - 1) + 1;
  const auto* const end = std::ranges::find_if_not(
      text, [](char byte) { return absl::ascii_isalnum(byte) || byte == '_'; });
  return std::max<std::size_t>(end - text.begin(), 1);
}

// Returns the size of the group in parentheses that starts `text`, or else of its first token.
std::size_t get_group_size(std::string_view text) {
  if (text.front() != '(') return get_token_size(text);
  std::size_t size = 0;
  for (int depth = 0; size < text.size() && (size == 0 || depth > 0); ++size) {
    depth += static_cast<int>(text[size] == '(') - static_cast<int>(text[size] == ')');
  }
  return size;
}

// Returns every token and every group in parentheses, without spaces.
std::vector<std::string_view> list_tokens(std::string_view text) {
  std::vector<std::string_view> tokens;
  for (; !text.empty(); text.remove_prefix(get_token_size(text))) {
    if (text.front() != ' ' && text.front() != ')') {
      tokens.push_back(text.substr(0, get_group_size(text)));
    }
  }
  return tokens;
}

template <typename Range>
const auto& select_element(const Range& elements, testing::SeededRandom& random) {
  return elements[random.generate_below(elements.size())];
}

// Returns a range of up to 8 consecutive tokens.
std::string_view select_phrase(std::string_view text, testing::SeededRandom& random) {
  const std::vector<std::string_view> tokens = list_tokens(text);
  if (tokens.empty()) return text;
  const std::size_t first = random.generate_below(tokens.size());
  const std::size_t last = std::min(first + random.generate_below(8), tokens.size() - 1);
  return {tokens[first].begin(), tokens[last].end()};
}

}  // namespace

Mutator::Mutator(const FuzzTarget& target)
    : seeds_(target.make_seeds()), tokens_by_kind_(kTokenKindCount) {
  const auto add_token = [this](std::string_view token) {
    tokens_by_kind_[get_token_kind(token)].emplace_back(token);
  };
  for (const std::string& entry : target.make_dictionary()) add_token(entry);
  for (const std::string& seed : seeds_) std::ranges::for_each(list_tokens(seed), add_token);
  for (const char* token : {"A", "a", "0", "\xFF"}) add_token(token);
}

void Mutator::mutate_input(std::string& input, testing::SeededRandom& random) const {
  constexpr std::array<std::uint8_t, 6> kBoundaryBytes{0, 1, 2, 0x7F, 0x80, 0xFF};
  const std::string& donor = select_element(seeds_, random);
  const std::vector<std::string_view> tokens = list_tokens(input);
  if (tokens.empty()) {
    input += donor;
    return;
  }
  const auto replace_range = [&](std::string_view range, const std::string& replacement) {
    input.replace(range.data() - input.data(), range.size(), replacement);
  };
  const std::string_view token = select_element(tokens, random);
  char& byte = input[random.generate_below(input.size())];
  switch (random.generate_below(10)) {
    case 0:
      byte = static_cast<char>(random.generate_below(256));
      break;
    case 1:
      byte = static_cast<char>(select_element(kBoundaryBytes, random));
      break;
    case 2:
      replace_range(select_phrase(input, random), "");
      break;
    case 3:
      replace_range(token.substr(0, 0), std::string(select_phrase(donor, random)) + " ");
      break;
    case 4:
      input += std::string(kSeparator) + donor;
      break;
    case 5:
      // A name and a constant or subexpression are interchangeable in most SQL expressions.
      replace_range(token, select_element(tokens_by_kind_[kConstant], random));
      break;
    default:
      replace_range(token, select_element(tokens_by_kind_[get_token_kind(token)], random));
  }
}

}  // namespace holdfast::fuzz
