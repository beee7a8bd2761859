#include "txn/committed_log_reader.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "common/overloaded.h"
#include "stream/record_writer.h"
#include "txn/session_map.h"

namespace holdfast {
namespace {

// Decodes only the records for which there is a visitor.
template <typename... Visitors>
void visit_records(const WalEntry& entry, Visitors... visitors) {
  const Overloaded visit{visitors...};
  for (Decoder decoder(entry.payload); !decoder.is_at_end();) {
    Decoder body(decoder.read_value<Record>().body);
    const std::uint64_t index = body.read_varint();
    if (index >= std::variant_size_v<DataRecord>) throw DecodeError("unknown type of data record");
    boost::mp11::mp_with_index<std::variant_size_v<DataRecord>>(index, [&](auto constant) {
      using Alternative = std::variant_alternative_t<constant, DataRecord>;
      if constexpr ((std::is_invocable_v<Visitors, const Alternative&> || ...))
        visit(decode_value<Alternative>(body.get_remaining_bytes()));
    });
  }
}

}  // namespace

CommittedLogReader::CommittedLogReader(Scheduler& scheduler, WriteAheadLog& wal,
                                       CommittedLogCursor cursor, PeerLog* peer_log)
    : scheduler_(scheduler),
      scanner_(wal, peer_log, cursor.restart_lsn),
      reader_(wal, peer_log, cursor.restart_lsn),
      settled_lsn_(cursor.restart_lsn),
      read_lsn_(cursor.restart_lsn),
      returned_lsn_(cursor.returned_lsn) {}

std::optional<SettledEntry> CommittedLogReader::read_entry() {
  for (; scan_until_settled(); scheduler_.yield_if_due()) {
    const std::optional<WalEntry> entry = reader_.read_entry();
    if (!entry) break;
    SettledEntry result = follow_transactions(*entry, scanned_entries_.front().is_voided);
    scanned_entries_.pop_front();
    read_lsn_ = entry->position.lsn;
    if (read_lsn_ > returned_lsn_) {
      returned_lsn_ = read_lsn_;
      return result;
    }
  }
  return std::nullopt;
}

CommittedLogCursor CommittedLogReader::get_cursor() const {
  Lsn restart_lsn = read_lsn_;
  for (const auto& [session_id, transaction] : open_transactions_) {
    restart_lsn = std::min(restart_lsn, get_predecessor(transaction.first_lsn));
  }
  return {restart_lsn, returned_lsn_};
}

bool CommittedLogReader::scan_until_settled() {
  while (scanned_entries_.empty() || scanned_entries_.front().lsn > settled_lsn_) {
    const std::optional<WalEntry> entry = scanner_.read_entry();
    if (!entry) return false;
    visit_records(
        *entry,
        [&](const PublishRecord& record) { settled_lsn_ = std::max(settled_lsn_, record.lsn); },
        [&](const EpochStartRecord& record) {
          settled_lsn_ = std::max(settled_lsn_, record.get_published_lsn(entry->position.lsn));
          for (ScannedEntry& scanned : scanned_entries_ | std::views::reverse) {
            if (scanned.lsn <= settled_lsn_ || std::exchange(scanned.is_voided, true)) break;
          }
        });
    scanned_entries_.push_back({entry->position.lsn});
    scheduler_.yield_if_due();
  }
  return true;
}

SettledEntry CommittedLogReader::follow_transactions(const WalEntry& entry, bool is_voided) {
  const Lsn lsn = entry.position.lsn;
  SettledEntry result{.entry = entry};
  visit_records(
      entry,
      [&](const TimestampRecord& record) {
        if (!is_voided) result.timestamp = record.time;
      },
      [&](const AnnotationRecord& record) {
        if (record.kind == AnnotationKind::kRestorePoint) {
          result.restore_point_names.push_back(record.bytes);
        } else {
          result.annotations.push_back(record);
        }
      },
      [&](const WriteSetRecord& record) {
        if (!first_write_id_) first_write_id_ = record.write_id;
        get_or_open_transaction(record.session_id, lsn).write_ids.push_back(record.write_id);
      },
      [&](const PrepareRecord& record) {
        get_or_open_transaction(record.session_id, lsn).holder_id = record.holder_id;
      },
      [&](const DecisionRecord& record) {
        OpenTransaction& transaction = get_or_open_transaction(record.session_id, lsn);
        transaction.holder_id = record.holder_id;
        transaction.decision = record.decision;
      },
      [&](const RollbackRecord& record) {
        undo_writes(record.session_id, record.first_write_id, result);
      },
      [&](const ReserveRecord& record) {
        undo_writes(record.session_id, record.first_write_id, result);
      },
      [&](const AbortRecord& record) { abort_transaction(record.session_id, result); },
      [&](const CommitRecord& record) {
        if (!is_voided) commit_transaction(record, result);
      },
      [&](const EpochStartRecord& record) {
        if (!record.is_recovery) return;
        for (auto next = open_transactions_.begin(); next != open_transactions_.end();) {
          const SessionId session_id = (next++)->first;
          if (!is_prepared_holder(session_id)) abort_transaction(session_id, result);
        }
      });
  return result;
}

CommittedLogReader::OpenTransaction& CommittedLogReader::get_or_open_transaction(
    SessionId session_id, Lsn lsn) {
  const auto [entry, is_new] = open_transactions_.try_emplace(session_id);
  if (is_new) entry->second.first_lsn = lsn;
  return entry->second;
}

// The result is empty for a transaction whose records precede the start of the reader.
CommittedLogReader::OpenTransaction CommittedLogReader::take_transaction(SessionId session_id) {
  auto entry = open_transactions_.extract(session_id);
  return entry ? std::move(entry.mapped()) : OpenTransaction{};
}

void CommittedLogReader::undo_writes(SessionId session_id, WriteId first_write_id,
                                     SettledEntry& result) {
  OpenTransaction transaction = take_transaction(session_id);
  std::vector<WriteId>& write_ids = transaction.write_ids;
  for (; !write_ids.empty() && write_ids.back() >= first_write_id; write_ids.pop_back()) {
    result.undone_write_ids.push_back(write_ids.back());
  }
  if (!write_ids.empty() || transaction.holder_id) {
    open_transactions_.emplace(session_id, std::move(transaction));
  }
}

void CommittedLogReader::abort_transaction(SessionId session_id, SettledEntry& result) {
  undo_writes(session_id, WriteId{}, result);
  open_transactions_.erase(session_id);
}

void CommittedLogReader::commit_transaction(const CommitRecord& record, SettledEntry& result) {
  OpenTransaction transaction = take_transaction(record.session_id);
  transaction.transaction_id = record.transaction_id.value;
  const std::optional<SessionId> holder_id = std::exchange(transaction.holder_id, std::nullopt);
  if (transaction.decision == Decision::kCommit) {
    result.transactions.push_back(take_transaction(*holder_id));
  } else if (transaction.decision == Decision::kRollback) {
    abort_transaction(*holder_id, result);
  } else if (holder_id) {
    result.transactions.push_back({.write_ids = {transaction.write_ids.back()}});
    transaction.write_ids.pop_back();
    open_transactions_.emplace(*holder_id, std::move(transaction));
    return;
  }
  result.transactions.push_back(std::move(transaction));
}

}  // namespace holdfast
