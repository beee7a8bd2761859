#pragma once

#include "subscriber/local_tables.h"
#include "subscriber/worker_context.h"

namespace holdfast::subscriber {

// Copies those of `tables` that await it, at one snapshot of the publisher, on several threads.
// Each table is one transaction. Returns false, after it has reported the errors, if some remain.
bool copy_tables(const WorkerContext& context, const LocalTables& tables);

}  // namespace holdfast::subscriber
