#pragma once

#include <string_view>

#include "txn/lock_index.h"
#include "txn/statement_task.h"

namespace holdfast {

// Lets SKIP LOCKED pass over a row before it reads the row's versions. For ascending keys it walks
// along the held locks, instead of searching them for each key. For the write thread.
class HeldKeyProbe {
 public:
  HeldKeyProbe(StatementTask& task, TreeId tree_id, LockMode mode) HOLDFAST_ON_WRITE_THREAD
      : locks_(task.get_manager().locks.get_state()),
        session_id_(task.get_session_id()),
        cursor_(tree_id, mode) {}

  // Returns true only if a request for `key` with kNoWait would fail. It may miss such a key, as
  // when a range or a queued request covers it. Never suspends.
  [[nodiscard]] bool is_held_by_other(std::string_view key) {
    return locks_.has_running_key_holder(session_id_, cursor_, key);
  }

 private:
  const LockState& locks_;
  SessionId session_id_;
  LockIndex::PointCursor cursor_;
};

}  // namespace holdfast
