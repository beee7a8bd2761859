#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/event_loop.h"

namespace holdfast::testing {

// One transaction on append-only lists, as its client saw it. Its id is its index in the history.
struct ListTransaction {
  enum class Outcome : std::uint8_t { kUnknown, kCommitted, kAborted };

  Outcome outcome = Outcome::kAborted;
  TimePoint start_time;
  TimePoint end_time = TimePoint::max();
  std::map<std::int64_t, std::int64_t> read_lengths;  // By key, before its own append.
  std::vector<std::int64_t> appended_keys;            // It appends its id once to each.
};

// The transaction ids in each list after the run.
using FinalLists = std::map<std::int64_t, std::vector<std::size_t>>;

// Returns why `history` is not atomic or not strictly serializable, or nothing if it is both.
std::optional<std::string> find_list_anomaly(const std::vector<ListTransaction>& history,
                                             FinalLists lists);

}  // namespace holdfast::testing
