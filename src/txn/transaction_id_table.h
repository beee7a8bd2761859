#pragma once

#include <absl/container/btree_set.h>

#include <array>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "common/event_loop.h"
#include "common/ids.h"
#include "common/random.h"
#include "txn/data_records.h"

namespace holdfast {

// The first three values are part of the checkpoint format.
enum class TransactionStatus : std::uint8_t { kUnknown, kCommitted, kAborted, kInProgress };

// The ids of the transactions that have asked for one, and their outcomes. It changes only by
// applying data records. No function suspends.
//
// Invariant: a status changes only from kInProgress, or to kUnknown.
class TransactionIdTable {
 public:
  static constexpr std::uint64_t kIdCountPerPage = 4096;
  // Beyond this, the page that was changed least recently is forgotten.
  static constexpr std::size_t kMaxPageCount = 8192;

  // The members of these two structs are part of the checkpoint format.
  struct StatusPage {
    std::uint64_t change_number = 0;  // State::finished_count at its last change.
    std::array<std::uint8_t, kIdCountPerPage / 4> status_bits{};  // Two for each id.
  };
  // Copies share their pages, and a shared page is never changed.
  struct State {
    HistoryId history_id{};
    TransactionId next_id{3};  // PostgreSQL reserves the lower ones.
    std::map<SessionId, TransactionId> open_ids;
    std::uint64_t finished_count = 0;
    std::map<std::uint64_t, std::shared_ptr<StatusPage>> pages;  // By id / kIdCountPerPage.
    // Ascending. Each starts the ids whose assignment a restart of every node may have lost.
    std::vector<TransactionId> first_lost_ids;
  };

  TransactionIdTable() = default;
  explicit TransactionIdTable(State state);

  [[nodiscard]] const State& get_state() const { return state_; }
  [[nodiscard]] TransactionId get_next_id() const { return state_.next_id; }
  [[nodiscard]] std::optional<TransactionId> find_id(SessionId session_id) const {
    const auto entry = state_.open_ids.find(session_id);
    return entry == state_.open_ids.end() ? std::nullopt : std::optional(entry->second);
  }
  [[nodiscard]] TransactionStatus get_status(TransactionId transaction_id) const;
  // Returns RecoveryRecord::next_transaction_id; journal/transaction-ids.md gives the reasoning.
  [[nodiscard]] TransactionId choose_id_after_recovery(WallTime now, Random& random) const;
  // Returns the time until the clock passes `transaction_id`, or zero if the clock is wrong. A
  // client gets the id only after that, so a recovery from any older state continues above it.
  [[nodiscard]] static Duration compute_disclosure_delay(TransactionId transaction_id,
                                                         WallTime now);
  // Returns whether `record` follows a restore or a forced promotion of a pair that had ids.
  [[nodiscard]] bool abandons_history(const RecoveryRecord& record) const {
    return state_.history_id != HistoryId{} && record.history_id != state_.history_id;
  }

  void assign_id(const TransactionIdRecord& record);
  // Precondition: `session_id` has an id.
  void transfer_id(SessionId session_id, SessionId holder_id);
  // Has no effect on a session without an id.
  void finish_transaction(SessionId session_id, TransactionStatus status);
  void apply_recovery(const RecoveryRecord& record);

 private:
  [[nodiscard]] StatusPage& edit_page(std::uint64_t page_number);

  State state_;
  absl::btree_set<TransactionId> open_ids_;  // The values of State::open_ids.
};

}  // namespace holdfast
