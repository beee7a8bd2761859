#include "sql/text_search/documents.h"

#include <algorithm>

#include "common/fiber.h"
#include "sql/types/ascii.h"
#include "sql/types/type_codec.h"
#include "sql/types/utf8.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

using Kind = SearchQuery::Kind;

constexpr std::size_t kMaxEncodedSize = 1 << 20;
constexpr std::size_t kMaxPositionCount = 256;
constexpr int kMaxQueryDepth = 200;
constexpr int kWeightShift = 14;
constexpr char kLexemeTag = 1;
constexpr char kOperatorTag = 2;

void check_query_depth(int depth) {
  if (depth <= kMaxQueryDepth) return;
  throw_formatted_error(sqlstate::kStatementTooComplex, "a tsquery can have at most {} levels",
                        kMaxQueryDepth);
}

void append_lexeme(std::string& bytes, std::string_view lexeme) {
  if (lexeme.size() > kMaxLexemeSize || bytes.size() > kMaxEncodedSize) {
    throw_formatted_error(sqlstate::kProgramLimitExceeded,
                          "a lexeme is limited to {} bytes, and a tsvector or a tsquery to {}",
                          kMaxLexemeSize, kMaxEncodedSize);
  }
  bytes.append(lexeme).push_back('\0');
}

std::string read_binary_lexeme(BinaryInput& input) {
  const std::string_view lexeme = input.read_terminated_text();
  input.require_format(!lexeme.empty(), "a lexeme is empty");
  validate_utf8(lexeme);
  return std::string(lexeme);
}

void read_positions(BinaryInput& input, std::vector<WordPosition>& positions) {
  for (int count = input.read_number<std::uint16_t>(); count > 0; --count) {
    const int bits = input.read_number<std::uint16_t>();
    positions.push_back({bits & kMaxWordPosition, bits >> kWeightShift});
    input.require_format(positions.back().number > 0, "a position is 0");
  }
}

SearchDocument read_document(BinaryInput& input) {
  SearchDocument document;
  for (auto count = input.read_number<std::uint32_t>(); count > 0; --count)
    read_positions(input, document.try_emplace(document.end(), read_binary_lexeme(input))->second);
  return document;
}

std::uint64_t get_filter_bit(std::string_view lexeme) {
  const std::size_t last_byte = lexeme.empty() ? 0 : static_cast<std::uint8_t>(lexeme.back());
  return std::uint64_t{1} << (11 * lexeme.size() + last_byte) % 64;
}

// Returns a Bloom filter of the lexemes that an operand of `query` matches.
std::uint64_t make_operand_filter(const SearchQuery& query) {
  if (query.kind == Kind::kLexeme)
    return query.is_prefix ? UINT64_MAX : get_filter_bit(query.lexeme);
  std::uint64_t filter = 0;
  for (const SearchQuery& operand : query.operands) filter |= make_operand_filter(operand);
  return filter;
}

bool has_matching_operand(const SearchQuery& query, std::string_view lexeme) {
  if (query.kind == Kind::kLexeme)
    return query.is_prefix ? lexeme.starts_with(query.lexeme) : lexeme == query.lexeme;
  return std::ranges::any_of(query.operands, [&](const SearchQuery& operand) {
    return has_matching_operand(operand, lexeme);
  });
}

SearchQuery read_query_node(BinaryInput& input, int depth) {
  check_query_depth(depth);
  if (input.read_number<char>() == kLexemeTag) {
    SearchQuery query{.kind = Kind::kLexeme, .weight_mask = input.read_number<char>() & 0xF};
    query.is_prefix = input.read_number<char>() != 0;
    query.lexeme = read_binary_lexeme(input);
    return query;
  }
  const auto kind = static_cast<Kind>(input.read_number<std::uint8_t>());
  const int distance = kind == Kind::kPhrase ? input.read_number<std::uint16_t>() : 0;
  input.require_format(
      kind >= Kind::kNot && kind <= Kind::kPhrase && distance <= kMaxWordPosition + 1,
      "invalid operator");
  SearchQuery right = read_query_node(input, depth + 1);
  if (kind == Kind::kNot) return negate_query(std::move(right));
  return combine_queries(kind, read_query_node(input, depth + 1), std::move(right), distance);
}

