#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/executor/buffers.h"
#include "sql/executor/row_store.h"

namespace holdfast::sql {

// The inner rows of a hash join, by key. Its functions may suspend.
class JoinTable {
 public:
  // Stays valid while rows are inserted, and across pauses.
  enum class RowId : std::uint32_t {};

  // The rows with one key form a list, in input order.
  struct Row {
    const char* values = nullptr;
    std::uint32_t value_size = 0;
    RowId id{};
    Row* next = nullptr;
    Row* last = nullptr;                     // Set only in the first row of a list.
    std::uint64_t matched_start_number = 0;  // For the join. A pause does not save it.

    [[nodiscard]] std::string_view get_values() const { return {values, value_size}; }
  };

  explicit JoinTable(StatementRuntime& runtime)
      : runtime_(runtime),
        keys_(runtime),
        store_(runtime),
        first_rows_(runtime),
        other_rows_(runtime) {}

  // A row without a key is in no list.
  void insert_row(std::optional<std::string_view> key, std::string_view values);
  // In these two, an empty key stands for none. Rows are read in input order.
  void insert_row(KeyedRow row) {
    insert_row(row.key.empty() ? std::nullopt : std::optional(row.key), row.row);
  }
  [[nodiscard]] std::optional<KeyedRow> read_row(RowStore::Position& position) const;
  // Like insert_row(), but a large table inserts a few rows together, so that their cache misses
  // overlap. Other functions ignore the last of them until insert_queued_rows().
  void queue_row(KeyedRow row);
  void insert_queued_rows();
  [[nodiscard]] const KeyTable& get_keys() const { return keys_; }
  [[nodiscard]] std::size_t get_size_bytes() const { return keys_.get_size_bytes() + row_size_; }
  [[nodiscard]] std::size_t get_max_row_size() const { return max_row_size_; }
  [[nodiscard]] Row* find_first_row(HashedKey key) {
    const std::optional<std::size_t> index = keys_.find_key(key);
    return index ? &first_rows_[*index] : nullptr;
  }
  [[nodiscard]] Row& get_row(RowId id);

  // These two enumerate all rows of a complete table.
  [[nodiscard]] std::size_t get_row_count() const {
    return first_rows_.size() + other_rows_.size();
  }
  [[nodiscard]] const Row& get_row_at(std::size_t index) const {
    return index < first_rows_.size() ? first_rows_[index]
                                      : other_rows_[index - first_rows_.size()];
  }

  void clear();
  // Saves only the keys and the rows. Loading links them again.
  void serialize_rows(OperatorState& state);

 private:
  struct QueuedRow {
    std::uint32_t key_hash;
    std::uint32_t key_size;
    std::uint32_t value_size;
  };

  void store_row(std::size_t key_number, std::string_view values);
  void link_row(std::string_view stored_row);

  StatementRuntime& runtime_;
  KeyTable keys_;
  RowStore store_;  // Each row is a KeyNumber, then the values.
  // Parallel to `keys_`, so that a probe reaches its first match without another indirection.
  ChunkedVector<Row> first_rows_;
  ChunkedVector<Row> other_rows_;
  std::size_t row_size_ = 0;  // Of all rows.
  std::size_t max_row_size_ = 0;
  std::vector<QueuedRow> queued_rows_;
  std::string queued_bytes_;  // The key and the values of each.
};

}  // namespace holdfast::sql
