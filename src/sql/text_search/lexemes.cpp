#include "sql/text_search/lexemes.h"

#include <algorithm>

#include "common/fiber.h"
#include "sql/text_search/english.h"
#include "sql/text_search/token_syntax.h"
#include "sql/types/ascii.h"
#include "sql/types/type_codec.h"
#include "sql/types/unicode.h"
#include "sql/types/utf8.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

using Kind = SearchQuery::Kind;
using std::string_view;

constexpr std::int64_t kUnaccentDictionaryOid = 9101;

struct LexemeList {
  SearchConfiguration configuration;
  std::vector<std::string> lexemes;
  bool is_in_script = false;  // Or in a style element. Neither has lexemes.

  void add_token(string_view token) {
    lexemes.push_back(map_to_lowercase(token, Locale::kUnicode));
  }

  void add_word(string_view word) {
    add_token(word);
    std::string& lexeme = lexemes.back();
    if (configuration == SearchConfiguration::kEnglish &&
        std::ranges::none_of(word, ascii::is_digit))
      lexeme = is_english_stop_word(lexeme) ? "" : stem_english_word(lexeme);
  }

  // `start` is a tag up to the end of its name.
  void note_tag(string_view start) {
    const string_view name = start.substr(start.starts_with("</") ? 2 : 1);
    if (ascii::equals_ignoring_case(name, "script") || ascii::equals_ignoring_case(name, "style"))
      is_in_script = !start.starts_with("</");
  }

  // These three return the size of the consumed text.

  std::size_t add_url(string_view text, std::size_t host_size) {
    const string_view path = text.substr(host_size, measure_url_path(text.substr(host_size)));
    if (!path.empty()) add_token(text.substr(0, host_size + path.size()));
    add_token(text.substr(0, host_size));
    if (!path.empty()) add_token(path);
    return host_size + path.size();
  }

  std::size_t add_compound_word(string_view text) {
    std::size_t size = measure_word(text);
    std::vector parts = {text.substr(0, size)};
    while (text.substr(size).starts_with('-')) {
      const string_view part = text.substr(size + 1, measure_word(text.substr(size + 1)));
      if (std::ranges::all_of(part, ascii::is_digit)) break;
      size += 1 + parts.emplace_back(part).size();
    }
    if (parts.size() > 1) add_word(text.substr(0, size));
    for (const string_view part : parts) add_word(part);
    // A hyphen after a compound word is no sign.
    const bool precedes_number =
        size + 1 < text.size() && text[size] == '-' && ascii::is_digit(text[size + 1]);
    return parts.size() > 1 && precedes_number ? size + 1 : size;
  }

  std::size_t add_next_tokens(string_view text) {
    if (const std::size_t size = measure_tag(text); size > 0) {
      note_tag(text.substr(0, text.find_first_of("> \t\n\v\f\r")));
      return size;
    }
    if (is_in_script) return std::min(text.find('<', 1), text.size());
    if (ascii::is_space(text[0])) return measure_separator(text);
    if (const std::size_t size = measure_entity_or_scheme(text); size > 0) return size;
    if (const std::size_t size = measure_host(text); size > measure_email(text))
      return add_url(text, size);
    for (const auto measure_token : {measure_email, measure_number, measure_file_path}) {
      if (const std::size_t size = measure_token(text); size > 0) {
        add_token(text.substr(0, size));
        return size;
      }
    }
    return measure_word(text) > 0 ? add_compound_word(text) : measure_separator(text);
  }
};

// The gaps count the stop words that were removed at each end of a phrase.
struct NormalizedQuery {
  SearchQuery query;
  int leading_gap = 0;
  int trailing_gap = 0;
};

SearchQuery expand_operand(SearchConfiguration configuration, const SearchQuery& operand,
                           Kind conjunction, const CallContext& context) {
  SearchQuery query;
  int distance = 0;
  for (std::string& lexeme : list_lexemes(configuration, operand.lexeme, context)) {
    ++distance;
    if (lexeme.empty()) continue;
    query = combine_queries(conjunction, std::move(query),
                            {.kind = Kind::kLexeme,
                             .lexeme = std::move(lexeme),
                             .weight_mask = operand.weight_mask,
                             .is_prefix = operand.is_prefix},
                            std::exchange(distance, 0));
  }
  return query;
}

NormalizedQuery normalize_node(SearchConfiguration configuration, const SearchQuery& node,
                               Kind conjunction, const CallContext& context) {
  check_stack_depth();
  if (node.operands.empty()) return {expand_operand(configuration, node, conjunction, context)};
  NormalizedQuery left = normalize_node(configuration, node.operands[0], conjunction, context);
  if (node.kind == Kind::kNot)
    return {negate_query(std::move(left.query)), left.leading_gap, left.trailing_gap};
  NormalizedQuery right = normalize_node(configuration, node.operands[1], conjunction, context);
  const bool has_left = left.query.kind != Kind::kEmpty;
  const bool has_right = right.query.kind != Kind::kEmpty;
  if (node.kind != Kind::kPhrase && !(has_left && has_right)) return has_left ? left : right;
  const int distance = left.trailing_gap + node.distance + right.leading_gap;
  SearchQuery query =
      combine_queries(node.kind, std::move(left.query), std::move(right.query), distance);
  if (node.kind != Kind::kPhrase) return {std::move(query)};
  return {std::move(query), has_left ? left.leading_gap : distance,
          has_right ? right.trailing_gap : distance};
}

