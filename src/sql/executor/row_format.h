#pragma once

// The stored form of a table's rows.
//
//   key     The primary key columns in key_encoding.h's encoding, or a hidden row id.
//   value   The other columns in column order, in storage_encoding.h's encoding. A key column is
//           repeated only if its key encoding is inexact. A dropped column is stored as NULL.
//
// A row that was stored before ADD COLUMN ends early, and reads as the column's missing value. So
// ADD and DROP COLUMN need no rewrite, whereas adding or dropping the primary key does.
//
// In memory, a row has one Value for each element of TableDefinition::columns.

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/definitions.h"
#include "sql/types/key_encoding.h"
#include "sql/types/storage_encoding.h"
#include "sql/types/value.h"

namespace holdfast::sql {

using Row = std::vector<Value>;

// The leading columns of a key whose encoded size is known, so that a decoder can jump over them.
struct KnownKeyPrefix {
  std::uint32_t column_count = 0;
  std::uint32_t size = 0;
};

// Assigns selected columns of a stored row to selected elements of an array.
class RowDecoder {
 public:
  struct Target {
    ColumnNumber column_number;
    std::uint32_t output_index;
  };

  RowDecoder() = default;
  // Precondition: no column appears twice in `targets`.
  RowDecoder(const TableDefinition& table, std::span<const Target> targets);

  [[gnu::always_inline]] void decode_row(std::string_view key, std::string_view value,
                                         Value* output, KnownKeyPrefix prefix = {}) const {
    auto key_step = key_steps_.begin();
    if (prefix.column_count <= first_target_step_index_) {
      key_step += prefix.column_count;
      key.remove_prefix(prefix.size);
    }
    for (; key_step != key_steps_.end(); ++key_step) {
      if (key_step->output_index == kSkipped) {
        skip_key_value(key, key_step->type);
      } else {
        read_key_value(key, key_step->type, {}, output[key_step->output_index]);
      }
    }
    for (const ValueStep& step : value_steps_) {
      for (std::uint32_t count = step.skip_count; count > 0 && !value.empty(); --count) {
        skip_stored_value(value);
      }
      if (value.empty()) [[unlikely]] {
        output[step.output_index] = step.missing_value;
      } else {
        read_stored_value(value, output[step.output_index]);
      }
    }
  }

  [[nodiscard]] bool has_targets() const { return !key_steps_.empty() || !value_steps_.empty(); }
  // The next two require exactly one target.
  // Appends the bytes that store `value` in the target column.
  void append_target_encoding(std::string& output, const Value& value) const;
  // Returns the rest of `key` or `value` from the target column on, which is empty if the row ends
  // before it.
  [[nodiscard, gnu::always_inline]] std::string_view find_target(std::string_view key,
                                                                 std::string_view value,
                                                                 KnownKeyPrefix prefix) const {
    if (key_steps_.empty()) {
      for (auto count = value_steps_.front().skip_count; count > 0 && !value.empty(); --count) {
        skip_stored_value(value);
      }
      return value;
    }
    if (prefix.column_count > first_target_step_index_) prefix = {};
    key.remove_prefix(prefix.size);
    for (std::uint32_t index = prefix.column_count; index < first_target_step_index_; ++index) {
      skip_key_value(key, key_steps_[index].type);
    }
    return key;
  }

 private:
  static constexpr std::uint32_t kSkipped = ~std::uint32_t{0};

  struct KeyStep {
    TypeId type;
    std::uint32_t output_index;
  };
  struct ValueStep {
    std::uint32_t skip_count;
    std::uint32_t output_index;
    Value missing_value;
  };

  std::vector<KeyStep> key_steps_;
  std::uint32_t first_target_step_index_ = 0;  // Of `key_steps_`.
  std::vector<ValueStep> value_steps_;
};

// Encodes and decodes whole rows. It does not reference the definition that it was built from.
class RowFormat {
 public:
  explicit RowFormat(const TableDefinition& table);

  [[nodiscard]] bool has_primary_key() const { return !key_columns_.empty(); }

  // Precondition: the table has a primary key.
  void append_key(std::string& output, std::span<const Value> row) const;
  void append_value(std::string& output, std::span<const Value> row) const;
  // Leaves the elements of dropped columns unchanged.
  void decode_row(std::string_view key, std::string_view value, std::span<Value> row) const {
    decoder_.decode_row(key, value, row.data());
  }

 private:
  struct KeyColumn {
    std::size_t index;
    TypeId type;
  };
  struct ValueColumn {
    std::size_t index;
    bool is_dropped;
  };

  std::vector<KeyColumn> key_columns_;
  std::vector<ValueColumn> value_columns_;
  RowDecoder decoder_;
};

inline std::size_t get_column_index(ColumnNumber number) {
  return static_cast<std::size_t>(number - 1);
}

inline KeyOrder get_key_order(const IndexKey& key) {
  return {.is_descending = key.is_descending, .is_nulls_first = key.is_nulls_first};
}

// Returns whether `column` is stored only in the key of its row.
bool is_restored_from_key(const TableDefinition& table, const ColumnDefinition& column);

// Returns the key of the row that an entry of the secondary index `index` refers to.
std::string_view get_indexed_row_key(const IndexDefinition& index, std::string_view entry_key,
                                     std::string_view entry_value);

}  // namespace holdfast::sql
