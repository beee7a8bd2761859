#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "sql/executor/join_table.h"

namespace holdfast::sql {

// Both inputs of a hash join whose inner rows exceed work_mem, divided by the hash of their keys
// and written to the SpillFile. Its functions may suspend.
//
// Add all inner rows, then all outer rows, and then join one partition at a time. An empty key
// stands for one that matches nothing.
class JoinPartitions {
 public:
  struct Probe {
    HashedKey key;
    std::string_view outer_values;
    JoinTable::Row* first_match = nullptr;
  };

  // Takes the rows of `table`, which later receives the inner rows of each partition.
  JoinPartitions(StatementRuntime& runtime, JoinTable& table);

  void add_inner_row(KeyedRow row) { find_partition(row.key).inner_rows.append_keyed_row(row); }
  void add_outer_row(KeyedRow row) { find_partition(row.key).outer_rows.append_keyed_row(row); }

  // Returns false after the last partition.
  bool load_next_partition();
  // Returns the partition's next outer row, or null. The result is valid until the next call.
  const Probe* read_probe();
  void clear();

 private:
  struct Partition {
    RowStore inner_rows;
    RowStore outer_rows;
    int depth = 0;  // How often its rows were divided before.
  };

  Partition& find_partition(std::string_view key);
  void start_division(int depth);
  void finish_division();
  void read_probe_batch();
  // Returns false if it has divided `partition` instead.
  bool try_load_partition(Partition& partition);

  StatementRuntime& runtime_;
  JoinTable& table_;
  std::vector<Partition> filled_partitions_;  // Those that receive rows.
  std::vector<Partition> waiting_partitions_;
  std::uint64_t keyless_row_count_ = 0;
  RowStore outer_rows_;  // Of the loaded partition.
  RowStore::Position outer_position_;
  std::vector<Probe> probes_;  // Looked up together, so that their cache misses overlap.
  std::size_t probe_index_ = 0;
};

}  // namespace holdfast::sql
