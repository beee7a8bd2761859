#include "sql/index/tokens.h"

#include <xxhash.h>

#include <algorithm>

#include "sql/text_search/documents.h"
#include "sql/types/binary_io.h"
#include "sql/types/json.h"
#include "sql/types/key_encoding.h"
#include "sql/types/trigrams.h"
#include "sql/types/type_info.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

using TokenVisitor = absl::FunctionRef<void(std::string_view token)>;

constexpr std::size_t kMaxTokenSize = 48;
constexpr std::size_t kMaxTokenCount = 200'000;  // Of a row, with duplicates.
// A further term of one condition would hardly remove a row.
constexpr std::size_t kMaxTermCount = 32;

std::uint64_t hash_bytes(std::string_view bytes, std::uint64_t seed) {
  return XXH64(bytes.data(), bytes.size(), seed);
}

std::string encode_key(TypeId type, const Value& value) {
  std::string key;
  append_key_value(key, type, value);
  return key;
}

void append_token_prefix(std::string& output, std::size_t key_index, std::string_view token) {
  output.push_back(static_cast<char>(key_index));
  if (token.size() <= kMaxTokenSize)
    return append_key_value(output, TypeId::kBytea, Value::from_string(token));
  std::string bytes(token.substr(0, kMaxTokenSize));
  append_big_endian(bytes, static_cast<std::int64_t>(hash_bytes(token, 0)), 8);
  append_key_value(output, TypeId::kBytea, Value::from_string(bytes));
}

std::string make_token_prefix(std::size_t key_index, std::string_view token) {
  std::string prefix;
  append_token_prefix(prefix, key_index, token);
  return prefix;
}

// The token of a scalar is a hash of it and of the keys of the objects around it.
void visit_path_tokens(std::string_view json, TokenVisitor visit) {
  std::vector<std::uint64_t> container_hashes;
  for (std::uint64_t path_hash = 0; !json.empty();) {
    const std::string_view item = read_json_token(json);
    if (item == "[" || item == "{") {
      container_hashes.push_back(path_hash);
    } else if (item == "]" || item == "}") {
      path_hash = container_hashes.back();
      container_hashes.pop_back();
    } else if (json.starts_with(':')) {
      path_hash = hash_bytes(item, container_hashes.back());
    } else {
      const std::string scalar = encode_key(TypeId::kJsonb, Value::from_string(item));
      std::string token = "=";
      append_big_endian(token, static_cast<std::int64_t>(hash_bytes(scalar, path_hash)), 6);
      visit(token);
    }
  }
}

std::string make_existence_token(std::string_view key) { return "?" + std::string(key); }

// These tokens are the strings that the operator ? finds.
void visit_existence_tokens(std::string_view json, TokenVisitor visit) {
  const auto visit_string = [&](std::string_view item) {
    if (get_json_kind(item) == JsonKind::kString)
      visit(make_existence_token(decode_json_string(item)));
  };
  if (!is_json_container(json)) return visit_string(json);
  for (JsonIterator members(json); const std::optional<JsonMember> member = members.read_next();) {
    visit_string(member->key.empty() ? member->value : member->key);
  }
}

// Visits the tokens that every value has that equals or contains `value`.
void visit_contained_tokens(const IndexKey& key, const Value& value, TokenVisitor visit) {
  switch (key.strategy) {
    case KeyStrategy::kElements:
      for (const Value& element : value.get_elements()) {
        if (!element.is_null()) visit(encode_key(get_element_type(key.type_id), element));
      }
      return;
    case KeyStrategy::kJsonKeysAndPaths:
    case KeyStrategy::kJsonPaths:
      return visit_path_tokens(value.get_string(), visit);
    case KeyStrategy::kLexemes:
      return visit_lexemes(value, [&](std::string_view lexeme,
                                      std::string_view /*position_bytes*/) { visit(lexeme); });
    case KeyStrategy::kTrigrams:
      for (const Trigram trigram : sort_distinct_trigrams(list_trigrams(value.get_string())))
        visit(format_trigram(trigram));
      return;
    default:
      return visit(encode_key(key.type_id, value));
  }
}

