#include "txn/commit_decisions.h"

#include <fmt/core.h>

#include <boost/endian/conversion.hpp>

namespace holdfast {
namespace {

std::string make_decision_key(TransactionId transaction_id) {
  std::string key(sizeof(transaction_id), '\0');
  boost::endian::store_big_u64(reinterpret_cast<unsigned char*>(key.data()),
                               to_integer(transaction_id));
  return key;
}

}  // namespace

std::string CommitReference::format_name() const {
  return fmt::format("holdfast:{}:{}", to_integer(coordinator) + 1, to_integer(transaction_id));
}

std::vector<CommitReference> list_prepared_branches(const TransactionManager& transactions) {
  std::vector<CommitReference> references;
  transactions.versions.get_prepared_transactions().visit_prepared(
      [&](const PreparedTransaction& transaction) {
        const std::string& coordinator = transaction.description.coordinator;
        if (!coordinator.empty()) references.push_back(decode_value<CommitReference>(coordinator));
      });
  return references;
}

void store_commit_decision(DataAccess& access, CommitDecision decision) {
  access.assert_write_thread();
  decision.transaction_id =
      access.get_manager().versions.get_transaction_ids().find_id(access.get_session_id()).value();
  access.get_writer().put_entry(kDecisionTree, make_decision_key(decision.transaction_id),
                                encode_value(decision));
}

bool has_commit_decision(DataAccess& access, const CommitReference& reference) {
  const std::string key = make_decision_key(reference.transaction_id);
  const std::optional<Entry> entry =
      access.get_reader().read_entry(kDecisionTree, key, ReadMode::kLatest);
  return entry && decode_value<CommitDecision>(entry->value).global_id == reference.global_id;
}

TransactionStatus find_commit_status(TransactionManager& transactions,
                                     const CommitReference& reference,
                                     HistoryId restored_history_id) {
  const TransactionIdTable& ids = transactions.versions.get_transaction_ids();
  const bool has_every_commit = ids.get_state().history_id == reference.history_id;
  // The table forgets old outcomes.
  if (const TransactionStatus status = ids.get_status(reference.transaction_id);
      has_every_commit && status != TransactionStatus::kUnknown) {
    return status;
  }
  Interrupts interrupts(transactions.scheduler);
  DataAccess access(transactions, SessionId{}, interrupts);
  if (has_commit_decision(access, reference)) return TransactionStatus::kCommitted;
  return has_every_commit || ids.get_state().history_id == restored_history_id
             ? TransactionStatus::kAborted
             : TransactionStatus::kUnknown;
}

std::vector<CommitDecision> list_commit_decisions(TransactionManager& transactions,
                                                  TransactionId first_id, std::size_t max_count) {
  Interrupts interrupts(transactions.scheduler);
  DataAccess access(transactions, SessionId{}, interrupts);
  // Ids fit a bigint. The keys of the commit ledger follow them.
  Scanner scanner(access.get_reader(), kDecisionTree, KeyRange{make_decision_key(first_id), "\xFF"},
                  ScanDirection::kForward, ReadMode::kLatest);
  std::vector<CommitDecision> decisions;
  while (const Entry* entry = decisions.size() < max_count ? scanner.read_next() : nullptr) {
    decisions.push_back(decode_value<CommitDecision>(entry->value));
  }
  return decisions;
}

void expire_commit_decision(TransactionManager& transactions, TransactionId transaction_id) {
  VersionStore& versions = transactions.versions;
  const std::string key = make_decision_key(transaction_id);
  TreeSlot slot(versions.get_pages(), kDecisionTree, key, 0);
  if (slot.get_value() &&
      versions.get_table().find_write_set(decode_version(*slot.get_value()).write_id) == nullptr) {
    versions.expire_entry(slot, {kDecisionTree, key});
  }
}

}  // namespace holdfast
