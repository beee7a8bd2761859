#include "node/status_format.h"

#include <cstring>
#include <nlohmann/json.hpp>

#include "node/log_survey.h"
#include "protocol/digest.h"

namespace holdfast {
namespace {

using nlohmann::json;

template <typename T>
json format_optional(const std::optional<T>& value) {
  return value ? json(*value) : json();
}

json format_followers(const std::vector<FollowerStatus>& followers) {
  json result = json::array();
  for (const FollowerStatus& follower : followers) {
    result.push_back({{"name", follower.node_name},
                      {"role", get_role_name(follower.role)},
                      {"received_lsn", follower.received_lsn},
                      {"durable_lsn", follower.durable_lsn},
                      {"has_volatile_state", follower.has_volatile_state},
                      {"lag_size", format_optional(follower.lag_size)}});
  }
  return result;
}

json format_voters(const std::vector<VoterStatus>& voters) {
  json result = json::array();
  for (const VoterStatus& voter : voters) {
    result.push_back({{"name", voter.node_name},
                      {"arbiter", voter.is_arbiter},
                      {"reachable", voter.is_reachable},
                      {"has_record", voter.has_record},
                      {"continuous", voter.is_continuous}});
  }
  return result;
}

json format_operator_command(OperatorAction action, const std::string& pair_name) {
  if (action == OperatorAction::kConfirmRecovery)
    return "holdfast confirm-recovery --pair " + pair_name;
  if (action == OperatorAction::kPromote) return "holdfast promote --pair " + pair_name;
  return {};
}

json format_requests(const RequestStatistics& requests) {
  return {{"statement_count", requests.statement_count},
          {"error_count", requests.error_count},
          {"commit_count", requests.commit_count},
          {"refused_commit_count", requests.refused_commit_count},
          {"latency_bucket_counts", requests.request_latency.bucket_counts},
          {"total_latency_us", requests.request_latency.total_duration.count()}};
}

// Has no lag for a replica that has not caught up since its start.
json format_site(const ReplicaStatus& status) {
  json result = json::object();
  if (status.record && status.record->site)
    result["role"] = get_site_role_name(status.record->site->role);
  if (status.replica_lag || !status.record || !status.record->is_replica())
    result["lag_s"] =
        std::chrono::duration<double>(status.replica_lag.value_or(Duration{})).count();
  return result;
}

// Has no fields while the node has no open data.
json format_disk(const PageStoreStatistics& store) {
  if (store.capacity_page_count == 0) return json::object();
  return {{"available_size", store.available_disk_size}, {"reserve_size", store.disk_reserve_size}};
}

}  // namespace

json format_settings(const NodeOptions& options) {
  // Testing a password against this digest needs the cluster secret.
  std::uint32_t digest = 0;
  std::memcpy(&digest, compute_hmac(options.replica.node_secret.get_current(), "settings").data(),
              sizeof(digest));
  return {{"credentials", digest},
          {"max_sessions", options.limits.max_session_count},
          {"statement_memory_limit", options.limits.statement_memory_limit},
          {"transaction_memory_limit", options.limits.transaction_memory_limit},
          {"total_memory_limit", options.limits.total_memory_limit}};
}

json format_status(const ReplicaOptions& options, const ReplicaStatus& status,
                   const NodeMeasurements& measurements) {
  return {
      {"pair", options.pair_name},
      {"pair_id", options.pair_id == PairId{} ? json() : json(format_pair_id(options.pair_id))},
      {"name", options.node_name},
      {"role",
       status.record && status.record->is_replica() ? "replica" : get_role_name(status.role)},
      {"site", format_site(status)},
      {"activity", status.activity},
      {"needs_operator", status.operator_action != OperatorAction::kNone},
      {"operator_command", format_operator_command(status.operator_action, options.pair_name)},
      {"epoch", status.epoch},
      {"in_sync", status.is_in_sync || status.is_replica_current},
      {"ready", status.is_ready},
      {"has_quorum", status.has_quorum},
      {"voters", format_voters(status.voters)},
      {"role_change_count", status.role_change_count},
      {"has_volatile_state", status.has_volatile_state},
      {"primary", format_optional(status.primary_name)},
      {"standby", format_optional(status.standby_name)},
      {"followers", format_followers(status.followers)},
      {"stream",
       {{"end_lsn", status.end_position.lsn},
        {"applied_lsn", status.applied_lsn},
        {"durable_lsn", status.durable_lsn},
        {"published_lsn", status.published_lsn},
        {"checkpoint_lsn", status.checkpoint_lsn},
        {"byte_count", status.stream_byte_count}}},
      {"log", format_log(status.log, status.record)},
      {"verification_count", status.verification_count},
      {"engine",
       {{"session_count", status.engine.session_count},
        {"transaction_count", status.engine.transaction_count},
        {"lock_count", status.engine.lock_count},
        {"waiter_count", status.engine.waiter_count},
        {"applied_list_count", status.engine.write_lists.applied_count},
        {"refused_list_count", status.engine.write_lists.refused_count},
        {"write_thread_call_count", status.engine.write_lists.call_count},
        {"used_memory_size", status.engine.used_memory_size},
        {"total_memory_limit", status.engine.total_memory_limit},
        {"temporary_file_size", status.engine.temporary_file_size},
        {"spilled_size", status.engine.spilled_size},
        {"prepared_transaction_count", measurements.prepared_transaction_count},
        {"in_doubt_transaction_count", measurements.in_doubt_transaction_count},
        {"unverified", status.engine.is_unverified},
        {"slot_wal_size", measurements.slots.retained_wal_size},
        {"slot_wal_limit", measurements.slots.max_wal_size},
        {"lost_slot_count", measurements.slots.lost_count},
        {"subscription_error_count", measurements.subscription_error_count},
        {"oldest_prepared_age_s",
         std::chrono::duration<double>(measurements.oldest_prepared_age).count()},
        {"oldest_transaction_age_s",
         std::chrono::duration<double>(measurements.oldest_transaction_age).count()}}},
      {"resident_memory_size", measurements.resident_memory_size},
      {"thread_busy_s", measurements.busy_seconds_by_thread},
      {"disk", format_disk(status.page_store)},
      {"requests", format_requests(status.engine.requests)},
      {"buffer_pool",
       {{"warm", status.is_cache_warm},
        {"hit_count", status.page_store.hit_count},
        {"miss_count", status.page_store.miss_count},
        {"resident_page_count", status.page_store.resident_page_count},
        {"dirty_page_count", status.page_store.dirty_page_count},
        {"capacity_page_count", status.page_store.capacity_page_count}}},
  };
}

}  // namespace holdfast
