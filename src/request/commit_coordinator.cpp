#include "request/commit_coordinator.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>

namespace holdfast {
namespace {

SqlError make_standby_timeout_error(Duration timeout) {
  return {.sqlstate = sqlstate::kTransactionRollback,
          .message = "could not commit transaction: no synchronized standby",
          .detail = fmt::format("The transaction was rolled back after waiting {} ms.",
                                std::chrono::ceil<std::chrono::milliseconds>(timeout).count()),
          .hint = "Check the status of the pair, then retry the transaction."};
}

}  // namespace

CommitCoordinator::CommitCoordinator(TransactionManager& transactions,
                                     Duration standby_wait_timeout)
    : transactions_(transactions), standby_wait_timeout_(standby_wait_timeout) {
  transactions.versions.set_publication_observer([this](SessionId session_id) {
    if (const auto waiter = waiters_.find(session_id); waiter != waiters_.end()) {
      waiter->second->notify_all(TaskPriority::kHigh);
    }
  });
}

void CommitCoordinator::set_commits_enabled(bool is_enabled) {
  is_enabled_ = is_enabled;
  for (const auto& [session_id, signal] : waiters_) signal->notify_all();
}

void CommitCoordinator::commit_transaction(Session& session, TimePoint start_time) {
  Signal& signal = session.interrupts.get_signal();
  waiters_[session.id] = &signal;
  const absl::Cleanup unregister = [&] { waiters_.erase(session.id); };

  const TimePoint deadline = start_time + standby_wait_timeout_;
  while (const Transaction* transaction =
             transactions_.versions.get_table().find_transaction(session.id)) {
    if (transaction->is_committing()) {
      signal.wait_for_notification();
      continue;
    }
    session.interrupts.throw_if_raised();
    if (is_enabled_) {
      transactions_.versions.append_commit(session.id);
    } else if (transactions_.scheduler.get_loop().get_time() < deadline) {
      signal.wait_until_deadline(deadline);
    } else {
      throw SqlException(make_standby_timeout_error(standby_wait_timeout_));
    }
  }
}

bool CommitCoordinator::has_pending_commit(SessionId session_id) const {
  const Transaction* transaction = transactions_.versions.get_table().find_transaction(session_id);
  return transaction != nullptr && transaction->is_committing();
}

}  // namespace holdfast
