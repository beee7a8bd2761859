#pragma once

// An aggregation reads a large input without side effects in batches, with one array of values for
// each slot. Scans, filters, projections and joins on a unique key then each run a short loop.

#include <functional>
#include <memory>

#include "sql/binder/expression_analysis.h"
#include "sql/executor/batch_expression.h"
#include "sql/executor/operator.h"

namespace holdfast::sql {

// The remaining rows of one start of an operator.
class BatchSource {
 public:
  virtual ~BatchSource() = default;

  // Returns no rows at the end, and is then not called again. The rows and their values are valid
  // until the next call. May suspend, and overwrites slots. The consumer may overwrite those of
  // get_columns() with load_batch_row().
  virtual RowIndexes read_batch() = 0;
  [[nodiscard]] const BatchColumns& get_columns() const { return columns_; }

 protected:
  // Adds a column for each of `slots`. They are adjacent in the result.
  Value* allocate_columns(std::span<const Slot> slots);

  BatchColumns columns_;

 private:
  std::vector<Value> values_;
};

// Each of these returns a source whose columns include `slots`. Precondition: `input` has just been
// started. A "try" returns null if an expression is unsuitable.

BatchSourcePtr open_batch_source(Operator& input, const SlotSet& slots, Evaluator& evaluator);
BatchSourcePtr try_open_filter_source(Operator& input, const ExpressionPtr& condition,
                                      SlotSet slots, Evaluator& evaluator);
BatchSourcePtr try_open_projection_source(Operator& input,
                                          std::span<const SlotAssignment> assignments,
                                          SlotSet slots, Evaluator& evaluator);
// `read_entry` returns the next row of the table, or null. `conditions` filter those.
BatchSourcePtr open_table_source(const TableSlots& target, std::function<const Entry*()> read_entry,
                                 std::span<const Expression* const> conditions, SlotSet slots,
                                 Evaluator& evaluator);

// The key encodings of some expressions, for the rows of a batch.
class BatchKeys {
 public:
  BatchKeys(const ExpressionList& keys, const BatchColumns& columns, Evaluator& evaluator);

  void evaluate_keys(RowIndexes rows);
  [[nodiscard]] std::span<const ValueColumn> get_columns() const { return columns_; }
  // Follows evaluate_keys(), and prefetches the buckets of the keys in `table`.
  void encode_keys(RowIndexes rows, const KeyTable& table);
  [[nodiscard]] HashedKey get_key(std::size_t row) const {
    return {{bytes_.data() + keys_[row].offset, keys_[row].size}, keys_[row].hash};
  }

 private:
  struct EncodedKey {
    std::size_t offset = 0;
    std::uint32_t size = 0;
    std::uint32_t hash = 0;
  };

  Evaluator& evaluator_;
  std::vector<BatchExpression> expressions_;
  std::vector<TypeId> types_;
  std::vector<ValueColumn> columns_;
  std::string bytes_;
  std::vector<EncodedKey> keys_{kBatchCapacity};
};

// Unlike can_evaluate_in_batches(), this rejects a constant, whose encoding each row would repeat.
inline bool can_encode_in_batches(const ExpressionPtr& key) {
  return key->has_slot && can_evaluate_in_batches(key);
}

}  // namespace holdfast::sql
