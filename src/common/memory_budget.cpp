#include "common/memory_budget.h"

#include <fmt/core.h>

#include "common/sql_error.h"

namespace holdfast {

void MemoryBudget::check_growth(std::string_view consumer_name, std::size_t consumer_size) const {
  const std::size_t used_size = get_used_size();
  if (used_size <= (consumer_size > kSmallConsumerSize ? limit_ - limit_ / 8 : limit_)) return;
  throw SqlException(
      {.sqlstate = sqlstate::kOutOfMemory,
       .message = "out of memory: the node's memory budget is exhausted",
       .detail = fmt::format("This {} needs {} bytes, and all sessions together {}; "
                             "total_memory_limit is {}, of which an eighth is kept for small "
                             "transactions.",
                             consumer_name, consumer_size, used_size, limit_),
       .hint = "Retry later, end long transactions, or close cursors and prepared statements."});
}

}  // namespace holdfast
