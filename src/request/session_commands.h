#pragma once

#include <string_view>

#include "session/session.h"

namespace holdfast {

struct CommandOutcome {
  std::string_view command_tag;
  // The caller must now commit the transaction, and sends the tag only if that succeeds.
  bool requests_commit = false;
  bool is_chained = false;
};

// Runs, as one step, the session command in `portal`, which it may close.
// Precondition: the command is not SHOW, FETCH or EXECUTE.
CommandOutcome run_session_command(SessionEnvironment& environment, Session& session,
                                   const Portal& portal);

}  // namespace holdfast
