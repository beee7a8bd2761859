#include "sql/executor/spill_policy.h"

#include <algorithm>
#include <bit>

namespace holdfast::sql {

std::size_t SpillPolicy::read_work_size(const ExecutionContext& context) {
  // Leaves room for several operators, and for the growth of a full hash table's entries.
  const std::size_t max_size = std::max<std::size_t>(context.memory_limit / 8, kMinMemorySetting);
  return std::min<std::size_t>(
      parse_memory_setting(context.session.get_setting("work_mem").value_or("")).value_or(max_size),
      max_size);
}

std::size_t SpillPolicy::get_segment_size(const ExecutionContext& context) {
  constexpr std::size_t kSegmentsPerWorkSize = 128;
  constexpr std::size_t kMinSegmentSize = std::size_t{4} << 10;
  constexpr std::size_t kMaxSegmentSize = std::size_t{256} << 10;
  const std::size_t work_size = is_memory_short_
                                    ? std::min(get_work_size(context), kMinEarlySpillSize)
                                    : get_work_size(context);
  return std::clamp(std::bit_floor(work_size / kSegmentsPerWorkSize), kMinSegmentSize,
                    kMaxSegmentSize);
}

void SpillPolicy::observe_growth(std::size_t charged_size, const ExecutionContext& context) {
  if (charged_size < kMinEarlySpillSize) return;
  const MemoryBudget& budget = context.access.get_memory_budget();
  is_memory_short_ = charged_size > context.memory_limit / 4 * 3 ||
                     budget.get_used_size() > budget.get_limit() / 4 * 3;
}

}  // namespace holdfast::sql
