#pragma once

#include "subscriber/worker_context.h"

namespace holdfast::subscriber {

// Copies the tables of a subscription and follows its stream, again after each error, until it is
// cancelled. `administrator_login` disables it if its options ask for that.
void run_worker(const WorkerContext& context, const LocalLogin& administrator_login);

// Runs ALTER SUBSCRIPTION with `action`, until that succeeds or the worker is cancelled.
void alter_subscription(const WorkerContext& context, const LocalLogin& administrator_login,
                        const std::string& action);

}  // namespace holdfast::subscriber
