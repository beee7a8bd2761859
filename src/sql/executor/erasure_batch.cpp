#include "sql/executor/erasure_batch.h"

namespace holdfast::sql {

void ErasureBatch::add_entry(TreeId tree_id, std::string_view key) {
  RowSorter& keys = keys_by_tree_.try_emplace(tree_id, runtime_).first->second;
  size_bytes_ -= keys.get_size_bytes();
  keys.add_row(key, {});
  size_bytes_ += keys.get_size_bytes();
  // The second test is also true without temporary files.
  if (runtime_.is_buffer_full(size_bytes_) ||
      size_bytes_ >= runtime_.get_spill_policy().get_work_size(runtime_.get_context()))
    erase_entries();
}

void ErasureBatch::erase_entries() {
  constexpr std::size_t kPrefetchDistance = 16;
  for (auto& [tree_id, keys] : keys_by_tree_) {
    keys.sort_rows();
    for (std::size_t index = 0; index < keys.get_row_count(); ++index) {
      runtime_.check_interrupts();
      keys.prefetch_row(index + kPrefetchDistance);
      runtime_.get_access().get_writer().erase_entry(tree_id, keys.get_key(index));
    }
  }
  clear();
}

void ErasureBatch::clear() {
  size_bytes_ = 0;
  for (auto& [tree_id, keys] : keys_by_tree_) keys.clear();
  keys_by_tree_.clear();
}

}  // namespace holdfast::sql
