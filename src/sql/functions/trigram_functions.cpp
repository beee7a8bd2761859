// The extension pg_trgm.

#include <algorithm>
#include <map>

#include "sql/execution_context.h"
#include "sql/functions/builtin_functions.h"
#include "sql/functions/large_values.h"
#include "sql/types/trigrams.h"
#include "sql/types/wire_format.h"

namespace holdfast::sql {
namespace {

using enum TypeId;
using std::string_view;

enum class Measure : std::uint8_t { kWholeText, kWord, kStrictWord };

float compute_ratio(std::ptrdiff_t common_count, std::ptrdiff_t left_count,
                    std::ptrdiff_t right_count) {
  return common_count == 0 ? 0
                           : static_cast<float>(common_count) /
                                 static_cast<float>(left_count + right_count - common_count);
}

// Consecutive trigrams of a text. The counts are of distinct ones.
struct Extent {
  std::size_t first_index = 0;
  std::ptrdiff_t trigram_count = 0;
  std::ptrdiff_t common_count = 0;
};

// As in PostgreSQL, the start of the best extent never moves backwards.
float find_best_extent(const std::vector<Trigram>& pattern, const std::vector<Trigram>& trigrams,
                       bool has_whole_words, const CallContext& context) {
  const auto count_common = [&](std::size_t index) {
    return std::ranges::binary_search(pattern, trigrams[index]) ? 1 : 0;
  };
  const auto get_similarity = [&](const Extent& extent) {
    return compute_ratio(extent.common_count, std::ssize(pattern), extent.trigram_count);
  };
  std::map<Trigram, std::size_t> end_indexes;  // One more than the index of the last occurrence.
  Extent best_extent;
  float max_similarity = 0;
  for (std::size_t index = 0; index < trigrams.size(); ++index) {
    if (std::exchange(end_indexes[trigrams[index]], index + 1) <= best_extent.first_index) {
      ++best_extent.trigram_count;
      best_extent.common_count += count_common(index);
    }
    if (has_whole_words ? !format_trigram(trigrams[index]).ends_with(' ')
                        : count_common(index) == 0)
      continue;
    context.check_interrupts();
    for (Extent extent = best_extent; extent.first_index <= index; ++extent.first_index) {
      const Trigram first = trigrams[extent.first_index];
      if (get_similarity(extent) > get_similarity(best_extent) &&
          (!has_whole_words || format_trigram(first).starts_with("  ")))
        best_extent = extent;
      if (end_indexes[first] != extent.first_index + 1) continue;
      --extent.trigram_count;
      extent.common_count -= count_common(extent.first_index);
    }
    max_similarity = std::max(max_similarity, get_similarity(best_extent));
  }
  return max_similarity;
}

template <Measure kMeasure>
double compute_similarity(string_view left, string_view right, const CallContext& context) {
  const std::vector<Trigram> pattern = sort_distinct_trigrams(list_trigrams(left));
  if (kMeasure != Measure::kWholeText)
    return find_best_extent(pattern, list_trigrams(right), kMeasure == Measure::kStrictWord,
                            context);
  const std::vector<Trigram> trigrams = sort_distinct_trigrams(list_trigrams(right));
  const auto common_count = std::ranges::count_if(
      trigrams, [&](Trigram trigram) { return std::ranges::binary_search(pattern, trigram); });
  return compute_ratio(common_count, std::ssize(pattern), std::ssize(trigrams));
}

template <Measure kMeasure>
double compute_distance(string_view left, string_view right, const CallContext& context) {
  return static_cast<float>(1 - compute_similarity<kMeasure>(left, right, context));
}

double get_threshold(Measure measure, const CallContext& context) {
  constexpr auto kSettings = std::to_array<std::pair<string_view, double>>(
      {{"pg_trgm.similarity_threshold", 0.3},
       {"pg_trgm.word_similarity_threshold", 0.6},
       {"pg_trgm.strict_word_similarity_threshold", 0.5}});
  const auto [name, default_value] = kSettings.at(to_integer(measure));
  const std::string text = context.execution->session.get_setting(name).value_or("");
  return text.empty() ? default_value : parse_text_value(kFloat8, text, {}).get_float();
}

template <Measure kMeasure>
Value test_similarity(Arguments arguments, const CallContext& context) {
  const Value similarity =
      call_in_background_if_large(call_adapted<compute_similarity<kMeasure>>, arguments, context);
  return Value::from_bool(similarity.get_float() >= get_threshold(kMeasure, context));
}

Value show_trigrams(string_view text) {
  std::vector<Value> elements;
  for (const Trigram trigram : sort_distinct_trigrams(list_trigrams(text)))
    elements.push_back(Value::from_string(format_trigram(trigram)));
  return Value::from_array(std::move(elements));
}

// `operators` are those for a match and for the distance, and then their commutators.
template <Measure kMeasure>
void add_measure(FunctionBuilder& builder, string_view name, std::array<string_view, 4> operators) {
  constexpr ScalarFunction kMatch = test_similarity<kMeasure>;
  constexpr ScalarFunction kDistance = call_adapted<compute_distance<kMeasure>>;
  builder.add_function(name, {kText, kText}, kFloat4, call_adapted<compute_similarity<kMeasure>>);
  builder.add_operator(operators[0], {kText, kText}, kBool, kMatch, Volatility::kStable);
  builder.add_operator(operators[1], {kText, kText}, kFloat4, kDistance);
  if (kMeasure == Measure::kWholeText) return;
  builder.add_operator(operators[2], {kText, kText}, kBool, call_commuted<kMatch>,
                       Volatility::kStable);
  builder.add_operator(operators[3], {kText, kText}, kFloat4, call_commuted<kDistance>);
}

}  // namespace

void add_trigram_functions(FunctionBuilder& builder) {
  add_measure<Measure::kWholeText>(builder, "similarity", {"%", "<->"});
  add_measure<Measure::kWord>(builder, "word_similarity", {"<%", "<<->", "%>", "<->>"});
  add_measure<Measure::kStrictWord>(builder, "strict_word_similarity",
                                    {"<<%", "<<<->", "%>>", "<->>>"});
  builder.add_function("show_trgm", {kText}, kTextArray, call_adapted<show_trigrams>);
}

}  // namespace holdfast::sql
