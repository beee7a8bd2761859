#pragma once

// The row generators of the virtual tables that show sessions and locks. They read one session or
// lock at a time while other statements run, so their rows are not of one instant.

#include "sql/catalog/virtual_rows.h"

namespace holdfast::sql {

void generate_pg_lock_waits(VirtualScan& scan);
void generate_pg_locks(VirtualScan& scan);
void generate_pg_stat_activity(VirtualScan& scan);

}  // namespace holdfast::sql