void visit_search_tokens(const IndexKey& key, SearchOperator search_operator, const Value& value,
                         TokenVisitor visit) {
  switch (search_operator) {
    case SearchOperator::kHasKey:
      return visit(make_existence_token(value.get_string()));
    case SearchOperator::kHasAnyKey:
    case SearchOperator::kHasAllKeys:
      for (const Value& element : value.get_elements()) {
        if (!element.is_null()) visit(make_existence_token(element.get_string()));
      }
      return;
    case SearchOperator::kMatches:
      for (const Trigram trigram :
           sort_distinct_trigrams(list_pattern_trigrams(value.get_string())))
        visit(format_trigram(trigram));
      return;
    default:
      return visit_contained_tokens(key, value, visit);
  }
}

void append_lexeme_terms(std::vector<SearchTerm>& terms, std::size_t key_index,
                         const SearchQuery& query) {
  using enum SearchQuery::Kind;
  if (query.kind == kLexeme) {
    std::string prefix = make_token_prefix(
        key_index, query.is_prefix ? query.lexeme.substr(0, kMaxTokenSize) : query.lexeme);
    if (query.is_prefix) prefix.pop_back();
    terms.push_back({make_prefix_range(prefix)});
  } else if (query.kind == kOr) {
    SearchTerm alternatives;
    for (const SearchQuery& operand : query.operands) {
      std::vector<SearchTerm> operand_terms;
      append_lexeme_terms(operand_terms, key_index, operand);
      if (operand_terms.empty()) return;
      std::ranges::move(operand_terms[0], std::back_inserter(alternatives));
    }
    terms.push_back(std::move(alternatives));
  } else if (query.kind != kNot && terms.size() < kMaxTermCount) {
    for (const SearchQuery& operand : query.operands)
      append_lexeme_terms(terms, key_index, operand);
  }
}

}  // namespace

void visit_token_prefixes(const IndexDefinition& index, std::span<const Value> values,
                          std::string_view row_key, TokenVisitor visit) {
  std::string prefix;
  std::size_t token_count = 0;
  std::size_t total_size = 0;
  for (std::size_t key_index = 0; key_index < index.keys.size(); ++key_index) {
    const auto add_token = [&](std::string_view token) {
      prefix.clear();
      append_token_prefix(prefix, key_index, token);
      total_size += prefix.size() + row_key.size();
      if (++token_count <= kMaxTokenCount && total_size <= kMaxValueSize) return visit(prefix);
      throw_formatted_error(sqlstate::kProgramLimitExceeded,
                            "a row has more than {} entries or {} bytes in index \"{}\"",
                            kMaxTokenCount, kMaxValueSize, index.name);
    };
    if (values[key_index].is_null()) continue;
    visit_contained_tokens(index.keys[key_index], values[key_index], add_token);
    if (index.keys[key_index].strategy == KeyStrategy::kJsonKeysAndPaths) {
      visit_existence_tokens(values[key_index].get_string(), add_token);
    }
  }
}

std::vector<std::string> make_token_keys(const IndexDefinition& index,
                                         std::span<const Value> values, std::string_view row_key,
                                         absl::FunctionRef<void()> check_interrupts) {
  std::vector<std::string> keys;
  visit_token_prefixes(index, values, row_key, [&](std::string_view prefix) {
    check_interrupts();
    keys.emplace_back(prefix).append(row_key);
  });
  std::ranges::sort(keys);
  keys.erase(std::ranges::unique(keys).begin(), keys.end());
  return keys;
}

// An encoded string ends at its only zero byte.
std::string_view get_token_row_key(std::string_view entry_key) {
  return entry_key.substr(entry_key.find('\0', 1) + 1);
}

void append_token_terms(std::vector<SearchTerm>& terms, const IndexDefinition& index,
                        std::size_t key_index, SearchOperator search_operator, const Value& value) {
  if (value.get_heap_size() >= Value::kLargeSize) return;
  if (index.keys[key_index].strategy == KeyStrategy::kLexemes)
    return append_lexeme_terms(terms, key_index, decode_search_query(value));
  const bool is_disjunction =
      search_operator == SearchOperator::kOverlaps || search_operator == SearchOperator::kHasAnyKey;
  const std::size_t max_size = terms.size() + kMaxTermCount;
  if (is_disjunction) terms.emplace_back();
  visit_search_tokens(index.keys[key_index], search_operator, value, [&](std::string_view token) {
    if (terms.size() == max_size) return;
    (is_disjunction ? terms.back() : terms.emplace_back())
        .push_back(make_prefix_range(make_token_prefix(key_index, token)));
  });
}

}  // namespace holdfast::sql
