#include "txn/drawn_values.h"

#include <algorithm>

namespace holdfast {

void DrawnValues::add_draw(TreeId counter_id, const Draw& draw) {
  constexpr std::size_t kMaxRunCount = 1024;  // Later values become a gap.
  const auto counter = std::ranges::find(counters_, counter_id, &Counter::id);
  if (counter == counters_.end()) return counters_.push_back({counter_id, {draw}});
  if (Draw& run = counter->runs.back(); run.value == draw.previous_value) {
    run.value = draw.value;
    run.follows_lock |= draw.follows_lock;
  } else if (counter->runs.size() < kMaxRunCount) {
    counter->runs.push_back(draw);
  }
}

std::optional<std::int64_t> DrawnValues::take_value(
    TreeId counter_id, std::optional<std::int64_t> current_value,
    absl::FunctionRef<std::int64_t(std::int64_t)> compute_next) {
  const auto counter = std::ranges::find(counters_, counter_id, &Counter::id);
  if (counter == counters_.end()) return std::nullopt;
  Draw& run = counter->runs[counter->taken_run_count];
  if (run.follows_lock && current_value != run.value) {
    counters_.erase(counter);
    return std::nullopt;
  }
  const std::int64_t value = run.previous_value = compute_next(run.previous_value);
  if (value == run.value && ++counter->taken_run_count == counter->runs.size())
    counters_.erase(counter);
  return value;
}

}  // namespace holdfast
