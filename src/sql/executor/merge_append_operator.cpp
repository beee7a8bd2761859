#include <algorithm>
#include <tuple>

#include "sql/executor/plan_executor.h"

namespace holdfast::sql {
namespace {

// Each input has slots of its own, so its current row stays there until it is returned.
class MergeAppendOperator final : public NodeOperator<AppendNode> {
 public:
  MergeAppendOperator(const AppendNode& node, PlanExecutor& executor)
      : NodeOperator(node, executor), keys_(node.inputs.size()) {
    for (const RowSource& input : node.inputs)
      inputs_.push_back(&executor.build_operator(*input.plan));
  }

  void start_rows() override {
    heap_.clear();
    current_index_.reset();
  }

  bool read_next() override {
    if (current_index_) {
      advance_input(*current_index_);
    } else {
      for (std::size_t index = 0; index < inputs_.size(); ++index) {
        inputs_[index]->start_rows();
        advance_input(index);
      }
    }
    if (heap_.empty()) return false;
    std::ranges::pop_heap(heap_, IsLater{keys_});
    current_index_ = heap_.back();
    heap_.pop_back();
    evaluator_.assign_slots(node_.slots, node_.inputs[*current_index_].outputs);
    return true;
  }

  void serialize_state(OperatorState& state) override {
    state.keep_slots();
    state.serialize_fields(keys_, heap_, current_index_);
    for (const std::size_t index : heap_) inputs_[index]->serialize_state(state);
    inputs_[*current_index_]->serialize_state(state);
  }

  void finish_execution() override {
    for (std::string& key : keys_) trim_scratch_string(key);
  }

 private:
  struct IsLater {
    const std::vector<std::string>& keys;

    bool operator()(std::size_t left, std::size_t right) const {
      return std::tie(keys[left], left) > std::tie(keys[right], right);
    }
  };

  void advance_input(std::size_t index) {
    std::string& key = keys_[index];
    key.clear();
    if (!inputs_[index]->read_next()) return;
    evaluator_.assign_slots(node_.slots, node_.inputs[index].outputs);
    append_sort_keys(key, node_.merge_keys);
    heap_.push_back(index);
    std::ranges::push_heap(heap_, IsLater{keys_});
  }

  std::vector<Operator*> inputs_;
  std::vector<std::string> keys_;  // Of each input's current row.
  std::vector<std::size_t> heap_;  // The inputs whose current row has not been returned.
  std::optional<std::size_t> current_index_;
};

}  // namespace

OperatorPtr make_merge_operator(const AppendNode& node, PlanExecutor& executor) {
  return std::make_unique<MergeAppendOperator>(node, executor);
}

}  // namespace holdfast::sql