SearchQuery read_query(BinaryInput& input) {
  return input.read_number<std::uint32_t>() == 0 ? SearchQuery() : read_query_node(input, 0);
}

// Returns the node count.
int append_query_node(std::string& bytes, const SearchQuery& query) {
  if (query.kind == Kind::kLexeme) {
    bytes += {kLexemeTag, static_cast<char>(query.weight_mask), static_cast<char>(query.is_prefix)};
    append_lexeme(bytes, query.lexeme);
    return 1;
  }
  bytes += {kOperatorTag, static_cast<char>(query.kind)};
  if (query.kind == Kind::kPhrase) append_big_endian(bytes, query.distance, 2);
  const int node_count = 1 + append_query_node(bytes, query.operands.back());
  return node_count + (query.kind == Kind::kNot ? 0 : append_query_node(bytes, query.operands[0]));
}

class SearchTextParser {
 public:
  SearchTextParser(std::string_view type_name, std::string_view text)
      : type_name_(type_name), text_(text), input_(text) {}

  SearchDocument parse_document() {
    SearchDocument document;
    while (!is_at_end()) {
      auto& positions = document[read_lexeme("")];
      if (!ascii::consume_character(input_, ':')) continue;
      do {
        const auto number = ascii::parse_number<int>(ascii::consume_digits(input_));
        require_syntax(number > 0);
        const std::string_view weights = read_weights("");
        require_syntax(weights.size() <= 1);
        positions.push_back({*number, weights.empty() ? 0 : parse_weight(weights[0])});
      } while (ascii::consume_character(input_, ','));
      require_syntax(input_.empty() || ascii::is_space(input_[0]));
    }
    return document;
  }

  SearchQuery parse_query() {
    SearchQuery query = is_at_end() ? SearchQuery() : parse_operation(Kind::kOr, 0);
    require_syntax(is_at_end());
    return query;
  }

 private:
  void require_syntax(bool is_valid) const {
    if (!is_valid)
      throw_formatted_error(sqlstate::kSyntaxError, "syntax error in {}: {}", type_name_,
                            quote_input(text_));
  }

  bool is_at_end() {
    ascii::skip_spaces(input_);
    return input_.empty();
  }

  bool consume_symbol(char symbol) {
    return !is_at_end() && ascii::consume_character(input_, symbol);
  }

  std::string_view read_weights(std::string_view other_flag) {
    return ascii::consume_while(input_, [&](char letter) {
      return parse_weight(letter) >= 0 || other_flag.starts_with(letter);
    });
  }

  std::string read_lexeme(std::string_view operators) {
    std::string lexeme;
    const bool is_quoted = consume_symbol('\'');
    while (true) {
      if (is_quoted) {
        if (ascii::consume_character(input_, '\'') && !input_.starts_with('\'')) break;
      } else if (input_.empty() || ascii::is_space(input_[0]) ||
                 (input_[0] == ':' && !lexeme.empty()) ||
                 operators.find(input_[0]) != std::string_view::npos) {
        break;
      }
      ascii::consume_character(input_, '\\');
      require_syntax(!input_.empty());
      lexeme.push_back(input_[0]);
      input_.remove_prefix(1);
    }
    require_syntax(!lexeme.empty());
    return lexeme;
  }

  int read_distance() {
    const auto distance = ascii::consume_character(input_, '-')
                              ? 1
                              : ascii::parse_number<int>(ascii::consume_digits(input_));
    require_syntax(distance && ascii::consume_character(input_, '>'));
    return *distance;
  }

