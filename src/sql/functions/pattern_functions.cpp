// LIKE, SIMILAR TO and regular expressions.
#include <re2/re2.h>

#include <map>

#include "sql/functions/builtin_functions.h"
#include "sql/functions/string_search.h"
#include "sql/types/ascii.h"
#include "sql/types/utf8.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

using enum TypeId;
using std::string_view;

constexpr std::size_t kStepsPerInterruptCheck = 1 << 16;
constexpr std::size_t kMaxCachedRegexCount = 32;
constexpr std::size_t kMaxRegexSize = 64 << 10;
// RE2 cannot be interrupted, and its worst case is the text size times the program size.
constexpr std::size_t kMaxRegexStepCount = std::size_t{1} << 27;

string_view consume_utf8_character(string_view& text) {
  const string_view character = get_character_prefix(text, 1);
  text.remove_prefix(character.size());
  return character;
}

// Backtracks only to the latest '%', so it needs no recursion.
template <bool kIgnoresCase>
bool match_like(string_view text, string_view pattern, const CallContext& context) {
  std::optional<string_view> retry_pattern;
  string_view retry_text;
  for (std::size_t step_count = 1; !text.empty(); ++step_count) {
    if (step_count % kStepsPerInterruptCheck == 0) context.check_interrupts();
    if (ascii::consume_character(pattern, '%')) {
      if (pattern.empty()) return true;
      retry_pattern = pattern;
      retry_text = text;
      continue;
    }
    if (ascii::consume_character(pattern, '_')) {
      consume_utf8_character(text);
      continue;
    }
    if (ascii::consume_character(pattern, '\\') && pattern.empty()) {
      throw_sql_error(sqlstate::kInvalidEscapeSequence,
                      "LIKE pattern must not end with escape character");
    }
    if (!pattern.empty() && (kIgnoresCase ? ascii::to_lower(pattern[0]) == ascii::to_lower(text[0])
                                          : pattern[0] == text[0])) {
      pattern.remove_prefix(1);
      text.remove_prefix(1);
      continue;
    }
    if (!retry_pattern) return false;
    consume_utf8_character(retry_text);
    text = retry_text;
    pattern = *retry_pattern;
  }
  return pattern.find_first_not_of('%') == string_view::npos;
}

void check_escape_string(string_view escape) {
  if (count_characters(escape) <= 1) return;
  throw_formatted_error(sqlstate::kInvalidEscapeSequence,
                        "escape string {} must be empty or one character", quote_input(escape));
}

// Rewrites `pattern` to use the backslash as its escape character.
std::string convert_like_escape(string_view pattern, string_view escape) {
  check_escape_string(escape);
  std::string result;
  while (!pattern.empty()) {
    const string_view character = consume_utf8_character(pattern);
    if (character == escape || character == "\\") result.push_back('\\');
    result.append(character == escape ? consume_utf8_character(pattern) : character);
  }
  return result;
}

Value convert_similar_to_regex(Arguments arguments, const CallContext&) {
  const string_view escape = arguments.size() > 1 ? arguments[1].get_string() : "\\";
  check_escape_string(escape);
  std::string regex = "^(?:";
  bool is_in_class = false;
  for (string_view pattern = arguments[0].get_string(); !pattern.empty();) {
    const string_view character = consume_utf8_character(pattern);
    if (character == escape) {
      regex.append("\\").append(consume_utf8_character(pattern));
    } else if (is_in_class || character == "[") {
      regex.append(character == "\\" ? "\\\\" : character);
      is_in_class = character != "]";
    } else if (character == "%" || character == "_") {
      regex.append(character == "%" ? ".*" : ".");
    } else {
      regex.append(character.find_first_of("\\.^$") == 0 ? "\\" : "").append(character);
    }
  }
  return Value::from_string(regex + ")$");
}

// Rewrites the escapes whose meaning differs between PostgreSQL and RE2.
std::string translate_regex(string_view pattern) {
  static const std::map<string_view, string_view> kEscapes = {
      {"y", "\\b"}, {"Y", "\\B"},   {"m", "\\b"}, {"M", "\\b"},
      {"Z", "\\z"}, {"b", "\\x08"}, {"B", "\\\\"}};
  std::string result;
  while (!pattern.empty()) {
    if (!ascii::consume_character(pattern, '\\')) {
      result.append(consume_utf8_character(pattern));
      continue;
    }
    const string_view character = consume_utf8_character(pattern);
    if (character.find_first_of("123456789") == 0)
      throw_unsupported("a back reference in a regular expression");
    if (character == "C") {
      // In RE2 it matches one byte, which could split a character.
      throw_sql_error(sqlstate::kInvalidRegularExpression, "invalid regular expression escape \\C");
    }
    if (kEscapes.contains(character)) {
      result.append(kEscapes.at(character));
    } else {
      result.append(character.size() > 1 ? "" : "\\").append(character);
    }
  }
  return result;
}

