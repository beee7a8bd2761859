#pragma once

#include "common/sql_error.h"

namespace holdfast {

// Its SQLSTATE is outside class 08, which drivers give to any closed socket.
inline SqlError make_lost_session_error() {
  return {.sqlstate = sqlstate::kCrashShutdown,
          .message = "session does not exist",
          .detail =
              "It was closed, or both nodes of the pair lost their memory. Its open "
              "transaction was rolled back.",
          .hint = "Connect again."};
}

// Replaces that error if the request has committed, because a driver reports the error for the
// whole request.
inline SqlError make_lost_session_after_commit_error() {
  return {.sqlstate = sqlstate::kTransactionResolutionUnknown,
          .message = "session ended after a commit",
          .detail =
              "Each of its commits was reported before this error. Nothing after the last one has "
              "committed.",
          .hint = "Reconnect, and do not repeat the committed transactions."};
}

}  // namespace holdfast
