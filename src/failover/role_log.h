#pragma once

#include <cstdint>
#include <string_view>

#include "failover/replica_status.h"
#include "replication/node_context.h"

namespace holdfast {

// Writes exactly one log line for each change of this node's role, and counts the changes. No other
// log line begins with "role".
class RoleLog {
 public:
  explicit RoleLog(NodeContext& context)
      : context_(context), change_time_(context.loop.get_time()) {}

  // Does nothing if the node already has `role`. `description` names the cause.
  void record_role(Role role, Epoch epoch, std::string_view description);

  [[nodiscard]] Role get_role() const { return role_; }
  [[nodiscard]] std::uint64_t get_change_count() const { return change_count_; }

 private:
  NodeContext& context_;
  Role role_ = Role::kSpare;
  TimePoint change_time_;
  std::uint64_t change_count_ = 0;
};

}  // namespace holdfast
