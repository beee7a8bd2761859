#include "sql/executor/statement_runtime.h"

#include <fmt/format.h>

namespace holdfast::sql {

void StatementRuntime::charge_memory(std::size_t size) {
  charge_.set_size(charge_.get_size() + size);
  if (is_repetition_) return;
  spill_policy_.observe_growth(charge_.get_size(), *context_);
  if (charge_.get_size() > context_->memory_limit) {
    throw SqlException(
        {.sqlstate = sqlstate::kOutOfMemory,
         .message = "statement exceeds its memory limit",
         .detail = fmt::format("Its sorts, hash tables, buffers and values need more than "
                               "statement_memory_limit, which is {} bytes.",
                               context_->memory_limit),
         .hint = "Process fewer rows in one statement, or add an index that provides the order."});
  }
  charge_.check_growth("statement");
}

void StatementRuntime::charge_large_value(const Value& value) {
  // A function may return its argument, which is charged already or is not this statement's.
  if (value.is_shared()) return;
  // The search takes time in proportion to the bytes charged since the previous one.
  constexpr std::size_t kSizePerSearchedValue = 256;
  new_value_size_ += value.get_heap_size();
  if (new_value_size_ >= charged_values_.size() * kSizePerSearchedValue) {
    new_value_size_ = 0;
    std::erase_if(charged_values_, [this](const Value& charged_value) {
      if (charged_value.is_shared()) return false;
      release_memory(charged_value.get_heap_size());
      return true;
    });
  }
  charged_values_.push_back(value);
  charge_memory(value.get_heap_size());
  check_interrupts();
}

}  // namespace holdfast::sql
