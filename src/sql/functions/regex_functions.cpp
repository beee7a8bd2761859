// The operators and functions of regular expressions.
#include <map>

#include "sql/functions/builtin_functions.h"
#include "sql/regex/matcher.h"
#include "sql/types/utf8.h"
#include "sql/types/value_errors.h"

namespace holdfast::sql {
namespace {

using enum TypeId;
using std::string_view;

struct CompiledPattern {
  CompiledPattern(string_view pattern, regex::Options options)
      : automaton(regex::compile_pattern(pattern, options)) {}

  regex::Automaton automaton;
  regex::TransitionTable transition_table{automaton};
};
using PatternPtr = std::shared_ptr<CompiledPattern>;

// Only memoizes, so it affects no result.
class PatternCache {
 public:
  PatternPtr get_pattern(string_view pattern, regex::Options options) {
    const auto entry = patterns_.find(std::tuple(pattern, options));
    if (entry != patterns_.end()) return entry->second;
    auto compiled = std::make_shared<CompiledPattern>(pattern, options);
    if (patterns_.size() == kMaxEntryCount || state_count_ > kMaxStateCount) *this = {};
    const regex::Automaton& automaton = compiled->automaton;
    state_count_ += automaton.states.size() + automaton.sets.size() +
                    (automaton.group_count > 0 ? automaton.node_count : 0);
    patterns_.emplace(std::tuple(std::string(pattern), options), compiled);
    return compiled;
  }

 private:
  static constexpr std::size_t kMaxEntryCount = 32;
  static constexpr std::size_t kMaxStateCount = 1 << 17;

  std::map<std::tuple<std::string, regex::Options>, PatternPtr, std::less<>> patterns_;
  std::size_t state_count_ = 0;  // Includes character sets, and the nodes kept for captures.
};

PatternPtr get_compiled_pattern(string_view pattern, regex::Options options) {
  thread_local PatternCache cache;
  return cache.get_pattern(pattern, options);
}

template <Locale kLocale, bool kIgnoresCase>
bool match_regex(string_view text, string_view pattern, const CallContext& context) {
  const PatternPtr compiled = get_compiled_pattern(pattern, {kLocale, kIgnoresCase});
  return regex::Matcher(compiled->automaton, compiled->transition_table, text, context).has_match();
}

// The last two accept the flag "g".
enum class MatchCount : std::uint8_t { kOne, kAll, kAllWithFlag, kAllIgnoringFlag };

// Returns arguments[index], or `default_value` if it is absent. Throws 22023 if it is out of range.
std::size_t get_integer_argument(Arguments arguments, std::size_t index, string_view name,
                                 std::int64_t default_value, std::int64_t minimum,
                                 std::int64_t maximum = INT32_MAX) {
  const std::int64_t value =
      index < arguments.size() ? arguments[index].get_integer() : default_value;
  if (value < minimum || value > maximum) {
    throw_formatted_error(sqlstate::kInvalidParameterValue,
                          "invalid value for parameter \"{}\": {}", name, value);
  }
  return static_cast<std::size_t>(value);
}

// Iterates over the matches of the second argument in the first.
class MatchIterator {
 public:
  MatchIterator(Arguments arguments, std::size_t flags_index, MatchCount count, Locale locale,
                const CallContext& context)
      : text_(arguments[0]),
        context_{.execution = context.execution, .is_abandoned = context.is_abandoned},
        count_(count),
        pattern_(get_compiled_pattern(
            arguments[1].get_string(),
            parse_flags(arguments.size() > flags_index ? arguments[flags_index].get_string() : "",
                        locale))),
        matcher_(pattern_->automaton, pattern_->transition_table, text_.get_string(), context_) {}
  MatchIterator(const MatchIterator&) = delete;
  MatchIterator& operator=(const MatchIterator&) = delete;

