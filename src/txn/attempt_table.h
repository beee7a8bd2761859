#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <variant>

#include "common/digest.h"
#include "stream/record_writer.h"
#include "txn/snapshot.h"

namespace holdfast {

struct AttemptSnapshotRecord {
  CommitSequence snapshot_sequence;
};

enum class AttemptLogKind : std::uint8_t { kEffects, kSnapshots };

// Overwrites a part of one of the logs, and limits the log to `log_size`. It has no effect on a log
// that is shorter than `offset`. So a follower always has a prefix of the log, an image completes
// that prefix, and a follower that has the whole log can apply an image too.
struct AttemptLogRecord {
  std::uint64_t log_size;
  std::uint64_t offset;
  std::string_view bytes;
  AttemptLogKind kind = AttemptLogKind::kEffects;
};

struct AttemptEndRecord {};

// The record of RecordClass::kAttempt.
struct AttemptRecord {
  SessionId session_id;
  std::variant<AttemptSnapshotRecord, AttemptLogRecord, AttemptEndRecord> change;
};

// What the next attempt of a statement needs of the earlier ones; see session/statement_attempt.h.
struct MirroredAttempt {
  std::optional<CommitSequence> snapshot_sequence;
  std::string effect_log;
  std::string snapshot_log;              // See snapshot_log.h.
  std::optional<Snapshot> snapshot_pin;  // On a primary that has inherited `snapshot_sequence`.
};

// The mirrored attempts of the running statements. Unlike the state of their sessions, these belong
// to the write thread, so that a record shares the frame of the lock or the effect that it is for.
class AttemptTable {
 public:
  void apply_record(const AttemptRecord& record);
  void clear_attempts();

  // Primary: each of these appends a record to the stream and applies it, without suspending.
  void set_record_writer(RecordWriter& writer) { writer_ = &writer; }
  void set_snapshot(SessionId session_id, CommitSequence snapshot_sequence);
  void change_log(SessionId session_id, const AttemptLogRecord& change) {
    emit_record({session_id, change});
  }
  // Precondition: the table has the bytes of `log` before `changed_offset`.
  void set_effect_log(SessionId session_id, std::string_view log, std::size_t changed_offset) {
    emit_record(
        {session_id, AttemptLogRecord{log.size(), changed_offset, log.substr(changed_offset)}});
  }
  void end_attempt(SessionId session_id) {
    if (attempts_.contains(session_id)) emit_record({session_id, AttemptEndRecord{}});
  }

  // Replaces the pin of every snapshot.
  void set_snapshot_pins(absl::FunctionRef<std::optional<Snapshot>(CommitSequence)> make_pin);
  // `consume` may suspend once it has used its record.
  void produce_image(SessionId session_id,
                     absl::FunctionRef<void(const AttemptRecord&)> consume) const;
  void add_to_digest(SessionId session_id, Digest& digest) const;

  // The result is valid until the next suspension or change.
  [[nodiscard]] const MirroredAttempt* find_attempt(SessionId session_id) const {
    const auto entry = attempts_.find(session_id);
    return entry == attempts_.end() ? nullptr : &entry->second;
  }
  [[nodiscard]] std::size_t get_memory_size(SessionId session_id) const {
    const MirroredAttempt* attempt = total_log_size_ > 0 ? find_attempt(session_id) : nullptr;
    if (attempt == nullptr) return 0;
    return kLogCopyCount * (attempt->effect_log.size() + attempt->snapshot_log.size());
  }
  [[nodiscard]] std::size_t get_total_memory_size() const {
    return kLogCopyCount * total_log_size_;
  }

 private:
  // The running statement has the other copy.
  static constexpr std::size_t kLogCopyCount = 2;

  void emit_record(const AttemptRecord& record);

  RecordWriter* writer_ = nullptr;
  absl::flat_hash_map<SessionId, MirroredAttempt> attempts_;
  std::size_t total_log_size_ = 0;
};

}  // namespace holdfast
