#pragma once

#include <map>
#include <string_view>

#include "sql/executor/buffers.h"

namespace holdfast::sql {

// The index entries of deleted rows, which it erases later, in key order and up to work_mem at a
// time. Every node then visits a leaf once for all of them. Its functions may suspend.
//
// Until then an entry refers to a row that is locked and erased, so the statement must neither read
// its own writes nor insert into those indexes.
class ErasureBatch {
 public:
  explicit ErasureBatch(StatementRuntime& runtime) : runtime_(runtime) {}

  void add_entry(TreeId tree_id, std::string_view key);
  void erase_entries();
  void clear();

 private:
  StatementRuntime& runtime_;
  std::map<TreeId, RowSorter> keys_by_tree_;
  std::size_t size_bytes_ = 0;
};

}  // namespace holdfast::sql
