#pragma once

// The rows that a request takes from a cursor are not mirrored if a new primary can read them
// again: until the session's next request, its locks or its snapshot keep them unchanged. The
// stream holds a RowRecipe instead. journal/reply-regeneration.md gives the reasoning.
//
// The same holds for a large result of an autocommit query. Its snapshot stays pinned until the
// next request. If none follows soon, the rows are mirrored after all.

#include <cstdint>
#include <string>
#include <vector>

#include "session/session.h"

namespace holdfast {

// Replaces the portal of a query whose transaction ends with its request.
struct SoleQuery {
  std::string plan;  // These two are those of the sql::OpenQuery.
  std::string literals;
  std::string parameters;
  Transient<std::shared_ptr<Snapshot>> snapshot_pin;
};

// One step of a portal whose query returns the same rows whenever it starts from this position.
struct RepeatableRead {
  std::string portal_name;
  ReadView view;
  sql::QueryState state;  // Before the step.
  std::optional<SoleQuery> sole_query;
};

struct RowRecipe {
  RepeatableRead read;
  std::uint64_t row_count;
  std::vector<postgres::Format> formats;
};

// Returns nothing unless the commit and the rollback of the implicit transaction would leave the
// session in the same state.
// Precondition: the snapshot of `view` is pinned.
[[nodiscard]] std::optional<RepeatableRead> make_sole_read(Session& session, const ReadView& view,
                                                           const sql::OpenQuery& query,
                                                           const std::string& parameters);

// Restores the rows that the session's reply lacks, and changes nothing else. Returns false if the
// query fails or returns other bytes. Suspends.
[[nodiscard]] bool regenerate_rows(SessionEnvironment& environment, Session& session);

// Returns the reply with which an autocommit query fails if regenerate_rows() has returned false.
[[nodiscard]] std::string make_failed_scan_reply(const ReplyBuffer& reply);

}  // namespace holdfast
