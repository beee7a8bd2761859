#include "node/status_format.h"

#include <nlohmann/json.hpp>

namespace holdfast {
namespace {

using nlohmann::json;

json format_optional_name(const std::optional<std::string>& name) {
  return name ? json(*name) : json();
}

json format_followers(const std::vector<FollowerStatus>& followers) {
  json result = json::array();
  for (const FollowerStatus& follower : followers) {
    result.push_back({{"name", follower.node_name},
                      {"role", get_role_name(follower.role)},
                      {"received_lsn", follower.received_lsn},
                      {"durable_lsn", follower.durable_lsn},
                      {"has_volatile_state", follower.has_volatile_state}});
  }
  return result;
}

}  // namespace

json format_status(const ReplicaOptions& options, const ReplicaStatus& status) {
  return {
      {"pair", options.pair_name},
      {"name", options.node_name},
      {"role", get_role_name(status.role)},
      {"activity", status.activity},
      {"epoch", status.epoch},
      {"in_sync", status.is_in_sync},
      {"has_volatile_state", status.has_volatile_state},
      {"primary", format_optional_name(status.primary_name)},
      {"standby", format_optional_name(status.standby_name)},
      {"followers", format_followers(status.followers)},
      {"stream",
       {{"end_lsn", status.end_position.lsn},
        {"applied_lsn", status.applied_lsn},
        {"durable_lsn", status.durable_lsn},
        {"published_lsn", status.published_lsn},
        {"checkpoint_lsn", status.checkpoint_lsn},
        {"byte_count", status.stream_byte_count}}},
      {"verification_count", status.verification_count},
      {"engine",
       {{"session_count", status.engine.session_count},
        {"transaction_count", status.engine.transaction_count},
        {"lock_count", status.engine.lock_count},
        {"waiter_count", status.engine.waiter_count},
        {"used_memory_size", status.engine.used_memory_size}}},
      {"buffer_pool",
       {{"hit_count", status.page_store.hit_count},
        {"miss_count", status.page_store.miss_count},
        {"resident_page_count", status.page_store.resident_page_count},
        {"dirty_page_count", status.page_store.dirty_page_count},
        {"capacity_page_count", status.page_store.capacity_page_count}}},
  };
}

}  // namespace holdfast
