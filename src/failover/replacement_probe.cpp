#include "failover/replacement_probe.h"

#include <algorithm>

namespace holdfast {

ReplacementProbe::ReplacementProbe(NodeContext& context, PeerMonitor& peers,
                                   PairRegister& pair_register, Member partner)
    : context_(context),
      peers_(peers),
      register_(pair_register),
      partner_(std::move(partner)),
      start_time_(context.loop.get_time()),
      sync_task_(context.scheduler.start_task(
          [this] {
            context_.disk.sync_directory();
            has_synced_disk_ = true;
            context_.role_event.notify_all();
          },
          TaskPriority::kHigh)) {
  context.record_mark(CoverageMark::kPartnerLost);
  peers.request_echoes();
  if (!pair_register.get_record().has_spare()) pair_register.request_padded_replies();
}

bool ReplacementProbe::has_reached_third_node() const {
  const TimePoint min_time =
      std::max(start_time_, context_.loop.get_time() - context_.timeouts.failure);
  if (!register_.get_record().has_spare()) {
    return std::ranges::any_of(register_.get_links(), [&](const auto& entry) {
      return entry.first != partner_.node_name && entry.second.get_echo_time() >= min_time;
    });
  }
  return std::ranges::any_of(peers_.get_live_statuses(), [&](const PeerStatus& peer) {
    return peer.member.node_name != partner_.node_name && !peer.is_stopping &&
           peers_.get_echo_time(peer.member.node_name) >= min_time;
  });
}

}  // namespace holdfast