  SearchQuery parse_operand(int depth) {
    check_query_depth(depth);
    if (consume_symbol('!')) return negate_query(parse_operand(depth + 1));
    if (consume_symbol('(')) {
      SearchQuery query = parse_operation(Kind::kOr, depth + 1);
      require_syntax(consume_symbol(')'));
      return query;
    }
    SearchQuery query{.kind = Kind::kLexeme, .lexeme = read_lexeme("!&|()<")};
    for (const char flag : ascii::consume_character(input_, ':') ? read_weights("*") : "") {
      query.is_prefix |= flag == '*';
      if (flag != '*') query.weight_mask |= 1 << parse_weight(flag);
    }
    return query;
  }

  SearchQuery parse_operation(Kind kind, int depth) {
    check_stack_depth();
    const char boolean_symbol = kind == Kind::kOr ? '|' : '&';
    const Kind operand_kind = kind == Kind::kOr ? Kind::kAnd : Kind::kPhrase;
    SearchQuery query;
    for (int distance = 0;; distance = kind == Kind::kPhrase ? read_distance() : 0) {
      query = combine_queries(
          kind, std::move(query),
          kind == Kind::kPhrase ? parse_operand(depth) : parse_operation(operand_kind, depth),
          distance);
      if (!consume_symbol(kind == Kind::kPhrase ? '<' : boolean_symbol)) return query;
    }
  }

  std::string_view type_name_;
  std::string_view text_;
  std::string_view input_;
};

void append_quoted_lexeme(std::string& output, std::string_view lexeme) {
  output.push_back('\'');
  for (const char character : lexeme)
    output.append(character == '\'' || character == '\\' ? 2 : 1, character);
  output.push_back('\'');
}

char format_weight(int weight) { return static_cast<char>('D' - weight); }

void append_document_text(std::string& output, const SearchDocument& document) {
  std::string_view separator;
  for (const auto& [lexeme, positions] : document) {
    append_quoted_lexeme(output.append(std::exchange(separator, " ")), lexeme);
    for (const WordPosition& position : positions) {
      ascii::append_integer(output.append(&position == positions.data() ? ":" : ","),
                            position.number);
      if (position.weight > 0) output.push_back(format_weight(position.weight));
    }
  }
}

void append_query_text(std::string& output, const SearchQuery& query, int min_precedence) {
  constexpr std::array kPrecedences = {5, 4, 2, 1, 3, 5};  // Indexed by Kind.
  const int precedence = kPrecedences.at(static_cast<std::size_t>(query.kind));
  if (precedence < min_precedence) output += "( ";
  if (query.kind == Kind::kLexeme) {
    append_quoted_lexeme(output, query.lexeme);
    if (query.is_prefix || query.weight_mask != 0) output += query.is_prefix ? ":*" : ":";
    for (const int weight : {3, 2, 1, 0}) {
      if ((query.weight_mask >> weight & 1) != 0) output.push_back(format_weight(weight));
    }
  } else if (query.kind == Kind::kNot) {
    append_query_text(output.append("!"), query.operands[0], precedence);
  } else if (query.kind == Kind::kPhrase) {
    append_query_text(output, query.operands[0], precedence);
    output += query.distance == 1 ? " <-> " : fmt::format(" <{}> ", query.distance);
    append_query_text(output, query.operands[1], precedence + 1);
  } else if (query.kind != Kind::kEmpty) {
    append_query_text(output, query.operands[0], precedence);
    append_query_text(output.append(query.kind == Kind::kAnd ? " & " : " | "), query.operands[1],
                      precedence);
  }
  if (precedence < min_precedence) output += " )";
}

}  // namespace

Value encode_document(SearchDocument document) {
  std::string bytes;
  append_big_endian(bytes, std::ssize(document), 4);
  for (auto& [lexeme, positions] : document) {
    for (WordPosition& position : positions)
      position.number = std::min(position.number, kMaxWordPosition);
    std::ranges::sort(positions, {}, [](WordPosition position) {
      return std::pair(position.number, -position.weight);
    });
    positions.erase(std::ranges::unique(positions, {}, &WordPosition::number).begin(),
                    positions.end());
    positions.resize(std::min(positions.size(), kMaxPositionCount));
    append_lexeme(bytes, lexeme);
    append_big_endian(bytes, std::ssize(positions), 2);
    for (const auto [number, weight] : positions)
      append_big_endian(bytes, weight << kWeightShift | number, 2);
  }
  return Value::from_string(bytes);
}

