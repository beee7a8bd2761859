#pragma once

// A statement with a transaction snapshot plans with the catalog of that snapshot. It may write
// only if no later change of the catalog could affect what it writes, checks or may access.

#include <absl/functional/function_ref.h>

#include "sql/catalog/catalog_reader.h"

namespace holdfast::sql {

// Returns whether the latest catalog differs from `read_set` only in comments, dependent views,
// new enum labels, roles that have kept their schemas, and those changes of tables for which
// `is_written` is false that rewrite no row. Any change of a table in `scanned_table_ids`, which
// the statement reads from its snapshot like a query, is harmless unless a foreign key links it to
// a written one. The caller checks the privileges on relations, and the policies. May suspend.
bool has_only_harmless_changes(const CatalogReadSet& read_set, const ExecutionContext& context,
                               absl::FunctionRef<bool(ObjectId)> is_written,
                               std::span<const ObjectId> scanned_table_ids = {});

}  // namespace holdfast::sql
