#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "sql/catalog/definitions.h"
#include "txn/data_access.h"
#include "txn/log_position.h"

// One catalog entry has all subscriptions. Their *progress* is in kSubscriptionTree, so that it
// invalidates no plan. It is a position in the publisher's log:
//
//   of a subscription   The commits before it are applied.
//   of a table          Its copy has the commits before it. Absent: it has not been copied.
namespace holdfast::sql {

struct SubscriptionDefinition {
  ObjectId id{};
  std::string name;
  std::uint32_t version = 0;  // A worker that has read an older one cannot commit.
  std::string encrypted_connection;
  std::vector<std::string> publications;
  std::string slot_name;  // Empty: NONE.
  bool is_enabled = false;
  // kAbandonedHistoryCounter when it was stored. A restore or a forced promotion thus disables it.
  std::int64_t history_count = 0;
  bool is_binary = false;
  bool is_disabled_on_error = false;
  bool skips_other_origins = false;
  bool runs_as_administrator = false;  // run_as_owner.
  LogPosition skipped_position{};
  // The progress when the slot was named. Only then may the slot be ahead of it.
  LogPosition initial_position{};
  std::map<ObjectId, ObjectId> progress_ids_by_table_id;  // May name tables that have been dropped.
  std::string comment;
  // These two change no result, and are kept for dumps.
  bool is_streaming = false;
  std::string synchronous_commit = "off";
};

using Subscriptions = std::vector<SubscriptionDefinition>;

// The progress of a table that needs no copy, and so gets every change.
inline constexpr LogPosition kUncopiedTablePosition{1};

// All of these may suspend.
Subscriptions read_subscriptions(DataAccess& access, ReadMode mode = ReadMode::kLatest);
// Locks the entry in `mode`, and reads it.
Subscriptions lock_subscriptions(DataAccess& access, LockMode mode);
void store_subscriptions(DataAccess& access, const Subscriptions& subscriptions);

// 0 stands for an absent entry.
LogPosition read_progress(DataAccess& access, ObjectId id);
void store_progress(DataAccess& access, ObjectId id, LogPosition position);
// Throws 40001 unless the subscription has `version`, and the progress `id` is at `old_position`.
void advance_progress(DataAccess& access, std::pair<ObjectId, std::uint32_t> subscription_version,
                      ObjectId id, LogPosition old_position, LogPosition new_position);

}  // namespace holdfast::sql
