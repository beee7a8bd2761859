#pragma once

// Rewrites the SQL text that a release stored in a definition, so that it keeps its meaning: date,
// time and interval literals, NULLIF of two such types, and regular expressions in RE2's syntax.
// A definition is upgraded whenever it is read, until its first change stores the result. The
// binder implements this, because the type of a literal depends on its context.

#include "sql/catalog/catalog_reader.h"

namespace holdfast::sql {

// Which releases have certainly changed a definition. It is stored, so field order is fixed.
struct ReleaseTraces {
  bool has_first_release = false;
  bool has_second_release = false;
};

// `table` is as it is stored. There are no traces once its upgrade is complete, so the change that
// completes it must store them under make_release_traces_key(). So must the first change of a view
// that stays incomplete. The stored traces are then returned.
ReleaseTraces find_release_traces(const TableDefinition& table, DataAccess& access);

// A quick test that binds nothing.
bool may_change_in_upgrade(const TableDefinition& table);

// Does nothing if the upgrade of `table` is complete. It stays incomplete for a view that does not
// bind, as in the middle of a DROP. May suspend.
void upgrade_definition(TableDefinition& table, CatalogReader& catalog, ExecutionContext& context);

}  // namespace holdfast::sql
