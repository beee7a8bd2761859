#include "failover/switchover_policy.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "failover/recovery.h"
#include "failover/role_policy.h"
#include "protocol/session_envelopes.h"

namespace holdfast {
namespace {

constexpr const char* kRequestCause = "a switchover was requested";
constexpr Duration kSpaceResignationInterval = std::chrono::minutes(1);

}  // namespace

void SwitchoverPolicy::request_switchover(Epoch epoch) {
  requested_epoch_ = epoch;
  cause_ = kRequestCause;
  context_.role_event.notify_all();
}

void SwitchoverPolicy::start_stopping() {
  is_stopping_ = true;
  warming_deadline_ = context_.loop.get_time() + context_.options.shutdown_timeout * 3 / 4;
  context_.role_event.notify_all();
}

void SwitchoverPolicy::start_resigning(std::vector<std::string> successor_names) {
  successor_names_ = std::move(successor_names);
  resignation_end_time_ = context_.loop.get_time() + context_.timeouts.resignation;
  context_.role_event.notify_all();
}

void SwitchoverPolicy::observe_pair(const Configuration& configuration, const PeerStatus& self,
                                    const std::vector<PeerStatus>& live_peers,
                                    const std::optional<std::string>& replacement_cause) {
  if (requested_epoch_ && (*requested_epoch_ != configuration.epoch || !self.is_primary)) {
    record_failure("the members of the pair changed meanwhile");
  }
  // Once replaced, this node must be available at once for the next failure.
  if (configuration.standby && !configuration.has_member(self.member.node_name)) {
    resignation_end_time_ = {};
  }
  resign_if_short_of_space(configuration, self, live_peers);
  const PeerStatus* standby = self.is_primary && configuration.standby
                                  ? find_live_member(live_peers, *configuration.standby)
                                  : nullptr;
  cause_.reset();
  if (requested_epoch_) cause_ = kRequestCause;
  if (replacement_cause && context_.loop.get_time() >= backoff_end_time_) {
    cause_ = replacement_cause;
  }
  // A failed offer has delayed every request, and those must finish before the next one.
  const bool is_retry_due = context_.loop.get_time() + context_.timeouts.replacement_backoff >=
                            backoff_end_time_ + context_.timeouts.failure;
  if (is_stopping_ && standby != nullptr && is_retry_due &&
      (standby->is_cache_warm || context_.loop.get_time() >= warming_deadline_)) {
    cause_ = fmt::format("node {} is stopping", self.member.node_name);
  }
}

// A full member makes the whole pair refuse writes. The margin keeps the roles from flapping.
void SwitchoverPolicy::resign_if_short_of_space(const Configuration& configuration,
                                                const PeerStatus& self,
                                                const std::vector<PeerStatus>& live_peers) {
  const std::uint64_t margin_size = 2 * self.disk_reserve_size;
  const auto is_better_spare = [&](const PeerStatus& peer) {
    return !configuration.has_member(peer.member.node_name) && peer.is_cache_warm &&
           !peer.is_stopping &&
           peer.available_disk_size >
               self.available_disk_size + std::max(margin_size, 2 * peer.disk_reserve_size);
  };
  if (self.available_disk_size >= margin_size || !configuration.standby ||
      !configuration.has_member(self.member.node_name) ||
      context_.loop.get_time() < next_space_resignation_time_ ||
      std::ranges::none_of(live_peers, is_better_spare)) {
    return;
  }
  context_.logger.warn("resigning, because only {} MiB of disk space are available",
                       self.available_disk_size >> 20);
  next_space_resignation_time_ = context_.loop.get_time() + kSpaceResignationInterval;
  start_resigning();
}

void SwitchoverPolicy::record_failure(std::string cause) {
  // A stopping node tries again at every tick.
  if (requested_epoch_ || offer_ || cause != last_failure_) {
    context_.logger.warn("abandoned the handover, because {}", cause);
  }
  last_failure_ = std::move(cause);
  if (offer_) {
    backoff_end_time_ = context_.loop.get_time() + context_.timeouts.replacement_backoff;
  }
  end_attempt();
}

void SwitchoverPolicy::end_attempt() {
  cause_.reset();
  offer_.reset();
  requested_epoch_.reset();
  context_.role_event.notify_all();
}

}  // namespace holdfast
