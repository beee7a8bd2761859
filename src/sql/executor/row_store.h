#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/executor/statement_runtime.h"
#include "sql/open_query.h"

namespace holdfast::sql {

class OperatorState;

struct KeyedRow {
  std::string_view key;
  std::string_view row;
};

// An append-only sequence of encoded rows, in segments of up to 256 KiB or one row. Every row that
// outlasts a pause is in a RowStore.
//
// Only the last segment, the tail, grows. A pause seals it, and writes each segment that no earlier
// pause has written to the query's SegmentStorage. The two then share its bytes, which count
// toward the session's memory instead of the statement's.
class RowStore {
 public:
  // Stays valid while rows are appended, and across pauses.
  struct Position {
    std::uint64_t segment_index = 0;
    std::uint64_t offset = 0;
  };

  // When sealed segments move to the SpillFile. Unless that is never, a row is valid only until the
  // next call, and reading may suspend.
  enum class Spilling : std::uint8_t { kNever, kWhenFull, kAlways };

  explicit RowStore(StatementRuntime& runtime, Spilling spilling = Spilling::kNever)
      : runtime_(&runtime), spilling_(spilling) {}

  [[nodiscard]] bool is_empty() const { return tail_size_ == 0 && segments_.empty(); }
  [[nodiscard]] Position get_end_position() const { return {segments_.size(), tail_size_}; }
  // Appends the concatenation of the arguments. The result, like that of read_row(), is valid until
  // the row is discarded.
  std::string_view append_row(std::string_view bytes, std::string_view suffix = {});
  // Returns the row at `position` and advances that, or returns nothing at the end.
  [[nodiscard]] std::optional<std::string_view> read_row(Position& position) const;
  // Returns whether the row at `position` is in the segment of the previous one, which then stays
  // valid when it is read. Precondition: the store has no tail, and read_row() has set `position`.
  [[nodiscard]] bool continues_segment(Position position) const {
    return position.offset < load_segment(position.segment_index).size();
  }
  void append_keyed_row(KeyedRow row);
  [[nodiscard]] std::optional<KeyedRow> read_keyed_row(Position& position) const;
  // For Spilling::kAlways. Frees the memory of the tail.
  void finish_appending();
  // Frees the segments before `position`. Precondition: a pause has written them.
  void discard_rows_before(Position position);
  // May suspend. Keeps a small tail, so a small execution of a cached plan does not allocate.
  void clear() {
    if (!is_empty()) discard_all_rows();
  }

  // Precondition for loading: the store is empty.
  void serialize_rows(OperatorState& state);
  // Lets a pause fill the store without keeping its bytes in the statement's memory.
  void write_sealed_segments(OperatorState& state);

 private:
  struct SpilledSegments {
    std::vector<SpillExtent> extents;  // Of the first segments.
    // The segments that were read last, with their indexes. The most recent is first.
    std::vector<std::pair<std::uint64_t, SharedBytes>> cache;
  };

  // Returns where the `size` bytes of a new row belong.
  char* allocate_row(std::uint64_t size);
  [[nodiscard]] const std::string& load_segment(std::uint64_t index) const;
  void spill_sealed_segments();
  void seal_tail();
  void start_tail(std::size_t minimum_size);
  [[nodiscard]] std::size_t get_tail_charge() const;
  void discard_all_rows();

  StatementRuntime* runtime_;
  Spilling spilling_;
  std::unique_ptr<SpilledSegments> spilled_;
  std::vector<SharedBytes> segments_;  // The sealed ones. Null once discarded or spilled.
  std::string tail_;                   // Its first `tail_size_` bytes hold rows.
  std::size_t tail_size_ = 0;
  SegmentRange written_range_;        // `store_id` is 0 until a segment is written.
  std::size_t unwritten_charge_ = 0;  // For the sealed segments after that range.
};

// Rows that a pause computes in advance, and that later steps read once.
class RowQueue {
 public:
  explicit RowQueue(StatementRuntime& runtime) : store_(runtime) {}

  [[nodiscard]] bool is_empty() const { return row_count_ == 0; }
  // `state` is that of the pause.
  void push_row(std::string_view row, OperatorState& state);
  // The result is valid until the next call. Precondition: !is_empty().
  std::string_view pop_row();
  void clear();
  void serialize_rows(OperatorState& state);

 private:
  RowStore store_;
  RowStore::Position position_;
  std::uint64_t row_count_ = 0;
};

}  // namespace holdfast::sql
