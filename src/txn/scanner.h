#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string_view>

#include "txn/key_range.h"
#include "txn/snapshot_reader.h"

namespace holdfast {

enum class ScanDirection : std::uint8_t { kForward, kBackward };

// Iterates over the visible entries of a range.
class Scanner {
 public:
  Scanner(SnapshotReader& reader, TreeId tree_id, KeyRange range, ScanDirection direction,
          ReadMode mode);

  // Allows, but does not oblige, the scanner to omit entries whose keys do not end with `suffix`,
  // without waiting for their writers. `suffix` must outlive the scanner.
  void set_key_suffix_hint(std::string_view suffix) { key_suffix_hint_ = suffix; }
  // For SKIP LOCKED. Allows the scanner to omit an entry, without reading its versions, if another
  // transaction is erasing it or `is_skipped(key)`. That must not suspend or call the reader.
  void set_skip_hint(std::function<bool(std::string_view)> is_skipped) {
    is_skipped_ = std::move(is_skipped);
  }
  // For a scan that only finds candidates, each of which the caller locks and reads again.
  void omit_from_write_list() { needs_validation_ = false; }
  // Returns the next entry, or nullptr at the end.
  const Entry* read_next();
  // Returns the next entry for which `filter(key, value)` holds. Its last call is for that entry.
  // `filter` must not suspend or call the reader, because it runs on the leaf itself.
  template <typename Filter>
  [[gnu::always_inline]] const Entry* read_next(const Filter& filter);
  // For prefetching. Calls `visit(key, value)` for some of the `count` entries that follow the one
  // just read, and returns how many of them it has considered. Never suspends.
  template <typename Visitor>
  std::size_t preview_entries(std::size_t count, const Visitor& visit) const;

 private:
  // Most versions are older than every write set, and so visible in every mode.
  [[nodiscard]] static bool is_settled(const TransactionTable& table, const Version& version) {
    return table.find_write_set(version.write_id) == nullptr;
  }
  [[nodiscard]] bool is_past_range(std::string_view key) const;
  bool seek_to_start() HOLDFAST_ON_WRITE_THREAD;
  bool move_cursor() HOLDFAST_ON_WRITE_THREAD;
  bool resolve_entry() HOLDFAST_ON_WRITE_THREAD;

  // For a scanner that was created on a worker. Defined in worker_reads.cpp.
  void fill_buffer();
  // These two return false if they stopped at an entry that only the write thread can read.
  bool copy_from_leaf(WorkerLink& link);
  template <int kStep>
  bool copy_entries(WorkerLink& link, const storage::TreeNode& leaf, std::uint32_t first_index);
  void copy_on_write_thread();
  void skip_through(std::string_view key);
  // Defined in list_recording.cpp.
  void fill_buffer_for_list(TransactionHandle& handle);

  SnapshotReader& reader_;
  StatementTask& task_;
  TreeId tree_id_;
  KeyRange range_;  // Narrowed to the remaining keys before a wait.
  ScanDirection direction_;
  ReadMode mode_;
  std::string_view key_suffix_hint_;
  std::function<bool(std::string_view)> is_skipped_;
  bool needs_validation_ = true;
  bool is_positioned_ = false;
  bool is_finished_ = false;
  Entry entry_;
  std::unique_ptr<ChainPosition> chain_position_;
  bool stops_at_writer_ = false;  // Ends the scan instead of waiting.
  bool has_stopped_at_writer_ = false;
  bool is_buffered_ = !task_.is_on_write_thread();
  std::uint32_t copied_leaf_count_ = 0;
  std::size_t batch_entry_count_ = 16;  // Grows, because many scans end after a few entries.
  EntryBuffer buffer_;
  std::optional<TreeCursor> cursor_;  // Unless `is_buffered_`.
};

template <typename Filter>
inline const Entry* Scanner::read_next(const Filter& filter) {
  while (is_buffered_) {
    task_.check_interrupts();
    if (buffer_.take_entry(entry_)) {
      if (filter(entry_.key, entry_.value)) return &entry_;
    } else if (is_finished_) {
      return nullptr;
    } else if (task_.find_write_list() != nullptr) {
      fill_buffer_for_list(*task_.find_worker_handle());
    } else {
      fill_buffer();
    }
  }
  task_.assert_write_thread();
  const TransactionTable& table = task_.get_manager().versions.get_table();
  bool is_accepted = false;
  const auto is_selected = [&](std::string_view key, std::string_view stored_entry)
                               __attribute__((always_inline)) {
                                 const Version version = decode_version(stored_entry);
                                 if (!is_settled(table, version))
                                   return !is_skipped_ || !is_skipped_(key);
                                 if (version.is_tombstone || !filter(key, version.payload))
                                   return false;
                                 entry_.value = {version.payload.data(), version.payload.size()};
                                 return is_accepted = true;
                               };
  while (!is_finished_) {
    task_.check_interrupts();
    reader_.resolver_.check_snapshot(tree_id_, mode_);
    if (!cursor_->has_run_entries()) {
      const bool has_entry = move_cursor();
      reader_.resolver_.check_snapshot(tree_id_, mode_);
      if (!has_entry) break;
    } else if (!cursor_->advance_in_run(key_suffix_hint_, is_selected)) {
      continue;
    }
    entry_.key = cursor_->get_key();
    if (is_accepted) {
      entry_.is_newer_than_snapshot = false;
      entry_.is_from_current_command = false;
      return &entry_;
    }
    if (resolve_entry() && filter(entry_.key, entry_.value)) return &entry_;
  }
  is_finished_ = true;
  return nullptr;
}

template <typename Visitor>
std::size_t Scanner::preview_entries(std::size_t count, const Visitor& visit) const {
  if (is_buffered_) return buffer_.preview_entries(count, visit);
  task_.assert_write_thread();
  const TransactionTable& table = task_.get_manager().versions.get_table();
  const std::int32_t step = direction_ == ScanDirection::kForward ? 1 : -1;
  for (std::size_t index = 0; index < count; ++index) {
    const auto entry = cursor_->peek_entry(step * static_cast<std::int32_t>(index + 1));
    if (!entry || is_past_range(entry->key)) return index;
    const Version version = decode_version(entry->value);
    if (is_settled(table, version) && !version.is_tombstone) visit(entry->key, version.payload);
  }
  return count;
}

}  // namespace holdfast
