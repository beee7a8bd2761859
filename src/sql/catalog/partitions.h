#pragma once

// Table hierarchies. A partition, like a table that inherits, is an ordinary table that has its
// parent's columns by name, in any order. The trees of a partitioned table stay empty.

#include <optional>
#include <span>
#include <vector>

#include "sql/catalog/catalog_reader.h"
#include "txn/key_range.h"

namespace holdfast::sql {

// Element N is the number in another table of column N + 1, or 0 if it has no such column.
using ColumnMap = std::vector<ColumnNumber>;
ColumnMap map_columns(const TableDefinition& source, const TableDefinition& target);
// Assigns the mapped columns of `target_row`, or of `source_row`.
void copy_to_target(const ColumnMap& columns, std::span<const Value> source_row,
                    std::span<Value> target_row);
void copy_to_source(const ColumnMap& columns, std::span<Value> source_row,
                    std::span<const Value> target_row);

// These convert the values in a PartitionBound.
std::string encode_bound_values(std::span<const Value> values);
std::vector<Value> decode_bound_values(std::string_view bytes);

// Returns the sorted ranges of encoded partition keys that the list or range `bound` of `table`
// has.
std::vector<KeyRange> list_bound_ranges(const TableDefinition& table, const PartitionBound& bound);
// `values` is parallel to `types`.
std::uint64_t hash_partition_key(std::span<const TypeId> types, std::span<const Value> values);

// Finds the partition of a key.
class PartitionSelector {
 public:
  explicit PartitionSelector(const TableDefinition& table);

  // Returns an index of TableDefinition::children. `values` is parallel to the partition keys.
  [[nodiscard]] std::optional<std::size_t> select_partition(std::span<const Value> values) const;

 private:
  std::vector<TypeId> key_types_;
  std::map<std::string, std::pair<std::string, std::size_t>>
      ranges_by_end_;  // The start and the child.
  std::map<std::int32_t, std::map<std::uint64_t, std::size_t>> children_by_modulus_and_remainder_;
  std::optional<std::size_t> default_index_;
};

// Returns `table` and its descendants, each once, and each after one of its parents.
std::vector<TablePtr> list_hierarchy(const TablePtr& table, CatalogReader& catalog);
// Returns the partitioned tables above `table`, nearest first.
std::vector<TablePtr> list_partition_ancestors(const TableDefinition& table,
                                               CatalogReader& catalog);
// Returns the foreign keys that reference `table` or a partitioned table above it.
std::vector<ForeignKeyReference> list_row_references(const TableDefinition& table,
                                                     CatalogReader& catalog);
// These count the parents of `table` from which it inherits a column or a CHECK constraint.
int count_column_parents(const TableDefinition& table, std::string_view name,
                         CatalogReader& catalog);
int count_check_parents(const TableDefinition& table, std::string_view name,
                        CatalogReader& catalog);
// Returns the index of `partition` that is attached to `parent_index_id`, or null.
const IndexDefinition* find_attached_index(const TableDefinition& partition,
                                           ObjectId parent_index_id);
// Returns whether each partition below `table` has its part of `index`.
bool is_index_complete(const TableDefinition& table, const IndexDefinition& index,
                       CatalogReader& catalog);

// In a scan of a hierarchy, the key of a row starts with this prefix of its table.
std::string make_member_prefix(ObjectId table_id);
// Removes that prefix from `key`.
ObjectId consume_member_prefix(std::string_view& key);

// A partition stores no identity, but has that of the table at the root of its tree. The first
// function returns that table, or null unless `column` of `table` inherits an identity.
TablePtr find_identity_owner(const TableDefinition& table, const ColumnDefinition& column,
                             CatalogReader& catalog);
IdentityKind get_identity_kind(const TableDefinition& table, const ColumnDefinition& column,
                               CatalogReader& catalog);

}  // namespace holdfast::sql
