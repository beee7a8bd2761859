#pragma once

#include <cstdint>
#include <exception>
#include <span>
#include <vector>

#include "sql/executor/row_store.h"
#include "sql/open_query.h"
#include "sql/types/value_archive.h"

namespace holdfast::sql {

// A large value in a store of its own, so that consecutive pauses which hold it mirror it once.
struct StoredValue {
  Value value;
  RowStore store;
};

// The archive through which the operators save their state at a pause, or load it in a new
// executor. Its functions may suspend.
class OperatorState final : public ValueArchive {
 public:
  // What an executor remembers of its latest pause, or of the state that it has loaded.
  struct History {
    std::uint64_t store_count = 0;
    std::vector<StoredValue> stored_values;
  };

  // Saves a state, which finish_saving() returns.
  OperatorState(StatementRuntime& runtime, SegmentStorage* storage, History& history);
  // Loads `state`, which must outlive the archive. `storage` may be null if it has no segments.
  OperatorState(StatementRuntime& runtime, SegmentStorage* storage, History& history,
                const QueryState& state);

  // `failure` is null or holds a SqlException.
  void serialize_failure(std::exception_ptr& failure);
  // For an operator that will read the current slots again. They are not saved otherwise.
  void keep_slots() { keeps_slots_ = true; }
  [[nodiscard]] bool keeps_slots() const { return keeps_slots_; }
  // Reports that loading repeats work, comparable to reading `size` bytes of rows.
  void add_load_cost(std::size_t size) { load_cost_ += size; }
  [[nodiscard]] std::size_t get_load_cost() const { return load_cost_; }

  // These three serve RowStore. The last two throw 53200 past the statement's memory limit.
  [[nodiscard]] std::uint64_t allocate_store_id() { return ++history_.store_count; }
  void write_segment(SegmentId id, const SharedBytes& bytes);
  // The elements of `segments` in `range` have been written.
  void serialize_segments(SegmentRange& range, std::vector<SharedBytes>& segments);

  [[nodiscard]] QueryState finish_saving();

 private:
  void serialize_value(Value& value) override;
  void save_large_value(const Value& value);
  void load_large_value(Value& value);
  void check_stored_size(std::size_t size) const;

  StatementRuntime& runtime_;
  SegmentStorage* storage_;
  History& history_;
  std::vector<StoredValue> earlier_values_;  // Of the previous pause.
  std::vector<SegmentRange> saved_ranges_;
  std::span<const SegmentRange> unloaded_ranges_;
  std::vector<SharedBytes> read_segments_;  // Those of all ranges to load.
  std::size_t loaded_segment_count_ = 0;
  bool keeps_slots_ = false;
  std::size_t load_cost_ = 0;
  std::size_t written_size_ = 0;  // Of the new segments.
  std::size_t stored_size_ = 0;   // Of those in `saved_ranges_`.
};

}  // namespace holdfast::sql
