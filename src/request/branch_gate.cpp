#include "request/branch_gate.h"

#include "distributed/routing_messages.h"

namespace holdfast {
namespace {

// The difference allows for the clock of an earlier primary.
constexpr Duration kMinBranchAge = kVoteTimeout - std::chrono::seconds(1);
constexpr Duration kTickValidity = std::chrono::seconds(1);

}  // namespace

bool BranchGate::is_open(const PreparedTransactionTable& table, WallTime wall_time) const {
  bool has_old_branch = false;
  table.visit_prepared([&](const PreparedTransaction& branch) {
    if (branch.description.coordinator.empty() ||
        wall_time < branch.description.prepare_time + kMinBranchAge)
      return;
    const auto entry = tick_counts_.find(branch.description.global_id);
    has_old_branch |= entry == tick_counts_.end() || entry->second < kMaxTickCount;
  });
  return !has_old_branch;
}

void BranchGate::count_tick(const PreparedTransactionTable& table, EventLoop& loop) {
  std::map<std::string, int> counts;
  table.visit_prepared([&](const PreparedTransaction& branch) {
    const std::string& name = branch.description.global_id;
    counts[name] = std::min(tick_counts_[name] + 1, kMaxTickCount);
  });
  tick_counts_ = std::move(counts);
  const auto end_wall_time =
      std::chrono::time_point_cast<WallTime::duration>(loop.get_wall_time() + kTickValidity);
  open_end_time_ = is_open(table, end_wall_time) ? loop.get_time() + kTickValidity : TimePoint{};
}

// A young branch keeps its ticks for a pause of this process after the answer.
void BranchGate::exempt_branch(const PreparedTransactionTable& table, const std::string& name,
                               WallTime wall_time) {
  const PreparedTransaction* branch = table.find_by_global_id(name);
  if (branch != nullptr && wall_time >= branch->description.prepare_time + kMinBranchAge)
    tick_counts_[name] = kMaxTickCount;
}

void BranchGate::reset_ticks() {
  tick_counts_.clear();
  open_end_time_ = TimePoint{};
}

}  // namespace holdfast
