#include "sql/binder/volatile_calls.h"

#include <algorithm>
#include <iterator>
#include <ranges>

#include "sql/binder/expression_builder.h"

namespace holdfast::sql {
namespace {

ExpressionList list_window_keys(const BoundQuery& query) {
  ExpressionList keys;
  for (const BoundWindow& window : query.windows) {
    keys.insert(keys.end(), window.partition_by.begin(), window.partition_by.end());
    for (const SortExpression& key : window.order_by) keys.push_back(key.expression);
  }
  return keys;
}

ExpressionPtr match_candidates(BoundQuery& query, const ExpressionPtr& key, Slot first_slot,
                               const ExpressionList& candidates) {
  const ExpressionPtr plain_key = replace_repeated_calls(query, key);
  if (plain_key == key) return key;
  const auto match = std::ranges::find_if(candidates, [&](const ExpressionPtr& candidate) {
    const ExpressionPtr plain_candidate = replace_repeated_calls(query, candidate);
    return are_keys_equal(plain_candidate, plain_key, LiteralMatch::kRequireConstants);
  });
  if (match == candidates.end()) return key;

  const auto is_call_of_key = [&](const auto& call) { return call.result_slot >= first_slot; };
  std::erase_if(query.aggregates, is_call_of_key);
  for (BoundWindow& window : query.windows) std::erase_if(window.calls, is_call_of_key);
  for (std::vector<GeneratorCall>& calls : query.generator_levels) {
    std::erase_if(calls,
                  [&](const GeneratorCall& call) { return call.result_slots[0] >= first_slot; });
  }
  std::erase_if(query.generator_levels, [](const auto& calls) { return calls.empty(); });
  return *match;
}

}  // namespace

void record_repeated_call(BoundQuery& query, Slot slot, Slot earlier_slot) {
  query.repeated_calls[slot] =
      replace_repeated_calls(query, make_slot(earlier_slot, TypeId::kUnknown));
}

ExpressionPtr replace_repeated_calls(const BoundQuery& query, const ExpressionPtr& expression) {
  return expression == nullptr || query.repeated_calls.empty()
             ? expression
             : substitute_slots(expression, query.repeated_calls);
}

ExpressionPtr match_repeated_calls(BoundQuery& query, const ExpressionPtr& key, Slot first_slot) {
  if (query.repeated_calls.empty()) return key;
  ExpressionList candidates = query.outputs;
  for (const SortExpression& other : query.order_by) candidates.push_back(other.expression);
  for (const SlotAssignment& other : query.group_keys) candidates.push_back(other.value);
  std::ranges::move(list_window_keys(query), std::back_inserter(candidates));
  return match_candidates(query, key, first_slot, candidates);
}

ExpressionPtr match_window_keys(BoundQuery& query, const ExpressionPtr& output, Slot first_slot) {
  if (query.repeated_calls.empty()) return output;
  ExpressionList candidates = list_window_keys(query);
  std::erase_if(candidates, [&](const ExpressionPtr& key) {
    return std::ranges::count(query.outputs, key) > 0;
  });
  return match_candidates(query, output, first_slot, candidates);
}

void match_grouped_generators(BoundQuery& query) {
  if (query.repeated_calls.empty() || query.generator_levels.empty()) return;
  const SlotSet generator_slots = get_generator_slots(query);
  SlotSet key_slots;
  SlotSet replaced_slots;
  for (const SlotAssignment& key : query.group_keys) {
    if (!reads_any_slot(*key.value, generator_slots)) continue;
    collect_slots(*key.value, key_slots);
    const ExpressionPtr plain_key = replace_repeated_calls(query, key.value);
    const ExpressionRewriter replace_key = [&](const ExpressionPtr& node) -> ExpressionPtr {
      if (!node->has_slot ||
          std::ranges::count(query.group_keys, node, &SlotAssignment::value) > 0) {
        return node;
      }
      if (node->node_count != plain_key->node_count ||
          !are_keys_equal(replace_repeated_calls(query, node), plain_key,
                          LiteralMatch::kRequireConstants)) {
        return nullptr;
      }
      collect_slots(*node, replaced_slots);
      return key.value;
    };
    visit_post_grouping_expressions(query, [&](ExpressionPtr& expression) {
      expression = rewrite_expression(expression, replace_key);
    });
  }
  for (std::vector<GeneratorCall>& calls : std::views::reverse(query.generator_levels)) {
    std::erase_if(calls, [&](const GeneratorCall& call) {
      const Slot slot = call.result_slots.front();
      const bool is_replaced = replaced_slots.contains(slot) && !key_slots.contains(slot);
      collect_slots(*call.call, is_replaced ? replaced_slots : key_slots);
      return is_replaced;
    });
  }
  std::erase_if(query.generator_levels, [](const auto& calls) { return calls.empty(); });
}

}  // namespace holdfast::sql
