#include "sql/executor/lock_collector.h"

#include "common/encoding.h"
#include "sql/executor/row_locking.h"

namespace holdfast::sql {
namespace {

struct CollectedRow {
  std::string_view row_key;
  TreeId index_id{};
  std::string_view index_key;
};

}  // namespace

LockCollector::LockCollector(const LockRowsNode& node, Evaluator& evaluator)
    : target_(node.targets[node.ordered_target_index]),
      keys_(node.lock_order),
      evaluator_(evaluator),
      decoder_(make_slot_decoder(*target_.slots.table, target_.slots.columns)),
      sorter_(evaluator.get_runtime()) {}

bool LockCollector::register_scan(const ScanNode& scan) {
  if (scan.target.key_slot != target_.slots.key_slot) return false;
  has_point_locks_ |= scan.is_unique_lookup || is_secondary_scan(scan);
  return true;
}

void LockCollector::add_row(std::string_view row_key, TreeId index_id, std::string_view index_key) {
  const std::optional<Entry> row = evaluator_.get_runtime().get_access().read_entry(
      target_.slots.table->tree_id, row_key, ReadMode::kLatest);
  if (!row) return;
  decoder_.decode_row(row_key, row->value, evaluator_.get_slots());
  std::string sort_key;
  append_sort_keys(sort_key);
  sorter_.add_row(sort_key.append(row_key),
                  encode_value(CollectedRow{row_key, index_id, index_key}));
}

void LockCollector::append_sort_keys(std::string& output) try {
  for (const SortExpression& key : keys_) {
    evaluator_.append_key(output, key.expression->type_id,
                          evaluator_.evaluate_expression(*key.expression),
                          {key.is_descending, key.is_nulls_first});
  }
} catch (const SqlException& exception) {
  // A filter may reject the row. Otherwise the sort fails on it.
  if (!is_data_error(exception)) throw;
}

void LockCollector::lock_rows() {
  DataAccess& access = evaluator_.get_runtime().get_access();
  const LockMode mode = get_two_phase_mode(target_.lock.mode);
  sorter_.sort_rows();
  for (std::size_t index = 0; index < sorter_.get_row_count(); ++index) {
    access.check_interrupts();
    const auto row = decode_value<CollectedRow>(sorter_.get_row(index));
    if (!row.index_key.empty()) access.lock_entry(row.index_id, row.index_key, mode);
    access.lock_entry(target_.slots.table->tree_id, row.row_key, mode);
  }
  clear();
}

void LockCollector::clear() {
  has_ordered_scan_started_ = false;
  sorter_.clear();
}

}  // namespace holdfast::sql
