#pragma once

#include <algorithm>
#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "txn/data_records.h"
#include "txn/peer_log.h"

namespace holdfast {

struct CommittedTransaction {
  TransactionId transaction_id{};  // 0: it has none.
  std::vector<WriteId> write_ids;  // Ascending. Their records are in this entry and earlier ones.
};

struct SettledEntry {
  WalEntry entry;
  std::optional<WallTime> timestamp;  // Of its commits, or of a heartbeat, unless they are voided.
  // In commit order. A prepared transaction commits with its decision.
  std::vector<CommittedTransaction> transactions;
  std::vector<WriteId> undone_write_ids;              // No transaction will commit these.
  std::vector<std::string_view> restore_point_names;  // They name the LSN before this entry.
  std::vector<AnnotationRecord> annotations;          // Of the other kinds.
};

// Where a consumer continues.
struct CommittedLogCursor {
  // Every transaction that is unfinished at `returned_lsn` has all its records after this LSN, so
  // the consumer's WalRetentionSlot must not pass it.
  Lsn restart_lsn{};
  Lsn returned_lsn{};  // Of the last entry that the consumer has.
};

// Reads the part of a WAL that may leave the pair. An entry is *settled* once a PublishRecord or an
// EpochStartRecord covers it: no epoch can truncate it, and its commit records are either published
// or voided. A CommitRecord alone proves neither, because its transaction may have been refused.
//
// A new consumer may start at any LSN. It must then ignore the transactions that commit until all
// those that were open or prepared at that LSN have ended.
//
// Precondition: the log is not truncated while the reader exists.
class CommittedLogReader {
 public:
  CommittedLogReader(Scheduler& scheduler, WriteAheadLog& wal, CommittedLogCursor cursor,
                     PeerLog* peer_log = nullptr);

  // Returns the next entry, whose payload is valid until the next call, or nothing if that entry is
  // not settled yet or is_overtaken(). Suspends. Throws CorruptionError or DecodeError.
  std::optional<SettledEntry> read_entry();

  // For a log that ends before the record of a publication. Precondition: `published_lsn` is
  // published, and read_entry() has just returned nothing.
  void settle_entries(Lsn published_lsn) { settled_lsn_ = std::max(settled_lsn_, published_lsn); }

  [[nodiscard]] CommittedLogCursor get_cursor() const;
  // Once read_entry() has returned nothing, it has returned every entry up to this LSN, unless
  // is_overtaken().
  [[nodiscard]] Lsn get_settled_lsn() const { return settled_lsn_; }
  // Returns whether the write set was opened after the start, so that an entry will report its end.
  [[nodiscard]] bool has_seen_write_set(WriteId write_id) const {
    return first_write_id_ && write_id >= *first_write_id_;
  }
  // Returns whether the log has recycled entries that this reader needs.
  [[nodiscard]] bool is_overtaken() const { return reader_.is_overtaken(); }

 private:
  struct ScannedEntry {
    Lsn lsn;
    bool is_voided = false;
  };

  struct OpenTransaction : CommittedTransaction {
    Lsn first_lsn{};
    std::optional<SessionId> holder_id;  // Of its PrepareRecord or DecisionRecord.
    std::optional<Decision> decision;
  };

  // Returns false if the log does not show yet that the first of `scanned_entries_` is settled.
  bool scan_until_settled();
  [[nodiscard]] SettledEntry follow_transactions(const WalEntry& entry, bool is_voided);
  OpenTransaction& get_or_open_transaction(SessionId session_id, Lsn lsn);
  [[nodiscard]] OpenTransaction take_transaction(SessionId session_id);
  void undo_writes(SessionId session_id, WriteId first_write_id, SettledEntry& result);
  void abort_transaction(SessionId session_id, SettledEntry& result);
  void commit_transaction(const CommitRecord& record, SettledEntry& result);

  Scheduler& scheduler_;
  PairLogReader scanner_;  // Runs ahead of `reader_`, to the record that settles its next entry.
  PairLogReader reader_;
  std::deque<ScannedEntry> scanned_entries_;  // Those between the two.
  Lsn settled_lsn_;
  Lsn read_lsn_;
  Lsn returned_lsn_;
  std::optional<WriteId> first_write_id_;
  std::map<SessionId, OpenTransaction> open_transactions_;  // Including prepared ones, by holder.
};

}  // namespace holdfast
