#include "sql/planner/deferred_locks.h"

#include <utility>

#include "common/fiber.h"

namespace holdfast::sql {
namespace {

// Returns the input of a node that passes on rows one at a time, and otherwise nullptr.
template <typename Node>
auto find_streamed_input(Node& node) -> decltype(&std::get<LimitNode>(node.operation).input) {
  if (auto* projection = std::get_if<ProjectNode>(&node.operation)) return &projection->input;
  if (auto* filter = std::get_if<FilterNode>(&node.operation)) return &filter->input;
  if (auto* limit = std::get_if<LimitNode>(&node.operation)) return &limit->input;
  return nullptr;
}

}  // namespace

PlanPtr separate_scan_lock(const PlanPtr& root) {
  check_stack_depth();
  if (const PlanPtr* input = find_streamed_input(*root)) {
    PlanPtr new_input = separate_scan_lock(*input);
    if (new_input == *input) return root;
    const auto node = std::make_shared<PlanNode>(*root);
    *find_streamed_input(*node) = std::move(new_input);
    return node;
  }
  const auto* locking_scan = std::get_if<ScanNode>(&root->operation);
  if (locking_scan == nullptr || !locking_scan->lock) return root;

  const TableSlots& target = locking_scan->target;
  LockRowsNode lock{.targets = {{target, *locking_scan->lock}},
                    .recheck = locking_scan->recheck,
                    .modified_slots = {*target.key_slot}};
  for (const ColumnSlot& column : target.columns) lock.modified_slots.push_back(column.slot);
  ScanNode scan = *locking_scan;
  scan.later_lock = std::exchange(scan.lock, std::nullopt);
  scan.recheck = nullptr;
  const auto make_plan = [&](auto operation) {
    return std::make_shared<const PlanNode>(
        PlanNode{std::move(operation), root->estimated_rows, root->estimated_cost});
  };
  lock.input = make_plan(std::move(scan));
  return make_plan(std::move(lock));
}

void find_deferrable_lock(StatementPlan& plan) {
  const PlanNode* node = plan.root.plan.get();
  const LimitNode* limit = nullptr;
  for (; const PlanPtr* input = find_streamed_input(*node); node = input->get()) {
    const auto* next_limit = std::get_if<LimitNode>(&node->operation);
    if (next_limit != nullptr && std::exchange(limit, next_limit) != nullptr) return;
  }
  plan.deferrable_lock = std::get_if<LockRowsNode>(&node->operation);
  if (plan.deferrable_lock != nullptr) plan.resumable_limit = limit;
}

}  // namespace holdfast::sql
