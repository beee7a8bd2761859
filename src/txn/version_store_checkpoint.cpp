// Serializes, restores and hashes the state of VersionStore.

#include <algorithm>
#include <boost/range/adaptor/reversed.hpp>

#include "common/chunked_decoder.h"
#include "txn/version_store.h"

namespace holdfast {
namespace {

struct StoredFragment {
  WriteId marker{};  // No write set has this id.
  SessionId session_id;
  WriteFragmentRecord record;
};

using BytePrepender = std::function<void(std::string_view)>;

// A restore copies the state without decoding it, so the state names its own version. That of
// version 1 starts with a write id, which is never 0.
constexpr std::string_view kVersion2Prefix("\0\2", 2);
constexpr std::string_view kVersion3Prefix("\0\3", 2);
constexpr std::size_t kRecordGroupSize = std::size_t{64} << 10;

// An undo log can be read only forward, so its records are passed in groups, last group first.
void prepend_write_set(Scheduler& scheduler, const CapturedWriteSet& write_set,
                       const BytePrepender& prepend_bytes) {
  struct RecordGroup {
    RecordLog<UndoRecord>::Cursor cursor;
    std::size_t record_count = 0;
    std::size_t size = 0;
  };
  const RecordLog<UndoRecord>& undo_log = write_set.source->get_undo_log();
  std::vector<RecordGroup> groups;
  RecordLog<UndoRecord>::Cursor cursor = write_set.first_record;
  for (std::size_t index = 0; index < write_set.record_count; ++index) {
    if (groups.empty() || groups.back().size >= kRecordGroupSize) groups.push_back({cursor});
    const UndoRecord record = *undo_log.read_record(cursor);
    ++groups.back().record_count;
    groups.back().size += sizeof(UndoRecord) + record.key.size() + record.previous_entry.size();
    scheduler.yield_if_due();
  }

  std::string bytes;
  for (RecordGroup& group : boost::adaptors::reverse(groups)) {
    for (; group.record_count > 0; --group.record_count) {
      UndoRecord record = *undo_log.read_record(group.cursor);
      if (write_set.header.state == WriteState::kPublished) record.previous_entry = {};
      append_encoded(bytes, record);
    }
    prepend_bytes(bytes);
    bytes.clear();
    scheduler.yield_if_due();
  }
  prepend_bytes(encode_value(write_set.record_count));
  prepend_bytes(encode_value(write_set.header));
}

void prepend_prepared_transaction(Scheduler& scheduler, const PreparedTransaction& transaction,
                                  const BytePrepender& prepend_bytes) {
  for (const auto& chunk : boost::adaptors::reverse(transaction.lock_chunks)) {
    prepend_bytes(encode_value(*chunk));
    scheduler.yield_if_due();
  }
  prepend_bytes(encode_value(transaction.lock_chunks.size()));
  prepend_bytes(encode_value<PreparedHeader>(transaction));
}

void restore_prepared_transaction(Scheduler& scheduler, ChunkedDecoder& decoder,
                                  PreparedTransactionTable& table) {
  const auto header = decoder.read_value<PreparedHeader>();
  table.insert_transaction(header);
  const auto chunk_count = decoder.read_value<std::size_t>();
  for (std::size_t index = 0; index < chunk_count; ++index) {
    table.store_locks({header.holder_id, index, decoder.read_value<std::string_view>()});
    scheduler.yield_if_due();
  }
}

// Removes the prefix from `checkpoint`, and returns the version.
int remove_version_prefix(std::string_view& checkpoint) {
  const bool is_version_3 = checkpoint.starts_with(kVersion3Prefix);
  if (!is_version_3 && !checkpoint.starts_with(kVersion2Prefix)) return 1;
  checkpoint.remove_prefix(kVersion2Prefix.size());
  return is_version_3 ? 3 : 2;
}

}  // namespace

// Format:
// 1. kVersion2Prefix, ScalarState and OutcomeState. With kVersion3Prefix, the replication slots
//    follow.
// 2. For each prepared transaction its header, its chunk count and its lock chunks.
// 3. For each write set its header, its record count and its undo records. Those of a published
//    write set only name the keys that may have a tombstone.
// 4. Any StoredFragments.
//
// Version 1 has only ScalarState, 3 and 4.
MetadataSerializer VersionStore::capture_checkpoint() {
  std::vector<PreparedTransaction> prepared = prepared_.copy_transactions();
  OutcomeState outcomes{last_timestamp_, transaction_ids_.get_state(), prepared.size()};
  const bool has_slots = !slots_.get_slots().empty();
  return [this,
          prefix = std::string(has_slots ? kVersion3Prefix : kVersion2Prefix) +
                   encode_value(copy_scalar_state()),
          slots = slots_.encode_slots(), outcomes = std::move(outcomes),
          prepared = std::move(prepared), end_id = state_.next_write_id,
          capture = table_.start_capture(),
          assembler = assembler_](const BytePrepender& prepend_bytes) {
    table_.visit_write_sets(end_id, [&](const std::shared_ptr<WriteSet>& write_set) {
      table_.capture_write_set(*write_set);
      scheduler_.yield_if_due();
    });
    std::vector<StoredFragment> fragments;
    assembler.visit_fragments([&](SessionId session_id, const WriteFragmentRecord& record) {
      fragments.push_back({.session_id = session_id, .record = record});
    });
    for (const StoredFragment& fragment : boost::adaptors::reverse(fragments)) {
      prepend_bytes(encode_value(fragment));
    }
    for (; !capture->empty(); capture->pop_back()) {
      prepend_write_set(scheduler_, capture->back(), prepend_bytes);
      scheduler_.yield_if_due();
    }
    for (const PreparedTransaction& transaction : boost::adaptors::reverse(prepared)) {
      prepend_prepared_transaction(scheduler_, transaction, prepend_bytes);
    }
    if (!slots.empty()) prepend_bytes(encode_value(slots));
    prepend_bytes(encode_value(outcomes));
    prepend_bytes(prefix);
  };
}

Lsn VersionStore::read_published_lsn(std::string_view checkpoint) {
  if (checkpoint.empty()) return {};
  remove_version_prefix(checkpoint);
  return Decoder(checkpoint).read_value<ScalarState>().published_lsn;
}

bool VersionStore::has_slots(std::string_view checkpoint) {
  return remove_version_prefix(checkpoint) >= 3;
}

void VersionStore::restore_checkpoint(std::string_view checkpoint) {
  const int version = remove_version_prefix(checkpoint);
  ChunkedDecoder decoder(
      checkpoint, [this](std::size_t min_size) { return pages_.take_opened_metadata(min_size); });
  state_ = decoder.read_value<ScalarState>();
  OutcomeState outcomes;
  if (version >= 2) {
    outcomes = decoder.read_value<OutcomeState>();
    last_timestamp_ = outcomes.last_timestamp;
    transaction_ids_ = TransactionIdTable(std::move(outcomes.transaction_ids));
  }
  if (version >= 3) {
    for (const auto& [name, slot] : decoder.read_value<std::map<std::string, std::string>>())
      slots_.store_slot(name, slot);
  }
  for (std::uint64_t count = outcomes.prepared_count; count > 0; --count)
    restore_prepared_transaction(scheduler_, decoder, prepared_);
  restored_sequence_ = get_published_sequence();
  WriteSetList write_sets;
  while (!decoder.is_at_end()) {
    if (decoder.peek_value<WriteId>() == WriteId{}) {
      const auto fragment = decoder.read_value<StoredFragment>();
      assembler_.apply_fragment(fragment.session_id, fragment.record);
      continue;
    }
    auto write_set = std::make_shared<WriteSet>(decoder.read_value<WriteSetHeader>());
    for (auto count = decoder.read_value<std::size_t>(); count > 0; --count) {
      write_set->add_undo_record(decoder.read_value<UndoRecord>());
      scheduler_.yield_if_due();
    }
    if (write_set->state == WriteState::kPublished) {
      table_.restore_write_set(write_set);
    } else {
      write_sets.push_back(std::move(write_set));
    }
  }

  std::ranges::sort(write_sets, {}, [](const auto& write_set) { return write_set->id; });
  WriteSetList rolled_back_sets;
  for (const auto& write_set : write_sets) {
    RecordLog<UndoRecord>::Cursor cursor;
    while (const std::optional<UndoRecord> record = write_set->get_undo_log().read_record(cursor)) {
      table_.add_skip_pointer(*write_set, *record);
      scheduler_.yield_if_due();
    }
    table_.restore_write_set(write_set);
    if (write_set->state == WriteState::kRolledBack) rolled_back_sets.push_back(write_set);
  }
  cleaner_.enqueue_rollback(std::move(rolled_back_sets));
  apply_purge(state_.purged_sequence);
}

void VersionStore::add_to_digest(Digest& digest) {
  cleaner_.wait_until_idle();
  digest.add_values(copy_scalar_state(), last_timestamp_, transaction_ids_.get_state(),
                    slots_.encode_slots());
  for (const PreparedTransaction& transaction : prepared_.copy_transactions()) {
    digest.add_values<PreparedHeader>(transaction);
    digest.add_values(transaction.lock_chunks);
  }
  table_.visit_write_sets(state_.next_write_id, [&](const std::shared_ptr<WriteSet>& write_set) {
    digest.add_values(write_set->id, write_set->transaction_id, write_set->session_id,
                      write_set->state, write_set->commit_sequence, write_set->allocated_ids,
                      write_set->dropped_ids);
  });

  const auto add_tree = [&](TreeId tree_id) {
    TreeCursor cursor(pages_, tree_id);
    for (bool has_entry = cursor.seek_at_or_after({}); has_entry; has_entry = cursor.move_next()) {
      const std::string_view key = cursor.get_key();
      std::string_view entry = cursor.get_value();
      while (!(entry = table_.skip_rolled_back_versions(tree_id, key, entry)).empty()) {
        digest.add_values(tree_id, key, entry);
        const WriteSet* write_set = table_.find_write_set(decode_version(entry).write_id);
        if (write_set == nullptr) break;
        entry = write_set->find_previous_entry(tree_id, key);
      }
      scheduler_.yield_if_due();
    }
  };
  for (TreeId id = kCatalogTree; id < kTableLockSpace; id = get_successor(id)) add_tree(id);
  for (TreeId id = kFirstUserTree; id < state_.next_id; id = get_successor(id)) add_tree(id);
}

}  // namespace holdfast
