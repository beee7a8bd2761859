#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "common/ids.h"
#include "txn/lock_mode.h"

namespace holdfast {

// Finds the holders of table locks. Nearly every transaction holds some, on the same few tables, so
// insertion and removal take constant time.
class TableLockIndex {
 public:
  // Returns the index that erase_holder() needs.
  [[nodiscard]] std::uint32_t insert_holder(TreeId table_id, LockMode mode, SessionId session_id);
  void erase_holder(TreeId table_id, LockMode mode, std::uint32_t holder_index);
  // Visits the holders whose mode conflicts with `mode`, and returns whether `visit` stopped the
  // search by returning true.
  bool find_conflicting_holders(TreeId table_id, LockMode mode,
                                absl::FunctionRef<bool(SessionId)> visit) const;

 private:
  struct ModeHolders {
    std::vector<std::optional<SessionId>> session_ids;
    std::vector<std::uint32_t> free_indexes;
  };
  using TableHolders = std::array<ModeHolders, kLockModeCount>;

  absl::flat_hash_map<TreeId, TableHolders> tables_;
};

}  // namespace holdfast
