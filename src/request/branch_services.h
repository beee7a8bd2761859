#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "request/abandonment.h"
#include "sql/distribution/branch_gate.h"

namespace holdfast {

// What the sessions of a distributed database need from the rest of their primary. The functions
// are for the write thread, and suspend.
struct BranchServices {
  // Returns once no power loss can take back the changes of counters so far.
  std::function<void()> sync_counters;
  // Returns the coordinator's encoded answer to the encoded OutcomeQuery, or an empty string.
  std::function<std::string(std::string_view query)> relay_outcome_query;
  bool has_resolver = false;  // Without one, the relay is not set.
  sql::BranchGate gate;
  AbandonmentGate abandonment_gate;
};

}  // namespace holdfast
