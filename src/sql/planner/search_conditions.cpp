#include "sql/planner/search_conditions.h"

#include <algorithm>

#include "sql/types/type_info.h"

namespace holdfast::sql {
namespace {

using enum SearchOperator;

// `name` has the key as its left operand.
std::optional<SearchOperator> find_search_operator(KeyStrategy strategy, std::string_view name,
                                                   TypeId value_type) {
  switch (strategy) {
    case KeyStrategy::kInterval:
      if (name == "@>")
        return get_type_info(value_type).family == TypeFamily::kRange ? kContains
                                                                      : kContainsElement;
      if (name == "<@") return kContainedBy;
      if (name == "=") return kEquals;
      if (name == "&&" || name == "-|-") return kOverlaps;
      break;
    case KeyStrategy::kJsonKeysAndPaths:
      if (name == "?") return kHasKey;
      if (name == "?|") return kHasAnyKey;
      if (name == "?&") return kHasAllKeys;
      [[fallthrough]];
    case KeyStrategy::kJsonPaths:
    case KeyStrategy::kElements:
      if (name == "@>" || name == "=") return kContains;
      if (name == "&&") return kOverlaps;
      break;
    case KeyStrategy::kLexemes:
      if (name == "@@") return kMatches;
      break;
    case KeyStrategy::kTrigrams:
      if (name == "~~" || name == "~~*") return kMatches;
      break;
    default:
      break;
  }
  return std::nullopt;
}

// Returns an empty name if the operator has no commutator.
std::string_view get_commutator(std::string_view name) {
  if (name == "@>") return "<@";
  if (name == "<@") return "@>";
  return name == "=" || name == "&&" || name == "-|-" || name == "@@" ? name : "";
}

bool is_same_operand(const ExpressionPtr& left, const ExpressionPtr& right) {
  return are_expressions_equal(strip_relabeling(left), strip_relabeling(right));
}

std::optional<SearchCondition> match_operator(const BoundIndex& index, std::size_t key_index,
                                              const Expression& condition,
                                              const SlotSet& table_slots) {
  if (condition.kind != ExpressionKind::kCall || condition.arguments.size() != 2 ||
      condition.is_volatile())
    return std::nullopt;
  for (const std::size_t side : {0, 1}) {
    const ExpressionPtr& value = condition.arguments[1 - side];
    if (!is_same_operand(condition.arguments[side], index.keys[key_index]) ||
        reads_any_slot(*value, table_slots))
      continue;
    const std::string_view name = condition.function->name;
    if (const auto search_operator =
            find_search_operator(index.definition->keys[key_index].strategy,
                                 side == 0 ? name : get_commutator(name), value->type_id)) {
      return SearchCondition{key_index, *search_operator, value};
    }
  }
  return std::nullopt;
}

}  // namespace

MatchedSearch match_index_search(const BoundIndex& index, const ExpressionList& conditions,
                                 const std::vector<KeyCondition>& key_conditions,
                                 const SlotSet& table_slots) {
  const IndexDefinition& definition = *index.definition;
  MatchedSearch match{.search = {.index = &definition}};
  for (std::size_t key_index = 0; key_index < definition.keys.size(); ++key_index) {
    const IndexKey& key = definition.keys[key_index];
    if (!key.is_ordered() && key.strategy != KeyStrategy::kWholeValue &&
        key.strategy != KeyStrategy::kTrigrams)
      continue;
    const auto equality = std::ranges::find_if(key_conditions, [&](const KeyCondition& condition) {
      const KeyComparison& comparison = condition.comparison;
      return comparison.kind == ComparisonKind::kEqual && comparison.value != nullptr &&
             !comparison.is_any && have_same_family(key.type_id, comparison.operand_type) &&
             is_same_operand(comparison.operand, index.keys[key_index]);
    });
    if (equality != key_conditions.end()) {
      match.search.conditions.push_back({key_index, kEquals, equality->comparison.value});
      match.condition_indexes.insert(equality->condition_index);
    } else if (key.is_ordered()) {
      return match;
    }
  }
  for (std::size_t condition_index = 0; condition_index < conditions.size(); ++condition_index) {
    for (std::size_t key_index = 0; key_index < definition.keys.size(); ++key_index) {
      const auto condition =
          match_operator(index, key_index, *conditions[condition_index], table_slots);
      if (!condition) continue;
      match.search.conditions.push_back(*condition);
      match.condition_indexes.insert(condition_index);
      if (!definition.is_inverted()) return match;
    }
  }
  return match;
}

}  // namespace holdfast::sql
