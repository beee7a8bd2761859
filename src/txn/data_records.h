#pragma once

// The durable records (RecordClass::kData). A session has at most one transaction with writes, so
// its id names that transaction. The order of DataRecord and of each record's fields is the format
// of the WAL; docs/development/data-format.md describes its versions.

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "common/event_loop.h"
#include "common/ids.h"
#include "txn/write_set.h"

namespace holdfast {

// The id that clients see. Only a transaction that asks for one, or is prepared, has one. Never 0.
enum class TransactionId : std::uint64_t {};
// Changes whenever a log may have given up acknowledged commits: at a restore or a forced
// promotion.
enum class HistoryId : std::uint64_t {};

// Opens a write set, and with the first one a transaction.
struct WriteSetRecord {
  WriteId write_id;
  SessionId session_id;
  SavepointNumber savepoint_number;
};

struct WriteRecord {
  WriteId write_id;
  TreeId tree_id;
  std::string_view key;
  std::optional<std::string_view> payload;  // Absent: a tombstone.
};

struct AllocateIdRecord {
  WriteId write_id;
  TreeId id;
};

struct DropIdRecord {
  WriteId write_id;
  TreeId id;
};

struct CounterRecord {
  TreeId id;
  std::optional<std::int64_t> value;
};

// Rolls back the session's reserved write sets, and its open ones from `first_write_id` on.
struct RollbackRecord {
  SessionId session_id;
  WriteId first_write_id;
};

// Moves the session's open write sets from `first_write_id` on to WriteState::kReserved.
struct ReserveRecord {
  SessionId session_id;
  WriteId first_write_id;
};

// Takes effect only when it is published. Until then an EpochStartRecord may void it.
struct CommitRecord {
  SessionId session_id;
  Trailing<TransactionId> transaction_id;  // 0: it has none.
};

// Publishes the commit records in frames up to `lsn`.
struct PublishRecord {
  Lsn lsn;
};

// No snapshot older than `sequence` remains.
struct PurgeRecord {
  CommitSequence sequence;
};

// Publishes the commit records up to `published_lsn` and voids the others.
struct EpochStartRecord {
  Lsn published_lsn;
  bool is_recovery;  // Also rolls back every open transaction that is not prepared.

  // A flush marker may name a frame that a crash lost. Its LSN is then reused, and the result must
  // not cover commits that are yet to come.
  [[nodiscard]] Lsn get_published_lsn(Lsn frame_lsn) const {
    return std::min(published_lsn, get_predecessor(frame_lsn));
  }
};

// Removes an entry outside any transaction.
struct ExpireRecord {
  TreeId tree_id;
  std::string_view key;
};

// A part of the payload of a later AssembledWriteRecord. Offset 0 replaces the session's earlier
// parts.
struct WriteFragmentRecord {
  WriteId write_id;
  std::uint32_t payload_size;
  std::uint32_t offset;
  std::string_view bytes;
};

// A WriteRecord whose payload is that of the preceding fragments.
struct AssembledWriteRecord {
  WriteId write_id;
  TreeId tree_id;
  std::string_view key;
};

struct KeyValue {
  std::string_view key;
  std::string_view value;
};

// Stands for a WriteRecord of each entry. The keys ascend, and are absent from the user tree.
struct AppendRecord {
  WriteId write_id;
  TreeId tree_id;
  std::vector<KeyValue> entries;
};

// The time of the commit records in its frame, which it precedes. Times strictly ascend.
struct TimestampRecord {
  WallTime time;
};

// Gives the session's transaction an id. It then ends with a CommitRecord or an AbortRecord.
struct TransactionIdRecord {
  SessionId session_id;
  TransactionId transaction_id;
};

// Ends a transaction that has an id or a DecisionRecord. A RollbackRecord undoes its writes.
struct AbortRecord {
  SessionId session_id;
};

// Follows the EpochStartRecord of a recovery, and stands for an AbortRecord of every session.
struct RecoveryRecord {
  HistoryId history_id;
  TransactionId next_transaction_id;
};

struct PreparedDescription {
  std::string global_id;
  TreeId owner_id;  // A role.
  WallTime prepare_time;
  std::string coordinator;  // Names whoever decides the outcome. Empty: any client may.
};

// Changes what the publication of the session's commit does. It publishes only the last write set,
// and moves the others, the locks and the transaction id to `holder_id`.
struct PrepareRecord {
  SessionId session_id;
  SessionId holder_id;
  PreparedDescription description;
};

// Encoded LockRequests of a transaction that is being prepared. Replaces its earlier chunks from
// `chunk_index` on.
struct PreparedLocksRecord {
  SessionId holder_id;
  std::uint64_t chunk_index = 0;
  std::string_view requests;
};

enum class Decision : std::uint8_t { kCommit, kRollback };

// The publication of the session's commit also ends the prepared transaction of `holder_id`.
struct DecisionRecord {
  SessionId session_id;
  SessionId holder_id;
  Decision decision;
};

enum class AnnotationKind : std::uint32_t {
  kRestorePoint = 1,      // The bytes name the end of the previous frame.
  kTableDescription = 2,  // A LoggedDescription (change_logger.h).
  kChange = 3,            // A change of a published table (sql/catalog/logged_changes.h).
  kChangeFragment = 4,    // The leading bytes of the write set's next kChange.
};

// Tells readers of the log what writes cannot. It shares the outcome of its write set, unless
// `write_id` is 0. Nodes ignore it, so a new `kind` needs no new format version.
struct AnnotationRecord {
  WriteId write_id;
  AnnotationKind kind;
  std::string_view bytes;
};

// Stores or erases a replication slot. See SlotTable.
struct SlotRecord {
  std::string_view name;
  std::optional<std::string_view> encoded_slot;
};

// Format version 1 ends with AppendRecord.
using DataRecord =
    std::variant<WriteSetRecord, WriteRecord, AllocateIdRecord, DropIdRecord, CounterRecord,
                 RollbackRecord, CommitRecord, PublishRecord, PurgeRecord, EpochStartRecord,
                 ExpireRecord, ReserveRecord, WriteFragmentRecord, AssembledWriteRecord,
                 AppendRecord, TimestampRecord, TransactionIdRecord, AbortRecord, RecoveryRecord,
                 PrepareRecord, PreparedLocksRecord, DecisionRecord, AnnotationRecord, SlotRecord>;

}  // namespace holdfast
