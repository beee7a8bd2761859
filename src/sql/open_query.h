#pragma once

// What a session keeps of a SELECT that returns its rows in several steps. An OpenQuery, its latest
// QueryState and the segments which that names suffice to continue on any node of the pair.

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "common/encoding.h"

namespace holdfast::sql {

class PlanExecutor;

using SharedBytes = std::shared_ptr<const std::string>;

// The part that never changes. Later DDL and settings do not affect it.
struct OpenQuery {
  SharedBytes plan;      // From encode_plan(). Queries with the same cached plan share it.
  std::string literals;  // The values of StatementPlan::literal_types, in the storage encoding.
};

// Names one segment of one RowStore (executor/row_store.h) of a query.
struct SegmentId {
  std::uint64_t store_id = 0;
  std::uint64_t index = 0;

  friend auto operator<=>(const SegmentId&, const SegmentId&) = default;
};

struct SegmentRange {
  std::uint64_t store_id = 0;
  std::uint64_t begin_index = 0;
  std::uint64_t end_index = 0;
  std::uint64_t byte_count = 0;
};

// The position of a query that has spilled. Its temporary file is not mirrored, so another node
// computes the rows since the last saved state again, and skips them.
struct ReplayPosition {
  std::uint64_t row_count = 0;
  std::uint64_t last_row_checksum = 0;
  std::uint64_t work_size = 0;  // See SpillPolicy.
};

// The part that each step replaces.
struct QueryState {
  std::string operator_state;                // Empty before the first step.
  std::vector<SegmentRange> segment_ranges;  // The query's other segments are no longer needed.
  ReplayPosition replay;                     // Relative to those two.
  // An executor that is in this state. It only saves the time to load large buffers again, so it
  // may be dropped at any time. A step takes it out before it changes it.
  Transient<std::shared_ptr<PlanExecutor>> executor;

  [[nodiscard]] bool has_started() const { return !operator_state.empty(); }
};

// Keeps the segments of one query. Its functions may suspend, and run on either thread.
class SegmentStorage {
 public:
  virtual ~SegmentStorage() = default;

  // Replaces a segment that an unfinished step has written. Throws 53200.
  virtual void write_segment(SegmentId id, SharedBytes bytes) = 0;
  // Returns the segments of all `ranges`, in order.
  virtual std::vector<SharedBytes> read_segments(std::span<const SegmentRange> ranges) = 0;
};

struct PauseOptions {
  SegmentStorage* storage = nullptr;  // Null: the statement runs to its end.
  // The client has asked for a number of rows. It may run other statements before it fetches the
  // rest, or never fetch them.
  bool has_row_limit = false;
};

}  // namespace holdfast::sql