  // The search begins at the character whose number, counted from 1, is in arguments[index].
  void apply_start_argument(Arguments arguments, std::size_t index) {
    const std::size_t skipped_count = get_integer_argument(arguments, index, "start", 1, 1) - 1;
    const string_view prefix = get_character_prefix(text_.get_string(), skipped_count);
    offset_ = prefix.size() + (count_characters(prefix) < skipped_count ? 1 : 0);
  }

  std::optional<regex::Span> find_next_match() {
    const string_view text = text_.get_string();
    const std::optional<regex::Span> match = matcher_.find_match(offset_);
    offset_ = text.size() + 1;
    if (!match) return match;
    match_ = *match;
    groups_.clear();
    if (count_ == MatchCount::kOne || count_ == MatchCount::kAllWithFlag) return match;
    offset_ = match->end;
    if (match->begin == match->end) {
      offset_ += std::max<std::size_t>(get_character_prefix(text.substr(offset_), 1).size(), 1);
    }
    return match;
  }

  // Group 0 is the whole match. A group that does not exist or did not participate is absent.
  std::optional<regex::Span> find_group(std::size_t index) {
    if (groups_.empty()) groups_ = matcher_.find_groups(match_);
    return index < groups_.size() ? groups_[index] : std::nullopt;
  }

  // Advances by `match_count` matches. Without capturing groups, group 1 is the whole match too.
  std::optional<regex::Span> find_later_group(std::size_t match_count, std::size_t index) {
    for (; match_count > 0; --match_count, context_.check_interrupts()) {
      if (!find_next_match()) return std::nullopt;
    }
    return find_group(index == 1 && pattern_->automaton.group_count == 0 ? 0 : index);
  }

  [[nodiscard]] Value get_text(std::optional<regex::Span> span) const {
    if (!span) return {};
    return Value::from_string(text_.get_string().substr(span->begin, span->end - span->begin));
  }
  Value get_group(std::size_t index) { return get_text(find_group(index)); }

  // Returns an array of the capturing groups, or of the whole match if there are none.
  Value get_captures() {
    std::vector<Value> captures;
    std::size_t heap_size = 0;
    const std::size_t group_count = pattern_->automaton.group_count;
    for (std::size_t index = group_count > 0 ? 1 : 0; index <= group_count; ++index) {
      check_value_size(heap_size += captures.emplace_back(get_group(index)).get_heap_size());
    }
    return Value::from_array(std::move(captures));
  }

 private:
  regex::Options parse_flags(string_view flags, Locale locale) {
    regex::Options options{locale};
    const bool accepts_global_flag = count_ >= MatchCount::kAllWithFlag;
    for (const char flag : flags) {
      if (flag == 'g' && accepts_global_flag) {
        count_ = MatchCount::kAll;
      } else if (!options.apply_flag(flag)) {
        throw_formatted_error(sqlstate::kInvalidParameterValue,
                              "invalid regular expression option: {}",
                              quote_input(get_character_prefix(flags.substr(flags.find(flag)), 1)));
      }
    }
    return options;
  }

