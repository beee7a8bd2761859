#pragma once

#include "common/sql_error.h"

namespace holdfast {

// No driver makes up a code of class 40 for a closed socket, as they do in the classes 08 and 57.
inline SqlError make_lost_session_error() {
  return {.sqlstate = sqlstate::kSessionLost,
          .message = "session does not exist",
          .detail =
              "It was closed, or both nodes of the pair lost their memory. Its open "
              "transaction was rolled back.",
          .hint = "Reconnect, and repeat the transaction."};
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
