#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "sql/execution_context.h"
#include "sql/functions/builtin_functions.h"
#include "sql/functions/large_values.h"
#include "sql/functions/parsed_arguments.h"
#include "sql/text_search/lexemes.h"
#include "sql/text_search/matching.h"
#include "sql/types/ascii.h"
#include "sql/types/binary_io.h"
#include "sql/types/json.h"
#include "sql/types/type_info.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

using enum TypeId;
using Kind = SearchQuery::Kind;

// Removes the leading argument of type regconfig.
SearchConfiguration take_configuration(Arguments& arguments) {
  return parse_search_configuration(std::exchange(arguments, arguments.subspan(1))[0].get_string());
}

// Calls the immutable `kEvaluate` with the session's configuration before `arguments`.
template <ScalarFunction kEvaluate>
Value call_with_default_configuration(Arguments arguments, const CallContext& context) {
  absl::InlinedVector<Value, 3> all_arguments = {Value::from_string(
      context.execution->session.get_setting("default_text_search_config").value_or("english"))};
  all_arguments.insert(all_arguments.end(), arguments.begin(), arguments.end());
  return call_in_background_if_large(kEvaluate, all_arguments, context);
}

// Advances `position` past each word of `text`. Returns whether any of them is not a stop word.
bool append_words(SearchDocument& document, SearchConfiguration configuration,
                  std::string_view text, int& position, const CallContext& context) {
  bool has_lexeme = false;
  for (std::string& lexeme : list_lexemes(configuration, text, context)) {
    ++position;
    if (lexeme.empty()) continue;
    document[std::move(lexeme)].push_back({position});
    has_lexeme = true;
  }
  return has_lexeme;
}

Value convert_text_to_document(Arguments arguments, const CallContext& context) {
  const SearchConfiguration configuration = take_configuration(arguments);
  SearchDocument document;
  int position = 0;
  append_words(document, configuration, arguments[0].get_string(), position, context);
  return encode_document(std::move(document));
}

// Returns a bit for each JsonKind. That of kObject stands for the keys.
unsigned parse_json_filter(std::string_view json) {
  constexpr auto kNames = std::to_array<std::string_view>(
      {R"("all")", R"("string")", R"("numeric")", R"("boolean")", "[", R"("key")", "]"});
  unsigned mask = 0;
  while (!json.empty()) {
    const std::string_view token = read_json_token(json);
    const auto* name = std::ranges::find(kNames, token);
    if (name == kNames.end())
      throw_sql_error(sqlstate::kInvalidParameterValue,
                      "wrong flag in flag array: " + quote_input(token));
    mask |= name == kNames.begin() ? ~1U : 1U << (name - kNames.begin());
  }
  return mask;
}

Value convert_json_to_document(Arguments arguments, const CallContext& context) {
  const SearchConfiguration configuration = take_configuration(arguments);
  const unsigned mask =
      parse_json_filter(arguments.size() > 1 ? arguments[1].get_string() : R"("string")");
  SearchDocument document;
  int position = 0;
  for (std::string_view json = ascii::trim_spaces(arguments[0].get_string()); !json.empty();) {
    const std::string_view token = read_json_token(json);
    if (token.find_first_of("[]{}") == 0) continue;
    ascii::skip_spaces(json);
    const JsonKind kind = json.starts_with(':') ? JsonKind::kObject : get_json_kind(token);
    if ((mask >> to_integer(kind) & 1) == 0) continue;
    if (append_words(document, configuration,
                     token[0] == '"' ? decode_json_string(token) : std::string(token), position,
                     context))
      ++position;  // No phrase matches across two values.
  }
  return encode_document(std::move(document));
}

SearchQuery make_operand(std::string_view text) {
  return {.kind = Kind::kLexeme, .lexeme = std::string(text)};
}

template <SearchQuery (*kParse)(std::string_view), Kind kConjunction>
Value convert_text_to_query(Arguments arguments, const CallContext& context) {
  const SearchConfiguration configuration = take_configuration(arguments);
  return encode_search_query(
      normalize_query(configuration, kParse(arguments[0].get_string()), kConjunction, context));
}

SearchQuery decode_query_bytes(std::string_view bytes) {
  return decode_search_query(Value::from_string(bytes));
}

Value match_document(Arguments arguments, const CallContext& context) {
  const Value& document = arguments[0];
  const Value& query = arguments[1];
  const auto tree = parse_repeated_argument<decode_query_bytes>(query.get_string());
  return Value::from_bool(matches_query(decode_queried_lexemes(document, *tree), *tree, context));
}

