#include "txn/prepared_transaction_table.h"

#include <algorithm>
#include <utility>

namespace holdfast {

const PreparedTransaction* PreparedTransactionTable::find_by_holder(SessionId holder_id) const {
  const auto entry = transactions_.find(holder_id);
  return entry == transactions_.end() ? nullptr : &entry->second;
}

const PreparedTransaction* PreparedTransactionTable::find_by_global_id(
    std::string_view global_id) const {
  const auto entry = holders_by_global_id_.find(global_id);
  return entry == holders_by_global_id_.end() ? nullptr : find_by_holder(entry->second);
}

void PreparedTransactionTable::visit_prepared(
    absl::FunctionRef<void(const PreparedTransaction&)> visit) const {
  for (auto entry = transactions_.begin(); entry != transactions_.end();) {
    const SessionId holder_id = entry->first;
    if (entry->second.state != PreparedState::kPreparing) visit(entry->second);
    entry = transactions_.upper_bound(holder_id);
  }
}

std::vector<PreparedTransaction> PreparedTransactionTable::copy_transactions() const {
  std::vector<PreparedTransaction> copies;
  copies.reserve(transactions_.size());
  for (const auto& [holder_id, transaction] : transactions_) copies.push_back(transaction);
  return copies;
}

// Cycles through ids of which half are free, so that each SessionMap needs few pages for them.
std::optional<SessionId> PreparedTransactionTable::find_free_holder_id() const {
  if (transactions_.size() == kMaxPreparedCount) return std::nullopt;
  const std::size_t id_count =
      std::min<std::size_t>(2 * transactions_.size() + 1, kMaxPreparedCount);
  SessionId holder_id = last_holder_id_;
  do {
    holder_id = get_successor(holder_id);
    if (to_integer(holder_id) - to_integer(kFirstHolderId) >= id_count) holder_id = kFirstHolderId;
  } while (transactions_.contains(holder_id));
  return holder_id;
}

void PreparedTransactionTable::insert_transaction(PreparedHeader header) {
  const SessionId holder_id = header.holder_id;
  if (!is_prepared_holder(holder_id) || transactions_.contains(holder_id) ||
      !holders_by_global_id_.emplace(header.description.global_id, holder_id).second) {
    throw DecodeError("prepared transaction has an invalid holder id or a duplicate global id");
  }
  if (header.state != PreparedState::kPrepared) holders_by_session_[header.session_id] = holder_id;
  transactions_.emplace(holder_id, PreparedTransaction{std::move(header), {}});
  last_holder_id_ = holder_id;
}

PreparedTransaction& PreparedTransactionTable::get_transaction(SessionId holder_id) {
  const auto entry = transactions_.find(holder_id);
  if (entry == transactions_.end()) throw DecodeError("holder id names no prepared transaction");
  return entry->second;
}

void PreparedTransactionTable::store_locks(const PreparedLocksRecord& record) {
  PreparedTransaction& transaction = get_transaction(record.holder_id);
  truncate_locks(transaction, record.chunk_index);
  transaction.lock_chunks.push_back(std::make_shared<const std::string>(record.requests));
  lock_size_ += record.requests.size();
}

void PreparedTransactionTable::truncate_locks(PreparedTransaction& transaction,
                                              std::size_t chunk_count) {
  for (auto& chunks = transaction.lock_chunks; chunks.size() > chunk_count; chunks.pop_back()) {
    lock_size_ -= chunks.back()->size();
  }
}

void PreparedTransactionTable::claim_transaction(const DecisionRecord& record) {
  PreparedTransaction& transaction = get_transaction(record.holder_id);
  if (transaction.state != PreparedState::kPrepared) {
    throw DecodeError("decision names a transaction that is not prepared");
  }
  transaction.state = record.decision == Decision::kCommit ? PreparedState::kCommitting
                                                           : PreparedState::kRollingBack;
  transaction.session_id = record.session_id;
  holders_by_session_[record.session_id] = record.holder_id;
}

void PreparedTransactionTable::finish_action(SessionId session_id) {
  const PreparedTransaction& transaction = *find_by_session(session_id);
  transaction.state == PreparedState::kPreparing ? mark_prepared(transaction.holder_id)
                                                 : erase_transaction(transaction.holder_id);
}

void PreparedTransactionTable::cancel_action(SessionId session_id) {
  const PreparedTransaction* transaction = find_by_session(session_id);
  if (transaction == nullptr) return;
  transaction->state == PreparedState::kPreparing ? erase_transaction(transaction->holder_id)
                                                  : mark_prepared(transaction->holder_id);
}

void PreparedTransactionTable::cancel_all_actions() {
  while (!holders_by_session_.empty()) cancel_action(holders_by_session_.begin()->first);
}

void PreparedTransactionTable::mark_prepared(SessionId holder_id) {
  PreparedTransaction& transaction = get_transaction(holder_id);
  holders_by_session_.erase(std::exchange(transaction.session_id, {}));
  transaction.state = PreparedState::kPrepared;
}

void PreparedTransactionTable::erase_transaction(SessionId holder_id) {
  PreparedTransaction& transaction = get_transaction(holder_id);
  truncate_locks(transaction, 0);
  holders_by_session_.erase(transaction.session_id);
  holders_by_global_id_.erase(transaction.description.global_id);
  transactions_.erase(holder_id);
}

}  // namespace holdfast
