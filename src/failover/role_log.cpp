#include "failover/role_log.h"

namespace holdfast {

void RoleLog::record_role(Role role, Epoch epoch, std::string_view description) {
  if (role == role_) return;
  const TimePoint now = context_.loop.get_time();
  context_.logger.info("role {} in epoch {}, after {:.3f} s as {}: {}", get_role_name(role),
                       to_integer(epoch), std::chrono::duration<double>(now - change_time_).count(),
                       get_role_name(role_), description);
  role_ = role;
  change_time_ = now;
  ++change_count_;
}

}  // namespace holdfast
