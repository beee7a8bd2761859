#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "sql/executor/buffers.h"
#include "sql/executor/locked_rows.h"
#include "sql/executor/operator.h"

namespace holdfast::sql {

// A RowBuffer that outlasts the pauses of a query. Each segment of kMaxSavedResultSize bytes is
// written to a spool once, and a later execution loads only the segments that it reads.
class PausableRowBuffer {
 public:
  explicit PausableRowBuffer(PlanExecutor& executor);

  [[nodiscard]] std::size_t get_row_count() const {
    return stored_row_count_ + last_rows_.get_row_count();
  }
  // May suspend.
  [[nodiscard]] std::string_view get_row(std::size_t index) {
    return index >= stored_row_count_ ? last_rows_.get_row(index - stored_row_count_)
                                      : get_stored_row(index);
  }
  void append_row(std::string_view row) { last_rows_.append_row(row); }
  void clear();

  // Returns whether the rows fill a segment.
  [[nodiscard]] bool is_large() const;
  // The rows must not change until the spool writes of `state` have run.
  void save_rows(PausedState& state) const;
  void restore_rows(Decoder& state);

 private:
  struct Segment {
    SpoolId spool_id = 0;
    std::uint64_t begin_index = 0;
    std::uint64_t end_index = 0;
  };

  std::string_view get_stored_row(std::size_t index);
  void write_segment(const Segment& segment) const;

  PlanExecutor& executor_;
  std::vector<Segment> segments_;
  std::size_t stored_row_count_ = 0;  // Of `segments_`.
  // For each segment that is loaded, the index of its first row in `loaded_rows_`.
  std::vector<std::optional<std::size_t>> loaded_indexes_;
  RowBuffer loaded_rows_;
  RowBuffer last_rows_;  // Those after the segments.
};

}  // namespace holdfast::sql
