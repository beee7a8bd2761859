#pragma once

// The durable records (RecordClass::kData). A session has at most one transaction with writes, so
// its id names that transaction.

#include <cstdint>
#include <optional>
#include <string_view>
#include <variant>
#include <vector>

#include "common/ids.h"
#include "txn/write_set.h"

namespace holdfast {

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

struct CommitRecord {
  SessionId session_id;
};

// Publishes the commit records in frames up to `lsn`.
struct PublishRecord {
  Lsn lsn;
};

// No snapshot older than `lsn` remains.
struct PurgeRecord {
  Lsn lsn;
};

// Publishes the commit records up to `published_lsn` and voids the others.
struct EpochStartRecord {
  Lsn published_lsn;
  bool is_recovery;  // Also rolls back every open transaction.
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

using DataRecord = std::variant<WriteSetRecord, WriteRecord, AllocateIdRecord, DropIdRecord,
                                CounterRecord, RollbackRecord, CommitRecord, PublishRecord,
                                PurgeRecord, EpochStartRecord, ExpireRecord, ReserveRecord,
                                WriteFragmentRecord, AssembledWriteRecord, AppendRecord>;

}  // namespace holdfast