std::shared_ptr<const RE2> compile_regex(string_view pattern, bool ignores_case) {
  if (pattern.size() > kMaxRegexSize) {
    throw_formatted_error(sqlstate::kProgramLimitExceeded,
                          "regular expression exceeds the maximum of {} bytes", kMaxRegexSize);
  }
  RE2::Options options;
  options.set_log_errors(false);
  options.set_dot_nl(true);
  options.set_max_mem(2 << 20);
  options.set_case_sensitive(!ignores_case);
  // PostgreSQL takes the longest match, unless a quantifier is non-greedy.
  options.set_longest_match(
      std::ranges::none_of(std::array{"*?", "+?", "??", "}?"}, [&](string_view quantifier) {
        return find_substring(pattern, quantifier) != string_view::npos;
      }));
  auto regex = std::make_shared<const RE2>(translate_regex(pattern), options);
  if (regex->error_code() == RE2::ErrorBadPerlOp) {
    throw_unsupported(fmt::format("regular expression syntax \"{}\"", regex->error_arg()));
  }
  if (!regex->ok()) {
    throw_formatted_error(sqlstate::kInvalidRegularExpression, "invalid regular expression: {}",
                          regex->error());
  }
  return regex;
}

// The cache only memoizes compile_regex, so it affects no result.
std::shared_ptr<const RE2> get_regex(string_view pattern, bool ignores_case) {
  thread_local std::map<std::pair<std::string, bool>, std::shared_ptr<const RE2>> cache;
  std::pair key(std::string(pattern), ignores_case);
  if (const auto entry = cache.find(key); entry != cache.end()) return entry->second;
  if (cache.size() == kMaxCachedRegexCount) cache.clear();
  return cache.emplace(std::move(key), compile_regex(pattern, ignores_case)).first->second;
}

std::shared_ptr<const RE2> get_regex_for_text(string_view text, string_view pattern,
                                              bool ignores_case) {
  auto regex = get_regex(pattern, ignores_case);
  const std::size_t max_text_size = kMaxRegexStepCount / std::max(regex->ProgramSize(), 1);
  if (text.size() > max_text_size) {
    throw_formatted_error(
        sqlstate::kProgramLimitExceeded,
        "text of {} bytes exceeds the maximum of {} bytes for this regular expression", text.size(),
        max_text_size);
  }
  return regex;
}

template <bool kIgnoresCase>
bool match_regex(string_view text, string_view pattern, const CallContext&) {
  return RE2::PartialMatch(text, *get_regex_for_text(text, pattern, kIgnoresCase));
}

// Iterates over the matches of the second argument in the first: only one without the flag "g".
class RegexMatcher {
 public:
  RegexMatcher(Arguments arguments, std::size_t flags_index, bool is_global = false)
      : text_(arguments[0]) {
    const string_view flags =
        arguments.size() > flags_index ? arguments[flags_index].get_string() : "";
    if (flags.find_first_not_of("gi") != string_view::npos) {
      throw_unsupported(fmt::format("regular expression flags {}", quote_input(flags)));
    }
    is_global_ = is_global || flags.find('g') != string_view::npos;
    regex_ = get_regex_for_text(text_.get_string(), arguments[1].get_string(),
                                flags.find('i') != string_view::npos);
    groups_.resize(regex_->NumberOfCapturingGroups() + 1);
  }

  bool find_next_match() {
    const string_view text = text_.get_string();
    if (offset_ > text.size() || !regex_->Match(text, offset_, text.size(), RE2::UNANCHORED,
                                                groups_.data(), static_cast<int>(groups_.size()))) {
      return false;
    }
    offset_ = is_global_ ? get_match_end() : text.size() + 1;
    if (is_global_ && groups_[0].empty()) {
      offset_ += std::max<std::size_t>(get_character_prefix(text.substr(offset_), 1).size(), 1);
    }
    return true;
  }

  [[nodiscard]] std::size_t get_match_start() const {
    return groups_[0].data() - text_.get_string().data();
  }
  [[nodiscard]] std::size_t get_match_end() const { return get_match_start() + groups_[0].size(); }

  // Returns NULL for a group that does not exist or did not participate.
  [[nodiscard]] Value get_group(std::size_t index) const {
    if (index >= groups_.size() || groups_[index].data() == nullptr) return {};
    return Value::from_string({groups_[index].data(), groups_[index].size()});
  }

  // Returns an array of the capturing groups, or of the whole match if there are none.
  [[nodiscard]] Value get_captures() const {
    std::vector<Value> captures;
    std::size_t heap_size = 0;
    for (std::size_t index = groups_.size() > 1 ? 1 : 0; index < groups_.size(); ++index) {
      check_value_size(heap_size += captures.emplace_back(get_group(index)).get_heap_size());
    }
    return Value::from_array(std::move(captures));
  }

