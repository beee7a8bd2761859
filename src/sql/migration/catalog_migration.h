#pragma once

#include "txn/data_access.h"

namespace holdfast::sql {

// Replaces the entries of an earlier release with their conversion, in the transaction of `access`.
// Does nothing if there are none. It must precede any other write of kCatalogTree. Waits for
// another transaction that is doing the same, and blocks nothing else.
void store_migrated_catalog(DataAccess& access);

}  // namespace holdfast::sql
