#include "request/session_changes.h"

#include "common/encoding.h"
#include "request/transaction_block.h"

namespace holdfast {
namespace {

using ValueChanges = std::map<std::string, std::optional<std::string>>;  // Absent: erased.

struct SessionChanges {
  ValueChanges session_values;
  ValueChanges local_values;
  SequenceValues old_sequences;
  SequenceValues new_sequences;
};

ValueChanges find_value_changes(const SettingMap& old_values, const SettingMap& new_values) {
  ValueChanges changes;
  for (const auto& [name, value] : old_values) {
    if (!new_values.contains(name)) changes[name] = std::nullopt;
  }
  for (const auto& [name, value] : new_values) {
    const auto old_entry = old_values.find(name);
    if (old_entry == old_values.end() || old_entry->second != value) changes[name] = value;
  }
  return changes;
}

void apply_setting_changes(const SessionChanges& changes, Settings& settings) {
  for (const auto& [values, is_local] :
       {std::pair(&changes.session_values, false), std::pair(&changes.local_values, true)}) {
    for (const auto& [name, value] : *values) {
      if (value) {
        settings.store_value(name, *value, is_local);
      } else {
        AssignedSettings assigned = settings.assigned;
        (is_local ? assigned.local_values : assigned.session_values).erase(name);
        settings.restore_values(std::move(assigned));
      }
    }
  }
}

}  // namespace

std::string SessionChangeRecorder::encode_changes() const {
  const AssignedSettings& settings = session_.settings->assigned;
  const SequenceValues& sequences = *session_.sequences;
  if (settings == settings_ && sequences == sequences_) return {};
  SessionChanges changes{find_value_changes(settings_.session_values, settings.session_values),
                         find_value_changes(settings_.local_values, settings.local_values),
                         sequences_, sequences};
  // Storing a session value erases the local one.
  for (const auto& [name, value] : settings.local_values) {
    if (changes.session_values.contains(name)) changes.local_values[name] = value;
  }
  return encode_value(changes);
}

void merge_sequence_values(const SequenceValues& old_values, const SequenceValues& new_values,
                           Session& session) {
  for (const auto& [id, value] : new_values.current_values) {
    const auto old_entry = old_values.current_values.find(id);
    if (old_entry != old_values.current_values.end() && old_entry->second == value) continue;
    session.sequences.edit().current_values[id] = value;
    if (id == new_values.last_sequence_id) session.sequences.edit().last_sequence_id = id;
  }
}

void apply_session_changes(SessionEnvironment& environment, Session& session,
                           std::span<const std::string_view> answers) {
  for (const std::string_view answer : answers) {
    const auto [needs_prepare, bytes] =
        Decoder(answer).read_value<std::pair<bool, std::string_view>>();
    if (bytes.empty()) continue;
    const auto changes = decode_value<SessionChanges>(bytes);
    if (!changes.session_values.empty() || !changes.local_values.empty())
      apply_setting_changes(changes, TransactionBlock(environment, session).edit_settings());
    merge_sequence_values(changes.old_sequences, changes.new_sequences, session);
  }
}

}  // namespace holdfast