Value match_text(Arguments arguments, const CallContext& context) {
  const std::array operands = {
      call_with_default_configuration<convert_text_to_document>(arguments.first(1), context),
      context.argument_types[1] == kText
          ? call_with_default_configuration<convert_text_to_query<make_operand, Kind::kAnd>>(
                arguments.subspan(1), context)
          : arguments[1]};
  return call_in_background_if_large(match_document, operands, context);
}

template <Kind kKind>
Value combine_arguments(Arguments arguments, const CallContext& /*context*/) {
  return encode_search_query(
      combine_queries(kKind, decode_search_query(arguments[0]), decode_search_query(arguments[1]),
                      arguments.size() > 2 ? static_cast<int>(arguments[2].get_integer()) : 1));
}

Value concatenate_documents(const Value& left, const Value& right) {
  SearchDocument document = decode_document(left);
  int offset = 0;
  for (const auto& [lexeme, positions] : document) {
    if (!positions.empty()) offset = std::max(offset, positions.back().number);
  }
  for (const auto& [lexeme, positions] : decode_document(right)) {
    std::vector<WordPosition>& merged_positions = document[lexeme];
    for (const auto [number, weight] : positions)
      merged_positions.push_back({offset + number, weight});
  }
  return encode_document(std::move(document));
}

// `lexemes` is a text or an array.
SearchDocument make_lexeme_set(const Value& lexemes) {
  SearchDocument document;
  for (const Value& lexeme : lexemes.get_kind() == Value::Kind::kList
                                 ? Arguments(lexemes.get_elements())
                                 : Arguments(&lexemes, 1)) {
    if (!lexeme.is_null()) document.try_emplace(std::string(lexeme.get_string()));
  }
  return document;
}

Value set_weight(Arguments arguments, const CallContext& /*context*/) {
  const std::string_view letter = arguments[1].get_string();
  const int weight = letter.empty() ? -1 : parse_weight(letter[0]);
  if (weight < 0)
    throw_sql_error(sqlstate::kInvalidParameterValue, "a weight must be A, B, C or D");
  SearchDocument document = decode_document(arguments[0]);
  const SearchDocument selection = arguments.size() > 2 ? make_lexeme_set(arguments[2]) : document;
  for (auto& [lexeme, positions] : document) {
    if (!selection.contains(lexeme)) continue;
    for (WordPosition& position : positions) position.weight = weight;
  }
  return encode_document(std::move(document));
}

Value delete_lexemes(const Value& value, const Value& lexemes) {
  SearchDocument document = decode_document(value);
  for (const auto& [lexeme, positions] : make_lexeme_set(lexemes)) document.erase(lexeme);
  return encode_document(std::move(document));
}

Value convert_document_to_array(const Value& document) {
  std::vector<Value> lexemes;
  for (const auto& [lexeme, positions] : decode_document(document))
    lexemes.push_back(Value::from_string(lexeme));
  return Value::from_array(std::move(lexemes));
}

Value convert_array_to_document(const Value& array) {
  if (std::ranges::any_of(array.get_elements(), &Value::is_null))
    throw_sql_error(sqlstate::kNullValueNotAllowed, "lexeme array may not contain nulls");
  SearchDocument document = make_lexeme_set(array);
  if (document.contains(""))
    throw_sql_error(SqlState{"2200F"}, "lexeme array may not contain empty strings");
  return encode_document(std::move(document));
}

template <auto kComputeRank>
Value rank_document(Arguments arguments, const CallContext& context) {
  RankOptions options;
  if (context.argument_types[0] == kFloat4Array) {
    const Arguments weights = std::exchange(arguments, arguments.subspan(1))[0].get_elements();
    if (weights.size() < options.weights.size())
      throw_sql_error(SqlState{"2202E"}, "array of weight is too short");
    for (std::size_t index = 0; index < options.weights.size(); ++index) {
      if (weights[index].is_null() || weights[index].get_float() > 1)
        throw_sql_error(sqlstate::kInvalidParameterValue, "a weight is NULL or exceeds 1");
      if (weights[index].get_float() >= 0)
        options.weights.at(index) = static_cast<float>(weights[index].get_float());
    }
  }
  if (arguments.size() > 2) options.normalization_mask = arguments[2].get_integer();
  const auto query = parse_repeated_argument<decode_query_bytes>(arguments[1].get_string());
  SearchDocument document = decode_queried_lexemes(arguments[0], *query);
  // The rank also depends on whether the document has any lexeme, or on how many.
  if (document.empty() || options.normalization_mask != 0) document = decode_document(arguments[0]);
  return Value::from_float(kComputeRank(document, *query, options, context));
}