  Value text_;
  CallContext context_;
  MatchCount count_;
  PatternPtr pattern_;
  regex::Matcher matcher_;
  std::size_t offset_ = 0;
  regex::Span match_;
  std::vector<std::optional<regex::Span>> groups_;  // Empty until a group of `match_` is needed.
};

void append_replacement(std::string& output, string_view replacement, MatchIterator& matches) {
  while (!replacement.empty()) {
    const char next = replacement.size() > 1 && replacement[0] == '\\' ? replacement[1] : '\0';
    if (next == '&' || (next >= '1' && next <= '9')) {
      const Value group = matches.get_group(next == '&' ? 0 : next - '0');
      if (!group.is_null()) output.append(group.get_string());
      replacement.remove_prefix(2);
    } else {
      output.push_back(replacement[0]);
      replacement.remove_prefix(next == '\\' ? 2 : 1);
    }
    check_value_size(output.size());
  }
}

// Replaces the match `match_number`, counted from 1, or every match if that is 0.
Value replace_matches(Arguments arguments, MatchIterator& matches, std::size_t match_number,
                      const CallContext& context) {
  const string_view text = arguments[0].get_string();
  std::string result;
  std::size_t offset = 0;
  for (std::size_t number = 1; const auto match = matches.find_next_match(); ++number) {
    context.check_interrupts();
    if (number < match_number) continue;
    result.append(text.substr(offset, match->begin - offset));
    append_replacement(result, arguments[2].get_string(), matches);
    offset = match->end;
    if (number == match_number) break;
  }
  return Value::from_string(result.append(text.substr(offset)));
}

// regexp_replace(text, pattern, replacement [, flags])
template <Locale kLocale>
Value replace_by_flags(Arguments arguments, const CallContext& context) {
  MatchIterator matches(arguments, 3, MatchCount::kAllWithFlag, kLocale, context);
  return replace_matches(arguments, matches, 0, context);
}

// regexp_replace(text, pattern, replacement, start [, n [, flags]])
template <Locale kLocale>
Value replace_by_number(Arguments arguments, const CallContext& context) {
  MatchIterator matches(arguments, 5, MatchCount::kAllIgnoringFlag, kLocale, context);
  matches.apply_start_argument(arguments, 3);
  return replace_matches(arguments, matches, get_integer_argument(arguments, 4, "n", 1, 0),
                         context);
}

// regexp_count(text, pattern [, start [, flags]])
template <Locale kLocale>
Value count_matches(Arguments arguments, const CallContext& context) {
  MatchIterator matches(arguments, 3, MatchCount::kAll, kLocale, context);
  matches.apply_start_argument(arguments, 2);
  std::int64_t match_count = 0;
  for (; matches.find_next_match(); context.check_interrupts()) ++match_count;
  return Value::from_integer(match_count);
}

// regexp_instr(text, pattern [, start [, n [, endoption [, flags [, subexpr]]]]])
template <Locale kLocale>
Value find_match_position(Arguments arguments, const CallContext& context) {
  MatchIterator matches(arguments, 5, MatchCount::kAll, kLocale, context);
  matches.apply_start_argument(arguments, 2);
  const std::size_t match_number = get_integer_argument(arguments, 3, "n", 1, 1);
  const bool returns_end = get_integer_argument(arguments, 4, "endoption", 0, 0, 1) == 1;
  const auto group =
      matches.find_later_group(match_number, get_integer_argument(arguments, 6, "subexpr", 0, 0));
  if (!group) return Value::from_integer(0);
  const string_view prefix =
      arguments[0].get_string().substr(0, returns_end ? group->end : group->begin);
  return Value::from_integer(static_cast<std::int64_t>(count_characters(prefix)) + 1);
}

// regexp_substr(text, pattern [, start [, n [, flags [, subexpr]]]])
template <Locale kLocale>
Value find_match_text(Arguments arguments, const CallContext& context) {
  MatchIterator matches(arguments, 4, MatchCount::kAll, kLocale, context);
  matches.apply_start_argument(arguments, 2);
  const std::size_t match_number = get_integer_argument(arguments, 3, "n", 1, 1);
  return matches.get_text(
      matches.find_later_group(match_number, get_integer_argument(arguments, 5, "subexpr", 0, 0)));
}

template <Locale kLocale>
Value split_at_matches(Arguments arguments, const CallContext& context) {
  const string_view text = arguments[0].get_string();
  std::vector<Value> parts;
  std::size_t offset = 0;
  MatchIterator matches(arguments, 2, MatchCount::kAll, kLocale, context);
  while (const auto match = matches.find_next_match()) {
    if (match->begin == text.size() || match->end == offset) continue;
    parts.push_back(Value::from_string(text.substr(offset, match->begin - offset)));
    check_value_size(parts.size() * sizeof(Value));
    offset = match->end;
  }
  parts.push_back(Value::from_string(text.substr(offset)));
  return Value::from_array(std::move(parts));
}

template <Locale kLocale>
Value get_first_captures(Arguments arguments, const CallContext& context) {
  MatchIterator matches(arguments, 2, MatchCount::kOne, kLocale, context);
  return matches.find_next_match() ? matches.get_captures() : Value();
}

template <Locale kLocale>
Value get_first_capture(Arguments arguments, const CallContext& context) {
  const Value captures = get_first_captures<kLocale>(arguments, context);
  return captures.is_null() ? Value() : captures.get_elements().front();
}

// Finds all matches at once, because a RowGenerator cannot check for interrupts during a search.
template <Locale kLocale>
std::unique_ptr<RowGenerator> generate_captures(Arguments arguments, const CallContext& context) {
  std::vector<Value> rows;
  std::size_t size = 0;
  MatchIterator matches(arguments, 2, MatchCount::kAllWithFlag, kLocale, context);
  while (matches.find_next_match()) {
    check_value_size(size +=
                     sizeof(Value) + rows.emplace_back(matches.get_captures()).get_heap_size());
  }
  return make_element_generator(Value::from_array(std::move(rows)));
}

template <Locale kLocale>
void add_locale_functions(FunctionBuilder& builder) {
  add_match_operators<match_regex<kLocale, false>>(builder, "~", "!~");
  add_match_operators<match_regex<kLocale, true>>(builder, "~*", "!~*");
  builder.add_with_optional_parameter("regexp_replace", {kText, kText, kText, kText}, kText,
                                      replace_by_flags<kLocale>);
  const auto add_overloads = [&](string_view name, FunctionBuilder::Types types,
                                 std::size_t required_count, TypeId result_type,
                                 ScalarFunction evaluate) {
    for (; types.size() >= required_count; types.pop_back()) {
      builder.add_function(name, types, result_type, evaluate);
    }
  };
  add_overloads("regexp_replace", {kText, kText, kText, kInt4, kInt4, kText}, 4, kText,
                replace_by_number<kLocale>);
  add_overloads("regexp_count", {kText, kText, kInt4, kText}, 2, kInt4, count_matches<kLocale>);
  add_overloads("regexp_instr", {kText, kText, kInt4, kInt4, kInt4, kText, kInt4}, 2, kInt4,
                find_match_position<kLocale>);
  add_overloads("regexp_substr", {kText, kText, kInt4, kInt4, kText, kInt4}, 2, kText,
                find_match_text<kLocale>);
  builder.add_with_optional_parameter("regexp_match", {kText, kText, kText}, kTextArray,
                                      get_first_captures<kLocale>);
  builder.add_with_optional_parameter("regexp_split_to_array", {kText, kText, kText}, kTextArray,
                                      split_at_matches<kLocale>);
  builder.add_with_optional_parameter(
      "regexp_like", {kText, kText, kText}, kBool,
      [](Arguments arguments, const CallContext& context) {
        MatchIterator matches(arguments, 2, MatchCount::kOne, kLocale, context);
        return Value::from_bool(matches.find_next_match().has_value());
      });
  builder.add_function("substring", {kText, kText}, kText, get_first_capture<kLocale>);
  builder.add_function(
      "substring", {kText, kText, kText}, kText,
      [](Arguments arguments, const CallContext& context) {
        return get_first_capture<kLocale>(
            std::array{arguments[0], convert_similar_to_regex(arguments.subspan(1), context)},
            context);
      });
  for (const std::size_t parameter_count : {2, 3}) {
    const FunctionBuilder::Types types(parameter_count, kText);
    builder.add_generator("regexp_matches", types, kTextArray, generate_captures<kLocale>);
    builder.add_generator(
        "regexp_split_to_table", types, kText, [](Arguments arguments, const CallContext& context) {
          return make_element_generator(split_at_matches<kLocale>(arguments, context));
        });
  }
}

}  // namespace

void add_regex_functions(FunctionBuilder& builder) {
  builder.add_with_locales(add_locale_functions<Locale::kUnicode>,
                           add_locale_functions<Locale::kAscii>);
}

}  // namespace holdfast::sql
