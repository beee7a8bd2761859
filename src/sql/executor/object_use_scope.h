#pragma once

#include <set>
#include <span>
#include <vector>

#include "sql/binder/table_expressions.h"

namespace holdfast::sql {

// Returns the id that stands for the writing or altering of a table. Its own id stands for any use.
constexpr TreeId make_write_mark(ObjectId table_id) { return TreeId{~to_integer(table_id)}; }

// Adds objects to ExecutionContext::cursor_object_ids until it is destroyed, so that the DDL of a
// routine that the statement calls cannot change them. The tables of the running plan need no
// scope (ddl/used_objects.h).
class ObjectUseScope {
 public:
  explicit ObjectUseScope(ExecutionContext& context)
      : context_(context), previous_ids_(context.cursor_object_ids) {}
  ObjectUseScope(const ObjectUseScope&) = delete;
  ObjectUseScope& operator=(const ObjectUseScope&) = delete;
  ~ObjectUseScope() { release_objects(); }

  // Precondition of both: no later scope of the context exists. They also add the indexes and
  // the write marks.
  void add_table(const TableDefinition& table);
  void add_written_tables(const WritePlan& plan);
  void release_objects();

 private:
  void add_object(TreeId id);

  ExecutionContext& context_;
  std::span<const TreeId> previous_ids_;
  std::vector<TreeId> ids_;  // Empty, or starts with `previous_ids_`.
  std::set<TreeId> added_ids_;
  std::set<ObjectId> written_table_ids_;
};

}  // namespace holdfast::sql
