#pragma once

// The primary's side of PREPARE TRANSACTION, COMMIT PREPARED and ROLLBACK PREPARED.
//
// Each command attaches an action to the session's transaction, which then commits as any other
// does. The action takes effect when that commit is published, and a rollback of the session's
// transaction cancels it. A step may repeat each of these calls after a takeover. All are for the
// write thread.

#include <absl/functional/function_ref.h>

#include <string_view>

#include "txn/transaction_manager.h"

namespace holdfast {

// Makes the session's commit prepare its transaction instead of publishing it. Throws 22023 if the
// global id is too long, 42710 if it is in use, and 53200 beyond kMaxPreparedCount transactions.
// Without a coordinator, throws 53100 if a disk has been exhausted since before `transaction_time`.
void start_prepare(TransactionManager& manager, SessionId session_id,
                   PreparedDescription description, WallTime transaction_time);

// Logs the locks of a transaction that start_prepare() was called for, and has no effect on any
// other. Must follow its last lock request. Suspends. Throws 0A000 if the session also holds one of
// them in session scope.
void log_prepared_locks(TransactionManager& manager, SessionId session_id, Interrupts& interrupts);

// Makes the session's commit end the prepared transaction `global_id` with `decision`. Throws 42704
// if there is none, 55000 if another session is ending it, and 42501 unless `is_permitted(owner)`.
void start_decision(TransactionManager& manager, SessionId session_id, std::string_view global_id,
                    Decision decision, absl::FunctionRef<bool(TreeId owner_id)> is_permitted);

// Grants the logged locks of all prepared transactions after a recovery, in a task that yields.
// Until it has finished, no session may open and no image round may start.
class PreparedLockRestorer {
 public:
  explicit PreparedLockRestorer(TransactionManager& manager)
      : manager_(manager), finished_(manager.scheduler) {}

  void start_restoring();
  // Returns at once unless start_restoring() was called.
  void wait_until_finished() {
    finished_.wait_until([this] { return !is_restoring_; });
  }

 private:
  void restore_locks();

  TransactionManager& manager_;
  bool is_restoring_ = false;
  Signal finished_;
  Task task_;
};

}  // namespace holdfast
