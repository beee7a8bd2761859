#pragma once

#include "sql/functions/function.h"
#include "sql/system_catalog/virtual_scan.h"

// The virtual tables about subscriptions, and the function with which a worker stores its progress.
namespace holdfast::sql {

VirtualTableSources get_subscription_sources();
FunctionTable make_subscription_functions();

}  // namespace holdfast::sql
