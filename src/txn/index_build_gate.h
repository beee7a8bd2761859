#pragma once

// Lets a concurrent index build commit while transactions that write its table stay open.
//
// The build closes a *gate*. Each transaction that holds or gets a write lock on the table
// meanwhile is *marked*. It runs on, but commits only after the build has, and first adds its own
// rows to the new index. So the build needs only the commits that precede the gate. Both are locks,
// and so mirrored.

#include "txn/data_access.h"
#include "txn/index_build_lock.h"

namespace holdfast {

inline constexpr Duration kIndexGateTimeout = std::chrono::milliseconds(100);

// Takes the gate as the session's provisional lock, and waits for the commits that are past it,
// including the prepared branches of a distributed database. Returns false, without the lock, if
// that exceeds `timeout` or a transaction that a client has prepared has written the table.
[[nodiscard]] bool try_close_index_gate(DataAccess& access, IndexBuildId build_id,
                                        Duration timeout);

// A transaction creates this in the step that has handled its last mark, and keeps it until it has
// stored its commit outcome.
class IndexGatePassage {
 public:
  explicit IndexGatePassage(StatementTask& task) HOLDFAST_ON_WRITE_THREAD
      : manager_(task.get_manager()),
        session_id_(task.get_session_id()) {
    manager_.sessions_past_index_gates.insert(session_id_);
  }
  IndexGatePassage(const IndexGatePassage&) = delete;
  IndexGatePassage& operator=(const IndexGatePassage&) = delete;
  ~IndexGatePassage() { manager_.sessions_past_index_gates.erase(session_id_); }

 private:
  TransactionManager& manager_;
  SessionId session_id_;
};

}  // namespace holdfast
