#include "failover/replacement_probe.h"

#include <algorithm>

namespace holdfast {

ReplacementProbe::ReplacementProbe(NodeContext& context, PeerMonitor& peers, Member partner)
    : context_(context),
      peers_(peers),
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
  if (context.options.peers.size() > 1) return;
  // A node of the pool does not listen on its peer address yet, so its machine answers with a
  // refusal.
  for (const std::string& address : context.options.pool_addresses) {
    pool_connections_.push_back(context.network.connect_to(address));
    pool_connections_.back()->set_handlers({.on_message = [](std::string_view) {},
                                            .on_closed =
                                                [this](CloseReason reason) {
                                                  has_reached_pool_ |=
                                                      reason == CloseReason::kRefused;
                                                  context_.role_event.notify_all();
                                                }});
  }
}

bool ReplacementProbe::has_reached_spare() const {
  if (has_reached_pool_) return true;
  const TimePoint min_time =
      std::max(start_time_, context_.loop.get_time() - context_.options.failure_timeout);
  return std::ranges::any_of(peers_.get_live_statuses(), [&](const PeerStatus& peer) {
    return peer.member.node_name != partner_.node_name && !peer.is_stopping &&
           peers_.get_echo_time(peer.member.node_name) >= min_time;
  });
}

}  // namespace holdfast
