#pragma once

// The catalog has one entry for each use of a relation, a column, an enum type or a schema by a
// part of a table or by a view. They are derived from the definitions, and CatalogEditor maintains
// them. A table's uses of its own columns have no entries, nor do foreign keys and built-in
// objects.

#include <compare>
#include <cstdint>
#include <map>
#include <set>
#include <string>

#include "sql/catalog/definitions.h"
#include "sql/catalog/routine_definition.h"

namespace holdfast::sql {

// These two are stored. Never change or reuse a number.
enum class ReferencedKind : std::uint8_t {
  kRelation = 0,
  kPrimaryKey = 1,  // That of the table `referenced_id`.
  kEnum = 2,
  kSchema = 3,
  kRoutine = 10,
};
enum class DependentKind : std::uint8_t {
  kView = 0,
  kColumn = 1,  // Through its type or its generation expression.
  kDefault = 2,
  kIndex = 3,
  kCheck = 4,
  kRoutine = 10,  // Through its signature. `table_id` is the id of the routine.
  kTrigger = 11,  // These three also have entries for the columns of their own table.
  kPolicy = 12,
  kPublicationMember = 20,
};

// Its positional encoding is its key, so the order of the fields is stored.
struct DependencyEntry {
  ObjectId referenced_id{};
  ReferencedKind referenced_kind = ReferencedKind::kRelation;
  ColumnNumber referenced_column = 0;  // 0 for the object itself.
  ObjectId table_id{};                 // The view, or the table of the dependent part.
  DependentKind dependent_kind = DependentKind::kView;
  ObjectId dependent_id = kNoObject;  // For kIndex and kCheck.
  ColumnNumber dependent_column = 0;  // For kDefault and kColumn.

  auto operator<=>(const DependencyEntry&) const = default;
};

// With `extension`, returns instead the parts that use its members. Those entries are not stored.
std::set<DependencyEntry> list_dependencies(const TableDefinition& table,
                                            std::string_view extension = "");
std::set<DependencyEntry> list_dependencies(const RoutineDefinition& routine);

// Returns the prefix of the keys of all entries with `referenced_id`.
std::string make_dependents_prefix(ObjectId referenced_id);

// Returns the keys and values of the dependencies and the constraints of `table`.
std::map<std::string, std::string> make_derived_entries(const TableDefinition& table);

}  // namespace holdfast::sql
