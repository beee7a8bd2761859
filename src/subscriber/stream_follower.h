#pragma once

#include "subscriber/change_applier.h"
#include "subscriber/worker_context.h"

namespace holdfast::subscriber {

// Applies a publisher's stream through a local session, and confirms what has committed there. It
// prepares each request while the previous one runs.
class StreamFollower {
 public:
  using Clock = std::chrono::steady_clock;

  // `position` is the stored progress, from which `connection` is streaming. Each remote
  // transaction that commits before `isolation_end` gets a local one of its own.
  StreamFollower(const WorkerContext& context, PublisherConnection& connection,
                 LocalSession& session, LogPosition position, LogPosition isolation_end);

  // Returns at the first commit after `end_time`. Throws SqlException.
  void follow_stream(Clock::time_point end_time);
  // After an exception: the `isolation_end` that lets the transactions before the cause commit.
  [[nodiscard]] LogPosition get_next_isolation_end() const {
    return std::max(isolation_end_, get_successor(last_commit_position_));
  }

 private:
  void handle_message(std::string_view body);
  [[nodiscard]] bool is_commit_due(bool is_idle, Clock::time_point now) const;
  void commit_changes();
  void send_request();
  void finish_request();
  void send_status();
  LocalTable read_table(const sql::QualifiedName& name);

  const WorkerContext& context_;
  PublisherConnection& connection_;
  LocalSession& session_;
  ChangeApplier applier_;
  LogPosition isolation_end_;
  LogPosition last_commit_position_{};  // Of the last remote transaction that has begun.
  LogPosition requested_position_;      // The progress once the last request has succeeded.
  LogPosition committed_position_;
  bool has_sent_changes_ = false;      // Of the open local transaction.
  bool is_calling_publisher_ = false;  // An exception leaves it set.
  std::optional<WallTime> message_send_time_;
  LocalTables tables_;
  Clock::time_point tables_time_;
  Clock::time_point commit_time_;
  Clock::time_point status_time_;
  Clock::time_point receipt_time_ = Clock::now();
};

}  // namespace holdfast::subscriber
