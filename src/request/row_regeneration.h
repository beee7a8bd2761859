#pragma once

// The rows that a request takes from a cursor are not mirrored if a new primary can read them
// again: until the session's next request, its locks or its snapshot keep them unchanged. The
// stream holds a RowRecipe instead. journal/reply-regeneration.md gives the reasoning.

#include <cstdint>
#include <string>
#include <vector>

#include "session/session.h"

namespace holdfast {

// One step of a portal whose query returns the same rows whenever it starts from this position.
struct RepeatableRead {
  std::string portal_name;
  ReadView view;
  sql::QueryState state;  // Before the step.
};

struct RowRecipe {
  RepeatableRead read;
  std::uint64_t row_count;
  std::vector<postgres::Format> formats;
};

// Restores the rows that the session's reply lacks, and changes nothing else. Returns false if the
// query fails or returns other bytes. Suspends.
[[nodiscard]] bool regenerate_rows(SessionEnvironment& environment, Session& session);

}  // namespace holdfast
