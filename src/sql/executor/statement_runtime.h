#pragma once

#include <cstddef>

#include "sql/execution_context.h"

namespace holdfast::sql {

// What the parts of one running statement share: its context and its memory account. A cached
// executor is reused by giving its runtime the next statement's context.
class StatementRuntime {
 public:
  explicit StatementRuntime(ExecutionContext& context) : context_(&context) {}
  StatementRuntime(const StatementRuntime&) = delete;
  StatementRuntime& operator=(const StatementRuntime&) = delete;

  // Precondition: all buffers of the previous statement are cleared.
  void set_context(ExecutionContext& context) {
    context_ = &context;
    charged_size_ = 0;
  }

  [[nodiscard]] ExecutionContext& get_context() const { return *context_; }
  [[nodiscard]] DataAccess& get_access() const { return context_->access; }
  [[nodiscard]] ConcurrencyMode get_concurrency_mode() const { return context_->concurrency_mode; }
  void check_interrupts() const { context_->access.check_interrupts(); }

  // Throws 53200 if the total would exceed ExecutionContext::memory_limit.
  void charge_memory(std::size_t size) {
    charged_size_ += size;
    if (charged_size_ > context_->memory_limit) throw_memory_limit_error();
  }
  void release_memory(std::size_t size) { charged_size_ -= size; }

 private:
  [[noreturn]] void throw_memory_limit_error() const;

  ExecutionContext* context_;
  std::size_t charged_size_ = 0;
};

}  // namespace holdfast::sql
