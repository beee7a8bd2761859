#pragma once

#include <functional>
#include <string>

#include "sql/execution_context.h"
#include "txn/lock_request.h"

namespace holdfast::sql {

// An attempt of LockClient::lock_key_with_backoff() that meets a known blocker does not wait, so
// the search for deadlocks across pairs never sees it. The result must precede each attempt for
// the table lock `key`. In a distributed database, it adds a short wait at regular intervals.
std::function<void()> make_deadlock_probe(std::string key, LockMode mode,
                                          ExecutionContext& context);

}  // namespace holdfast::sql
