#pragma once

// Finds the few relations that a row of a virtual table can describe, given one of its values.

#include <optional>
#include <vector>

#include "sql/catalog/catalog_reader.h"

namespace holdfast::sql {

enum class RelationKeyKind : std::uint8_t {
  kRelationId,
  kRelationName,
  kTypeId,
  kTypeName,
  kConstraintId,
  kObjectId,           // Of any kind of object.
  kReferencedTableId,  // Selects the tables whose foreign keys reference it.
  kParentId,           // Selects the children of that table, or of that index's table.
};

// Returns the relations, also virtual ones, that `key` selects, with the table of each index.
// Returns nothing if it cannot exclude any. Precondition: `key` is not NULL. May suspend.
std::optional<std::vector<RelationEntry>> find_key_relations(RelationKeyKind kind, const Value& key,
                                                             CatalogReader& catalog);

std::optional<RelationKeyKind> find_key_kind(const TableDefinition& table, ColumnNumber number);

}  // namespace holdfast::sql
