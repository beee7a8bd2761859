#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "common/encoding.h"
#include "common/ids.h"
#include "common/record_log.h"
#include "txn/commit_sequence.h"
#include "txn/lock_request.h"
#include "txn/undo_index.h"

namespace holdfast {

// Identifies a write set. Ascending, and equal on all nodes.
enum class WriteId : std::uint64_t {};

// The value of a tree entry: a tag that holds the write id and the tombstone bit, then the payload.
struct Version {
  WriteId write_id;
  bool is_tombstone;
  std::string_view payload;
};

inline constexpr std::size_t kMaxVersionTagSize = 10;

inline void append_version(std::string& output, const Version& version) {
  append_varint(output, (to_integer(version.write_id) << 1) | (version.is_tombstone ? 1U : 0U));
  output.append(version.payload);
}

inline Version decode_version(std::string_view entry) {
  Decoder decoder(entry);
  const std::uint64_t tag = decoder.read_varint();
  return {WriteId{tag >> 1}, (tag & 1) != 0, decoder.get_remaining_bytes()};
}

// Contains every key of a tree that a write set inserted without an undo record.
struct InsertedRange {
  TreeId tree_id;
  std::string first_key;
  std::string last_key;
};

// Widens the range of `tree_id` in `ranges` to contain `key`.
void include_key(std::vector<InsertedRange>& ranges, TreeId tree_id, std::string_view key);

enum class WriteState : std::uint8_t {
  kOpen,
  kCommitting,
  kPublished,
  kRolledBack,
  // Undone, but still locks its keys: for a statement that runs again after a takeover, or for a
  // serializable transaction that rolled back to a savepoint.
  kReserved,
};

// Everything about a write set except its undo records. Part of the checkpoint format.
struct WriteSetHeader {
  WriteId id;
  WriteId transaction_id;  // The id of the transaction's first write set.
  SessionId session_id;
  SavepointNumber savepoint_number{};  // Of its implicit locks.
  WriteState state = WriteState::kOpen;
  CommitSequence commit_sequence{};  // Meaningful in kCommitting and kPublished.
  bool has_tombstones = false;
  std::uint8_t system_tree_mask = 0;  // Bit N: it wrote the system tree N.
  // Bit N: it inserted or erased a key in a tree whose id is N modulo 64.
  std::uint64_t key_change_mask = 0;
  std::vector<InsertedRange> inserted_ranges;
  std::vector<TreeId> allocated_ids;
  std::vector<TreeId> dropped_ids;
};

// The record of RecordClass::kUndoImage: part of the undo of a published write set.
struct UndoImageRecord {
  WriteSetHeader header;
  std::vector<UndoRecord> undo_records;
  // The only record has a fragment of its entry, and the next image starts with the next fragment.
  // If that image has no records, the entry was purged meanwhile.
  bool is_continued = false;
};

// The writes of one command, and what they replaced.
class WriteSet : public WriteSetHeader {
 public:
  explicit WriteSet(WriteSetHeader header) : WriteSetHeader(std::move(header)) {}

  // Lowers the threshold of remember_write() if `predecessor`, the transaction's previous write
  // set, has exceeded it. Otherwise each piece of a COPY would keep thousands of undo records.
  void inherit_bulk_insert(const WriteSet& predecessor) {
    continues_bulk_insert_ = !predecessor.inserted_ranges.empty();
  }

  // Remembers the first write to a key. Beyond a few thousand records, an insert only widens a
  // range, unless `needs_record`, as for a tombstone, which the purge must find.
  void remember_write(const UndoRecord& record, bool needs_record);
  void add_undo_record(const UndoRecord& record);
  // Returns the entry that this write set replaced, or an empty view if the key was absent.
  [[nodiscard]] std::string_view find_previous_entry(TreeId tree_id, std::string_view key) const;

  [[nodiscard]] bool is_undone() const { return state >= WriteState::kRolledBack; }
  [[nodiscard]] bool has_ended() const {
    return state == WriteState::kPublished || state == WriteState::kRolledBack;
  }
  [[nodiscard]] bool has_written_system_tree(TreeId tree_id) const {
    return ((system_tree_mask >> to_integer(tree_id)) & 1) != 0;
  }
  [[nodiscard]] const RecordLog<UndoRecord>& get_undo_log() const { return undo_log_; }
  [[nodiscard]] std::size_t get_memory_size() const;
  // Returns about the number of bytes that a checkpoint stores of it.
  [[nodiscard]] std::size_t get_checkpoint_size() const;
  // Returns the first undo record whose key has not been cleaned, if any.
  [[nodiscard]] std::optional<UndoRecord> find_uncleaned_record() const;

  // Frees part of the lookup index, and returns false once it is empty. Only for a write set that
  // nobody reads any more.
  bool release_index_slice();

 private:
  friend class TransactionTable;

  struct SkipPointers {
    absl::btree_map<std::pair<TreeId, std::string>, WriteId> target_ids;
    std::size_t memory_size = 0;
  };

  // For a reserved write set whose version of `key` nobody can reach any more. Discards that undo
  // record, and drops discarded ones from the start of the log. Unless `may_move`, it stops at the
  // first other record.
  void discard_record(TreeId tree_id, std::string_view key, bool may_move);
  // Returns whether the log is short, and has only discarded records and those of inserts.
  [[nodiscard]] bool can_rebuild_log() const;
  // Frees the memory of dropped records, or of all discarded ones if can_rebuild_log().
  // Precondition: no capture reads the log.
  void free_discarded_records();
  [[nodiscard]] bool is_discarded(const UndoRecord& record) const;
  // Moves the first uncleaned record to the end of the log, unless it is discarded. Returns the
  // number of bytes that it has moved.
  std::size_t drop_first_record();
  void add_skip_pointer(TreeId tree_id, std::string_view key, WriteId target_id);
  [[nodiscard]] std::optional<WriteId> find_skip_pointer(TreeId tree_id,
                                                         std::string_view key) const;
  void build_index();
  void skip_cleaned_record();

  RecordLog<UndoRecord> undo_log_;
  // Built only when the log is too long to search linearly, or has discarded records.
  UndoIndex previous_entries_;
  // See TransactionTable::add_skip_pointer(). Usually null. Only the write thread reads them.
  std::unique_ptr<SkipPointers> skip_pointers_;
  // No tree entry needs the records before this cursor. The two sizes are of the others.
  RecordLog<UndoRecord>::Cursor uncleaned_cursor_;
  std::size_t cleaned_record_count_ = 0;
  std::size_t uncleaned_key_size_ = 0;
  std::size_t uncleaned_entry_size_ = 0;
  std::size_t discarded_size_ = 0;      // Of the discarded records that are still uncleaned.
  std::size_t dropped_chunk_size_ = 0;  // Of the chunks that drop_first_record() has passed.
  // The memory size and the system_tree_mask of its transaction when it was opened.
  std::size_t preceding_size_ = 0;
  std::uint8_t preceding_tree_mask_ = 0;
  bool is_indexed_ = false;
  bool continues_bulk_insert_ = false;
  std::uint32_t capture_number_ = 0;     // Of the last capture that has it or precedes it.
  std::uint32_t seen_change_count_ = 0;  // Of the deferred changes that it has or follows.
};

}  // namespace holdfast
