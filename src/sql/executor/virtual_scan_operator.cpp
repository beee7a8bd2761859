#include "sql/catalog/virtual_tables.h"
#include "sql/executor/join_table.h"
#include "sql/executor/live_reads.h"
#include "sql/executor/plan_executor.h"

namespace holdfast::sql {
namespace {

// Generates all rows at most once in an execution. With a key, it generates the rows of each value
// separately until that has cost about as much, and then indexes all rows.
class VirtualScanOperator final : public NodeOperator<VirtualScanNode> {
 public:
  VirtualScanOperator(const VirtualScanNode& node, PlanExecutor& executor)
      : NodeOperator(node, executor), rows_(runtime_), index_(runtime_), visited_keys_(runtime_) {
    for (const ColumnSlot& column : node.target.columns) {
      column_numbers_.push_back(column.column_number);
      column_slots_.push_back(column.slot);
    }
  }

  void start_rows() override {
    record_live_read(runtime_.get_context());
    position_ = {};
    if (has_all_rows_) return;
    rows_.clear();
    if (node_.key_column_number == 0) {
      generate_rows({}, [&](KeyedRow row) { rows_.append_row(row.row); });
      has_all_rows_ = true;
      return;
    }
    visited_keys_.clear();
    const Value key = evaluator_.evaluate_expression(*node_.key.value);
    const bool is_list = node_.key.kind == KeyEquality::Kind::kAnyOf && !key.is_null();
    for (const Value& value : is_list ? key.get_elements() : std::span(&key, 1))
      add_matching_rows(value);
  }

  bool read_next() override {
    runtime_.check_interrupts();
    const std::optional<std::string_view> row = rows_.read_row(position_);
    if (row) restore_slots(*row, slots_, column_slots_);
    return row.has_value();
  }

  void finish_execution() override {
    has_all_rows_ = has_index_ = false;
    lookup_cost_ = 0;
    rows_.clear();
    index_.clear();
    visited_keys_.clear();
  }

  void serialize_reused_state(OperatorState& state) override {
    state.serialize_fields(has_all_rows_);
    if (has_all_rows_) rows_.serialize_rows(state);
  }
  void serialize_state(OperatorState& state) override {
    if (!has_all_rows_) rows_.serialize_rows(state);
    state.serialize_fields(position_);
  }

 private:
  [[nodiscard]] std::string encode_key(const Value& value) const {
    std::string key;
    evaluator_.append_key(key, node_.target.table->get_column(node_.key_column_number).type_id,
                          value);
    return key;
  }

  void generate_rows(const std::optional<VirtualKey>& key,
                     absl::FunctionRef<void(KeyedRow)> consume_row) {
    std::string encoded_key;
    std::string encoded_row;
    const auto encode_row = [&](std::span<const Value> row) {
      if (node_.key_column_number != 0)
        encoded_key = encode_key(row[get_column_index(node_.key_column_number)]);
      encoded_row.clear();
      for (const ColumnNumber number : column_numbers_)
        append_stored_value(encoded_row, row[get_column_index(number)]);
      consume_row({encoded_key, encoded_row});
    };
    generate_virtual_rows(*node_.target.table, column_numbers_, runtime_.get_context(), encode_row,
                          key);
  }

  void add_matching_rows(const Value& value) {
    // A lookup, and each row that it generates, cost about as much as this many catalog entries in
    // a full scan.
    constexpr std::uint64_t kEntriesPerLookup = 200;
    constexpr std::uint64_t kEntriesPerRow = 8;
    runtime_.check_interrupts();
    const std::string key = encode_key(value);
    if (value.is_null() || !visited_keys_.insert_key(key).is_new) return;
    if (!has_index_ &&
        lookup_cost_ <= runtime_.get_access().get_reader().estimate_entry_count(kCatalogTree)) {
      lookup_cost_ += kEntriesPerLookup;
      // Some values, such as the OID 0, exclude no row.
      return generate_rows(VirtualKey{node_.key_column_number, value}, [&](KeyedRow row) {
        lookup_cost_ += kEntriesPerRow;
        if (row.key == key) rows_.append_row(row.row);
      });
    }
    if (!has_index_) {
      index_.clear();  // An error may have ended an earlier attempt.
      generate_rows({}, [&](KeyedRow row) { index_.insert_row(row); });
      has_index_ = true;
    }
    for (const JoinTable::Row* row = index_.find_first_row(key); row != nullptr; row = row->next)
      rows_.append_row(row->get_values());
  }

  std::vector<ColumnNumber> column_numbers_;
  std::vector<Slot> column_slots_;
  RowStore rows_;  // Of the current start.
  RowStore::Position position_;
  bool has_all_rows_ = false;
  JoinTable index_;
  bool has_index_ = false;
  std::uint64_t lookup_cost_ = 0;
  KeyTable visited_keys_;
};

}  // namespace

OperatorPtr make_operator(const VirtualScanNode& node, PlanExecutor& executor) {
  return std::make_unique<VirtualScanOperator>(node, executor);
}

}  // namespace holdfast::sql
