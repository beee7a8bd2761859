#include "sql/executor/statement_runtime.h"

#include <fmt/format.h>

namespace holdfast::sql {

void StatementRuntime::throw_memory_limit_error() const {
  throw SqlException(
      {.sqlstate = sqlstate::kOutOfMemory,
       .message = "statement exceeds its memory limit",
       .detail = fmt::format("Its sorts, hash tables and buffers need more than {} bytes.",
                             context_->memory_limit),
       .hint = "Process fewer rows in one statement, or add an index that provides the order."});
}

}  // namespace holdfast::sql
