#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "txn/data_records.h"
#include "txn/session_map.h"

namespace holdfast {

// Part of the checkpoint format.
enum class PreparedState : std::uint8_t {
  kPreparing,  // The session still owns the writes and the locks.
  kPrepared,
  // A session has claimed it. The decision takes effect when that session's commit is published.
  kCommitting,
  kRollingBack,
};

// Everything about a prepared transaction except its locks. Part of the checkpoint format.
struct PreparedHeader {
  SessionId holder_id;
  PreparedState state;
  SessionId session_id;  // Its commit ends `state`. Meaningless in kPrepared.
  PreparedDescription description;
};

struct PreparedTransaction : PreparedHeader {
  // Encoded LockRequests. Only a recovery reads them; until then the locks are mirrored as usual.
  std::vector<std::shared_ptr<const std::string>> lock_chunks;
};

// The transactions between PREPARE TRANSACTION and the end of COMMIT PREPARED or ROLLBACK PREPARED:
//
//   kPreparing -> kPrepared <-> kCommitting or kRollingBack -> erased
//       '--> erased
//
// It changes only by applying data records. No function suspends, and every change invalidates the
// returned pointers.
class PreparedTransactionTable {
 public:
  [[nodiscard]] const PreparedTransaction* find_by_holder(SessionId holder_id) const;
  [[nodiscard]] const PreparedTransaction* find_by_global_id(std::string_view global_id) const;
  // Returns the transaction that the session is preparing or has claimed.
  [[nodiscard]] const PreparedTransaction* find_by_session(SessionId session_id) const {
    const auto entry = holders_by_session_.find(session_id);
    return entry == holders_by_session_.end() ? nullptr : find_by_holder(entry->second);
  }
  // Visits the transactions that are past kPreparing. `visit` may suspend, which invalidates its
  // argument.
  void visit_prepared(absl::FunctionRef<void(const PreparedTransaction&)> visit) const;
  [[nodiscard]] std::vector<PreparedTransaction> copy_transactions() const;
  // Returns nothing if there are kMaxPreparedCount transactions.
  [[nodiscard]] std::optional<SessionId> find_free_holder_id() const;
  [[nodiscard]] bool is_empty() const { return transactions_.empty(); }
  // The bytes of all lock chunks.
  [[nodiscard]] std::size_t get_lock_size() const { return lock_size_; }

  // These throw DecodeError if the record does not fit the state.
  void insert_transaction(PreparedHeader header);
  void store_locks(const PreparedLocksRecord& record);
  void claim_transaction(const DecisionRecord& record);

  // Precondition: find_by_session() finds a transaction, and the session's commit is published.
  void finish_action(SessionId session_id);
  // Takes back the session's PrepareRecord or DecisionRecord, if any.
  void cancel_action(SessionId session_id);
  void cancel_all_actions();

 private:
  [[nodiscard]] PreparedTransaction& get_transaction(SessionId holder_id);
  void truncate_locks(PreparedTransaction& transaction, std::size_t chunk_count);
  void mark_prepared(SessionId holder_id);
  void erase_transaction(SessionId holder_id);

  absl::btree_map<SessionId, PreparedTransaction> transactions_;  // By holder.
  absl::btree_map<std::string, SessionId, std::less<>> holders_by_global_id_;
  absl::btree_map<SessionId, SessionId> holders_by_session_;
  SessionId last_holder_id_ = kFirstHolderId;
  std::size_t lock_size_ = 0;
};

}  // namespace holdfast
