#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "sql/executor/buffers.h"

namespace holdfast::sql {

// A stable sort of encoded rows by byte-string keys, of any size. Past work_mem, it writes sorted
// runs to the SpillFile and merges them. Its functions may suspend.
class ExternalSorter {
 public:
  explicit ExternalSorter(StatementRuntime& runtime);
  ExternalSorter(ExternalSorter&&) noexcept;
  ~ExternalSorter();

  // See RowSorter. At most `row_count` rows may be read.
  void set_row_limit(std::uint64_t row_count) { sorter_.set_row_limit(row_count); }
  [[nodiscard]] bool is_past_limit(std::string_view key) const {
    return sorter_.is_past_limit(key);
  }
  void add_row(std::string_view key, std::string_view row) {
    sorter_.add_row(key, row);
    if (runtime_.is_buffer_full(sorter_.get_size_bytes())) [[unlikely]]
      write_run();
  }
  // Follows the last add_row().
  void sort_rows();

  [[nodiscard]] bool has_rows() const { return unread_row_count_ > 0; }
  // Precondition of these three: has_rows(). A row is valid until another one is requested.
  KeyedRow peek_row();
  // Precondition: peek_row() has returned the row.
  void skip_row() {
    --unread_row_count_;
    current_row_.reset();
  }
  KeyedRow read_row() {
    const KeyedRow row = peek_row();
    skip_row();
    return row;
  }
  void clear();

 private:
  class RunMerger;

  void write_run();
  void merge_runs_once();

  StatementRuntime& runtime_;
  RowSorter sorter_;
  std::uint64_t unread_row_count_ = 0;  // Zero before sort_rows().
  std::uint64_t written_row_count_ = 0;
  std::optional<KeyedRow> current_row_;  // Of `merger_`.
  std::vector<RowStore> runs_;
  std::unique_ptr<RunMerger> merger_;
};

}  // namespace holdfast::sql
