#include "sql/executor/batch_source.h"

#include <ranges>

#include "common/fiber.h"
#include "sql/executor/row_format.h"

namespace holdfast::sql {
namespace {

// A batch ends with the row that exceeds this.
constexpr std::size_t kMaxBatchSize = std::size_t{256} << 10;
// A longer value is not kept for the reuse of its allocation.
constexpr std::size_t kMaxReusedSize = 4 * kMaxBatchSize / kBatchCapacity;

// `values` is null if `column_count` is 0.
void clear_row(Value* values, std::size_t row, std::size_t column_count) {
  for (std::size_t index = 0; index < column_count; ++index)
    values[index * kBatchCapacity + row].assign_null();
}

// Collects the rows of any operator.
class RowSourceAdapter final : public BatchSource {
 public:
  RowSourceAdapter(Operator& input, const SlotSet& slots, Evaluator& evaluator)
      : input_(input),
        slot_values_(evaluator.get_slots()),
        slots_(slots.begin(), slots.end()),
        values_(allocate_columns(slots_)) {}

  RowIndexes read_batch() override {
    if (is_finished_) return {};
    // The input expects its current row in the slots.
    if (row_count_ > 0) load_batch_row(columns_, row_count_ - 1, slot_values_);
    for (std::size_t row = 0; row < row_count_ && row_count_ < kBatchCapacity; ++row)
      clear_row(values_, row, slots_.size());
    std::size_t size = 0;
    for (row_count_ = 0; row_count_ < kBatchCapacity && size < kMaxBatchSize; ++row_count_) {
      is_finished_ = !input_.read_next();
      if (is_finished_) break;
      for (std::size_t index = 0; index < slots_.size(); ++index) {
        const Value& value = slot_values_[slots_[index]];
        values_[index * kBatchCapacity + row_count_] = value;
        size += value.get_heap_size();
      }
    }
    return get_first_rows(row_count_);
  }

 private:
  Operator& input_;
  Value* const slot_values_;
  const std::vector<Slot> slots_;
  Value* const values_;
  std::size_t row_count_ = 0;
  bool is_finished_ = false;
};

class TableSource final : public BatchSource {
 public:
  TableSource(const TableSlots& target, std::function<const Entry*()> read_entry,
              const SlotSet& slots, Evaluator& evaluator)
      : read_entry_(std::move(read_entry)) {
    // The other slots belong to enclosing nodes.
    for (const Slot slot : slots) columns_[slot] = {&evaluator.get_slots()[slot], 0};
    std::vector<RowDecoder::Target> targets;
    for (const ColumnSlot& column : target.columns) {
      if (!slots.contains(column.slot)) continue;
      targets.push_back(
          {column.column_number, static_cast<std::uint32_t>(slots_.size() * kBatchCapacity)});
      slots_.push_back(column.slot);
    }
    values_ = allocate_columns(slots_);
    decoder_ = RowDecoder(*target.table, targets);
  }

  RowIndexes read_batch() override {
    for (const std::size_t row : std::exchange(large_rows_, {}))
      clear_row(values_, row, slots_.size());
    std::size_t row_count = 0;
    for (std::size_t size = 0;
         !is_finished_ && row_count < kBatchCapacity && size < kMaxBatchSize;) {
      const Entry* entry = read_entry_();
      is_finished_ = entry == nullptr;
      if (is_finished_) break;
      size += entry->value.size();
      if (entry->value.size() > kMaxReusedSize) large_rows_.push_back(row_count);
      decoder_.decode_row(entry->key, entry->value, values_ + (slots_.empty() ? 0 : row_count));
      ++row_count;
    }
    return get_first_rows(row_count);
  }

 private:
  std::function<const Entry*()> read_entry_;
  std::vector<Slot> slots_;
  RowDecoder decoder_;
  Value* values_ = nullptr;
  std::vector<std::size_t> large_rows_;
  bool is_finished_ = false;
};

class FilterSource final : public BatchSource {
 public:
  FilterSource(BatchSourcePtr input, std::span<const Expression* const> conditions,
               Evaluator& evaluator)
      : input_(std::move(input)) {
    columns_ = input_->get_columns();
    for (const Expression* condition : conditions)
      conditions_.emplace_back(*condition, columns_, evaluator);
  }

