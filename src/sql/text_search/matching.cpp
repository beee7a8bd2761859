#include "sql/text_search/matching.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <boost/container/flat_set.hpp>
#include <boost/container/small_vector.hpp>
#include <cmath>
#include <numbers>
#include <set>
#include "common/fiber.h"

namespace holdfast::sql {
namespace {

using Kind = SearchQuery::Kind;
using DocumentEntry = SearchDocument::value_type;
using DocumentEntries = absl::InlinedVector<const DocumentEntry*, 4>;

DocumentEntries find_entries(const SearchDocument& document, const SearchQuery& operand) {
  DocumentEntries entries;
  for (auto entry = document.lower_bound(operand.lexeme);
       entry != document.end() && (operand.is_prefix ? entry->first.starts_with(operand.lexeme)
                                                     : entry->first == operand.lexeme);
       ++entry) {
    entries.push_back(&*entry);
  }
  return entries;
}

bool accepts_weight(const SearchQuery& operand, WordPosition position) {
  return operand.weight_mask == 0 || (operand.weight_mask >> position.weight & 1) != 0;
}

// The positions at which the matches of a part of a phrase end.
struct PhraseMatches {
  boost::container::small_flat_set<int, 8> positions;
  bool is_complement = false;
  int width = 0;
  bool is_unknown = false;  // The result depends on a lexeme without positions.

