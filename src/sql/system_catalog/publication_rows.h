#pragma once

#include "sql/functions/function.h"
#include "sql/system_catalog/virtual_scan.h"

// The virtual tables and the functions about publications and replication slots.
namespace holdfast::sql {

VirtualTableSources get_publication_sources();
FunctionTable make_publication_functions();

}  // namespace holdfast::sql