template <ScalarFunction kEvaluate>
void add_conversion(FunctionBuilder& builder, std::string_view name, std::vector<TypeId> types,
                    TypeId result_type) {
  builder.add_function(name, types, result_type, call_with_default_configuration<kEvaluate>,
                       Volatility::kStable);
  types.insert(types.begin(), kRegconfig);
  builder.add_function(name, types, result_type, kEvaluate);
}

void add_conversions(FunctionBuilder& builder) {
  add_conversion<convert_text_to_document>(builder, "to_tsvector", {kText}, kTsVector);
  for (const TypeId type : {kJson, kJsonb}) {
    add_conversion<convert_json_to_document>(builder, "to_tsvector", {type}, kTsVector);
    add_conversion<convert_json_to_document>(
        builder, type == kJson ? "json_to_tsvector" : "jsonb_to_tsvector", {type, kJsonb},
        kTsVector);
  }
  add_conversion<convert_text_to_query<parse_search_query, Kind::kPhrase>>(builder, "to_tsquery",
                                                                           {kText}, kTsQuery);
  add_conversion<convert_text_to_query<make_operand, Kind::kAnd>>(builder, "plainto_tsquery",
                                                                  {kText}, kTsQuery);
  add_conversion<convert_text_to_query<make_operand, Kind::kPhrase>>(builder, "phraseto_tsquery",
                                                                     {kText}, kTsQuery);
  add_conversion<convert_text_to_query<parse_web_query, Kind::kPhrase>>(
      builder, "websearch_to_tsquery", {kText}, kTsQuery);
}

void add_search_operators(FunctionBuilder& builder) {
  builder.add_operator("@@", {kTsVector, kTsQuery}, kBool, match_document);
  builder.add_operator("@@", {kTsQuery, kTsVector}, kBool, call_commuted<match_document>);
  for (const TypeId type : {kText, kTsQuery})
    builder.add_operator("@@", {kText, type}, kBool, match_text, Volatility::kStable);
  builder.add_operator("||", {kTsVector, kTsVector}, kTsVector,
                       call_adapted<concatenate_documents>);
  builder.add_operator("&&", {kTsQuery, kTsQuery}, kTsQuery, combine_arguments<Kind::kAnd>);
  builder.add_operator("||", {kTsQuery, kTsQuery}, kTsQuery, combine_arguments<Kind::kOr>);
  builder.add_operator("<->", {kTsQuery, kTsQuery}, kTsQuery, combine_arguments<Kind::kPhrase>);
  builder.add_operator("!!", {kTsQuery}, kTsQuery, [](const Value& query) {
    return encode_search_query(negate_query(decode_search_query(query)));
  });
}

}  // namespace

void add_text_search_functions(FunctionBuilder& builder) {
  add_conversions(builder);
  add_search_operators(builder);
  const auto get_item_count = [](std::string_view bytes) {
    return BinaryInput(kInt4, bytes).read_number<std::int32_t>();
  };
  builder.add_function("length", {kTsVector}, kInt4, get_item_count);
  builder.add_function("numnode", {kTsQuery}, kInt4, get_item_count);
  builder.add_with_optional_parameter("tsquery_phrase", {kTsQuery, kTsQuery, kInt4}, kTsQuery,
                                      combine_arguments<Kind::kPhrase>);
  builder.add_with_optional_parameter("setweight", {kTsVector, kChar, kTextArray}, kTsVector,
                                      set_weight);
  for (const TypeId type : {kText, kTextArray})
    builder.add_function("ts_delete", {kTsVector, type}, kTsVector, call_adapted<delete_lexemes>);
  builder.add_function("tsvector_to_array", {kTsVector}, kTextArray,
                       call_adapted<convert_document_to_array>);
  builder.add_function("array_to_tsvector", {kTextArray}, kTsVector,
                       call_adapted<convert_array_to_document>);
  builder.add_function("strip", {kTsVector}, kTsVector, [](const Value& document) {
    return convert_array_to_document(convert_document_to_array(document));
  });
  for (const std::vector<TypeId>& types : {std::vector{kTsVector, kTsQuery, kInt4},
                                           std::vector{kFloat4Array, kTsVector, kTsQuery, kInt4}}) {
    builder.add_with_optional_parameter("ts_rank", types, kFloat4, rank_document<compute_rank>);
    builder.add_with_optional_parameter("ts_rank_cd", types, kFloat4,
                                        rank_document<compute_cover_density>);
  }
}

}  // namespace holdfast::sql
