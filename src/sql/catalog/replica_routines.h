#pragma once

#include "sql/catalog/catalog_reader.h"

// The routines that a subscription's writes call: in the triggers, defaults and checks of a table,
// of its partitions and of its domains.
namespace holdfast::sql {

bool calls_replica_routines(const TablePtr& table, CatalogReader& catalog);

// Returns the union of the TriggerEvents for which each routine sees the same rows, whether several
// changes share a statement or have one each.
std::uint8_t compute_batchable_events(const TablePtr& table, CatalogReader& catalog);

}  // namespace holdfast::sql