  [[nodiscard]] bool has_match() const { return is_complement || !positions.empty(); }
  [[nodiscard]] bool may_match() const { return is_unknown || has_match(); }
  [[nodiscard]] bool ends_at(int position) const {
    return positions.contains(position) != is_complement;
  }
};

PhraseMatches match_phrase(const SearchDocument& document, const SearchQuery& query,
                           const CallContext& context) {
  check_stack_depth();
  context.check_interrupts();
  PhraseMatches result;
  // Inserting unordered positions one at a time would take quadratic time.
  boost::container::small_vector<int, 8> positions;
  if (query.kind == Kind::kLexeme) {
    for (const DocumentEntry* entry : find_entries(document, query)) {
      if (entry->second.empty()) return {.is_unknown = true};
      for (const WordPosition position : entry->second) {
        if (accepts_weight(query, position)) positions.push_back(position.number);
      }
    }
    result.positions.insert(positions.begin(), positions.end());
    return result;
  }
  const PhraseMatches left = match_phrase(document, query.operands[0], context);
  if (query.kind == Kind::kNot)
    return left.is_unknown ? left : PhraseMatches{left.positions, !left.is_complement, left.width};
  const PhraseMatches right = match_phrase(document, query.operands[1], context);
  const auto combine_results = [&](bool has_left, bool has_right) {
    return query.kind == Kind::kOr ? has_left || has_right : has_left && has_right;
  };
  if (left.is_unknown || right.is_unknown)
    return {.is_unknown = combine_results(left.may_match(), right.may_match())};
  const int left_width = left.has_match() ? left.width : 0;
  const int right_width = right.has_match() ? right.width : 0;
  const bool is_phrase = query.kind == Kind::kPhrase;
  result.width =
      is_phrase ? left_width + query.distance + right_width : std::max(left_width, right_width);
  result.is_complement = combine_results(left.is_complement, right.is_complement);
  const int left_offset = result.width - left_width;
  const int right_offset = is_phrase ? 0 : result.width - right_width;
  const auto test_position = [&](int position) {
    if (combine_results(left.ends_at(position - left_offset),
                        right.ends_at(position - right_offset)) != result.is_complement)
      positions.push_back(position);
  };
  for (const int position : left.positions) test_position(position + left_offset);
  for (const int position : right.positions) test_position(position + right_offset);
  result.positions.insert(positions.begin(), positions.end());
  return result;
}

void append_operands(std::vector<const SearchQuery*>& operands, const SearchQuery& query) {
  if (query.kind == Kind::kLexeme) operands.push_back(&query);
  for (const SearchQuery& operand : query.operands) append_operands(operands, operand);
}

float rank_by_frequency(const SearchDocument& document,
                        const std::vector<const SearchQuery*>& operands, const RankOptions& options,
                        const CallContext& context) {
  constexpr double kSumOfInverseSquares = 1.64493406685;
  float rank = 0;
  for (const SearchQuery* operand : operands) {
    context.check_interrupts();
    for (const DocumentEntry* entry : find_entries(document, *operand)) {
      float sum = 0;
      float max_weight = -1;
      float max_term = 0;
      float ordinal = 0;
      for (const WordPosition position :
           entry->second.empty() ? std::vector<WordPosition>(1) : entry->second) {
        const float weight = options.weights.at(position.weight);
        ++ordinal;
        const float term = weight / (ordinal * ordinal);
        sum += term;
        if (weight > max_weight) std::tie(max_weight, max_term) = std::pair(weight, term);
      }
      rank = static_cast<float>(rank + (max_weight + sum - max_term) / kSumOfInverseSquares);
    }
  }
  return rank / static_cast<float>(operands.size());
}

float rank_by_proximity(const SearchDocument& document,
                        const std::vector<const SearchQuery*>& operands, const RankOptions& options,
                        const CallContext& context) {
  constexpr int kMaxDistance = 100;
  float rank = -1;
  const auto add_pair = [&](WordPosition left, WordPosition right) {
    const int distance = left.number == 0 || right.number == 0
                             ? kMaxWordPosition
                             : std::abs(left.number - right.number);
    if (distance == 0) return;
    const auto proximity = static_cast<float>(
        distance > kMaxDistance ? 1e-30 : 1 / (1.005 + 0.05 * std::exp(distance / 1.5 - 2)));
    const float pair_rank =
        std::sqrt(options.weights.at(left.weight) * options.weights.at(right.weight) * proximity);
    rank = rank < 0 ? pair_rank : static_cast<float>(1 - (1.0 - rank) * (1.0 - pair_rank));
  };
  std::vector<std::vector<WordPosition>> earlier_positions;
  for (const SearchQuery* operand : operands) {
    std::vector<WordPosition> positions;
    for (const DocumentEntry* entry : find_entries(document, *operand)) {
      positions = entry->second.empty() ? std::vector<WordPosition>(1) : entry->second;
      for (const std::vector<WordPosition>& other_positions : earlier_positions) {
        context.check_interrupts();
        for (const WordPosition position : positions) {
          for (const WordPosition other_position : other_positions)
            add_pair(position, other_position);
        }
      }
    }
    earlier_positions.push_back(std::move(positions));
  }
  return rank < 0 ? 1e-20F : rank;
}

// `length_logarithm_base` is the natural logarithm of the base for the flag 1.
float normalize_rank(double rank, const SearchDocument& document, std::int64_t mask,
                     double length_logarithm_base) {
  double length = 0;
  for (const DocumentEntry& entry : document)
    length += std::max(1.0, static_cast<double>(entry.second.size()));
  const auto lexeme_count = static_cast<double>(document.size());
  if ((mask & 1) != 0) rank /= std::log(length + 1) / length_logarithm_base;
  if ((mask & 2) != 0) rank /= length;
  if ((mask & 8) != 0) rank /= lexeme_count;
  if ((mask & 16) != 0) rank /= std::log2(lexeme_count + 1);
  if ((mask & 32) != 0) rank /= rank + 1;
  return static_cast<float>(rank);
}

struct Occurrence {
  WordPosition position;
  std::set<std::string> lexemes;
};

std::vector<Occurrence> list_occurrences(const SearchDocument& document, const SearchQuery& query,
                                         const CallContext& context) {
  std::vector<const SearchQuery*> operands;
  append_operands(operands, query);
  std::map<std::pair<int, int>, Occurrence> occurrences_by_position;
  for (const SearchQuery* operand : operands) {
    context.check_interrupts();
    for (const DocumentEntry* entry : find_entries(document, *operand)) {
      for (const WordPosition position : entry->second) {
        if (!accepts_weight(*operand, position)) continue;
        occurrences_by_position
            .try_emplace({position.number, position.weight}, Occurrence{position})
            .first->second.lexemes.insert(entry->first);
      }
    }
  }
  std::vector<Occurrence> occurrences;
  occurrences.reserve(occurrences_by_position.size());
  for (auto& [position, occurrence] : occurrences_by_position)
    occurrences.push_back(std::move(occurrence));
  return occurrences;
}

// Returns the last element of the shortest prefix of the range that matches `query`, or `end`.
template <typename Iterator>
Iterator find_cover_end(const Iterator& begin, const Iterator& end, const SearchQuery& query,
                        const CallContext& context) {
  SearchDocument cover;
  return std::find_if(begin, end, [&](const Occurrence& occurrence) {
    context.check_interrupts();
    for (const std::string& lexeme : occurrence.lexemes)
      cover[lexeme].push_back(occurrence.position);
    return matches_query(cover, query, context);
  });
}

}  // namespace

bool matches_query(const SearchDocument& document, const SearchQuery& query,
                   const CallContext& context) {
  const auto matches_operand = [&](const SearchQuery& operand) {
    return matches_query(document, operand, context);
  };
  switch (query.kind) {
    case Kind::kLexeme:
      if (query.is_prefix) context.check_interrupts();
      return std::ranges::any_of(find_entries(document, query), [&](const DocumentEntry* entry) {
        return entry->second.empty() ||
               std::ranges::any_of(entry->second, [&](WordPosition position) {
                 return accepts_weight(query, position);
               });
      });
    case Kind::kNot:
      return !matches_operand(query.operands[0]);
    case Kind::kAnd:
      return std::ranges::all_of(query.operands, matches_operand);
    case Kind::kPhrase:
      return match_phrase(document, query, context).has_match();
    default:
      return std::ranges::any_of(query.operands, matches_operand);
  }
}

float compute_rank(const SearchDocument& document, const SearchQuery& query,
                   const RankOptions& options, const CallContext& context) {
  if (document.empty() || query.kind == Kind::kEmpty) return 0;
  std::vector<const SearchQuery*> operands;
  append_operands(operands, query);
  std::ranges::stable_sort(operands, {}, &SearchQuery::lexeme);
  operands.erase(std::ranges::unique(operands, {}, &SearchQuery::lexeme).begin(), operands.end());
  const bool is_conjunction =
      operands.size() > 1 && (query.kind == Kind::kAnd || query.kind == Kind::kPhrase);
  const float rank = (is_conjunction ? rank_by_proximity : rank_by_frequency)(document, operands,
                                                                              options, context);
  return normalize_rank(rank, document, options.normalization_mask, std::numbers::ln2);
}

float compute_cover_density(const SearchDocument& document, const SearchQuery& query,
                            const RankOptions& options, const CallContext& context) {
  const std::vector<Occurrence> occurrences = list_occurrences(document, query, context);
  if (occurrences.empty()) return 0;
  double rank = 0;
  double inverse_distance_sum = 0;
  double previous_center = 0;
  int cover_count = 0;
  for (auto first = occurrences.begin();; ++first, ++cover_count) {
    const auto last = find_cover_end(first, occurrences.end(), query, context);
    if (last == occurrences.end()) break;
    first = std::prev(find_cover_end(std::reverse_iterator(last + 1), std::reverse_iterator(first),
                                     query, context)
                          .base());
    double inverse_weight_sum = 0;
    for (auto occurrence = first; occurrence <= last; ++occurrence)
      inverse_weight_sum += 1.0 / options.weights.at(occurrence->position.weight);
    const auto occurrence_count = static_cast<int>(last - first) + 1;
    int noise_count = last->position.number - first->position.number + 1 - occurrence_count;
    if (noise_count < 0) noise_count = (occurrence_count - 1) / 2;  // As in PostgreSQL.
    rank += occurrence_count / inverse_weight_sum / (1 + noise_count);
    const double center = (first->position.number + last->position.number) / 2.0;
    if (cover_count > 0 && center > previous_center)
      inverse_distance_sum += 1 / (center - previous_center);
    previous_center = center;
  }
  if ((options.normalization_mask & 4) != 0 && inverse_distance_sum > 0)
    rank /= cover_count / inverse_distance_sum;
  return normalize_rank(rank, document, options.normalization_mask, 1);
}

}  // namespace holdfast::sql