SearchDocument decode_document(const Value& value) {
  BinaryInput input(TypeId::kTsVector, value.get_string());
  return read_document(input);
}

SearchDocument decode_queried_lexemes(const Value& value, const SearchQuery& query) {
  constexpr int kMaxSearchedDepth = 6;  // Each lexeme is compared with each operand.
  if (query.depth > kMaxSearchedDepth) return decode_document(value);
  SearchDocument document;
  const std::uint64_t filter = make_operand_filter(query);
  visit_lexemes(value, [&](std::string_view lexeme, std::string_view position_bytes) {
    if ((filter & get_filter_bit(lexeme)) == 0 || !has_matching_operand(query, lexeme)) return;
    BinaryInput input(TypeId::kTsVector, position_bytes);
    read_positions(input, document.try_emplace(document.end(), std::string(lexeme))->second);
  });
  return document;
}

SearchQuery combine_queries(Kind kind, SearchQuery left, SearchQuery right, int distance) {
  if (left.kind == Kind::kEmpty) return right;
  if (right.kind == Kind::kEmpty) return left;
  if (kind == Kind::kPhrase && (distance < 0 || distance > kMaxWordPosition + 1)) {
    throw_formatted_error(sqlstate::kInvalidParameterValue,
                          "distance in phrase operator must be between 0 and {}",
                          kMaxWordPosition + 1);
  }
  SearchQuery query{.kind = kind,
                    .distance = kind == Kind::kPhrase ? distance : 0,
                    .depth = std::max(left.depth, right.depth) + 1};
  check_query_depth(query.depth);
  query.operands.push_back(std::move(left));
  query.operands.push_back(std::move(right));
  return query;
}

SearchQuery negate_query(SearchQuery query) {
  if (query.kind == Kind::kEmpty) return query;
  SearchQuery negation{.kind = Kind::kNot, .depth = query.depth + 1};
  check_query_depth(negation.depth);
  negation.operands.push_back(std::move(query));
  return negation;
}

SearchQuery parse_search_query(std::string_view text) {
  return SearchTextParser("tsquery", text).parse_query();
}

Value encode_search_query(const SearchQuery& query) {
  std::string header;
  std::string nodes;
  append_big_endian(header, query.kind == Kind::kEmpty ? 0 : append_query_node(nodes, query), 4);
  return Value::from_string(header + nodes);
}

SearchQuery decode_search_query(const Value& value) {
  BinaryInput input(TypeId::kTsQuery, value.get_string());
  return read_query(input);
}

int parse_weight(char letter) {
  const int weight = 'd' - ascii::to_lower(letter);
  return weight >= 0 && weight <= 3 ? weight : -1;
}

const TypeCodec kSearchDocumentCodec{
    [](TypeId, std::string_view text, const FormatSettings&) {
      return encode_document(SearchTextParser("tsvector", text).parse_document());
    },
    [](std::string& output, TypeId, const Value& value, const FormatSettings&) {
      append_document_text(output, decode_document(value));
    },
    [](TypeId, BinaryInput& input) { return encode_document(read_document(input)); },
    [](std::string& output, TypeId, const Value& value) { output += value.get_string(); }};

const TypeCodec kSearchQueryCodec{
    [](TypeId, std::string_view text, const FormatSettings&) {
      return encode_search_query(parse_search_query(text));
    },
    [](std::string& output, TypeId, const Value& value, const FormatSettings&) {
      append_query_text(output, decode_search_query(value), 0);
    },
    [](TypeId, BinaryInput& input) { return encode_search_query(read_query(input)); },
    [](std::string& output, TypeId, const Value& value) { output += value.get_string(); }};

}  // namespace holdfast::sql
