#include "txn/attempt_table.h"

#include <algorithm>

#include "common/large_strings.h"
#include "common/overloaded.h"

namespace holdfast {
namespace {

auto& get_log(auto& attempt, AttemptLogKind kind) {
  return kind == AttemptLogKind::kEffects ? attempt.effect_log : attempt.snapshot_log;
}

}  // namespace

void AttemptTable::apply_record(const AttemptRecord& record) {
  const auto entry = attempts_.try_emplace(record.session_id).first;
  std::visit(Overloaded{
                 [&](const AttemptSnapshotRecord& change) {
                   entry->second.snapshot_sequence = change.snapshot_sequence;
                 },
                 [&](const AttemptLogRecord& change) {
                   std::string& log = get_log(entry->second, change.kind);
                   if (change.offset > log.size()) return;
                   total_log_size_ -= log.size();
                   log.replace(change.offset, change.bytes.size(), change.bytes);
                   log.resize(std::min<std::size_t>(log.size(), change.log_size));
                   total_log_size_ += log.size();
                 },
                 [&](const AttemptEndRecord&) {
                   total_log_size_ -=
                       entry->second.effect_log.size() + entry->second.snapshot_log.size();
                   attempts_.erase(entry);
                 },
             },
             record.change);
}

void AttemptTable::clear_attempts() {
  attempts_.clear();
  total_log_size_ = 0;
}

void AttemptTable::emit_record(const AttemptRecord& record) {
  writer_->append_record(RecordClass::kAttempt, record);
  apply_record(record);
}

void AttemptTable::set_snapshot(SessionId session_id, CommitSequence snapshot_sequence) {
  const MirroredAttempt* attempt = find_attempt(session_id);
  if (attempt == nullptr || attempt->snapshot_sequence != snapshot_sequence)
    emit_record({session_id, AttemptSnapshotRecord{snapshot_sequence}});
}

void AttemptTable::set_snapshot_pins(
    absl::FunctionRef<std::optional<Snapshot>(CommitSequence)> make_pin) {
  for (auto& [session_id, attempt] : attempts_) {
    if (attempt.snapshot_sequence) attempt.snapshot_pin = make_pin(*attempt.snapshot_sequence);
  }
}

void AttemptTable::produce_image(SessionId session_id,
                                 absl::FunctionRef<void(const AttemptRecord&)> consume) const {
  const MirroredAttempt* attempt = find_attempt(session_id);
  if (attempt != nullptr && attempt->snapshot_sequence)
    consume({session_id, AttemptSnapshotRecord{*attempt->snapshot_sequence}});
  for (const AttemptLogKind kind : {AttemptLogKind::kEffects, AttemptLogKind::kSnapshots}) {
    for (std::size_t offset = 0;; offset += kFragmentSize) {
      attempt = find_attempt(session_id);
      if (attempt == nullptr || offset >= get_log(*attempt, kind).size()) break;
      const std::string_view log = get_log(*attempt, kind);
      consume({session_id,
               AttemptLogRecord{log.size(), offset, log.substr(offset, kFragmentSize), kind}});
    }
  }
}

void AttemptTable::add_to_digest(SessionId session_id, Digest& digest) const {
  if (const MirroredAttempt* attempt = find_attempt(session_id))
    digest.add_values(attempt->snapshot_sequence, attempt->effect_log, attempt->snapshot_log);
}

}  // namespace holdfast
