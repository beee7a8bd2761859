#pragma once

#include "sql/system_catalog/virtual_scan.h"

namespace holdfast::sql {

// Returns pg_class.relpartbound, or an empty string unless `table` is a partition.
std::string format_partition_bound(const TableDefinition& table, VirtualScan& scan);

FunctionTable make_partition_functions();

}  // namespace holdfast::sql
