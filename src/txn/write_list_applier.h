#pragma once

// The write thread's side of write lists. No function suspends unless stated.

#include <absl/functional/any_invocable.h>

#include <span>

#include "txn/write_list.h"

namespace holdfast {

// Commits the transaction of a list whose header names it.
class ListCommitter {
 public:
  // Receives true once the transaction has ended, or false if its commit record was voided.
  using Completion = absl::AnyInvocable<void(bool is_published)>;

  virtual ~ListCommitter() = default;

  // Returns whether the commit needs nothing but the list's writes and a commit record.
  [[nodiscard]] virtual bool can_commit_list(SessionId session_id) const = 0;
  // Appends that record. Precondition: the list has just been applied.
  virtual void commit_list(SessionId session_id, Completion completion) = 0;
  // Drops the completions of all workers, which have stopped.
  virtual void cancel_list_commits() = 0;
};

// Applies `list` and returns true if its statement, run now, would wait for nothing and get the
// same results. Otherwise the list is *refused*: it leaves no lock and no write.
[[nodiscard]] bool apply_write_list(TransactionManager& manager, const WriteList& list);

// Suspends until the stream has capacity, and reads the absent leaves that `list` writes. For a
// task.
void prepare_long_list(TransactionManager& manager, const WriteList& list);

// Starts the cache misses of the leading `lists`, and returns how many it has covered, at least
// one.
std::size_t prefetch_for_lists(const TransactionManager& manager,
                               std::span<const WriteList* const> lists);

}  // namespace holdfast
