#include "common/memory_budget.h"

#include <fmt/core.h>

#include "common/heap_limit.h"
#include "common/large_strings.h"
#include "common/sql_error.h"

namespace holdfast {
namespace {

constexpr std::ptrdiff_t kMaxThreadCounterSize = std::ptrdiff_t{64} << 10;

std::size_t get_thread_number() {
  static std::atomic<std::size_t> thread_count = 0;
  thread_local const std::size_t number = thread_count++;
  return number;
}

}  // namespace

std::size_t MemoryBudget::get_used_size() const {
  const Counter& counter = thread_counters_[get_thread_number() % kThreadCounterCount];
  return std::max<std::ptrdiff_t>(total_.size + counter.size, 0);
}

void MemoryBudget::add_size(std::ptrdiff_t size) {
  Counter& counter = thread_counters_[get_thread_number() % kThreadCounterCount];
  const std::ptrdiff_t counter_size = counter.size += size;
  if (std::abs(counter_size) >= kMaxThreadCounterSize) total_.size += counter.size.exchange(0);
}

void MemoryBudget::check_growth(std::string_view consumer_name, std::size_t consumer_size) const {
  const bool is_large = consumer_size > kSmallConsumerSize;
  if (is_large) check_heap_bound(consumer_name, consumer_size);
  check_used_size(consumer_name, consumer_size, is_large ? limit_ - limit_ / 8 : limit_);
}

void MemoryBudget::check_reply_growth(std::size_t reply_size) const {
  if (reply_size <= kSmallReplySize) return;
  check_heap_bound("reply", reply_size);
  check_used_size("reply", reply_size, limit_ - limit_ / (needs_fragments(reply_size) ? 8 : 16));
}

void MemoryBudget::check_used_size(std::string_view consumer_name, std::size_t consumer_size,
                                   std::size_t max_used_size) const {
  const std::size_t used_size = get_used_size();
  if (used_size <= max_used_size) return;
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
