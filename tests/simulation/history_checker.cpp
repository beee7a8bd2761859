#include "simulation/history_checker.h"

#include <fmt/core.h>

#include <algorithm>

namespace holdfast::testing {

HistoryChecker::HistoryChecker(SimulatedWorld& world)
    : world_(world),
      known_versions_(kAccountCount),
      balances_by_version_(kAccountCount, {{0, kInitialBalance}}),
      committed_versions_(kAccountCount) {}

void HistoryChecker::record_read(const Accounts& accounts,
                                 const std::vector<std::int64_t>& known_versions) {
  for (const auto& [account_id, state] : accounts) {
    if (state.version < known_versions.at(account_id)) {
      world_.report_violation(
          fmt::format("stale read: account {} has version {}, but version {} was already known",
                      account_id, state.version, known_versions.at(account_id)));
    }
    record_state(account_id, state);
  }
}

void HistoryChecker::record_snapshot(const Accounts& accounts,
                                     const std::vector<std::int64_t>& known_versions) {
  record_read(accounts, known_versions);
  std::int64_t total_balance = 0;
  for (const auto& [account_id, state] : accounts) total_balance += state.balance;
  if (std::ssize(accounts) != kAccountCount || total_balance != kAccountCount * kInitialBalance) {
    world_.report_violation(fmt::format("inconsistent snapshot: {} accounts hold a total of {}",
                                        accounts.size(), total_balance));
  }
}

void HistoryChecker::record_commit(std::int64_t entry_id, const Accounts& accounts) {
  committed_entry_ids_.insert(entry_id);
  last_entry_id_ = entry_id;
  for (const auto& [account_id, state] : accounts) {
    if (!committed_versions_.at(account_id).insert(state.version).second) {
      world_.report_violation(fmt::format("lost update: two commits wrote version {} of account {}",
                                          state.version, account_id));
    }
    record_state(account_id, state);
  }
}

void HistoryChecker::record_transaction_id(std::int64_t transaction_id) {
  if (!transaction_ids_.insert(transaction_id).second) {
    world_.report_violation(fmt::format("transaction id {} was reused", transaction_id));
  }
}

void HistoryChecker::record_state(std::int64_t account_id, AccountState state) {
  known_versions_.at(account_id) = std::max(known_versions_.at(account_id), state.version);
  const auto entry =
      balances_by_version_.at(account_id).emplace(state.version, state.balance).first;
  if (entry->second != state.balance) {
    world_.report_violation(
        fmt::format("forked history: version {} of account {} had balance {} and balance {}",
                    state.version, account_id, entry->second, state.balance));
  }
}

void HistoryChecker::check_final_state(const Accounts& accounts,
                                       const std::set<std::int64_t>& entry_ids) {
  record_snapshot(accounts, get_known_versions());
  for (const auto& [account_id, state] : accounts) {
    if (state.version != std::ssize(committed_versions_.at(account_id))) {
      world_.report_violation(fmt::format("account {} has version {} after {} acknowledged commits",
                                          account_id, state.version,
                                          committed_versions_.at(account_id).size()));
    }
  }
  for (const std::int64_t entry_id : committed_entry_ids_) {
    if (!entry_ids.contains(entry_id)) {
      world_.report_violation(fmt::format("acknowledged commit {} is lost", entry_id));
    }
  }
  for (const std::int64_t entry_id : entry_ids) {
    if (!committed_entry_ids_.contains(entry_id)) {
      world_.report_violation(
          fmt::format("transaction {} did not commit, but is visible", entry_id));
    }
  }
}

}  // namespace holdfast::testing
