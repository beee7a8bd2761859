#pragma once

// The lock in kTransactionLockSpace on which others wait for the end of a writing transaction. Its
// first waiter creates it.

#include <boost/endian/conversion.hpp>
#include <string>

#include "txn/system_trees.h"
#include "txn/write_set.h"

namespace holdfast {

// Big-endian, so that new transactions share the end of the lock index. Seven bytes fit its key
// head.
inline std::string make_transaction_lock_key(WriteId transaction_id) {
  std::string key(7, '\0');
  boost::endian::store_big_u56(reinterpret_cast<unsigned char*>(key.data()),
                               to_integer(transaction_id));
  return key;
}

// The writer has kExclusive, and a waiter requests kShare.
inline LockRequest make_transaction_lock(const std::string& key, LockMode mode) {
  return {kTransactionLockSpace, mode, LockScope::kTransaction, LockTarget::make_key(key)};
}

}  // namespace holdfast
