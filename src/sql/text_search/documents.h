#pragma once

// The values of tsvector and tsquery. A Value holds the binary wire format.

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "sql/types/value.h"

namespace holdfast::sql {

inline constexpr int kMaxWordPosition = 16383;
inline constexpr std::size_t kMaxLexemeSize = 2046;

struct WordPosition {
  int number = 0;
  int weight = 0;  // From 0 for D to 3 for A.
};

using SearchDocument = std::map<std::string, std::vector<WordPosition>, std::less<>>;

// Sorts the positions and removes duplicates. Throws 54000 if the result exceeds 1 MiB.
Value encode_document(SearchDocument document);
SearchDocument decode_document(const Value& value);
// Calls `visit(lexeme, position_bytes)` for each lexeme of the tsvector `value`, in order.
template <typename Visitor>
void visit_lexemes(const Value& value, const Visitor& visit) {
  for (std::string_view bytes = value.get_string().substr(sizeof(std::uint32_t)); !bytes.empty();) {
    const std::string_view lexeme = bytes.substr(0, bytes.find('\0'));
    bytes.remove_prefix(lexeme.size() + 1);
    const std::size_t count =
        static_cast<std::uint8_t>(bytes[0]) << 8 | static_cast<std::uint8_t>(bytes[1]);
    visit(lexeme, bytes.substr(0, 2 + 2 * count));
    bytes.remove_prefix(2 + 2 * count);
  }
}

struct SearchQuery {
  // The numbers of the operators are those of the wire format.
  enum class Kind : std::uint8_t { kLexeme = 0, kNot = 1, kAnd = 2, kOr = 3, kPhrase = 4, kEmpty };

  Kind kind = Kind::kEmpty;
  std::vector<SearchQuery> operands;
  int distance = 0;
  std::string lexeme;
  int weight_mask = 0;  // A bit for each WordPosition::weight. 0: any.
  bool is_prefix = false;
  int depth = 0;
};

// An empty operand is omitted. Throws 54001 if the result is nested too deeply.
SearchQuery combine_queries(SearchQuery::Kind kind, SearchQuery left, SearchQuery right,
                            int distance = 1);
SearchQuery negate_query(SearchQuery query);
SearchQuery parse_search_query(std::string_view text);
Value encode_search_query(const SearchQuery& query);
SearchQuery decode_search_query(const Value& value);

// Like decode_document(), but may omit the lexemes that no operand of `query` matches.
SearchDocument decode_queried_lexemes(const Value& value, const SearchQuery& query);

// Returns -1 unless `letter` is one of A to D, in either case.
int parse_weight(char letter);

}  // namespace holdfast::sql
