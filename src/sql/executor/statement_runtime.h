#pragma once

#include <cstddef>
#include <vector>

#include "sql/execution_context.h"
#include "sql/executor/spill_file.h"
#include "sql/executor/spill_policy.h"
#include "sql/types/value.h"

namespace holdfast::sql {

// What the parts of one running statement share: its context, its memory account and its temporary
// file. A cached executor is reused by giving its runtime the next statement's context.
class StatementRuntime {
 public:
  explicit StatementRuntime(ExecutionContext& context)
      : context_(&context), charge_(context.access.get_memory_budget()) {}
  StatementRuntime(const StatementRuntime&) = delete;
  StatementRuntime& operator=(const StatementRuntime&) = delete;

  // Precondition: release_all_memory() followed the previous statement, or this one continues it.
  void set_context(ExecutionContext& context, bool is_repetition) {
    context_ = &context;
    is_repetition_ = is_repetition;
    if (get_concurrency_mode() == ConcurrencyMode::kTwoPhaseLocking)
      get_access().get_reader().release_snapshot();
  }

  // For a runtime that reads no rows.
  void replace_context(ExecutionContext& context) { context_ = &context; }

  [[nodiscard]] ExecutionContext& get_context() const { return *context_; }
  [[nodiscard]] DataAccess& get_access() const { return context_->access; }
  [[nodiscard]] ConcurrencyMode get_concurrency_mode() const { return context_->concurrency_mode; }
  // See StepOptions.
  [[nodiscard]] bool is_repetition() const { return is_repetition_; }
  void check_interrupts() const { context_->access.check_interrupts(); }

  // Throws 53200 past ExecutionContext::memory_limit or the node's budget, except in a repetition.
  void charge_memory(std::size_t size);
  void release_memory(std::size_t size) { charge_.set_size(charge_.get_size() - size); }
  [[nodiscard]] std::size_t get_charged_size() const { return charge_.get_size(); }

  [[nodiscard]] SpillPolicy& get_spill_policy() { return spill_policy_; }
  [[nodiscard]] bool is_buffer_full(std::size_t size) {
    return spill_policy_.is_buffer_full(size, *context_);
  }
  [[nodiscard]] bool is_hash_table_full(std::size_t size) {
    return spill_policy_.is_hash_table_full(size, *context_);
  }
  [[nodiscard]] SpillFile& open_spill_file() {
    if (spill_file_ == nullptr) spill_file_ = std::make_unique<SpillFile>(get_access());
    return *spill_file_;
  }
  // If so, the operators cannot save their state any more.
  [[nodiscard]] bool has_spilled() const { return spill_file_ != nullptr; }

  // Charges a computed value for as long as the statement has a copy of it, unless it is small.
  void charge_value(const Value& value) {
    if (value.get_heap_size() >= kMinChargedValueSize) [[unlikely]] {
      charge_large_value(value);
    }
  }
  // Ends all charges. Precondition: the statement's buffers are cleared.
  void release_all_memory() {
    charged_values_.clear();
    new_value_size_ = 0;
    charge_.set_size(0);
    spill_file_.reset();
    spill_policy_ = {};
  }

 private:
  static constexpr std::size_t kMinChargedValueSize = 4096;

  void charge_large_value(const Value& value);

  ExecutionContext* context_;
  MemoryCharge charge_;
  SpillPolicy spill_policy_;
  std::unique_ptr<SpillFile> spill_file_;
  std::vector<Value> charged_values_;
  std::size_t new_value_size_ = 0;  // Since the last search for unused ones.
  bool is_repetition_ = false;
};

}  // namespace holdfast::sql
