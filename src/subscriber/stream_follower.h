#pragma once

#include "subscriber/change_applier.h"
#include "subscriber/worker_context.h"

namespace holdfast::subscriber {

// What the failed attempts have shown about the remote transactions before each position.
struct RetryPositions {
  LogPosition isolation_end{};  // Each gets a local transaction of its own.
  LogPosition ordered_end{};    // Their changes keep their order.
};

// Applies a publisher's stream through a local session, and confirms what has committed there. It
// prepares each request while the previous one runs.
class StreamFollower {
 public:
  using Clock = std::chrono::steady_clock;

  // `position` is the stored progress, from which `connection` is streaming.
  StreamFollower(const WorkerContext& context, PublisherConnection& connection,
                 LocalSession& session, LogPosition position, RetryPositions retry);

  // Returns at the first commit after `end_time`. Throws SqlException.
  void follow_stream(Clock::time_point end_time);
  // After an exception: the positions that let the transactions before the cause commit.
  [[nodiscard]] RetryPositions get_next_retry() const {
    return {std::max(retry_.isolation_end, get_successor(last_commit_position_)),
            retry_.ordered_end};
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
  RetryPositions retry_;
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
