#pragma once

// The settings and the currval values that a routine changes on a participant, such as a trigger of
// an UPDATE without a shard key. They return to the active session in the sql::OperationResult.

#include <span>
#include <string>
#include <string_view>

#include "session/session.h"

namespace holdfast {

class SessionChangeRecorder {
 public:
  explicit SessionChangeRecorder(const Session& session)
      : session_(session), settings_(session.settings->assigned), sequences_(*session.sequences) {}

  // Returns the changes since the construction, or an empty string if there are none.
  [[nodiscard]] std::string encode_changes() const;

 private:
  const Session& session_;
  AssignedSettings settings_;
  SequenceValues sequences_;
};

// Stores those of `new_values` that differ from `old_values` in `session`.
void merge_sequence_values(const SequenceValues& old_values, const SequenceValues& new_values,
                           Session& session);

// Applies the changes in the encoded OperationResults `answers`, in order. Does not suspend.
void apply_session_changes(SessionEnvironment& environment, Session& session,
                           std::span<const std::string_view> answers);

}  // namespace holdfast
