#include "txn/table_lock_index.h"

#include <algorithm>
#include <bit>

namespace holdfast {
namespace {

// Tables without a holder are kept for reuse up to this count, so that dropped ones do not
// accumulate.
constexpr std::size_t kMaxRetainedTableCount = 256;

}  // namespace

std::uint32_t TableLockIndex::insert_holder(TreeId table_id, LockMode mode, SessionId session_id) {
  ModeHolders& holders = tables_[table_id][to_integer(mode)];
  if (holders.free_indexes.empty()) {
    holders.session_ids.emplace_back(session_id);
    return static_cast<std::uint32_t>(holders.session_ids.size() - 1);
  }
  const std::uint32_t holder_index = holders.free_indexes.back();
  holders.free_indexes.pop_back();
  holders.session_ids[holder_index] = session_id;
  return holder_index;
}

void TableLockIndex::erase_holder(TreeId table_id, LockMode mode, std::uint32_t holder_index) {
  const auto table = tables_.find(table_id);
  ModeHolders& holders = table->second[to_integer(mode)];
  holders.session_ids[holder_index].reset();
  holders.free_indexes.push_back(holder_index);
  if (holders.free_indexes.size() < holders.session_ids.size()) return;
  holders.session_ids.clear();
  holders.free_indexes.clear();
  const auto is_empty = [](const ModeHolders& other) { return other.session_ids.empty(); };
  if (tables_.size() > kMaxRetainedTableCount && std::ranges::all_of(table->second, is_empty)) {
    tables_.erase(table);
  }
}

bool TableLockIndex::find_conflicting_holders(TreeId table_id, LockMode mode,
                                              absl::FunctionRef<bool(SessionId)> visit) const {
  const auto table = tables_.find(table_id);
  if (table == tables_.end()) return false;
  for (unsigned mask = get_conflict_mask(mode); mask != 0; mask &= mask - 1) {
    for (const auto& session_id : table->second[std::countr_zero(mask)].session_ids) {
      if (session_id && visit(*session_id)) return true;
    }
  }
  return false;
}

}  // namespace holdfast