// "or" is an operator only as a whole word, and only if an operand can follow it.
bool consume_or_operator(string_view& text) {
  constexpr string_view kOperator = "or";
  if (!ascii::equals_ignoring_case(text.substr(0, measure_word(text)), kOperator)) return false;
  const string_view rest = text.substr(kOperator.size());
  if (rest.starts_with('-') || rest.starts_with('_') ||
      ascii::trim_spaces(rest.substr(get_character_prefix(rest, 1).size())).empty())
    return false;
  text = rest;
  return true;
}

// A Value of regconfig or regdictionary is the name.
Value parse_object_name(TypeId type, string_view text, const FormatSettings& /*settings*/) {
  if (type == TypeId::kRegconfig)
    return Value::from_string(
        parse_search_configuration(text) == SearchConfiguration::kSimple ? "simple" : "english");
  if (text != "unaccent" && !text.ends_with(".unaccent"))
    throw_unsupported("text search dictionary " + quote_input(text));
  return Value::from_string(text);
}

Value read_object_id(TypeId type, BinaryInput& input) {
  const auto oid = input.read_number<std::uint32_t>();
  if (type == TypeId::kRegdictionary) {
    input.require_format(oid == kUnaccentDictionaryOid, "unknown dictionary");
    return Value::from_string("unaccent");
  }
  const bool is_simple = oid == static_cast<std::uint32_t>(SearchConfiguration::kSimple);
  input.require_format(
      is_simple || oid == static_cast<std::uint32_t>(SearchConfiguration::kEnglish),
      "unknown configuration");
  return Value::from_string(is_simple ? "simple" : "english");
}

void append_object_id(std::string& output, TypeId type, const Value& value) {
  append_big_endian(output,
                    type == TypeId::kRegconfig
                        ? static_cast<std::int64_t>(parse_search_configuration(value.get_string()))
                        : kUnaccentDictionaryOid,
                    4);
}

}  // namespace

const TypeCodec kSearchObjectCodec{parse_object_name,
                                   [](std::string& output, TypeId, const Value& value,
                                      const FormatSettings&) { output += value.get_string(); },
                                   read_object_id, append_object_id};

SearchConfiguration parse_search_configuration(string_view name) {
  ascii::consume_prefix(name, "pg_catalog.");
  if (name.size() > 2 && name.starts_with('"') && name.ends_with('"'))
    name = name.substr(1, name.size() - 2);
  if (ascii::equals_ignoring_case(name, "english")) return SearchConfiguration::kEnglish;
  if (ascii::equals_ignoring_case(name, "simple")) return SearchConfiguration::kSimple;
  throw_unsupported("text search configuration " + quote_input(name));
}

std::vector<std::string> list_lexemes(SearchConfiguration configuration, string_view text,
                                      const CallContext& context) {
  LexemeList list{configuration};
  while (!text.empty()) {
    context.check_interrupts();
    const std::size_t word_size = measure_word(text);
    text.remove_prefix(word_size > kMaxLexemeSize
                           ? word_size
                           : list.add_next_tokens(truncate_utf8(text, kMaxLexemeSize)));
    check_value_size(list.lexemes.size() * sizeof(std::string));
  }
  return std::move(list.lexemes);
}

SearchQuery normalize_query(SearchConfiguration configuration, const SearchQuery& query,
                            Kind conjunction, const CallContext& context) {
  return normalize_node(configuration, query, conjunction, context).query;
}

SearchQuery parse_web_query(string_view text) {
  constexpr string_view kSeparators = "\" \t\n\r\f\v!&|()<:";
  SearchQuery alternatives;
  SearchQuery conjunction;
  int negation_count = 0;
  bool is_after_operand = false;
  while (true) {
    text.remove_prefix(std::min(text.size(), text.find_first_not_of(kSeparators.substr(1))));
    if (text.empty())
      return combine_queries(Kind::kOr, std::move(alternatives), std::move(conjunction));
    if (std::exchange(is_after_operand, false) && consume_or_operator(text)) {
      alternatives =
          combine_queries(Kind::kOr, std::move(alternatives), std::exchange(conjunction, {}));
      continue;
    }
    if (ascii::consume_character(text, '-')) {
      ++negation_count;
      continue;
    }
    const bool is_quoted = ascii::consume_character(text, '"');
    const string_view term = text.substr(0, text.find_first_of(is_quoted ? "\"" : kSeparators));
    text.remove_prefix(term.size());
    if (is_quoted) ascii::consume_character(text, '"');
    SearchQuery operand{.kind = Kind::kLexeme, .lexeme = std::string(term)};
    for (; negation_count > 0; --negation_count) operand = negate_query(std::move(operand));
    conjunction = combine_queries(Kind::kAnd, std::move(conjunction), std::move(operand));
    is_after_operand = true;
  }
}

}  // namespace holdfast::sql
