#pragma once

#include "txn/transaction_manager.h"

// Under overload a change stream gets the share of one session, and would fall behind until its
// slot is lost. So while it is far behind and the lag grows, bulk writers and new transactions wait
// for its steps. They do not wait for a subscriber that requests none. All for the write thread.
namespace holdfast {

[[nodiscard]] bool has_lagging_sender(const TransactionManager& manager);
// Suspends while has_lagging_sender(), for at most 1 s.
void wait_for_lagging_senders(TransactionManager& manager);

}  // namespace holdfast
