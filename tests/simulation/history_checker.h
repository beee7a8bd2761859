#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "simulation/simulated_world.h"

namespace holdfast::testing {

inline constexpr std::int64_t kAccountCount = 12;
inline constexpr std::int64_t kInitialBalance = 1000;

// Every committed change of an account increments its version.
struct AccountState {
  std::int64_t balance = 0;
  std::int64_t version = 0;

  friend bool operator==(const AccountState&, const AccountState&) = default;
};

using Accounts = std::map<std::int64_t, AccountState>;

// Checks what clients were told against one serial history, and reports violations to the world.
class HistoryChecker {
 public:
  explicit HistoryChecker(SimulatedWorld& world);

  // Returns the newest version of each account that any client has been told of so far.
  [[nodiscard]] std::vector<std::int64_t> get_known_versions() const { return known_versions_; }

  // Records committed states that a statement returned. `known_versions` is from before it was
  // sent: an older version means that a commit was lost or that a deposed primary answered.
  void record_read(const Accounts& accounts, const std::vector<std::int64_t>& known_versions);
  // Like record_read(), for a statement that read every account in one snapshot.
  void record_snapshot(const Accounts& accounts, const std::vector<std::int64_t>& known_versions);
  // Records an acknowledged commit, which inserted `entry_id` and wrote `accounts`.
  void record_commit(std::int64_t entry_id, const Accounts& accounts);

  // Records the id of a new transaction, which no other may have had.
  void record_transaction_id(std::int64_t transaction_id);

  // Precondition: every transaction has ended.
  void check_final_state(const Accounts& accounts, const std::set<std::int64_t>& entry_ids);

  // Returns the entry of the commit that was acknowledged last, if any.
  [[nodiscard]] std::optional<std::int64_t> get_last_entry_id() const { return last_entry_id_; }
  [[nodiscard]] bool has_committed(std::int64_t entry_id) const {
    return committed_entry_ids_.contains(entry_id);
  }
  [[nodiscard]] std::size_t get_commit_count() const { return committed_entry_ids_.size(); }

 private:
  void record_state(std::int64_t account_id, AccountState state);

  SimulatedWorld& world_;
  std::vector<std::int64_t> known_versions_;
  std::vector<std::map<std::int64_t, std::int64_t>> balances_by_version_;
  std::vector<std::set<std::int64_t>> committed_versions_;
  std::set<std::int64_t> committed_entry_ids_;
  std::set<std::int64_t> transaction_ids_;
  std::optional<std::int64_t> last_entry_id_;
};

}  // namespace holdfast::testing
