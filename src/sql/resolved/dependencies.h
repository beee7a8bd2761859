#pragma once

#include <set>
#include <utility>

#include "sql/catalog/definitions.h"
#include "sql/resolved/stored_tree.h"

namespace holdfast::sql {

// The catalog objects that a tree references. Built-in objects are included.
struct TreeDependencies {
  // FROM items, row types and regclass constants.
  std::set<ObjectId> relation_ids;
  // Columns of tables and views. A whole-row reference depends on none.
  std::set<std::pair<ObjectId, ColumnNumber>> columns;
  std::set<ObjectId> enum_ids;
  std::set<ObjectId> schema_ids;  // Of regnamespace constants.
  // Tables whose grouped primary key makes a reference to another of their columns valid.
  std::set<ObjectId> primary_key_table_ids;

  std::set<ObjectId> routine_ids;
  std::set<std::string_view> extensions;

  // Adds the definition of `type`, if that is a user type.
  void add_type(TypeId type);
};

// `table_id` identifies the table whose columns `expression` reads. An empty tree references
// nothing.
TreeDependencies collect_dependencies(const StoredExpression& expression, ObjectId table_id);
TreeDependencies collect_dependencies(const StoredQuery& query);

}  // namespace holdfast::sql