 private:
  Value text_;
  std::shared_ptr<const RE2> regex_;
  std::vector<re2::StringPiece> groups_;
  std::size_t offset_ = 0;
  bool is_global_ = false;
};

void append_replacement(std::string& output, string_view replacement, const RegexMatcher& matcher) {
  while (!replacement.empty()) {
    const char next = replacement.size() > 1 && replacement[0] == '\\' ? replacement[1] : '\0';
    if (next == '&' || (next >= '1' && next <= '9')) {
      const Value group = matcher.get_group(next == '&' ? 0 : next - '0');
      if (!group.is_null()) output.append(group.get_string());
      replacement.remove_prefix(2);
    } else {
      output.push_back(replacement[0]);
      replacement.remove_prefix(next == '\\' ? 2 : 1);
    }
    check_value_size(output.size());
  }
}

Value replace_matches(Arguments arguments, const CallContext& context) {
  const string_view text = arguments[0].get_string();
  std::string result;
  std::size_t offset = 0;
  for (RegexMatcher matcher(arguments, 3); matcher.find_next_match(); context.check_interrupts()) {
    result.append(text.substr(offset, matcher.get_match_start() - offset));
    append_replacement(result, arguments[2].get_string(), matcher);
    offset = matcher.get_match_end();
  }
  return Value::from_string(result.append(text.substr(offset)));
}

Value split_at_matches(Arguments arguments, const CallContext& context) {
  const string_view text = arguments[0].get_string();
  std::vector<Value> parts;
  std::size_t offset = 0;
  for (RegexMatcher matcher(arguments, 2, true); matcher.find_next_match();
       context.check_interrupts()) {
    if (matcher.get_match_start() == text.size() || matcher.get_match_end() == offset) continue;
    parts.push_back(Value::from_string(text.substr(offset, matcher.get_match_start() - offset)));
    check_value_size(parts.size() * sizeof(Value));
    offset = matcher.get_match_end();
  }
  parts.push_back(Value::from_string(text.substr(offset)));
  return Value::from_array(std::move(parts));
}

Value get_first_captures(Arguments arguments, const CallContext&) {
  RegexMatcher matcher(arguments, 2);
  return matcher.find_next_match() ? matcher.get_captures() : Value();
}

std::unique_ptr<RowGenerator> generate_captures(Arguments arguments, const CallContext&) {
  return make_row_generator([matcher = RegexMatcher(arguments, 2)](std::span<Value> row) mutable {
    if (!matcher.find_next_match()) return false;
    row[0] = matcher.get_captures();
    return true;
  });
}

template <auto kMatch>
void add_match_operators(FunctionBuilder& builder, string_view name, string_view negated_name) {
  for (const TypeId type : {kText, kBpchar, kName}) {
    builder.add_operator(name, {type, kText}, kBool, call_adapted<kMatch>);
    builder.add_operator(negated_name, {type, kText}, kBool,
                         [](string_view text, string_view pattern, const CallContext& context) {
                           return !kMatch(text, pattern, context);
                         });
  }
}

}  // namespace

void add_pattern_functions(FunctionBuilder& builder) {
  add_match_operators<match_like<false>>(builder, "~~", "!~~");
  add_match_operators<match_like<true>>(builder, "~~*", "!~~*");
  add_match_operators<match_regex<false>>(builder, "~", "!~");
  add_match_operators<match_regex<true>>(builder, "~*", "!~*");
  builder.add_function("like_escape", {kText, kText}, kText, call_adapted<convert_like_escape>);
  builder.add_with_optional_parameter("similar_to_escape", {kText, kText}, kText,
                                      convert_similar_to_regex);
  builder.add_with_optional_parameter("regexp_replace", {kText, kText, kText, kText}, kText,
                                      replace_matches);
  builder.add_with_optional_parameter("regexp_match", {kText, kText, kText}, kTextArray,
                                      get_first_captures);
  builder.add_with_optional_parameter("regexp_split_to_array", {kText, kText, kText}, kTextArray,
                                      split_at_matches);
  builder.add_with_optional_parameter(
      "regexp_like", {kText, kText, kText}, kBool, [](Arguments arguments, const CallContext&) {
        return Value::from_bool(RegexMatcher(arguments, 2).find_next_match());
      });
  builder.add_function("substring", {kText, kText}, kText,
                       [](Arguments arguments, const CallContext& context) {
                         const Value captures = get_first_captures(arguments, context);
                         return captures.is_null() ? Value() : captures.get_elements().front();
                       });
  for (const std::size_t parameter_count : {2, 3}) {
    const FunctionBuilder::Types types(parameter_count, kText);
    builder.add_generator("regexp_matches", types, kTextArray, generate_captures);
    builder.add_generator("regexp_split_to_table", types, kText,
                          [](Arguments arguments, const CallContext& context) {
                            return make_element_generator(split_at_matches(arguments, context));
                          });
  }
}

}  // namespace holdfast::sql
