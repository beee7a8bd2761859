#pragma once

#include <memory>

#include "txn/transaction_manager.h"

namespace holdfast::sql {
class SubscriptionHost;
}

namespace holdfast::logical {

// A task of the primary. Passes the committed subscriptions to `host` whenever they may have
// changed, and none once it is cancelled.
[[noreturn]] void watch_subscriptions(TransactionManager& transactions, sql::SubscriptionHost& host,
                                      const std::string& initial_role_name);

}  // namespace holdfast::logical
