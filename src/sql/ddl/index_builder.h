#pragma once

#include <span>
#include <string>

#include "sql/catalog/authorizer.h"
#include "sql/ddl/catalog_editor.h"
#include "sql/executor/table_scanner.h"
#include "sql/executor/table_writer.h"

namespace holdfast::sql {

// Binds a plan that writes the rows of `table` with at most one index and no other constraint.
WritePlanPtr bind_storage_plan(CatalogEditor& editor, const TableDefinition& table,
                               const IndexDefinition* secondary_index);

// Maintains one secondary index from stored rows. For the write thread.
class IndexBuilder {
 public:
  using RowVisitor = absl::FunctionRef<void(const Entry&)>;

  IndexBuilder(CatalogEditor& editor, const TableDefinition& table, const IndexDefinition& index);

  // `visit_rows` calls its argument with each row, in key order. `count_entries` receives the size
  // of each batch that has been written, and may suspend.
  void add_all_rows(
      absl::FunctionRef<void(RowVisitor)> visit_rows,
      absl::FunctionRef<void(std::size_t)> count_entries = [](std::size_t) {});
  void add_row(const Entry& row_entry);
  void remove_row(const Entry& row_entry);

 private:
  void insert_entries(std::span<const KeyValue> entries);
  void decode_row(const Entry& row_entry);
  void visit_entries(const Entry& row_entry, absl::FunctionRef<void(KeyValue)> visit);

  OwnerRoleScope owner_role_;
  TreeId tree_id_;
  WritePlanPtr plan_;
  std::size_t position_;
  StatementRuntime runtime_;
  TableWriter writer_;
  RowDecoder decoder_;
  Row row_;
  std::string row_key_;
};

}  // namespace holdfast::sql
