#pragma once

#include <memory>
#include <string>

#include "txn/lock_claims.h"
#include "txn/snapshot_log.h"
#include "txn/worker_link.h"

namespace holdfast {

class ListRecording;

// Ends the recording of a write list, after which the statement runs again in a call. It is no
// std::exception, so that no handler of SQL errors catches it.
struct WriteListAbandoned {};

// A worker's access to the transaction of one session. Functions do not suspend unless stated.
class TransactionHandle {
 public:
  // `is_inherited`: an earlier primary may have left the session with writes or locks.
  TransactionHandle(WorkerLink& link, SessionId session_id, bool is_inherited);

  // Runs `function` as a WorkerLink::Call, and rethrows its SqlException. Suspends.
  void call_write_thread(absl::FunctionRef<void(Interrupts&)> function);
  // Returns whether the write thread has applied `list`, and if that commits, published it. A
  // pending interrupt refuses it, and stays pending. Suspends.
  [[nodiscard]] bool submit_list(const WriteList& list);
  // Interrupts the running statement, on whichever thread it is.
  void raise_error(const SqlError& error);

  // These are effects: see WorkerLink::post_effect(), and TransactionManager for their meaning.
  void roll_back_transaction();
  void roll_back_to_savepoint(WriteId first_write_id, SavepointNumber number);
  void reserve_writes(WriteId first_write_id);
  void post_effect(absl::AnyInvocable<void(TransactionManager&, SessionId)> effect);
  // Follows every step. Also rolls back the reserved writes, unless `keeps_reservations`.
  void finish_step(bool keeps_reservations);
  // Suspends until reads on the worker see the session's effects.
  void wait_for_effects();
  [[nodiscard]] bool has_pending_effects() const {
    return last_effect_number_ > link_.get_view().applied_effect_count;
  }

  // The list that the running statement is recording, or null.
  [[nodiscard]] WriteList* find_write_list() const { return write_list_; }
  // Precondition: there is one.
  [[nodiscard]] ListRecording& get_recording() const { return *recording_; }
  void set_write_list(WriteList* list, ListRecording* recording) {
    write_list_ = list;
    recording_ = recording;
  }
  // Throws WriteListAbandoned if there is one.
  void abandon_write_list() const {
    if (write_list_ != nullptr) throw WriteListAbandoned{};
  }

  // Some of the transaction's locks are remembered, so that a repeated request needs no call.
  [[nodiscard]] bool is_lock_remembered(const LockRequest& request) const;
  void remember_lock(const LockRequest& request);
  void forget_locks() { remembered_locks_.clear(); }

  // That of the unfinished step. A call to the write thread may use it too.
  [[nodiscard]] SnapshotLog& get_snapshot_log() { return snapshot_log_; }
  // These two likewise. Only a restart has claims. finish_step() releases its unclaimed locks.
  void start_lock_claims() { lock_claims_ = std::make_unique<LockClaims>(); }
  [[nodiscard]] LockClaims* find_lock_claims() const { return lock_claims_.get(); }

  [[nodiscard]] TransactionSummary get_summary() const {
    return link_.has_thread() ? summary_ : summarize_transaction(link_.get_manager(), session_id_);
  }
  [[nodiscard]] WriteId get_next_write_id() const {
    return link_.has_thread() ? summary_.next_write_id
                              : link_.get_manager().versions.get_next_write_id();
  }
  [[nodiscard]] WorkerLink& get_link() const { return link_; }
  [[nodiscard]] SessionId get_session_id() const { return session_id_; }
  // Those of the worker's task.
  [[nodiscard]] Interrupts& get_interrupts() { return interrupts_; }

 private:
  WorkerLink& link_;
  SessionId session_id_;
  Interrupts interrupts_;
  TransactionSummary summary_;
  const WorkerLink::Call* call_ = nullptr;
  WriteList* write_list_ = nullptr;
  ListRecording* recording_ = nullptr;
  std::uint64_t last_effect_number_ = 0;
  std::string remembered_locks_;
  SnapshotLog snapshot_log_;
  std::unique_ptr<LockClaims> lock_claims_;
};

}  // namespace holdfast
