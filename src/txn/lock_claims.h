#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "txn/lock_request.h"

namespace holdfast {

struct TransactionManager;

// The keys that the restart of a step has locked or written. Its routines may take another path
// than those of an earlier attempt, whose other locks are then *unclaimed*. No result depends on
// these, but the restart holds them out of order.
//
// Invariant: each lock group from the first routine's on belongs to the unfinished step.
// The object belongs to the thread that runs the step. No function suspends.
class LockClaims {
 public:
  void add_key(TreeId space, std::string_view key);
  void add_routine_group(SavepointNumber number);

  // These two enclose a subtransaction that fails.
  [[nodiscard]] std::size_t get_count() const { return key_hashes_.size(); }
  void roll_back_to(std::size_t count) { key_hashes_.resize(count); }

  // False before the first routine, and if the step has too many keys.
  [[nodiscard]] bool can_release_locks() const { return first_number_ && !has_overflowed_; }
  // Write thread. Releases the session's unclaimed row and advisory locks, and the keys of its
  // reserved writes. Precondition: can_release_locks().
  void release_unclaimed_locks(TransactionManager& manager, SessionId session_id) const;

 private:
  std::vector<std::uint64_t> key_hashes_;
  std::optional<SavepointNumber> first_number_;
  bool has_overflowed_ = false;
};

}  // namespace holdfast
