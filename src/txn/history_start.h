#pragma once

#include "txn/transaction_id_table.h"

namespace holdfast {

// Like TransactionIdTable::choose_id_after_recovery(), for a restore or a forced promotion of data
// whose last commit was at `commit_time`. If the clock is wrong, only chance separates the result
// from the ids of the abandoned history, so it is then drawn from about 2^53 values.
TransactionId choose_first_id_of_history(const TransactionIdTable& table, WallTime now,
                                         WallTime commit_time, Random& random);

}  // namespace holdfast
