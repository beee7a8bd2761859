#pragma once

// The tables and indexes that the session's unfinished statements use. Those statements keep the
// definitions with which they started, and the session's own locks do not protect them from its
// DDL.

#include <set>
#include <string_view>

#include "sql/catalog/definitions.h"
#include "sql/execution_context.h"

namespace holdfast::sql {

class UsedObjects {
 public:
  // Collects the plans, triggers and ExecutionContext::cursor_object_ids of `context` and of its
  // callers. May suspend.
  explicit UsedObjects(const ExecutionContext& context);

  // Throws 55006 if `id`, a table or the tree of an index, is in use.
  void reject_if_in_use(TreeId id, std::string_view command_name, std::string_view name) const;
  // Throws 55006 if a statement that uses `old_table` would read or write `table` incorrectly.
  void check_table_change(const TableDefinition& old_table, const TableDefinition& table) const;

 private:
  std::set<TreeId> ids_;
};

// Throws 55006. `command_name` follows "cannot" in the message.
[[noreturn]] void throw_object_in_use(std::string_view command_name, std::string_view name);

}  // namespace holdfast::sql
