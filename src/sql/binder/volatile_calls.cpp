#include "sql/binder/volatile_calls.h"

#include <algorithm>

#include "sql/binder/expression_builder.h"

namespace holdfast::sql {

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

}  // namespace holdfast::sql
