#pragma once

// Finds and locks the rows on either side of a foreign key. A key is a list of values that is
// parallel to ForeignKeyDefinition::columns.

#include <memory>
#include <span>
#include <string>

#include "sql/executor/row_format.h"
#include "sql/executor/statement_runtime.h"

namespace holdfast::sql {

// Returns the values of `columns` in `row`.
Row extract_columns(std::span<const Value> row, std::span<const ColumnNumber> columns);

// Returns whether `referenced_table` has `key`. Takes no lock.
bool has_referenced_row(const TableDefinition& referenced_table,
                        const ForeignKeyDefinition& foreign_key, std::span<const Value> key,
                        DataAccess& access, ReadMode mode);

// Returns whether the transaction has written `key` or the definition of `referenced_table` after
// the statement's view was taken, as a routine that the statement calls can.
bool has_hidden_change(const TableDefinition& referenced_table,
                       const ForeignKeyDefinition& foreign_key, std::span<const Value> key,
                       DataAccess& access);

// Locks the row of `referenced_table` that has `key` with kForKeyShare. Returns false if there is
// none. Under a transaction snapshot, the snapshot must see the key, and its removal is 40001.
bool lock_referenced_row(const TableDefinition& referenced_table,
                         const ForeignKeyDefinition& foreign_key, std::span<const Value> key,
                         StatementRuntime& runtime);

// Iterates over the latest rows of `table` that reference `key`, and locks each one. It uses the
// index with the longest matching prefix. The caller's lock on the referenced row keeps other
// transactions from committing further references, so no range is locked. The scan reads a snapshot
// of its own, because rows and index entries may move while it waits. Under a transaction snapshot,
// it throws 40001 for a row that loses the reference meanwhile.
class ReferencingRowScanner {
 public:
  ReferencingRowScanner(const TableDefinition& table, const RowFormat& format,
                        const ForeignKeyDefinition& foreign_key, std::span<const Value> key,
                        LockMode mode, StatementRuntime& runtime);

  // Returns false at the end.
  bool read_next();

  [[nodiscard]] const std::string& get_row_key() const { return row_key_; }
  [[nodiscard]] const Row& get_row() const { return row_; }

 private:
  bool load_row(const std::optional<Entry>& entry);

  const TableDefinition& table_;
  const RowFormat& format_;
  const ForeignKeyDefinition& foreign_key_;
  std::span<const Value> key_;
  LockMode mode_;
  StatementRuntime& runtime_;
  std::unique_ptr<DataAccess> snapshot_;
  const IndexDefinition* secondary_index_ = nullptr;
  std::optional<Scanner> scanner_;
  std::string row_key_;
  Row row_;
};

}  // namespace holdfast::sql
