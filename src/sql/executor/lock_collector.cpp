#include "sql/executor/lock_collector.h"

#include "common/digest.h"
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
  const std::optional<Entry> row = evaluator_.get_runtime().get_access().get_reader().read_entry(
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

// Two statements on the same rows see different orders if a sort key changes between their first
// passes. So they first queue for a key that names the set, and lies next to its lowest row.
void LockCollector::lock_row_set(LockMode mode) {
  DataAccess& access = evaluator_.get_runtime().get_access();
  std::string_view lowest_key;
  std::uint64_t set_hash = 0;
  for (std::size_t index = 0; index < sorter_.get_row_count(); ++index) {
    access.check_interrupts();
    const std::string_view key = decode_value<CollectedRow>(sorter_.get_row(index)).row_key;
    if (index == 0 || key < lowest_key) lowest_key = key;
    Digest digest;
    digest.add_values(key);
    set_hash += digest.get_hash();
  }
  const std::string set_key = std::string(lowest_key) + encode_value(set_hash);
  try {
    if (set_key.size() <= kMaxKeySize)
      access.get_locks().lock_key(target_.slots.table->tree_id, set_key, mode);
  } catch (const SqlException& exception) {
    // Its holder waits for a row that this transaction has locked earlier.
    if (exception.get_error().sqlstate != sqlstate::kDeadlockDetected) throw;
  }
}

void LockCollector::lock_rows() {
  DataAccess& access = evaluator_.get_runtime().get_access();
  const LockMode mode = get_two_phase_mode(target_.lock.mode);
  sorter_.sort_rows();
  if (sorter_.get_row_count() > 1) lock_row_set(mode);
  for (std::size_t index = 0; index < sorter_.get_row_count(); ++index) {
    access.check_interrupts();
    const auto row = decode_value<CollectedRow>(sorter_.get_row(index));
    if (!row.index_key.empty()) access.get_locks().lock_entry(row.index_id, row.index_key, mode);
    access.get_locks().lock_entry(target_.slots.table->tree_id, row.row_key, mode);
  }
  clear();
}

void LockCollector::clear() {
  has_ordered_scan_started_ = false;
  sorter_.clear();
}

}  // namespace holdfast::sql