  RowIndexes read_batch() override {
    while (true) {
      RowIndexes rows = input_->read_batch();
      if (rows.empty()) return rows;
      for (BatchExpression& condition : conditions_) rows = condition.filter_rows(rows);
      if (!rows.empty()) return rows;
    }
  }

 private:
  BatchSourcePtr input_;
  std::vector<BatchExpression> conditions_;
};

class ProjectionSource final : public BatchSource {
 public:
  ProjectionSource(BatchSourcePtr input, std::span<const SlotAssignment> assignments,
                   Evaluator& evaluator)
      : input_(std::move(input)) {
    columns_ = input_->get_columns();
    values_.reserve(assignments.size());
    for (const SlotAssignment& assignment : assignments)
      columns_.insert_or_assign(
          assignment.slot,
          values_.emplace_back(*assignment.value, columns_, evaluator).get_column());
  }

  RowIndexes read_batch() override {
    const RowIndexes rows = input_->read_batch();
    for (BatchExpression& value : values_) value.evaluate_rows(rows);
    return rows;
  }

 private:
  BatchSourcePtr input_;
  std::vector<BatchExpression> values_;
};

}  // namespace

Value* BatchSource::allocate_columns(std::span<const Slot> slots) {
  values_.resize(slots.size() * kBatchCapacity);
  for (std::size_t index = 0; index < slots.size(); ++index)
    columns_[slots[index]] = {&values_[index * kBatchCapacity]};
  return values_.data();
}

BatchSourcePtr Operator::try_open_batches(const SlotSet& /*slots*/) { return nullptr; }

BatchSourcePtr open_batch_source(Operator& input, const SlotSet& slots, Evaluator& evaluator) {
  check_stack_depth();
  if (BatchSourcePtr source = input.try_open_batches(slots)) return source;
  return std::make_unique<RowSourceAdapter>(input, slots, evaluator);
}

BatchSourcePtr try_open_filter_source(Operator& input, const ExpressionPtr& condition,
                                      SlotSet slots, Evaluator& evaluator) {
  if (!can_evaluate_in_batches(condition)) return nullptr;
  collect_slots(*condition, slots);
  return std::make_unique<FilterSource>(open_batch_source(input, slots, evaluator),
                                        std::vector{condition.get()}, evaluator);
}

BatchSourcePtr try_open_projection_source(Operator& input,
                                          std::span<const SlotAssignment> assignments,
                                          SlotSet slots, Evaluator& evaluator) {
  for (const SlotAssignment& assignment : std::views::reverse(assignments)) {
    if (!can_evaluate_in_batches(assignment.value)) return nullptr;
    slots.erase(assignment.slot);
    collect_slots(*assignment.value, slots);
  }
  return std::make_unique<ProjectionSource>(open_batch_source(input, slots, evaluator), assignments,
                                            evaluator);
}

BatchSourcePtr open_table_source(const TableSlots& target, std::function<const Entry*()> read_entry,
                                 std::span<const Expression* const> conditions, SlotSet slots,
                                 Evaluator& evaluator) {
  for (const Expression* condition : conditions) collect_slots(*condition, slots);
  return std::make_unique<FilterSource>(
      std::make_unique<TableSource>(target, std::move(read_entry), slots, evaluator), conditions,
      evaluator);
}

BatchKeys::BatchKeys(const ExpressionList& keys, const BatchColumns& columns, Evaluator& evaluator)
    : evaluator_(evaluator) {
  expressions_.reserve(keys.size());
  for (const ExpressionPtr& key : keys) {
    columns_.push_back(expressions_.emplace_back(*key, columns, evaluator).get_column());
    types_.push_back(key->type_id);
  }
}

void BatchKeys::evaluate_keys(RowIndexes rows) {
  for (BatchExpression& expression : expressions_) expression.evaluate_rows(rows);
}

void BatchKeys::encode_keys(RowIndexes rows, const KeyTable& table) {
  bytes_.clear();
  for (const std::size_t row : rows) {
    const std::size_t offset = bytes_.size();
    for (std::size_t index = 0; index < columns_.size(); ++index)
      evaluator_.append_key(bytes_, types_[index], columns_[index][row]);
    keys_[row] = {offset, static_cast<std::uint32_t>(bytes_.size() - offset)};
  }
  for (const std::size_t row : rows) {
    keys_[row].hash = HashedKey(get_key(row).bytes).hash;
    table.prefetch_bucket(keys_[row].hash);
  }
}

}  // namespace holdfast::sql
