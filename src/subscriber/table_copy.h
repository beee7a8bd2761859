#pragma once

#include "subscriber/local_tables.h"
#include "subscriber/worker_context.h"

namespace holdfast::subscriber {

// Copies the tables that await it, on several threads. They share one snapshot of the publisher,
// unless DDL on either side makes some need a later one. Each table is one transaction. Returns
// false, after it has reported the errors, if some remain.
bool copy_tables(const WorkerContext& context, LocalSession& session);

}  // namespace holdfast::subscriber
