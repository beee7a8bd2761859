#pragma once

// The active session's part of a sequential write; see sql/distribution/sequential_write.h.
//
// It calls one pair at a time, and keeps the remaining work in RoutingState::continuation. What the
// pairs return is run only after the last one, as if they had answered together.

#include <map>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "session/session.h"

namespace holdfast {

struct SequentialCalls {
  sql::RepeatedStatement statement;
  sql::OperationSettings
      row_phase_settings;  // The built-in ones are those of the statement's start.
  // What follows `statement` on a pair. An absent key stands for each pair without an entry.
  std::map<std::optional<PairIndex>, std::vector<sql::RemoteOperation>> later_operations;
  std::vector<PairIndex> uncalled_pairs;  // In descending order.
  std::vector<std::string> answers;       // Encoded OperationResults, without session changes.
};

// Returns nothing unless the session awaits a pair of a sequential write.
std::optional<SequentialCalls> find_sequential_calls(const Session& session);

// Sends the operations of the finished step, to one pair if they are those of a sequential write.
void send_step_operations(SessionEnvironment& environment, Session& session);

// Stores the `answers` of the last call, whose session changes the caller has applied.
void record_sequential_answers(SequentialCalls& calls, std::span<const std::string_view> answers,
                               const Session& session);

// Precondition: `calls.uncalled_pairs` is not empty.
void call_next_pair(SequentialCalls calls, SessionEnvironment& environment, Session& session);

}  // namespace holdfast
