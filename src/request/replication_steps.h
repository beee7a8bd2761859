#pragma once

#include "logical/replication_command.h"
#include "logical/stream_messages.h"
#include "session/session.h"

namespace holdfast {

// The steps of a connection with replication=database. After START_REPLICATION, each request is one
// step: it has the client's messages since the last one, and its reply has the next changes.
class ReplicationSteps {
 public:
  ReplicationSteps(SessionEnvironment& environment, Session& session)
      : environment_(environment), session_(session), output_(session.reply.get_output()) {}

  // Returns false if the Query `text` is SQL. Unless the session is then streaming, the caller of
  // these two sends ReadyForQuery.
  bool run_command(std::string_view text);
  // Removes the messages that it has handled from `input`.
  void continue_stream(std::string_view& input);
  // Also follows an error.
  void end_stream();

 private:
  void execute_command(const logical::IdentifySystem& command);
  void execute_command(const logical::CreateSlot& command);
  void execute_command(const logical::DropSlot& command);
  void execute_command(const logical::StartReplication& command);
  void confirm_last_update(const logical::StatusUpdate& update);

  SessionEnvironment& environment_;
  Session& session_;
  std::string& output_;
};

}  // namespace holdfast
