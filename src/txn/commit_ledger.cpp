#include "txn/commit_ledger.h"

#include <absl/container/btree_set.h>

#include <boost/endian/conversion.hpp>

namespace holdfast {
namespace {

// Both follow the keys of all decisions.
constexpr std::string_view kEntryPrefix = "\xFF\x01";
constexpr std::string_view kChecksumPrefix = "\xFF\x02";

// Successive transactions of a coordinator have neighbouring keys.
std::string make_entry_key(const CommitReference& reference, PairIndex participant) {
  std::string key = std::string(kEntryPrefix) + encode_value(reference.coordinator);
  key.resize(key.size() + sizeof(TransactionId));
  boost::endian::store_big_u64(
      reinterpret_cast<unsigned char*>(&key[key.size() - sizeof(TransactionId)]),
      to_integer(reference.transaction_id));
  return key + encode_value(reference.global_id) + encode_value(participant);
}

std::string make_entry_key(const LedgerEntry& entry) {
  return make_entry_key(entry.reference, entry.participant);
}

std::string make_checksum_key(const LedgerKey& key) {
  return std::string(kChecksumPrefix) + encode_value(key);
}

void add_entry(Ledger& ledger, const LedgerEntry& entry,
               absl::FunctionRef<bool(const LedgerLink&)> is_selected) {
  const LedgerChecksum checksum{1, to_integer(entry.reference.global_id)};
  const LedgerLink link{entry.reference.coordinator, entry.participant};
  if (!is_selected(link)) return;
  ledger[{link}] += checksum;
  for (const TreeId id : entry.coordinator_tree_ids)
    ledger[{link, id, link.coordinator}] += checksum;
  for (const TreeId id : entry.participant_tree_ids)
    ledger[{link, id, link.participant}] += checksum;
}

Ledger read_checksums(DataAccess& access, ReadMode mode,
                      absl::FunctionRef<bool(const LedgerLink&)> is_selected) {
  Ledger ledger;
  Scanner scanner(access.get_reader(), kDecisionTree, make_prefix_range(kChecksumPrefix),
                  ScanDirection::kForward, mode);
  while (const Entry* entry = scanner.read_next()) {
    const auto key = decode_value<LedgerKey>(entry->key.substr(kChecksumPrefix.size()));
    if (is_selected(key.link)) ledger[key] = decode_value<LedgerChecksum>(entry->value);
  }
  return ledger;
}

bool select_any_link(const LedgerLink& /*link*/) { return true; }

// Excludes other compactions and corrections until the transaction ends, and returns the checksums.
Ledger lock_checksums(DataAccess& access) {
  access.get_locks().lock_key(kDecisionTree, kChecksumPrefix, LockMode::kForUpdate);
  return read_checksums(access, ReadMode::kLatest, select_any_link);
}

void store_checksum(DataAccess& access, const LedgerKey& key, const LedgerChecksum& checksum) {
  access.get_writer().put_entry(kDecisionTree, make_checksum_key(key), encode_value(checksum));
}

}  // namespace

LedgerChecksum get_checksum(const Ledger& ledger, const LedgerKey& key) {
  const auto entry = ledger.find(key);
  return entry == ledger.end() ? LedgerChecksum{} : entry->second;
}

std::vector<TreeId> list_written_trees(TransactionManager& transactions, SessionId session_id) {
  const Transaction* transaction = transactions.versions.get_table().find_transaction(session_id);
  if (transaction == nullptr) return {};
  const auto write_sets = transaction->write_sets;  // A yield invalidates `transaction`.
  absl::btree_set<TreeId> ids;
  for (const std::shared_ptr<WriteSet>& write_set : write_sets) {
    for (const InsertedRange& range : write_set->inserted_ranges) ids.insert(range.tree_id);
    RecordLog<UndoRecord>::Cursor cursor;
    while (const std::optional<UndoRecord> record = write_set->get_undo_log().read_record(cursor)) {
      ids.insert(record->tree_id);
      transactions.scheduler.yield_if_due();
    }
  }
  absl::erase_if(ids, [](TreeId id) { return id < kFirstUserTree && id != kDeferredCheckTree; });
  return {ids.begin(), ids.end()};
}

void store_ledger_entry(DataAccess& access, const LedgerEntry& entry) {
  access.get_writer().put_entry(kDecisionTree, make_entry_key(entry), encode_value(entry));
}

LedgerEntryState find_ledger_entry(TransactionManager& transactions,
                                   const CommitReference& reference, PairIndex participant) {
  Interrupts interrupts(transactions.scheduler);
  DataAccess access(transactions, SessionId{}, interrupts);
  if (access.get_reader().read_entry(kDecisionTree, make_entry_key(reference, participant),
                                     ReadMode::kLatest))
    return LedgerEntryState::kCommitted;
  return access.has_hidden_prepared_version() ? LedgerEntryState::kPrepared
                                              : LedgerEntryState::kAbsent;
}

std::vector<LedgerEntry> list_ledger_entries(TransactionManager& transactions,
                                             const std::optional<LedgerEntry>& previous,
                                             std::size_t max_count) {
  Interrupts interrupts(transactions.scheduler);
  DataAccess access(transactions, SessionId{}, interrupts);
  KeyRange range = make_prefix_range(kEntryPrefix);
  if (previous) range.begin = get_next_key(make_entry_key(*previous));
  Scanner scanner(access.get_reader(), kDecisionTree, range, ScanDirection::kForward,
                  ReadMode::kLatest);
  std::vector<LedgerEntry> entries;
  while (const Entry* entry = entries.size() < max_count ? scanner.read_next() : nullptr)
    entries.push_back(decode_value<LedgerEntry>(entry->value));
  return entries;
}

Ledger read_ledger(DataAccess& access, ReadMode mode,
                   absl::FunctionRef<bool(const LedgerLink&)> is_selected) {
  Ledger ledger = read_checksums(access, mode, is_selected);
  Scanner scanner(access.get_reader(), kDecisionTree, make_prefix_range(kEntryPrefix),
                  ScanDirection::kForward, mode);
  while (const Entry* entry = scanner.read_next())
    add_entry(ledger, decode_value<LedgerEntry>(entry->value), is_selected);
  return ledger;
}

void compact_ledger(DataAccess& access, const std::vector<LedgerEntry>& entries,
                    absl::FunctionRef<bool(TreeId)> is_row_tree) {
  const Ledger checksums = lock_checksums(access);
  Ledger additions;
  for (const LedgerEntry& entry : entries) {
    const std::string key = make_entry_key(entry);
    if (!access.get_reader().read_entry(kDecisionTree, key, ReadMode::kLatest)) continue;
    add_entry(additions, entry, select_any_link);
    access.get_writer().erase_entry(kDecisionTree, key);
  }
  const auto is_needed = [&](const LedgerKey& key) {
    return key.tree_id < kFirstUserTree || is_row_tree(key.tree_id);
  };
  for (auto& [key, checksum] : additions) {
    if (is_needed(key)) store_checksum(access, key, checksum += get_checksum(checksums, key));
  }
  for (const auto& [key, checksum] : checksums) {
    if (!is_needed(key)) access.get_writer().erase_entry(kDecisionTree, make_checksum_key(key));
  }
}

void correct_ledger(DataAccess& access, const std::vector<LedgerCorrection>& corrections) {
  const Ledger checksums = lock_checksums(access);
  const Ledger ledger = read_ledger(access, ReadMode::kLatest, select_any_link);
  for (const auto& [key, old_checksum, new_checksum] : corrections) {
    if (get_checksum(ledger, key) != old_checksum) {
      throw_sql_error(sqlstate::kSerializationFailure,
                      "the commit ledger has changed since its comparison");
    }
    LedgerChecksum checksum = get_checksum(checksums, key);
    store_checksum(access, key, checksum += new_checksum - old_checksum);
  }
}

}  // namespace holdfast
