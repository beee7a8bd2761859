#include "failover/site_monitor.h"

#include <algorithm>

#include "failover/site_policy.h"
#include "replication/site_receiver.h"

namespace holdfast {

SiteMonitor::SiteMonitor(NodeContext& context, PairRegister& pair_register)
    : context_(context), register_(pair_register), task_(context.scheduler.start_task([this] {
        for (;; context_.scheduler.sleep_for(context_.timeouts.site_poll_interval))
          poll_other_site();
      })) {}

void SiteMonitor::poll_other_site() {
  const std::optional<SiteSettings> site = register_.get_record().site;
  if (!site) return;
  for (const std::string& address : list_source_addresses()) {
    const auto connection =
        connect_to_site_source(context_, address, site->pair_id, [] { return false; });
    if (!connection) continue;
    if (const Configuration& record = connection->offer.record;
        record.pair_id != other_record_.pair_id || record.get_id() > other_record_.get_id())
      other_record_ = record;
    if (connection->offer.is_current) break;
  }
  register_.propose_records(
      [this](const Configuration& current) {
        Configuration next = apply_other_site(current, other_record_);
        return next == current || current.is_deleted || find_record_error(next)
                   ? std::nullopt
                   : std::optional(std::move(next));
      },
      context_.loop.get_time() + context_.timeouts.record_change);
}

std::vector<std::string> SiteMonitor::list_source_addresses() const {
  std::vector<std::string> addresses =
      register_.get_record().site.value_or(SiteSettings{}).addresses;
  std::ranges::stable_sort(addresses, {}, [&](const std::string& address) {
    const auto voter = std::ranges::find(other_record_.voters, address, &Voter::peer_address);
    if (voter == other_record_.voters.end()) return std::pair(false, false);
    return std::pair(other_record_.has_member(voter->node_name),
                     other_record_.primary.node_name == voter->node_name);
  });
  return addresses;
}

}  // namespace holdfast
