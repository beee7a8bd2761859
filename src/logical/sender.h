#pragma once

#include "logical/pgoutput_writer.h"
#include "logical/stream_messages.h"

namespace holdfast::logical {

// Produces the replies of a START_REPLICATION command, on the session's worker. It holds only what
// a new primary can derive from the SenderState and the WAL. Both functions suspend.
class Sender {
 public:
  explicit Sender(const OutputOptions& options) : writer_(options) {}

  // Applies the client's latest `update`, and returns the next changes. Waits briefly if there are
  // none, so that the client's requests need no timer.
  ChangeBatch read_batch(const SenderState& state, const std::optional<StatusUpdate>& update,
                         StatementTask& task);
  // Appends the messages for that batch, and advances `state` past it.
  void append_messages(std::string& output, ChangeBatch batch, SenderState& state,
                       sql::ExecutionContext& context);

 private:
  PgOutputWriter writer_;
  bool has_reader_ = false;
  bool is_at_end_ = false;
  bool is_keepalive_requested_ = false;
  LogPosition keepalive_position_{};
  std::optional<TimePoint> next_ping_time_;
};

}  // namespace holdfast::logical
