#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "txn/entry_buffer.h"
#include "txn/statement_task.h"
#include "txn/system_trees.h"

namespace holdfast {

// Which version of an entry a read returns. All modes see the writes of the transaction's earlier
// commands; only kCurrent sees those of the current command, or those made after a cursor opened.
enum class ReadMode : std::uint8_t {
  kSnapshot,  // As of the statement's snapshot. Never waits.
  kLatest,    // The latest published version. Never waits.
  // Like kLatest, but first waits for another transaction that has written the entry. Use it under
  // a key or range lock, because inserts hold no lock-table entry.
  kLocking,
  kLockingNoWait,  // Like kLocking, but throws 55P03 instead of waiting.
  kCurrent,        // Like kLocking, and sees all of the transaction's own writes.
};

enum class Visibility : std::uint8_t { kVisible, kHidden, kBlocked };

struct VersionResolution {
  // kPaused: the version chain is too long for one step. The caller yields and reads again.
  enum class Kind : std::uint8_t { kVisible, kAbsent, kBlocked, kPaused };
  Kind kind;
  const WriteSet* blocking_write_set;
};

// The last version that a paused read has skipped.
struct ChainPosition {
  WriteId write_id{};
  WriteId stored_write_id{};  // Of the tree entry at that time.
  std::string key;
};

// Chooses the version of an entry that one statement sees. No function suspends.
class VersionResolver {
 public:
  VersionResolver(const StatementTask& task, CommitSequence snapshot_sequence,
                  WriteId write_id_limit)
      : task_(task), snapshot_sequence_(snapshot_sequence), write_id_limit_(write_id_limit) {}

  [[nodiscard]] CommitSequence get_snapshot_sequence() const { return snapshot_sequence_; }
  void set_snapshot_sequence(CommitSequence sequence) { snapshot_sequence_ = sequence; }
  // The transaction's write sets from this id on belong to the current command.
  [[nodiscard]] WriteId get_write_id_limit() const { return write_id_limit_; }
  void set_write_id_limit(WriteId write_id) { write_id_limit_ = write_id; }

  // Treats the commits after `published_sequence` as pending. Sets the flags of `entry`.
  [[gnu::always_inline]] Visibility get_visibility(const WriteSet* write_set, ReadMode mode,
                                                   CommitSequence published_sequence,
                                                   Entry& entry) const {
    if (write_set == nullptr) return Visibility::kVisible;
    if (write_set->state == WriteState::kRolledBack) return Visibility::kHidden;
    if (write_set->state == WriteState::kPublished &&
        write_set->commit_sequence <= published_sequence) {
      const bool is_newer = write_set->commit_sequence > snapshot_sequence_;
      if (is_newer && mode == ReadMode::kSnapshot) return hide_version(*write_set);
      entry.is_newer_than_snapshot = is_newer;
    } else if (write_set->session_id == task_.get_session_id()) {
      const bool is_current = write_set->id >= write_id_limit_;
      if (write_set->is_undone() || (is_current && mode != ReadMode::kCurrent))
        return Visibility::kHidden;
      entry.is_from_current_command = is_current;
    } else {
      return mode == ReadMode::kSnapshot || mode == ReadMode::kLatest ? hide_version(*write_set)
                                                                      : Visibility::kBlocked;
    }
    return Visibility::kVisible;
  }
  // Sets the value and the flags of `entry`, whose key is set, from the tree entry `stored_entry`.
  // Resumes at `position`, if it is set and still valid, and sets it with kPaused. Only kSnapshot
  // and kLatest pause.
  VersionResolution resolve_version(TreeId tree_id, std::string_view stored_entry, ReadMode mode,
                                    Entry& entry, std::unique_ptr<ChainPosition>& position) const
      HOLDFAST_ON_WRITE_THREAD;
  // Must follow the last suspension of a read, because a purge also removes keys and trees.
  void check_snapshot(TreeId tree_id, ReadMode mode) const {
    if (task_.is_snapshot_expired(snapshot_sequence_) &&
        (mode != ReadMode::kLatest || tree_id >= kFirstUserTree)) {
      throw_snapshot_too_old();
    }
  }

  // Returns whether a read has passed over a version of a transaction that is or was prepared. In a
  // distributed database, its commit may already be visible on another pair.
  [[nodiscard]] bool has_hidden_prepared_version() const { return has_hidden_prepared_version_; }

 private:
  Visibility hide_version(const WriteSet& write_set) const {
    has_hidden_prepared_version_ |= is_prepared_holder(write_set.session_id);
    return Visibility::kHidden;
  }
  [[nodiscard]] std::string_view resume_chain(
      TreeId tree_id, std::string_view stored_entry, ReadMode mode, std::string_view key,
      const ChainPosition& position) const HOLDFAST_ON_WRITE_THREAD;

  const StatementTask& task_;
  CommitSequence snapshot_sequence_;
  WriteId write_id_limit_;
  mutable bool has_hidden_prepared_version_ = false;
};

}  // namespace holdfast
